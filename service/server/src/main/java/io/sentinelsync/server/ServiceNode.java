package io.sentinelsync.server;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.NodeTombstone;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.node.ClusterNode;
import io.sentinelsync.control.CheckpointRetainer;
import io.sentinelsync.control.backup.ClusterBackup;
import io.sentinelsync.control.backup.NodeBackup;
import io.sentinelsync.control.clients.ClientDirectory;
import io.sentinelsync.control.clients.ClientQueries;
import io.sentinelsync.control.migration.EmptySourceCheck;
import io.sentinelsync.control.migration.MigrationController;
import io.sentinelsync.control.migration.RuleSets;
import io.sentinelsync.control.migration.SourceDeploymentPlanner;
import io.sentinelsync.control.migration.StreamComparison;
import io.sentinelsync.control.migration.UserSampler;
import io.sentinelsync.control.status.HealthMonitor;
import io.sentinelsync.control.status.NodeMetrics;
import io.sentinelsync.control.status.NodeReporter;
import io.sentinelsync.control.status.ReportedResources;
import io.sentinelsync.control.status.StallSampler;
import io.sentinelsync.control.status.StatusCollector;
import io.sentinelsync.control.verify.ScrubSchedule;
import io.sentinelsync.control.verify.ScrubService;
import io.sentinelsync.control.verify.VerificationService;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.gateway.service.GatewayService;
import io.sentinelsync.ingest.IngestService;
import io.sentinelsync.raft.RaftHost;
import io.sentinelsync.replicator.service.HeadSampler;
import io.sentinelsync.replicator.service.ReplicatorClient;
import io.sentinelsync.replicator.service.ReplicatorService;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.sentinel.SourceAddress;
import io.sentinelsync.sentinel.service.SentinelService;
import io.sentinelsync.server.admin.AdminRouter;
import io.sentinelsync.server.admin.AdminRoutes;
import io.sentinelsync.server.admin.AdminServer;
import io.sentinelsync.server.admin.StartupRoutes;
import io.sentinelsync.server.config.NodeConfig;
import io.sentinelsync.source.Source;
import io.sentinelsync.source.mongo.MongoSource;
import io.sentinelsync.storage.service.PartitionController;
import io.sentinelsync.storage.service.StorageAdmin;
import io.sentinelsync.storage.service.StorageClient;
import io.sentinelsync.storage.service.StorageService;
import io.sentinelsync.stream.feed.FeedClient;
import io.sentinelsync.stream.feed.FeedServer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node: starts its services in dependency order and stops them in reverse. */
public final class ServiceNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ServiceNode.class);

    private final Deque<AutoCloseable> services = new ArrayDeque<>();

    private ServiceNode() {}

    /** Blocks until the node has joined its cluster. {@code onFatalError} must end the process. */
    public static ServiceNode start(NodeConfig config, Consumer<Throwable> onFatalError) {
        FailureTimeouts.applySetting(config.failureTimeout());
        var node = new ServiceNode();
        node.startServices(config, onFatalError);
        return node;
    }

    /** Hands over clients and leadership, then stops. */
    @Override
    public void close() {
        while (!services.isEmpty()) {
            try {
                services.pop().close();
            } catch (Exception e) {
                LOG.warn("A service failed to stop", e);
            }
        }
    }

    private void startServices(NodeConfig config, Consumer<Throwable> onFatalError) {
        addService(new ReserveFile(config.cluster().dataDirectory()));
        PrometheusMeterRegistry meters =
                NodeMetrics.createRegistry(config.cluster().dataDirectory());
        var router = new AdminRouter(config.admin().tokens(), config.admin().readOnlyTokens());
        var routes = new AdminRoutes(router);
        routes.addProcessRoutes(meters);
        addService(new AdminServer(config.admin().listen(), config.admin().tls(), router));

        MongoSource unguardedSource = addService(MongoSource.connect(config.source()));
        RocksResources rocks = addService(new RocksResources(config.cacheBytes()));
        Rpc rpc = addService(Rpc.start(config.rpc()));
        rpc.exportMeters(meters);
        ClusterNode member = addService(ClusterNode.open(config.cluster(), rpc, meters));
        ClusterClient cluster = member.getClient();
        Metadata metadata = cluster.metadata();
        var sourceHost = new NodeSourceHost(metadata, config.cluster().dataDirectory());
        unguardedSource.setHost(sourceHost);
        EventLog events = member.getEventLog();
        TraceLog trace = member.getTraceLog();
        RaftHost raftHost = member.getRaftHost();
        String database = config.source().database();
        Future<?> compactionLimit = PeriodicTasks.scheduleAligned(
                rpc.getControlLoop(),
                () -> rocks.limitCompactions(member.getDiskBudget().getSpareBytes()),
                Duration.ofMillis(200));
        addService(() -> compactionLimit.cancel(false));
        FeedClient feeds = addService(FeedClient.start(cluster, raftHost, meters, trace));
        var storage = new StorageAdmin(cluster, feeds, config.storage());
        var status = new StatusCollector(cluster, storage, unguardedSource, config.sourceRetention());
        var provisionalSpool = new AtomicReference<@Nullable ProvisionalSpool>();
        member.awaitMembership(onFatalError, () -> {
            if (metadata.getClusterId() != 0) {
                StartupRoutes.addRoutes(router, metadata, status);
                // Below the minimum level this node can still be refused, and its previous release must then read the
                // spool.
                if (config.cluster().roles().contains(Role.REPLICATOR)
                        && metadata.getView().isEnabled(FeatureLevel.MINIMUM)) {
                    provisionalSpool.set(new ProvisionalSpool(config, member, meters, unguardedSource));
                }
            }
        });
        Optional.ofNullable(provisionalSpool.get()).ifPresent(ProvisionalSpool::close);
        SentinelService sentinel = addService(SentinelService.start(
                cluster,
                events,
                meters,
                trace,
                unguardedSource,
                SourceAddress.fromSettings(config.source()),
                new EmptySourceCheck(cluster, unguardedSource),
                config.sentinel()));
        sourceHost.setSentinel(sentinel);
        Source source = sentinel.guardSource(unguardedSource);
        StorageService storageService = null;
        if (config.cluster().roles().contains(Role.STORAGE)) {
            storageService = addService(new StorageService(
                    cluster,
                    events,
                    meters,
                    member.getDiskBudget(),
                    member.getBackgroundBudget(),
                    member::reportFatalError,
                    feeds,
                    rocks,
                    config.storage()));
        }
        if (config.cluster().roles().contains(Role.REPLICATOR)) {
            IngestService ingest = addService(new IngestService(
                    cluster,
                    events,
                    meters,
                    trace,
                    member::reportFatalError,
                    source,
                    sentinel,
                    config.ingest(),
                    config.replicator().getSpoolSettings()));
            addService(ReplicatorService.start(
                    cluster,
                    raftHost,
                    events,
                    meters,
                    trace,
                    member.getDiskBudget(),
                    member.getBackgroundBudget(),
                    member::reportFatalError,
                    source,
                    ingest,
                    sentinel,
                    addService(FeedServer.start(cluster, raftHost, meters)),
                    rocks,
                    config.replicator()));
        }
        addService(new NodeBackup(
                cluster,
                events,
                raftHost,
                member.getDiskBudget(),
                config.cluster(),
                config.replicator().directory(),
                storageService));
        addService(new HeadSampler(metadata, source));
        addService(new CheckpointRetainer(
                metadata, feeds::readLatestHead, cluster.rpc().getControlLoop()));
        addService(new ScrubService(
                cluster,
                events,
                meters,
                source,
                feeds,
                database,
                new ScrubSchedule(config.scrubInterval(), config.replicator().scanBytesPerSecond())));
        addService(new PartitionController(cluster, events, meters, feeds, config.storage()));
        var buckets = new StorageClient(cluster);
        addService(new MigrationController(
                cluster,
                events,
                feeds,
                new StreamComparison(cluster, feeds, buckets, database),
                new ReportedResources(cluster)));
        GatewayService gateway = config.gateway() == null
                ? null
                : addService(GatewayService.start(cluster, meters, trace, feeds, buckets, sentinel, config.gateway()));
        if (gateway != null) {
            addService(new ClientDirectory(
                    cluster,
                    meters,
                    gateway::observeClients,
                    rocks,
                    member.getDiskBudget(),
                    config.cluster().dataDirectory().resolve("clients")));
        }
        var userSampler = new UserSampler(cluster);
        userSampler.registerGateway(gateway);
        NodeReporter reporter =
                addService(new NodeReporter(cluster, raftHost, meters, config.createProfile(), gateway, sentinel));
        addService(() -> CompletableFuture.allOf(
                        raftHost.handOverLeadership(), gateway == null ? CompletableFuture.allOf() : gateway.drain())
                .join());

        addService(metadata.subscribe(metadataView ->
                NodeTombstone.findStopReason(metadataView, cluster.nodeId()).ifPresent(onFatalError)));

        addService(new HealthMonitor(cluster, events, meters, status));
        routes.addStatusRoutes(metadata, status, new ClientQueries(cluster), sentinel);
        routes.addRuleSetRoutes(
                new RuleSets(
                        metadata,
                        events,
                        userSampler::sampleConnectedOrRecentUsers,
                        new SourceDeploymentPlanner(
                                cluster,
                                source,
                                feeds,
                                buckets,
                                new ReportedResources(cluster),
                                database,
                                config.replicator().scanBytesPerSecond()),
                        database),
                status,
                sentinel);
        routes.addStreamRoutes(metadata, new ReplicatorClient(cluster), storage);
        routes.addVerificationRoutes(
                metadata,
                addService(new VerificationService(
                        cluster,
                        events,
                        feeds,
                        source,
                        database,
                        rocks,
                        config.cluster().dataDirectory().resolve("verify"))));
        routes.addClusterRoutes(metadata, events, sentinel);
        routes.addBackupRoutes(new ClusterBackup(cluster));
        routes.addProbeRoutes(reporter);
        var stallSampler = new StallSampler(trace);
        // GET /admin/trace?from=N: This node's recent trace events, from the sequence number N on. The format can
        // change between releases.
        router.addRoute(
                "GET /admin/trace", request -> stallSampler.readTrace(Long.parseLong(request.getParameter("from"))));
        router.markComplete();
    }

    private <T extends AutoCloseable> T addService(T service) {
        services.push(service);
        return service;
    }
}
