package io.sentinelsync.control.verify;

import com.google.common.base.Stopwatch;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.protocol.DocumentEvaluator;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.Source;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import io.sentinelsync.stream.feed.Feeds;
import io.sentinelsync.stream.feed.PartitionFeed;
import io.sentinelsync.stream.feed.PartitionListener;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Compares stored rows with the source while both change. Blocking and interruptible.
 *
 * <p>The source has no snapshot reads, so this class follows the log of each shard from before the first read to after the
 * last, and excludes every row that has an operation in between. Any other row had one stored value throughout.
 */
final class SourceComparison implements AutoCloseable {
    /** The comment of the reads of ranges. No stream has this ID, so the source's statistics do not count them as a snapshot. */
    static final StreamId RANGE_READER_ID = new StreamId(5);

    private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(1);
    private static final long POLL_MILLIS = 50;

    private final Source source;
    private final StreamId streamId;
    private final RowMatcher matcher;
    private final ExecutorService feedExecutor =
            Executors.newSingleThreadExecutor(DaemonThreads.createFactory("verify-feed"));
    private final List<ShardFollower> followers;
    private volatile @Nullable ServiceException feedFailure;

    SourceComparison(Source source, Feeds feeds, StreamRecord stream, RowMatcher matcher) {
        this.source = source;
        this.streamId = stream.id();
        this.matcher = matcher;
        List<StreamHead> heads = Futures.collectAll(stream.listShards().stream().map(feeds::readLatestHead))
                .join();
        heads.forEach(head -> checkComparable(stream, head));
        followers = stream.listShards().stream()
                .map(shardId -> new ShardFollower(feeds, shardId, heads.get(shardId.getIndex())))
                .toList();
    }

    static DocumentEvaluator createEvaluator(SyncRules rules) {
        Supplier<SentinelEpoch> unusedEpoch = () -> {
            throw new IllegalStateException("Only change events need the sentinel epoch");
        };
        return new DocumentEvaluator(rules::evaluateDocument, unusedEpoch, unusedEpoch);
    }

    /** Throws unless the rows at {@code head} should be those that the latest rules of {@code stream} yield. */
    static void checkComparable(StreamRecord stream, StreamHead head) {
        StreamId streamId = stream.id();
        if (head.state() != StreamState.STREAMING) {
            throw new ServiceException(
                    VerificationError.VERIFICATION_NOT_POSSIBLE,
                    "streamId=%s is %s, so its rows are known to be stale. Remedy: wait until it is streaming, or compare only the replicas."
                            .formatted(streamId, head.state()));
        }
        if (head.rules().published() != stream.getLatestRules().revision()) {
            throw new ServiceException(
                    VerificationError.VERIFICATION_NOT_POSSIBLE,
                    "The rules of streamId=%s are changing in place. Remedy: wait until that has ended."
                            .formatted(streamId));
        }
    }

    /**
     * Reads the first documents of {@code range}, from a server that has every write which was logged before the comparison
     * started. The caller adds their rows to the matcher.
     */
    Chunk readCurrentChunk(String collection, KeyRange range, int maxDocumentCount) throws InterruptedException {
        long checkpointId = awaitFreshCheckpoint(false);
        return pollUntil(
                "a current read of collection=" + collection,
                () -> source.readChunk(RANGE_READER_ID, collection, range, new BsonDocument(), maxDocumentCount),
                chunk -> parseCheckpointId(chunk.sentinel()) >= checkpointId);
    }

    /** Throws if rows that were read at {@code heads}, one for each shard, can lack an operation from before the comparison. */
    void checkCurrent(List<StreamHead> heads) {
        for (int index = 0; index < heads.size(); index++) {
            long logIndex = heads.get(index).position().index();
            long minLogIndex = followers.get(index).initialHead.position().index();
            if (logIndex < minLogIndex) {
                throw new ServiceException(
                        VerificationError.VERIFICATION_NOT_POSSIBLE,
                        "A member of streamId=%s answered at logIndex=%d, before logIndex=%d."
                                .formatted(streamId, logIndex, minLogIndex));
            }
        }
    }

    /** Call after both scans. Describes each difference, and returns the number of rows that were excluded. */
    long compareRows(Consumer<String> onDifference) throws InterruptedException {
        awaitFreshCheckpoint(false);
        checkSameRules();
        return matcher.compareRows((identity, description) -> onDifference.accept(description));
    }

