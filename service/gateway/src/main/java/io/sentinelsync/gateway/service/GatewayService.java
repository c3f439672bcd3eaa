package io.sentinelsync.gateway.service;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.FailureCounter;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.gateway.ClientObservation;
import io.sentinelsync.gateway.GatewaySettings;
import io.sentinelsync.gateway.GatewayStatistics;
import io.sentinelsync.gateway.UserInspection;
import io.sentinelsync.gateway.auth.TokenVerifier;
import io.sentinelsync.gateway.sync.AdmissionSlots;
import io.sentinelsync.gateway.sync.BucketBudget;
import io.sentinelsync.gateway.sync.BucketResolver;
import io.sentinelsync.gateway.sync.PageCache;
import io.sentinelsync.gateway.sync.RuleSetActor;
import io.sentinelsync.gateway.sync.SendBudget;
import io.sentinelsync.gateway.sync.SendShares;
import io.sentinelsync.gateway.sync.SyncEnvironment;
import io.sentinelsync.gateway.transport.ConnectionRegistry;
import io.sentinelsync.gateway.transport.DeliveryTrackers;
import io.sentinelsync.gateway.transport.RefusedUsers;
import io.sentinelsync.gateway.transport.SocketInitializer;
import io.sentinelsync.gateway.transport.TransportContext;
import io.sentinelsync.gateway.transport.TransportMetrics;
import io.sentinelsync.gateway.transport.UploadBudget;
import io.sentinelsync.gateway.transport.UserHistory;
import io.sentinelsync.rpc.Transports;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.storage.BucketReader;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.compression.RowDecompressor;
import io.sentinelsync.stream.feed.Feeds;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;

/** A node's client endpoint. It follows the rule sets in metadata. Thread-safe; only start and close block. */
public final class GatewayService implements AutoCloseable {
    /**
     * A busy event loop polls for I/O only after a slice of each kind of work. With Netty's default of 16, a checkpoint
     * request on a new socket would wait in the listen queue behind a failed node's clients, or overflow it.
     */
    private static final int MAX_ACCEPTS_PER_POLL = 128;

    private final ClusterClient cluster;
    private final MeterRegistry meters;
    private final GatewayThreads threads;
    private final SyncEnvironment environment;
    private final TransportContext transport;
    private final MetadataFollower follower;
    private final ReadinessMonitor readiness;
    private final Map<String, RuleSetActor> actors = new ConcurrentHashMap<>();
    private final Channel serverChannel;
    private final Address address;
    private final Metadata.Subscription subscription;
    private final Future<?> ticker;

    /** Confined to the thread of {@link #ticker}. */
    private long nextTickNanos = System.nanoTime();

    /** The version of the keys against which the open streams were checked. Confined to the thread of {@link #ticker}. */
    private long checkedKeySetVersion;

    @GuardedBy("this")
    private boolean isClosed;
    /**
     * Listens on the address in {@code settings}.
     *
     * @throws ServiceException if a key, a TLS file or the address is unusable
     */
    public static GatewayService start(
            ClusterClient cluster,
            MeterRegistry meters,
            TraceLog trace,
            Feeds feeds,
            BucketReader storage,
            SentinelClient sentinel,
            GatewaySettings settings) {
        var threads = new GatewayThreads(settings);
        long maxBufferedBytes = settings.limits().maxBufferedBytes();
        var environment = new SyncEnvironment(
                feeds,
                storage,
                sentinel,
                cluster.metadata()::readLatest,
                (stream, rules) -> CompletableFuture.supplyAsync(
                        () -> BucketResolver.fromRules(stream.compileRules(rules, settings.database())),
                        threads.backgroundExecutor),
                streamId -> new RowDecompressor(streamId, cluster.metadata()),
                threads.resolutionExecutor,
                System::nanoTime,
                new SecureRandom()::nextLong,
                settings.limits(),
                new SendShares(new SendBudget(maxBufferedBytes)),
                new BucketBudget(settings.limits()),
                new AdmissionSlots(Runtime.getRuntime().availableProcessors()),
                new PageCache(maxBufferedBytes / 2),
                new FailureCounter(
                        meters,
                        "sentinelsync.gateway.read.failures",
                        "A storage read failed, and its clients wait for a retry")::recordFailure);
        try {
            return new GatewayService(cluster, meters, trace, threads, environment, settings);
        } catch (RuntimeException e) {
            threads.close();
            throw e;
        }
    }

