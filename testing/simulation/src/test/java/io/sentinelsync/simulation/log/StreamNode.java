package io.sentinelsync.simulation.log;

import static org.awaitility.Awaitility.await;

import com.google.common.base.Throwables;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.MoreExecutors;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.ClusterSettings;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.node.ClusterNode;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.raft.ReplicatedLog;
import io.sentinelsync.replicator.index.IndexBudget;
import io.sentinelsync.replicator.index.RocksIndex;
import io.sentinelsync.replicator.log.LogFeedSource;
import io.sentinelsync.replicator.log.LogRetention;
import io.sentinelsync.replicator.log.StreamStateMachine;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import io.sentinelsync.simulation.log.CommitHistory.Violation;
import io.sentinelsync.storage.BucketPage;
import io.sentinelsync.storage.BucketRange;
import io.sentinelsync.storage.ShardReadPoint;
import io.sentinelsync.storage.StorageSettings;
import io.sentinelsync.storage.protocol.ReadRequest;
import io.sentinelsync.storage.protocol.StorageMethods;
import io.sentinelsync.storage.service.PartitionController;
import io.sentinelsync.storage.service.StorageClient;
import io.sentinelsync.storage.service.StorageService;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.feed.FeedClient;
import io.sentinelsync.stream.feed.FeedPublisher;
import io.sentinelsync.stream.feed.FeedServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * One run of a node, with the production metadata group, stream log, document index, feeds and storage replica. An
 * {@link EntryWriter} replaces the replication protocol, and a {@link CheckingSubscriber} the gateway.
 */
final class StreamNode implements StreamStateMachine.Owner, AutoCloseable {
    static final ShardId STREAM_ID = new ShardId(0xabc);

    /** Low, so that the log is purged within a run and a node that was absent needs a snapshot and a partition copy. */
    private static final long MAX_LOG_BYTES = 8 << 20;

    private final CommitHistory history;
    private final PlantedDefect defect;
    private final Path directory;
    private final Closer services = Closer.create();
    private final Rpc rpc;
    private final ClusterNode cluster;
    private final StreamStateMachine stateMachine;
    private final FeedPublisher publisher;
    private final CheckingSubscriber subscriber;
    private volatile ReplicatedLog log;
    private volatile boolean hasCrashed;

