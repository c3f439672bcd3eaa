package io.sentinelsync.gateway.service;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.FailureCounter;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataSnapshot;
import io.sentinelsync.cluster.metadata.NodeLifecycle;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.GatewaySettings;
import io.sentinelsync.gateway.GatewayStatistics;
import io.sentinelsync.gateway.UserInspection;
import io.sentinelsync.gateway.auth.TokenVerifier;
import io.sentinelsync.gateway.service.IsolationDetector.Suspicion;
import io.sentinelsync.gateway.sync.BucketBudget;
import io.sentinelsync.gateway.sync.BucketResolver;
import io.sentinelsync.gateway.sync.PageCache;
import io.sentinelsync.gateway.sync.RuleSetHub;
import io.sentinelsync.gateway.sync.SendBudget;
import io.sentinelsync.gateway.sync.SyncEnvironment;
import io.sentinelsync.gateway.transport.ConnectionRegistry;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's tablet endpoint. It follows the rule sets in metadata. Thread-safe; only start and close block. */
public final class GatewayService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayService.class);

    private final ClusterClient cluster;
    private final MeterRegistry meters;
    private final GatewayThreads threads;
    private final SyncEnvironment environment;
    private final TransportContext transport;
    private final IsolationDetector isolationDetector;
    private final EvictionPolicy evictionPolicy = new EvictionPolicy();
    private final Map<String, RuleSetHub> hubs = new ConcurrentHashMap<>();
    private final Channel serverChannel;
    private final Address address;
    private final Metadata.Subscription subscription;
    private final Future<?> ticker;
    private @Nullable MetadataSnapshot appliedMetadata;
    private boolean isClosed;
    private boolean isEvicting;
    private boolean isStopping;
    private boolean isActive = true;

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
                (stream, rules) -> CompletableFuture.<BucketResolver>supplyAsync(
                        () -> stream.compileRules(rules, settings.database())::resolveBuckets,
                        threads.backgroundExecutor),
                streamId -> new RowDecompressor(streamId, cluster.metadata()),
                threads.resolutionExecutor,
                System::nanoTime,
                new SecureRandom()::nextLong,
                settings.limits(),
                new SendBudget(maxBufferedBytes),
                new BucketBudget(settings.limits()),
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
        transport = new TransportContext(
                new TokenVerifier(
                        settings,
                        InstantSource.system(),
                        threads.signatureExecutor,
                        threads.urgentSignatureExecutor,
                        threads.backgroundExecutor),
                hubs,
                () -> cluster.metadata().readLatest().thenRunAsync(this::applyMetadata, threads.backgroundExecutor),
                new ConnectionRegistry(settings.limits().maxConnections()),
                environment.sendBudget(),
                new UploadBudget(settings.limits()),
                new TransportMetrics(meters, trace),
                new RefusedUsers(),
                new UserHistory(settings.limits().maxBufferedBytes() / 8),
                threads.encodingExecutor,
                settings.limits());
        isolationDetector = new IsolationDetector(cluster.metadata()::readLatest);
        transport.connections().setReady(!transport.tokenVerifier().awaitsKeys());
        var initializer = new SocketInitializer(transport, settings.tls(), threads.signatureExecutor);
        // A tablet that connected before this would receive RULE_SET_NOT_FOUND.
        applyMetadata();
        serverChannel = Transports.bindServer(threads.eventLoops, settings.listen(), initializer::initializeChannel);
        address = new Address(settings.listen().host(), ((InetSocketAddress) serverChannel.localAddress()).getPort());

        subscription = cluster.metadata().subscribe(unused -> applyMetadata());
        ticker = PeriodicTasks.scheduleTask(
                threads.eventLoops, this::onTimer, 0, RuleSetHub.TICK_INTERVAL.toNanos(), NANOSECONDS);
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

    /** Returns false if the node is draining, has lost its cluster, or lacks keys that other nodes may have. */
    public boolean isReady() {
        return transport.connections().isAvailable();
    }

    /** Records how many nodes a load balancer considers ready, which tells whether they could take this node's clients. */
    public void recordReadyNodeCount(int count) {
        evictionPolicy.recordReadyNodeCount(count);
    }

    /**
     * Fails readiness and sends the connected clients to other nodes. The result completes when they have left, or after
     * about 23 s. Checkpoint requests are answered until {@link #close}.
     */
    public synchronized CompletableFuture<Void> drain() {
        isStopping = true;
        return transport.connections().drainStreams();
    }

    /** Returns figures that are at most about 100 ms old. */
    public GatewayStatistics getStatistics() {
        List<RuleSetHub.Status> statuses =
                hubs.values().stream().map(RuleSetHub::getStatus).toList();
        Map<String, Integer> connectionsByStream = new TreeMap<>();
        statuses.forEach(status -> status.sessionsByStream()
                .forEach((streamId, count) -> connectionsByStream.put(streamId.toString(), count)));
        return new GatewayStatistics(
                isReady(),
                transport.connections().getStreamCount(),
                connectionsByStream,
                statuses.stream()
                        .mapToInt(RuleSetHub.Status::pendingRequestCount)
                        .sum(),
                statuses.stream().mapToInt(RuleSetHub.Status::bucketCount).sum(),
                environment.sendBudget().getUsedBytes(),
                transport.metrics().getConfirmationCount(),
                transport.metrics().getCheckpointCount(),
                transport.metrics().getSentBytes(),
                transport.refusedUsers().summarizeRefusals(),
                transport.metrics().getFailureSamples(),
                transport.tokenVerifier().listJwksFailures());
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
        for (RuleSetHub hub : hubs.values()) {
            result = result.thenCombine(hub.inspectUser(cluster.nodeId(), userKey), UserInspection::addConnections);
        }
        return result;
    }

    /** Returns the claims, parameters and subscriptions of up to {@code maxCount} sync streams of {@code ruleSet}. */
    public CompletableFuture<List<RequestContext>> sampleUsers(String ruleSet, int maxCount) {
        RuleSetHub hub = hubs.get(ruleSet);
        return hub == null ? CompletableFuture.completedFuture(List.of()) : hub.sampleUsers(maxCount);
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
            serverChannel.close();
        }
        ServiceException failure =
                GatewayError.GATEWAY_UNAVAILABLE.createException("This node is stopping. Retry at another node.");
        // The hubs stay registered, so that a late request gets status 503 instead of 404.
        hubs.values().forEach(hub -> hub.close(failure).join());
        threads.close();
    }

    /** Applies this node's current copy, whose version decreases if the metadata is restored from backups. */
    private synchronized void applyMetadata() {
        MetadataSnapshot snapshot = cluster.metadata().getSnapshot();
        if (isClosed || snapshot == appliedMetadata) {
            return;
        }
        if (appliedMetadata != null && snapshot.getVersion() <= appliedMetadata.getVersion()) {
            hubs.values().forEach(RuleSetHub::resetMetadataVersion);
        }
        appliedMetadata = snapshot;
        applyLifecycle(snapshot);
        transport.connections().reserveDescriptors(countLocalDatabases(snapshot));
        Set<String> deletedNames = new HashSet<>(hubs.keySet());
        for (RuleSetRecord ruleSet : snapshot.list(RuleSetRecord.TABLE)) {
            deletedNames.remove(ruleSet.name());
            hubs.computeIfAbsent(ruleSet.name(), name -> startHub(ruleSet, snapshot))
                    .updateRouting(snapshot);
        }
        for (String name : deletedNames) {
            requireNonNull(hubs.remove(name))
                    .close(GatewayError.RULE_SET_NOT_FOUND.createException("ruleSet=%s was deleted.".formatted(name)));
        }
    }

    private long countLocalDatabases(MetadataSnapshot snapshot) {
        List<StreamPlacement> streams = snapshot.list(StreamPlacement.TABLE);
        boolean hasStorage = snapshot.get(NodeRecord.TABLE.getKey(cluster.nodeId()))
                .filter(node -> node.hasRole(Role.STORAGE))
                .isPresent();
        return (hasStorage ? streams.size() : 0)
                + streams.stream()
                        .filter(stream -> stream.hasMember(cluster.nodeId()))
                        .count();
    }

    /** Drains while an operator has taken this node out of service. */
    private void applyLifecycle(MetadataSnapshot snapshot) {
        boolean wasActive = isActive;
        isActive = snapshot.get(NodeRecord.TABLE.getKey(cluster.nodeId()))
                .map(node -> node.lifecycle() == NodeLifecycle.ACTIVE)
                .orElse(wasActive);
        if (wasActive && !isActive) {
            transport.connections().drainStreams();
        } else if (isActive && !isStopping) {
            transport.connections().stopDraining();
        }
    }

    private RuleSetHub startHub(RuleSetRecord ruleSet, MetadataSnapshot snapshot) {
        EventLoop loop = threads.eventLoops.next();
        return RuleSetHub.start(
                ruleSet,
                snapshot,
                environment,
                GatewayThreads.createExecutor(loop, false),
                GatewayThreads.createExecutor(loop, true));
    }

    private void onTimer() {
        environment.bucketBudget().onTimer();
        // The first hub can take the tick's whole work budget, so the order varies.
        List<RuleSetHub> shuffledHubs = new ArrayList<>(hubs.values());
        Collections.shuffle(shuffledHubs);
        shuffledHubs.forEach(RuleSetHub::onTimer);
        transport.tokenVerifier().refreshKeysIfDue();
        if (environment.sendBudget().isExhausted()) {
            transport.connections().closeStalledStreams();
        }
        boolean isIsolated = isolationDetector.detectIsolation(assessIsolation());
        transport
                .connections()
                .setReady(!isIsolated && !transport.tokenVerifier().awaitsKeys());
        boolean shouldEvict = evictionPolicy.shouldEvictClients(isIsolated, System.nanoTime())
                || cluster.liveness().awaitsInboundTraffic();
        if (shouldEvict == isEvicting) {
            return;
        }
        isEvicting = shouldEvict;
        transport.connections().setClusterReachable(!isEvicting);
        if (isEvicting) {
            ServiceException failure = GatewayError.GATEWAY_UNAVAILABLE.createException(
                    "This node cannot reach its cluster. Retry at another node.");
            LOG.warn("{}: This node cannot reach its cluster and sends its tablets to other nodes.", failure.getCode());
            hubs.values().forEach(hub -> hub.failRequests(failure));
        } else {
            LOG.info("This node reaches its cluster again and accepts tablets.");
        }
    }

    private Suspicion assessIsolation() {
        List<NodeRecord> nodes = cluster.metadata().getSnapshot().list(NodeRecord.TABLE).stream()
                .filter(NodeRecord::holdsData)
                .toList();
        long unreachableCount = nodes.stream()
                .filter(node -> !cluster.liveness().isAlive(node.id()))
                .count();
        if (unreachableCount > 0
                && nodes.stream()
                                .filter(node -> !node.id().equals(cluster.nodeId()))
                                .count()
                        == unreachableCount) {
            return Suspicion.TOTAL;
        }
        boolean lacksFeeds = !hubs.isEmpty()
                && hubs.values().stream().noneMatch(hub -> hub.getStatus().hasLiveFeed());
        return lacksFeeds || (unreachableCount > 0 && 2 * unreachableCount >= nodes.size())
                ? Suspicion.PARTIAL
                : Suspicion.NONE;
    }

    private void registerGauge(String name, Function<GatewayStatistics, Number> field) {
        Gauge.builder("sentinelsync.gateway." + name, () -> field.apply(getStatistics()))
                .register(meters);
    }
}
