package io.sentinelsync.stream.feed;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.FailureCounter;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.ByteBudget;
import io.sentinelsync.core.MemoryBudget;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.raft.RaftHost;
import io.sentinelsync.raft.VoterHistory;
import io.sentinelsync.rpc.Rpc;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Routes feed requests to the publishers of the streams of which this node is a member. */
public final class FeedServer implements AutoCloseable {
    private static final int READ_THREAD_COUNT = 4;
    private static final int FAN_OUT_THREAD_COUNT =
            Math.max(2, Runtime.getRuntime().availableProcessors());
    private static final int RELEASES_PER_TICK = 5;

    private final NodeId nodeId;
    private final Rpc rpc;

    private final LongSupplier cacheBytesPerStream;
    private final ByteBudget cacheBudget = MemoryBudget.createOversizedItemBudget();
    private final Map<ShardId, FeedPublisher> publishers = new ConcurrentHashMap<>();

    /** Each subscriber has at most one read in progress, which bounds the queue. */
    private final ExecutorService readExecutor =
            Executors.newFixedThreadPool(READ_THREAD_COUNT, new DefaultThreadFactory("feed-read", true));

    /** Each stream has at most one task here, and none blocks. */
    private final ExecutorService fanOutPool = new ThreadPoolExecutor(
            FAN_OUT_THREAD_COUNT,
            FAN_OUT_THREAD_COUNT,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("feed-fan-out", true),
            new ThreadPoolExecutor.DiscardPolicy());

    private final FailureCounter readFailures;
    private final ScheduledFuture<?> timer;

    /** Confined to the timer. */
    private long releaseCount;

    FeedServer(
            NodeId nodeId,
            Rpc rpc,
            Function<ShardId, VoterHistory> voterHistoryLookup,
            LongSupplier cacheBytesPerStream,
            MeterRegistry meters) {
        readFailures = new FailureCounter(
                meters,
                "sentinelsync.feed.read.failures",
                "A read of a stream's log failed, so a gateway reloads its buckets from storage");
        this.nodeId = nodeId;
        this.rpc = rpc;

        this.cacheBytesPerStream = cacheBytesPerStream;
        rpc.register(
                FeedProtocol.GET_STATE,
                shardId -> CompletableFuture.completedFuture(
                        getPublisher(shardId).refreshState(voterHistoryLookup.apply(shardId))));
        rpc.register(
                FeedProtocol.READ_LATEST_HEAD, shardId -> getPublisher(shardId).readLatestHead());
        rpc.register(
                FeedProtocol.READ_CHECKPOINTS,
                read -> getPublisher(read.shardId()).readCheckpoints(read));
        rpc.register(
                FeedProtocol.READ_PARTITIONS,
                read -> getPublisher(read.shardId()).readPartitions(read, false));
        rpc.register(
                FeedProtocol.READ_BOUNDED_PARTITIONS,
                read -> getPublisher(read.shardId()).readPartitions(read, true));
        rpc.register(FeedProtocol.REPORT_FLUSH, report -> {
            getPublisher(report.shardId()).recordFlush(report);
            return CompletableFuture.completedFuture(true);
        });
        rpc.register(
                FeedProtocol.OPEN,
                open -> getPublisher(open.filter().shardId()).getFanOut().openSubscription(open));
        rpc.register(
                FeedProtocol.UPDATE,
                update -> getPublisher(update.shardId()).getFanOut().updateSubscription(update));
        timer = PeriodicTasks.scheduleAligned(
                rpc.getControlLoop(), this::handleTimer, FeedProtocol.HEARTBEAT_INTERVAL.dividedBy(RELEASES_PER_TICK));
    }

    /** Divides the feeds' memory by the number of stream shards in the cluster, all of which one storage node or gateway can read. */
    static long computeShareBytes(ClusterClient cluster) {
        return MemoryBudget.FEEDS.getBytes()
                / Math.max(
                        1,
                        StreamRecord.listAllShards(cluster.metadata().getView()).size());
    }

    public static FeedServer start(ClusterClient cluster, RaftHost raftHost, MeterRegistry meters) {

        return new FeedServer(
                cluster.nodeId(),
                cluster.rpc(),
                shardId -> raftHost.getVoterHistory(shardId.value()),
                () -> computeShareBytes(cluster),
                meters);
    }

    /** Starts serving {@code source}, whose methods can be called from now on. */
    public FeedPublisher addStream(ShardId shardId, FeedSource source) {
        var publisher = new FeedPublisher(
                nodeId,
                (subscriber, push) -> rpc.send(
                        subscriber,
                        FeedProtocol.PUSH,
                        // A local message is passed by reference, and the feed's window counts only its rows.
                        subscriber.equals(rpc.getAddress()) ? push.copyRows() : push),
                source,
                fanOutPool,
                readExecutor,
                readFailures,
                cacheBytesPerStream,
                cacheBudget,
                closed -> publishers.remove(shardId, closed));
        publishers.put(shardId, publisher);
        return publisher;
    }

    @Override
    public void close() {
        timer.cancel(false);
        publishers.values().forEach(FeedPublisher::close);
        readExecutor.shutdown();
        fanOutPool.shutdown();
    }

    /** The last entry of a burst can wait for one period of this timer beyond its pacing. */
    private void handleTimer() {
        publishers.values().forEach(publisher -> publisher.getFanOut().signalRelease());
        if (++releaseCount % RELEASES_PER_TICK == 0) {
            publishers.values().forEach(FeedPublisher::handleTick);
        }
    }

    private FeedPublisher getPublisher(ShardId shardId) {
        FeedPublisher publisher = publishers.get(shardId);
        if (publisher == null) {
            throw new ServiceException(
                    FeedError.FEED_UNAVAILABLE, "nodeId=%s is not a member of streamId=%s.".formatted(nodeId, shardId));
        }
        return publisher;
    }
}
