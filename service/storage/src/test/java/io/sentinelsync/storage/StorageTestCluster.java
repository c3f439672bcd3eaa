package io.sentinelsync.storage;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.BackgroundBudget;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import io.sentinelsync.storage.service.PartitionController;
import io.sentinelsync.storage.service.StorageAdmin;
import io.sentinelsync.storage.service.StorageClient;
import io.sentinelsync.storage.service.StorageService;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;

/** Storage nodes in one JVM with real RPC and databases, around one model stream and in-memory metadata. */
final class StorageTestCluster implements AutoCloseable {
    static final ShardId STREAM_ID = new ShardId(0xabc);

    final ModelStream model = new ModelStream(1);
    final FakeMetadata metadata = new FakeMetadata();
    final AtomicLong purgedIndex = new AtomicLong();
    final List<String> eventCodes = new CopyOnWriteArrayList<>();

    final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    final FakeFeeds feeds = new FakeFeeds(model, purgedIndex);

    /** Has no storage role, and runs the controller and the clients. */
    final ClusterClient coordinator = createClient("coordinator");

    final StorageClient client = new StorageClient(coordinator);
    final StorageAdmin admin;
    long copyBytesPerSecond = 50_000_000;

    private record Node(ClusterClient cluster, StorageService service, FakeFeeds feeds) {}

    private final EventLog events = (code, shardId, message) -> eventCodes.add(code.name());
    private final Path directory;
    private final RocksResources resources = new RocksResources(128 << 20);
    private final Map<NodeId, Node> nodes = new ConcurrentHashMap<>();
    private final PartitionController controller;

    StorageTestCluster(Path directory) {
        this.directory = directory;
        metadata.update((metadataView, changes) -> changes.put(
                StreamRecord.TABLE.getKey(STREAM_ID),
                new StreamRecord(STREAM_ID.getStreamId(), "default", 1, "", false)));
        controller = new PartitionController(
                coordinator, events, new SimpleMeterRegistry(), feeds, createSettings("coordinator"));
        admin = new StorageAdmin(coordinator, feeds, createSettings("coordinator"));
    }

    void startNodes(String... names) {
        for (String name : names) {
            startNode(name);
        }
    }

    private void startNode(String name) {
        ClusterClient cluster = createClient(name);
        var nodeFeeds = new FakeFeeds(model, purgedIndex);
        nodes.put(
                cluster.nodeId(),
                new Node(
                        cluster,
                        new StorageService(
                                cluster,
                                events,
                                new SimpleMeterRegistry(),
                                new DiskBudget(),
                                new BackgroundBudget(Runtime.getRuntime().availableProcessors(), System.nanoTime()),
                                fatalErrors::add,
                                nodeFeeds,
                                resources,
                                createSettings(name)),
                        nodeFeeds));
        NodeRecord record =
                NodeRecord.createActive(cluster.nodeId(), cluster.rpc().getAddress(), "", Set.of(Role.STORAGE));
        metadata.update((metadataView, changes) -> changes.put(NodeRecord.TABLE.getKey(name), record));
    }

    void stopNode(String name) {
        Node node = nodes.remove(new NodeId(name));
        node.cluster().rpc().close();
        node.service().close();
    }

    void updateNode(String name, UnaryOperator<NodeRecord> update) {
        MetadataKey<NodeRecord> key = NodeRecord.TABLE.getKey(name);
        metadata.update((metadataView, changes) ->
                changes.put(key, update.apply(metadataView.get(key).orElseThrow())));
    }

    FakeFeeds getFeeds(String name) {
        return nodes.get(new NodeId(name)).feeds();
    }

    Rpc getRpc(String name) {
        return nodes.get(new NodeId(name)).cluster().rpc();
    }

    Optional<ReplicaStatistics> findReplica(String name) {
        return findReplica(name, STREAM_ID);
    }

    Optional<ReplicaStatistics> findReplica(String name, ShardId shardId) {
        return nodes.get(new NodeId(name)).service().getStatistics().findReplica(shardId);
    }

    Path getDirectory(String name) {
        return directory.resolve(name);
    }

    /** Purges what the running nodes have flushed, as the log does once stopped nodes exceed its size cap. */
    void purgeFlushedEntries() {
        long flushedIndex = nodes.values().stream()
                .mapToLong(node -> node.feeds().getFlushedIndex())
                .min()
                .orElse(0);
        purgedIndex.accumulateAndGet(
                Math.min(flushedIndex, model.getHead().position().index()), Math::max);
    }

    @Override
    public void close() {
        controller.close();
        nodes.keySet().forEach(nodeId -> stopNode(nodeId.value()));
        coordinator.rpc().close();
        resources.close();
    }

    private StorageSettings createSettings(String name) {
        return new StorageSettings(
                getDirectory(name),
                3,
                Duration.ofMillis(500),
                Duration.ofMillis(500),
                Duration.ofDays(30),
                copyBytesPerSecond,
                Duration.ofSeconds(2));
    }

    private ClusterClient createClient(String name) {
        return new ClusterClient(new NodeId(name), Rpc.start(RpcSettings.forLoopback(0)), metadata, this::isRunning);
    }

    private boolean isRunning(NodeId nodeId) {
        return nodes.containsKey(nodeId);
    }
}
