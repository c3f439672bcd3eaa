package io.sentinelsync.source.mongo;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoException;
import com.mongodb.ReadPreference;
import com.mongodb.ServerAddress;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.connection.ClusterConnectionMode;
import com.mongodb.connection.ClusterDescription;
import com.mongodb.connection.ClusterSettings;
import com.mongodb.connection.ClusterType;
import com.mongodb.connection.ServerDescription;
import com.mongodb.event.ConnectionPoolListener;
import com.mongodb.event.ConnectionReadyEvent;
import com.mongodb.spi.dns.DnsClient;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.ShardedSourceHost;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.source.SourceMember;
import io.sentinelsync.source.SourceSettings;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The driver clients of one source. The driver fixes the read timeout per client, so each {@link TimeoutLevel} has its
 * own, created on first use. Writes have another: a connection error makes its client mark the server as unknown, and a failed
 * bump must not interrupt the cursors there.
 */
final class SourceClients implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SourceClients.class);
    private static final Duration READ_CLIENT_HEARTBEAT = Duration.ofSeconds(2);
    private static final Executor LOOKUP_RETRY = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, task -> {
        var thread = new Thread(task, "source-dns");
        thread.setDaemon(true);
        thread.start();
    });

    private final SourceSettings settings;

    private final ShardCounter shards;
    private final Multiset<ServerAddress> openedWriteSockets = ConcurrentHashMultiset.create();
    private final ServerHealth health = new ServerHealth();
    private final ReconnectionDetector reconnections = new ReconnectionDetector();
    private final SocketInspector sockets = new SocketInspector(reconnections);
    private final PinningServerSelector selector = new PinningServerSelector(health);
    private final ClientRecovery recovery = new ClientRecovery(this::tryNewClient);
    private final LoginMonitor logins = new LoginMonitor();

    /** A login check can block for its timeouts, so it has a thread of its own. */
    private final ScheduledExecutorService recoveryExecutor =
            Executors.newScheduledThreadPool(2, DaemonThreads.createFactory("source-recovery-%d"));

    @GuardedBy("this")
    private final Map<Duration, MongoClient> readClients = new HashMap<>();

    private volatile @Nullable MongoClientSettings driverSettings;
    private volatile @Nullable MongoClient writeClient;
    private volatile SourceException lookupFailure = DriverErrors.createClosedError(null);
    private volatile boolean closed;
    private volatile @Nullable SourceDialect dialect;
    private volatile ShardedSourceHost host = ShardedSourceHost.STANDALONE;
    private volatile Runnable shardProbe = () -> {};

    /** The driver needs a DNS lookup to parse a mongodb+srv URI. If that fails, it is retried in the background. */
    SourceClients(SourceSettings settings, @Nullable DnsClient dnsClient) {
        ClientSettings.checkSettings(settings);
        this.settings = settings;
        shards = new ShardCounter(settings.assumeSingleShard());
        resolveSettings(dnsClient);
        long intervalMillis = ClientRecovery.CHECK_INTERVAL.toMillis();
        PeriodicTasks.scheduleTask(
                recoveryExecutor, this::runPeriodicChecks, intervalMillis, intervalMillis, MILLISECONDS);
        long loginMillis = LoginMonitor.CHECK_INTERVAL.toMillis();
        PeriodicTasks.scheduleTask(recoveryExecutor, this::checkLogin, loginMillis, loginMillis, MILLISECONDS);
    }

    void setHost(ShardedSourceHost newHost) {
        host = newHost;
    }

    ShardedSourceHost getHost() {
        return host;
    }

    /** {@code probe} runs periodically while the source is sharded, and must not block. */
    void setShardProbe(Runnable probe) {
        shardProbe = probe;
    }

    /** Does not block. */
    boolean isSharded() {
        return dialect == SourceDialect.SHARDED_MONGODB;
    }

    /** Opens a session that reports its timeouts and slow replies to {@code timeout}. */
    PinnedSession openReadSession(TimeoutLevel timeout, Predicate<ServerAddress> preference) {
        return openSession(timeout.getTimeout(), selector.createPin(preference), timeout);
    }

    /** Like {@link #openReadSession}, on the server that {@code memberSelector} chooses. */
    PinnedSession openCursorSession(TimeoutLevel timeout, MemberSelector memberSelector) {
        Duration readTimeout = timeout.getTimeout();
        MongoClient client = getReadClient(readTimeout);
        PinningServerSelector.Pin pin = selector.createCursorPin(
                () -> memberSelector.selectServer(client.getClusterDescription(), System.nanoTime()));
        return openSession(client, readTimeout, pin, timeout);
    }

    /** Like {@link #openReadSession}, on {@code server}. */
    PinnedSession openBoundSession(ServerAddress server, TimeoutLevel timeout) {
        return openSession(timeout.getTimeout(), selector.createBoundPin(server), timeout);
    }

    /** Opens a session on {@code server} whose commands fail after {@code readTimeout}. */
    PinnedSession openBoundSession(ServerAddress server, Duration readTimeout) {
        return openSession(readTimeout, selector.createBoundPin(server), null);
    }

    PinnedSession openWriteSession(Predicate<ServerAddress> preference) {
        return openWriteSession(preference, server -> true, getBaseTimeout());
    }

    /** Each command fails unsent if {@code acceptsServer} returns false once the driver has selected a server. */
    PinnedSession openWriteSession(
            Predicate<ServerAddress> preference, Predicate<@Nullable ServerAddress> acceptsServer, Duration timeout) {
        PinningServerSelector.Pin pin = selector.createPin(preference);
        pin.setConnectionCheck(() -> acceptsServer.test(pin.getServer()));
        return openSession(getWriteClient(timeout), timeout, pin, null);
    }

    /** Opens a session on {@code server} that uses the sockets of the writes. */
    PinnedSession openBoundWriteSession(ServerAddress server) {
        return openBoundWriteSession(server, getBaseTimeout());
    }

    PinnedSession openBoundWriteSession(ServerAddress server, Duration timeout) {
        return openSession(getWriteClient(timeout), timeout, selector.createBoundPin(server), null);
    }

    /** Only a sharded source has writes with a longer {@code timeout}, and any client may send them to any mongos. */
    private MongoClient getWriteClient(Duration timeout) {
        return timeout.equals(getBaseTimeout()) ? requireResolved(writeClient) : getReadClient(timeout);
    }

    WriteConnection describeWriteConnection(@Nullable ServerAddress server) {
        return new WriteConnection(server, getConnectionGeneration(), openedWriteSockets.count(server));
    }

    /** Like {@link #openWriteSession}, with a timeout that can grow. Blocks. */
    PinnedSession openSlowWriteSession(Predicate<ServerAddress> preference, TimeoutLevel timeout) {
        if (timeout.getTimeout().equals(getBaseTimeout())) {
            return openSession(requireResolved(writeClient), getBaseTimeout(), selector.createPin(preference), timeout);
        }
        // Another client can take another member for the primary, and a frozen server must fail within the base
        // timeout.
        try (PinnedSession session = openWriteSession(preference)) {
            SentinelCollection.readSentinel(session);
            return openBoundSession(requireNonNull(session.getServer()), timeout);
        }
    }

    /** Identifies the source again, because it can be sharded or replaced while the service runs. */
    SourceDialect detectDialect(PinnedSession session) {
        SourceDialect detected = SourceDialect.detectDialect(session, shards, host);
        dialect = detected;
        return detected;
    }

    /** Does not block. */
    @Nullable
    SourceDialect findLastDialect() {
        return dialect;
    }

    SourceDialect getDialect(PinnedSession session) {
        SourceDialect known = dialect;
        return known != null ? known : detectDialect(session);
    }

    /** Returns the read preference of shared cursors. */
    ReadPreference getReadPreference() {
        return requireResolved(driverSettings).getReadPreference();
    }

    /** Mongos does not leave a lagging secondary, so shared cursors read the source shards' primaries unless the URI chooses other members. */
    ReadPreference getShardReadPreference() {
        ReadPreference preference = getReadPreference();
        return preference.equals(ReadPreference.nearest()) ? ReadPreference.primary() : preference;
    }

    ShardCounter getShardCounter() {
        return shards;
    }

    ServerHealth getHealth() {
        return health;
    }

    List<SourceMember> listMembers() {
        MongoClient client = writeClient;
        if (client == null) {
            return List.of();
        }
        MemberLag lag = health.getMemberLag();
        return client.getClusterDescription().getServerDescriptions().stream()
                .filter(server -> server.isReplicaSetMember() && (server.isPrimary() || server.isSecondary()))
                .map(ServerDescription::getAddress)
                .map(member ->
                        new SourceMember(member.toString(), lag.getLag(member).toMillis(), lag.isLagging(member)))
                .sorted(Comparator.comparing(SourceMember::address))
                .toList();
    }

    Duration getBaseTimeout() {
        return settings.operationTimeout();
    }

    long getConnectionGeneration() {
        return reconnections.getGeneration();
    }

    boolean hasWritableServer() {
        return writeClient != null && health.hasWritableServer();
    }

    /** An outage hides the result, because then no client can use the source. */
    Optional<SourceException> findLoginFailure() {
        return logins.findFailure().filter(failure -> hasWritableServer());
    }

    @Override
    public synchronized void close() {
        closed = true;
        recoveryExecutor.shutdownNow();
        listClients().forEach(MongoClient::close);
    }

    private synchronized List<MongoClient> listClients() {
        return Stream.concat(readClients.values().stream(), Stream.ofNullable(writeClient))
                .toList();
    }

    private void runPeriodicChecks() {
        if (isSharded()) {
            shardProbe.run();
        }
        replaceOutdatedClients();
    }

    private void checkLogin() {
        MongoClientSettings resolved = driverSettings;
        if (resolved != null
                && (resolved.getCredential() != null
                        || resolved.getSslSettings().isEnabled())
                && hasWritableServer()) {
            tryNewClient();
        }
    }

    private void replaceOutdatedClients() {
        List<MongoClient> outdated = recovery.findOutdatedClients(listClients());
        if (outdated.isEmpty()) {
            return;
        }
        LOG.info(
                "Replacing clientCount={} driver clients, because only a new one can use the source.", outdated.size());
        synchronized (this) {
            readClients.values().removeAll(outdated);
            if (outdated.contains(writeClient)) {
                createWriteClient();
            }
        }
        outdated.forEach(MongoClient::close);
    }

    /** The trial client has no listeners, so its heartbeats do not count as those of a usable client. */
    private boolean tryNewClient() {
        MongoClientSettings trialSettings = MongoClientSettings.builder(requireResolved(driverSettings))
                .applyToSocketSettings(
                        socket -> socket.readTimeout(getBaseTimeout().toMillis(), MILLISECONDS))
                .build();
        MongoClient client = MongoClients.create(trialSettings);
        try {
            // Unlike ping, this command fails on a connection that has no user.
            BsonDocument command = BsonDocument.parse(
                    "{listCollections: 1, nameOnly: true, filter: {name: '%s'}}".formatted(SentinelStore.COLLECTION));
            client.getDatabase(settings.database()).runCommand(command, ReadPreference.primary(), Bytes.class);
            logins.recordSuccess();
            return ClientRecovery.hasWritableServer(client);
        } catch (MongoException e) {
            logins.recordFailure(e, settings.database(), client.getClusterDescription());
            return false;
        } finally {
            client.close();
        }
    }

    private PinnedSession openSession(
            Duration readTimeout, PinningServerSelector.Pin pin, @Nullable TimeoutLevel timeout) {
        return openSession(getReadClient(readTimeout), readTimeout, pin, timeout);
    }

    private PinnedSession openSession(
            MongoClient client, Duration readTimeout, PinningServerSelector.Pin pin, @Nullable TimeoutLevel timeout) {
        return new PinnedSession(
                client, readTimeout, settings.database(), pin, timeout, recovery, sockets, this::isSharded);
    }

    private void resolveSettings(@Nullable DnsClient dnsClient) {
        try {
            driverSettings = ClientSettings.createSettings(settings, dnsClient);
            createWriteClient();
        } catch (SourceException e) {
            lookupFailure = e;
            if (!closed) {
                LOOKUP_RETRY.execute(() -> resolveSettings(dnsClient));
            }
        }
    }

    private <T> T requireResolved(@Nullable T value) {
        if (value == null) {
            throw lookupFailure;
        }
        return value;
    }

    private synchronized void createWriteClient() {
        if (!closed) {
            var socketCounter = new ConnectionPoolListener() {
                @Override
                public void connectionReady(ConnectionReadyEvent event) {
                    openedWriteSockets.add(event.getConnectionId().getServerId().getAddress());
                }
            };
            writeClient = MongoClients.create(configureClient(
                            settings.operationTimeout(), ServerHealth.HEARTBEAT_INTERVAL)
                    .applyToServerSettings(server -> server.addServerMonitorListener(health))
                    // A node that takes over as the sentinel writer already has an authenticated connection.
                    .applyToConnectionPoolSettings(pool -> pool.minSize(1).addConnectionPoolListener(socketCounter))
                    .build());
        }
    }

    private synchronized MongoClient getReadClient(Duration readTimeout) {
        if (closed) {
            throw DriverErrors.createClosedError(null);
        }
        return readClients.computeIfAbsent(
                readTimeout,
                timeout -> DriverInternals.createClient(
                        configureClient(timeout, READ_CLIENT_HEARTBEAT)
                                .applyToClusterSettings(this::applyDiscoveredSeeds)
                                .build(),
                        sockets::recordReplyStart));
    }

    /** Replaces the URI's seeds, which may be down, with the members of the replica set whose primary {@link #writeClient} reaches. */
    private void applyDiscoveredSeeds(ClusterSettings.Builder builder) {
        MongoClient client = writeClient;
        if (client == null
                || requireResolved(driverSettings).getClusterSettings().getSrvHost() != null) {
            return;
        }
        ClusterDescription cluster = client.getClusterDescription();
        if (cluster.getConnectionMode() == ClusterConnectionMode.MULTIPLE
                && cluster.getType() == ClusterType.REPLICA_SET
                && cluster.hasWritableServer()) {
            builder.mode(ClusterConnectionMode.MULTIPLE)
                    .hosts(cluster.getServerDescriptions().stream()
                            .map(ServerDescription::getAddress)
                            .toList());
        }
    }

    private MongoClientSettings.Builder configureClient(Duration readTimeout, Duration heartbeatInterval) {
        Object clientKey = List.of(readTimeout, heartbeatInterval);
        return MongoClientSettings.builder(requireResolved(driverSettings))
                .applyToSocketSettings(socket -> socket.readTimeout(readTimeout.toMillis(), MILLISECONDS))
                .applyToServerSettings(server -> server.heartbeatFrequency(heartbeatInterval.toMillis(), MILLISECONDS))
                .applyToServerSettings(
                        server -> server.addServerMonitorListener(reconnections.createListener(clientKey)))
                .applyToConnectionPoolSettings(pool -> pool.addConnectionPoolListener(sockets))
                .applyToClusterSettings(cluster -> cluster.serverSelector(candidates -> {
                    reconnections.inspectServers(clientKey, candidates);
                    return selector.select(candidates);
                }));
    }
}