    /** Throws if the rules have changed in place, because a new document that only the earlier rules select has no operation. */
    void checkSameRules() {
        if (followers.stream()
                .anyMatch(follower -> !follower.followedHead.rules().equals(follower.initialHead.rules()))) {
            throw new ServiceException(
                    VerificationError.VERIFICATION_NOT_POSSIBLE,
                    "The rules of streamId=%s were changed in place during the verification. Remedy: repeat it."
                            .formatted(streamId));
        }
    }

    @Override
    public void close() {
        followers.forEach(follower -> follower.feed.close());
        feedExecutor.shutdown();
    }

    /**
     * Follows each log to a checkpoint that covers every source write and every logged operation from before the call.
     * Returns the highest of those checkpoints.
     *
     * @param awaitsResnapshots whether the time of a re-snapshot is exempt from the timeout
     */
    long awaitFreshCheckpoint(boolean awaitsResnapshots) throws InterruptedException {
        long sentinelId = pollUntil("an intact sentinel", () -> parseCheckpointId(source.readSentinel()), id -> id > 0);
        // The next bump can have been in flight before the read.
        long minCheckpointId = sentinelId + CheckpointIds.fromCounter(2);
        long highestId = 0;
        for (ShardFollower follower : followers) {
            long reachedId = awaitCheckpoint(follower, minCheckpointId, awaitsResnapshots);
            // A higher ID can still be that first bump, if it has passed a fence.
            highestId = Math.max(
                    highestId,
                    reachedId == minCheckpointId
                            ? reachedId
                            : awaitCheckpoint(follower, reachedId + 1, awaitsResnapshots));
        }
        return highestId;
    }

    private long awaitCheckpoint(ShardFollower follower, long minCheckpointId, boolean awaitsResnapshots)
            throws InterruptedException {
        while (true) {
            StreamHead head = pollUntil(
                    "checkpointId=" + minCheckpointId,
                    () -> follower.followedHead,
                    followed ->
                            followed.checkpointId() >= minCheckpointId || (awaitsResnapshots && isResnapshotting()));
            if (head.checkpointId() >= minCheckpointId) {
                return head.checkpointId();
            }
            Thread.sleep(POLL_MILLIS);
        }
    }

    private boolean isResnapshotting() {
        return followers.stream().anyMatch(follower -> follower.followedHead.state() == StreamState.RESNAPSHOTTING);
    }

    static long parseCheckpointId(@Nullable Bytes sentinel) {
        return SentinelDocument.parse(sentinel) instanceof SentinelDocument document ? document.getCheckpointId() : 0;
    }

    void checkFeed() {
        if (feedFailure != null) {
            throw feedFailure;
        }
    }

    /** The timeout excludes the first attempt, which can be a scan of any duration. */
    <T> T pollUntil(String description, Supplier<T> query, Predicate<T> condition) throws InterruptedException {
        String lastFailure = "";
        for (Stopwatch retries = Stopwatch.createUnstarted();
                retries.elapsed().compareTo(WAIT_TIMEOUT) < 0;
                Thread.sleep(POLL_MILLIS)) {
            checkFeed();
            try {
                T result = query.get();
                if (condition.test(result)) {
                    return result;
                }
            } catch (SourceException e) {
                lastFailure = " " + e.getMessage();
            }
            if (!retries.isRunning()) {
                retries.start();
            }
        }
        throw new ServiceException(
                VerificationError.VERIFICATION_NOT_POSSIBLE,
                "The verification of streamId=%s timed out after %d s waiting for %s.%s"
                        .formatted(streamId, WAIT_TIMEOUT.toSeconds(), description, lastFailure));
    }

    /** Passes the changed rows of one shard to the matcher. */
    private final class ShardFollower implements PartitionListener {
        final StreamHead initialHead;
        final PartitionFeed feed;
        volatile StreamHead followedHead;

        ShardFollower(Feeds feeds, ShardId shardId, StreamHead head) {
            initialHead = head;
            followedHead = head;
            var partitions = new BitSet();
            IntStream.range(0, Buckets.PARTITION_COUNT)
                    .filter(shardId::ownsPartition)
                    .forEach(partitions::set);
            feed = feeds.subscribePartitions(shardId, partitions, head.position(), this);
        }

        @Override
        public CompletableFuture<?> onBatch(FeedEntry merged) {
            return CompletableFuture.runAsync(
                    () -> {
                        checkFeed();
                        try {
                            merged.operations()
                                    .forEach(
                                            operation -> matcher.addChangedRow(operation.bucket(), operation.rowKey()));
                            followedHead = merged.head();
                        } catch (ServiceException e) {
                            onFailure(e);
                        }
                    },
                    feedExecutor);
        }

        @Override
        public void onFailure(ServiceException failure) {
            feedFailure = failure;
        }
    }
}