    /** Blocks until the node has joined the cluster. */
    StreamNode(
            ClusterSettings settings, RpcSettings rpcSettings, CommitHistory history, PlantedDefect defect, long seed)
            throws IOException {
        this.history = history;
        this.defect = defect;
        directory = settings.dataDirectory();
        RocksResources rocks = addService(new RocksResources(32 << 20));
        rpc = Rpc.start(rpcSettings);
        var meters = new SimpleMeterRegistry();
        cluster = addService(ClusterNode.start(settings, rpc, meters, this::recordFatalError));
        ClusterClient client = cluster.getClient();
        FeedClient feeds = addService(FeedClient.start(client, cluster.getRaftHost(), meters, cluster.getTraceLog()));
        var storageSettings = new StorageSettings(
                directory.resolve("storage"),
                StreamCluster.NODE_COUNT,
                Duration.ofSeconds(1),
                Duration.ofHours(1),
                Duration.ofDays(30),
                100_000_000,
                Duration.ofDays(1));
        addService(new StorageService(
                client,
                cluster.getEventLog(),
                meters,
                cluster.getDiskBudget(),
                cluster.getBackgroundBudget(),
                cluster::reportFatalError,
                feeds,
                rocks,
                storageSettings));
        addService(new PartitionController(client, cluster.getEventLog(), meters, feeds, storageSettings));

        StreamPlacement placement = awaitPlacement();
        ExecutorService flusher = Executors.newCachedThreadPool(DaemonThreads.createFactory("index-flush-%d"));
        services.register(flusher::shutdown);
        var index = new RocksIndex(rocks, directory.resolve("index"), flusher, new IndexBudget(512 << 20, () -> 16));
        stateMachine = addService(new StreamStateMachine(index, MAX_LOG_BYTES, flusher, this));
        publisher = addService(FeedServer.start(client, cluster.getRaftHost(), meters))
                .addStream(
                        STREAM_ID, defect.alterSource(new LogFeedSource(stateMachine, () -> Optional.ofNullable(log))));
        log = addService(placement.openLog(cluster.getRaftHost(), settings.nodeId(), stateMachine));

        subscriber = addService(new CheckingSubscriber(history, feeds, new StorageClient(client), new Random(seed)));
        ScheduledExecutorService writerThread =
                Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("writer-%d"));
        services.register(() -> MoreExecutors.shutdownAndAwaitTermination(writerThread, StreamCluster.TIMEOUT));
        var writer = new EntryWriter(log, stateMachine, history, new Random(seed + 1));
        PeriodicTasks.scheduleTask(writerThread, writer::appendEntry, 0, 10, TimeUnit.MILLISECONDS);
    }

    Rpc getRpc() {
        return rpc;
    }

    boolean isLeader() {
        return log.isLeader();
    }

    StreamHead getAppliedHead() {
        return stateMachine.getState().head();
    }

    /** Returns whether both logs are caught up, and the member and the subscriber have reached {@code index}. */
    boolean hasReached(long index) {
        return log.isCaughtUp()
                && cluster.getRaftHost().findLog(0).orElseThrow().isCaughtUp()
                && getAppliedHead().position().index() >= index
                && subscriber.getLastEntryIndex() >= index;
    }

    /** Reads all of {@code bucket} from this node's own replica. Throws until that has a copy which has reached {@code head}. */
    List<Operation> readBucket(String bucket, StreamHead head) {
        List<Operation> operations = new ArrayList<>();
        var range = new BucketRange(bucket, 0);
        while (true) {
            var request = new ReadRequest<>(ShardReadPoint.atCheckpoint(STREAM_ID, head), List.of(range), 4 << 20);
            BucketPage page = rpc.call(rpc.getAddress(), StorageMethods.READ_PAGES, request, StreamCluster.TIMEOUT)
                    .join()
                    .get(0)
                    .orElseThrow();
            operations.addAll(page.operations());
            if (!page.hasMore()) {
                return operations;
            }
            range = page.getNextRange();
        }
    }

    /**
     * Stops this node, which must be cut off from the others, and returns its files as they were before the stop. What it
     * commits after the copy has begun is not recorded, because a crashed node could not have reported it.
     */
    CrashImage crashNode() throws IOException {
        hasCrashed = true;
        subscriber.close();
        var image = new CrashImage(directory);
        close();
        return image;
    }

    @Override
    public void publishEntry(FeedEntry entry) {
        if (!hasCrashed) {
            history.recordCommit(entry.head().position());
        }
        publisher.publishEntry(defect.alterPublishedEntry(entry));
    }

    @Override
    public void resetHead(StreamHead head) {
        publisher.resetHead(head);
    }

    @Override
    public List<LogRetention.LogReader> listLogReaders() {
        return log.getMembers().stream()
                .map(member -> new LogRetention.LogReader(publisher.getStorageProgress(member.id()), true, false))
                .toList();
    }

    @Override
    public boolean canLead() {
        return true;
    }

    @Override
    public void recordDiskWrite(long byteCount) {}

    @Override
    public boolean hasDiskSpace() {
        return true;
    }

    @Override
    public long getLogShareBytes() {
        return 2 * MAX_LOG_BYTES;
    }

    @Override
    public void onLeadershipChanged(boolean isLeader) {}

    /** Closes the connections first, so that the node hands nothing over. */
    @Override
    public void close() throws IOException {
        rpc.close();
        services.close();
    }

    private StreamPlacement awaitPlacement() {
        Metadata metadata = cluster.getClient().metadata();
        return await().atMost(StreamCluster.TIMEOUT)
                .pollDelay(Duration.ZERO)
                .ignoreException(CompletionException.class)
                .until(
                        () -> {
                            if (metadata.getView().list(StreamRecord.TABLE).isEmpty()) {
                                metadata.update((metadataView, changes) -> changes.put(
                                                StreamRecord.TABLE.getKey(STREAM_ID),
                                                new StreamRecord(STREAM_ID.getStreamId(), "default", 1, "", false)))
                                        .join();
                            }
                            return metadata.getView()
                                    .get(StreamPlacement.TABLE.getKey(STREAM_ID))
                                    .filter(placement -> placement.hasMember(
                                            cluster.getClient().nodeId()));
                        },
                        Optional::isPresent)
                .orElseThrow();
    }

    private void recordFatalError(Throwable failure) {
        history.recordViolation(Violation.FATAL_ERROR, Throwables.getStackTraceAsString(failure));
    }

    private <T extends AutoCloseable> T addService(T service) {
        services.register(() -> {
            try {
                service.close();
            } catch (Exception e) {
                throw new IOException(e);
            }
        });
        return service;
    }
}