    private GatewayService(
            ClusterClient cluster,
            MeterRegistry meters,
            TraceLog trace,
            GatewayThreads threads,
            SyncEnvironment environment,
            GatewaySettings settings) {
        this.cluster = cluster;
        this.meters = meters;
        this.threads = threads;
        this.environment = environment;
        var connections = new ConnectionRegistry(settings.limits().maxConnections());
        follower = new MetadataFollower(cluster, threads, environment, connections, actors);
        transport = new TransportContext(
                new TokenVerifier(
                        settings,
                        InstantSource.system(),
                        threads.signatureExecutor,
                        threads.urgentSignatureExecutor,
                        threads.backgroundExecutor),
                actors,
                () -> cluster.metadata().readLatest().thenRunAsync(follower::applyMetadata, threads.backgroundExecutor),
                connections,
                environment.sendShares(),
                new UploadBudget(settings.limits()),
                new TransportMetrics(meters, trace),
                new RefusedUsers(),
                new UserHistory(settings.limits().maxBufferedBytes() / 8),
                new DeliveryTrackers(settings.limits().maxBufferedBytes() / 8),
                threads.encodingExecutor,
                settings.limits());
        readiness = new ReadinessMonitor(cluster, environment.feeds(), environment.sentinel(), transport, actors);
        var initializer = new SocketInitializer(transport, settings.tls(), threads.signatureExecutor);
        // A client that connected before this would receive RULE_SET_NOT_FOUND.
        follower.applyMetadata();
        serverChannel = Transports.bindServer(threads.eventLoops, settings.listen(), initializer::initializeChannel);
        serverChannel
                .config()
                .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
                .maxMessagesPerRead(MAX_ACCEPTS_PER_POLL);
        address = new Address(settings.listen().host(), ((InetSocketAddress) serverChannel.localAddress()).getPort());

        subscription = cluster.metadata().subscribe(unused -> follower.applyMetadata());
        ticker = PeriodicTasks.scheduleTask(
                threads.eventLoops, this::onTimer, 0, RuleSetActor.TICK_INTERVAL.toNanos(), NANOSECONDS);
        registerGauge("ready", statistics -> statistics.ready() ? 1 : 0);
        registerGauge("connections", GatewayStatistics::connectionCount);
        registerGauge("pending.requests", GatewayStatistics::pendingRequestCount);
        registerGauge("subscribed.buckets", GatewayStatistics::subscribedBucketCount);
        registerGauge(
                "reserved.buckets", statistics -> environment.bucketBudget().getReservedCount());
        registerGauge("buffered.bytes", GatewayStatistics::bufferedBytes);
        registerGauge("jwks.failing", statistics -> statistics.jwksFailures().size());
    }

    /** Returns the listen address, with the actual port. */
    public Address getAddress() {
        return address;
    }

    /** Returns false if the node is draining, has lost its cluster or a stream's leader, or lacks keys that other nodes may have. */
    public boolean isReady() {
        return transport.connections().isAvailable();
    }

    /** Records how many nodes a load balancer considers ready, which tells whether they could take this node's clients. */
    public void recordReadyNodeCount(int count, boolean isAuthenticated) {
        readiness.recordReadyNodeCount(count, isAuthenticated);
    }

    /**
     * Fails readiness and sends the connected clients to other nodes. The result completes when they have left, or after
     * about 23 s. Checkpoint requests are answered until {@link #close}.
     */
    public CompletableFuture<Void> drain() {
        return follower.drain();
    }

