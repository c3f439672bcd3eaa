package io.sentinelsync.replicator.protocol;

import com.google.common.collect.Iterables;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.replicator.log.StoredCheckpoints;
import io.sentinelsync.replicator.log.StoredCheckpoints.Bounds;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.stream.CheckpointRecord;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Makes the shards of a stream create the same checkpoints without messages between them, and logs a record of each (S2).
 *
 * <p>A <em>candidate</em> is a sentinel event with a request of the rule set or a barrier of any of the stream's shards, except
 * the barrier of a catalog check, which would need a further check. A shard creates checkpoints only at candidates, and appends each at once, because it cannot know whether another shard has
 * data or answers there. A shard that scans, is fenced or has run out of operation IDs skips the candidate. Once it can
 * publish again it requests a barrier, so that the other shards' last writes become common too.
 *
 * <p>In a stream with one shard, every sentinel event is a candidate and nothing is logged.
 */
final class CheckpointRecorder {
    /** Beyond this, the oldest record that is not logged yet is dropped, as if its candidate had been skipped. */
    private static final int MAX_UNLOGGED_COUNT = 1024;

    /** Bounds the time for which one entry reads the index. */
    private static final int MAX_PURGED_COUNT = 1024;

    private final ShardId shardId;
    private final String ruleSet;
    private final Sequencer sequencer;
    private final IndexReader appliedIndex;
    private final StreamEffects effects;

    private final Deque<CheckpointRecord> unlogged = new ArrayDeque<>();
    private long scanStartCount;
    private long lastCandidateId;
    private long lastRecordedId;
    private boolean hasLoggedRecord;
    private Bounds bounds;
    private long retainedId;

    /** The current purge covers the IDs below this one. */
    private long purgeEndId;

    /** The highest ID that the current purge has yet to visit. */
    private long nextPurgedId;

    CheckpointRecorder(
            ShardId shardId, String ruleSet, Sequencer sequencer, IndexReader appliedIndex, StreamEffects effects) {
        this.shardId = shardId;
        this.ruleSet = ruleSet;
        this.sequencer = sequencer;
        this.appliedIndex = appliedIndex;
        this.effects = effects;
        bounds = isEnabled() ? Bounds.readFrom(appliedIndex) : new Bounds(0, 0);
    }

    /** Reports the sentinel event that the sequencer has just applied, and returns whether it is a candidate. */
    boolean observeSentinel(SentinelDocument sentinel) {
        if (!isEnabled()) {
            return true;
        }
        boolean isCandidate = Iterables.any(
                        sentinel.barriers(),
                        barrier -> barrier.shardId().getStreamId().equals(shardId.getStreamId())
                                && !BarrierScheduler.isCheckBarrier(barrier))
                || Iterables.any(
                        sentinel.requests(), request -> request.ruleSet().equals(ruleSet));
        lastCandidateId = isCandidate ? sentinel.getCheckpointId() : lastCandidateId;
        return isCandidate;
    }

    /** Reports a checkpoint at the sentinel event with {@code nonce}. */
    void addRecord(long checkpointId, long nonce) {
        if (isEnabled()) {
            discardIfScanStarted();
            if (unlogged.size() == MAX_UNLOGGED_COUNT) {
                unlogged.remove();
            }
            unlogged.add(new CheckpointRecord(checkpointId, nonce, sequencer.getAppliedRevision()));
            lastRecordedId = checkpointId;
        }
    }

    boolean hasUnloggedRecords() {
        discardIfScanStarted();
        return !unlogged.isEmpty();
    }

    /** Returns whether another shard can have a later checkpoint than any that this one has created. */
    boolean hasSkippedCandidate() {
        return lastCandidateId > lastRecordedId;
    }

    /** Reports the stream's retained checkpoint, below which no record is needed (S4). */
    void observeRetainedCheckpoint(long checkpointId) {
        retainedId = checkpointId;
    }

    /**
     * Adds the records to the next entry.
     *
     * @param committedCheckpointId the applied index has every record through this ID
     */
    void logRecords(long committedCheckpointId) {
        if (!hasUnloggedRecords()) {
            return;
        }
        long minId = Math.max(bounds.minId(), retainedId);
        if (!hasLoggedRecord && effects.isRecoveryUnverified()) {
            // The log can have lost checkpoints that clients have. While another shard is behind this record, an
            // earlier
            // one would be the highest common checkpoint, and clients would go back to it (S5).
            minId = Math.max(minId, unlogged.element().id());
        }
        hasLoggedRecord = true;
        unlogged.forEach(record -> sequencer.addIndexChange(StoredCheckpoints.toIndexChange(record)));
        unlogged.clear();
        var next = new Bounds(minId, purgeRecords(Math.min(minId, committedCheckpointId + 1)));
        if (!next.equals(bounds)) {
            bounds = next;
            sequencer.addIndexChange(next.toIndexChange());
        }
    }

    /** Removes a batch of the records below {@code endId} from the index, and returns the new {@link Bounds#purgedId}. */
    private long purgeRecords(long endId) {
        if (purgeEndId <= bounds.purgedId()) {
            purgeEndId = Math.max(endId, bounds.purgedId());
            nextPurgedId = purgeEndId - 1;
        }
        List<CheckpointRecord> batch =
                StoredCheckpoints.readRecords(appliedIndex, nextPurgedId, bounds.purgedId(), MAX_PURGED_COUNT);
        for (CheckpointRecord record : batch) {
            sequencer.addIndexChange(new IndexChange(IndexKeys.encodeCheckpointKey(record.id()), null));
            nextPurgedId = record.id() - 1;
        }
        return batch.size() < MAX_PURGED_COUNT ? purgeEndId : bounds.purgedId();
    }

    /** {@link Sequencer#beginSnapshot} withdraws the checkpoints that are not logged. */
    private void discardIfScanStarted() {
        if (scanStartCount != sequencer.getScanStartCount()) {
            scanStartCount = sequencer.getScanStartCount();
            unlogged.clear();
        }
    }

    private boolean isEnabled() {
        return shardId.getCount() > 1;
    }
}
