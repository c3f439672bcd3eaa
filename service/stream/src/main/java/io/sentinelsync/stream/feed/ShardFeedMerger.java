package io.sentinelsync.stream.feed;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.CheckpointRecord;
import io.sentinelsync.stream.CommonHead;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Derives a stream's head and answers from the bucket feeds of its shards. No I/O or clock. Not thread-safe.
 *
 * <p>Operations, acknowledgements and gaps pass at once, because the listener can serve a checkpoint below the operations that
 * it holds. A slow shard therefore delays no subscription, and the merger queues no operation. It holds back two things:
 *
 * <ul>
 *   <li>A checkpoint, until every shard's feed has delivered an equal record (S2).
 *   <li>A request, until every shard has answered it and the common checkpoint has reached it (S3).
 * </ul>
 *
 * <p>A gap skips records, and so does a queue that overflows. While a skipped record can be common, the merger asks its caller
 * to read the head from the leaders: see {@link #startRead}. A gap can also mean that a shard's log has lost the checkpoint. The
 * merger is then <em>suspended</em>, and delivers no head until it has a record from after the gap, or a read that began after it (S5).
 */
public final class ShardFeedMerger {
    /** Covers about a minute of one shard's lag. Beyond it, reads replace the records. */
    static final int MAX_QUEUED_RECORDS = 4096;

    private static final CheckpointRecord NO_CHECKPOINT = new CheckpointRecord(0, 0, 0);

    private final class Shard implements BucketListener {
        final int index;

        /** The received records above the common checkpoint, by ID. */
        final NavigableMap<Long, CheckpointRecord> records = new TreeMap<>();

        StreamHead head = StreamHead.INITIAL;

        Shard(int index) {
            this.index = index;
        }

        @Override
        public void onGap(StreamHead newHead) {
            recordGap(newHead);
        }

        @Override
        public void onSubscribed(List<String> buckets, StreamHead subscriptionHead) {
            listener.onSubscribed(index, buckets, subscriptionHead);
        }

        @Override
        public void onEntry(FeedEntry entry) {
            if (entry.head().impliesGapAfter(head)) {
                recordGap(entry.head());
            } else {
                head = entry.head();
                listener.onOperations(index, entry.operations(), head);
            }
            for (CheckpointRecord record : entry.checkpoints()) {
                records.put(record.id(), record);
                if (shards.stream().allMatch(shard -> record.equals(shard.records.get(record.id())))) {
                    adoptCheckpoint(record);
                }
            }
            while (records.size() > MAX_QUEUED_RECORDS) {
                skippedRecordId = Math.max(
                        skippedRecordId,
                        requireNonNull(records.pollFirstEntry()).getKey());
            }
            skippedRequestId = Math.max(skippedRequestId, answers.addAnswers(index, entry.requests()));
            deliverHead();
        }

        private void recordGap(StreamHead newHead) {
            head = newHead;
            records.clear();
            answers.clearAnswers(index);
            shardsWithoutHead &= ~(1L << index);
            skippedRecordId = Math.max(skippedRecordId, newHead.checkpointId());
            skippedRequestId = Math.max(skippedRequestId, newHead.checkpointId());
            isSuspended = true;
            isGapDue = true;
            isReadOutdated = true;
            readCheckpoint = null;
            listener.onShardGap(index, newHead);
            onReadDue.run();
        }
    }

    private final StreamId streamId;
    private final StreamFeedListener listener;
    private final Runnable onReadDue;
    private final List<Shard> shards = new ArrayList<>();
    private final ShardAnswers answers;

    /** One bit for each shard whose feed has delivered nothing yet. */
    private long shardsWithoutHead;

    /** Its nonce is 0 if it comes from a read. */
    private CheckpointRecord checkpoint = NO_CHECKPOINT;

    private boolean isSuspended = true;
    private boolean isGapDue;

    /** The highest ID of which some shard's record can be missing. */
    private long skippedRecordId;

    /** The highest ID of which some shard's answers can be missing, or 0 once a gap has reported that. */
    private long skippedRequestId;

    private boolean isReading;

    /** Whether a gap has followed the start of the last read. */
    private boolean isReadOutdated;

    /** {@link #getLowestShardCheckpointId} at the start of the last read, or -1 if that read has failed. */
    private long lowestIdAtRead = -1;

    /** The result of a read, until every shard's feed has reached it. */
    private @Nullable CheckpointRecord readCheckpoint;

    private @Nullable CommonHead deliveredHead;

    /** {@code onReadDue} is called after a gap, when sessions wait for {@link #startRead}. It must not call the merger. */
    public ShardFeedMerger(StreamId streamId, int shardCount, StreamFeedListener listener, Runnable onReadDue) {
        this.onReadDue = onReadDue;
        this.streamId = streamId;
        this.listener = listener;
        this.answers = new ShardAnswers(shardCount);
        for (int index = 0; index < shardCount; index++) {
            shards.add(new Shard(index));
            shardsWithoutHead |= 1L << index;
        }
    }

    /** Returns the listener for the feed of the shard with {@code shardIndex}. */
    public BucketListener getShardListener(int shardIndex) {
        return shards.get(shardIndex);
    }

    /**
     * Returns whether the caller must now start {@link Feeds#readLatestHead(StreamId, int)}, and later pass its outcome to
     * {@link #completeRead} or {@link #failRead}. Call it when a read is due, and periodically.
     */
    public boolean startRead() {
        if (isReading || !needsRead()) {
            return false;
        }
        isReading = true;
        isReadOutdated = false;
        lowestIdAtRead = getLowestShardCheckpointId();
        return true;
    }

    public void completeRead(CommonHead head) {
        isReading = false;
        if (!isReadOutdated && (isSuspended || head.checkpointId() > checkpoint.id())) {
            readCheckpoint =
                    new CheckpointRecord(head.checkpointId(), 0, head.rules().published());
        }
        deliverHead();
        if (isReadOutdated) {
            onReadDue.run();
        }
    }

    public void failRead() {
        isReading = false;
        lowestIdAtRead = -1;
    }

    /** A further checkpoint can become common only if the lowest of the shards' checkpoints rises. */
    private boolean needsRead() {
        if (shardsWithoutHead != 0 || readCheckpoint != null) {
            return false;
        }
        long lowestId = getLowestShardCheckpointId();
        return isSuspended || (checkpoint.id() < Math.min(skippedRecordId, lowestId) && lowestId != lowestIdAtRead);
    }

    private long getLowestShardCheckpointId() {
        long lowestId = Long.MAX_VALUE;
        for (Shard shard : shards) {
            lowestId = Math.min(lowestId, shard.head.checkpointId());
        }
        return lowestId;
    }

    private void adoptCheckpoint(CheckpointRecord common) {
        if (!isSuspended && common.id() <= checkpoint.id()) {
            return;
        }
        // Every session must resolve its buckets again under other rules.
        isGapDue |= common.revision() != checkpoint.revision();
        checkpoint = common;
        isSuspended = false;
        shards.forEach(shard -> shard.records.headMap(common.id(), true).clear());
    }

    private void deliverHead() {
        if (readCheckpoint != null && readCheckpoint.id() <= getLowestShardCheckpointId()) {
            adoptCheckpoint(readCheckpoint);
            readCheckpoint = null;
        }
        if (isSuspended) {
            return;
        }
        if (skippedRequestId != 0 && skippedRequestId <= checkpoint.id()) {
            // Another gateway can have answered a skipped request, and this one can hold that user's connection.
            isGapDue = true;
            skippedRequestId = 0;
        }
        CommonHead head = createHead();
        CommonHead previous = deliveredHead;
        deliveredHead = head;
        if (isGapDue) {
            isGapDue = false;
            listener.onGap(head);
            previous = head;
        }
        List<ObservedRequest> requests = answers.takeAnswers(checkpoint.id());
        if (!requests.isEmpty() || hasChanged(requireNonNull(previous), head)) {
            listener.onHead(head, requests);
        }
    }

    /** Callers take the checkpoint of a retired stream as its last, so that state waits for the reads that can raise it. */
    private CommonHead createHead() {
        List<StreamHead> heads = new ArrayList<>(shards.size());
        shards.forEach(shard -> heads.add(shard.head));
        CommonHead head = CommonHead.fromShards(streamId, checkpoint.id(), checkpoint.revision(), heads);
        return head.state() == StreamState.RETIRED && (isReading || readCheckpoint != null || needsRead())
                ? new CommonHead(streamId, head.checkpointId(), StreamState.STREAMING, head.rules(), heads)
                : head;
    }

    private static boolean hasChanged(CommonHead previous, CommonHead head) {
        return head.checkpointId() != previous.checkpointId()
                || head.state() != previous.state()
                || !head.rules().equals(previous.rules());
    }
}