    /** Returns figures that are at most about 100 ms old. */
    public GatewayStatistics getStatistics() {
        List<RuleSetActor.Status> statuses =
                actors.values().stream().map(RuleSetActor::getStatus).toList();
        Map<String, Integer> connectionsByStream = new TreeMap<>();
        statuses.forEach(status -> status.sessionsByStream()
                .forEach((streamId, count) -> connectionsByStream.put(streamId.toString(), count)));
        return new GatewayStatistics(
                isReady(),
                transport.connections().getStreamCount(),
                connectionsByStream,
                statuses.stream()
                        .mapToInt(RuleSetActor.Status::pendingRequestCount)
                        .sum(),
                statuses.stream().mapToInt(RuleSetActor.Status::bucketCount).sum(),
                environment.sendShares().getNodeBudget().getUsedBytes(),
                transport.metrics().getConfirmationCount(),
                transport.metrics().getCheckpointCount(),
                transport.metrics().getSentBytes(),
                transport.refusedUsers().summarizeRefusals(),
                transport.metrics().getFailureSamples(),
                transport.tokenVerifier().listJwksFailures(),
                statuses.stream()
                        .flatMap(status -> status.clientsAhead().stream())
                        .toList());
    }

    /** Returns the user's sync streams, pending requests and history on this node, in all rule sets. */
    public CompletableFuture<UserInspection> inspectUser(String userId) {
        long userKey = ObservedRequest.computeUserKey(userId);
        var result = CompletableFuture.completedFuture(new UserInspection(
                cluster.nodeId(),
                List.of(),
                List.of(),
                transport.userHistory().listConnections(userKey),
                transport.userHistory().listRefusals(userKey)));
        for (RuleSetActor actor : actors.values()) {
            result = result.thenCombine(actor.inspectUser(cluster.nodeId(), userKey), UserInspection::addConnections);
        }
        return result;
    }

    /**
     * Reports each open sync stream, and each one that has closed since the last call. Makes a system call for each open one.
     *
     * @param laggingStreams for each stream that is behind the source, the time up to which it has the source's changes, or 0 if that is unknown. It
     *     applies until the next call
     */
    public void observeClients(Map<StreamId, Long> laggingStreams, Consumer<ClientObservation> consumer) {
        transport.deliveryTrackers().observeClients(laggingStreams, consumer);
    }

    /** Returns the claims, parameters and subscriptions of up to {@code maxCount} sync streams of {@code ruleSet}. */
    public CompletableFuture<List<RequestContext>> sampleUsers(String ruleSet, int maxCount) {
        RuleSetActor actor = actors.get(ruleSet);
        return actor == null ? CompletableFuture.completedFuture(List.of()) : actor.sampleUsers(maxCount);
    }

    /** Like {@link #sampleUsers}, for the users who connected last, including those who have disconnected. */
    public CompletableFuture<List<RequestContext>> sampleRecentUsers(String ruleSet) {
        RuleSetActor actor = actors.get(ruleSet);
        return actor == null ? CompletableFuture.completedFuture(List.of()) : actor.sampleRecentUsers();
    }

    @Override
    public synchronized void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        subscription.close();
        ticker.cancel(false);
        if (serverChannel.isOpen()) {
            Futures.ignoreResult(serverChannel.close());
        }
        follower.close();
        threads.close();
    }

    private void onTimer() {
        environment.bucketBudget().onTimer();
        environment.admissionSlots().onTimer(System.nanoTime() - nextTickNanos);
        // The first actor can take the tick's whole work budget, so the order varies.
        List<RuleSetActor> shuffledActors = new ArrayList<>(actors.values());
        Collections.shuffle(shuffledActors);
        shuffledActors.forEach(RuleSetActor::onTimer);
        transport.tokenVerifier().refreshKeysIfDue();
        long keySetVersion = transport.tokenVerifier().getKeySetVersion();
        if (keySetVersion != checkedKeySetVersion) {
            checkedKeySetVersion = keySetVersion;
            threads.backgroundExecutor.execute(transport.connections()::endStreamsOfRemovedKeys);
        }
        transport.connections().closeStalledStreams(environment.sendShares());
        readiness.onTimer();
        nextTickNanos = System.nanoTime() + RuleSetActor.TICK_INTERVAL.toNanos();
    }

    private void registerGauge(String name, Function<GatewayStatistics, Number> field) {
        Gauge.builder("sentinelsync.gateway." + name, () -> field.apply(getStatistics()))
                .register(meters);
    }
}
