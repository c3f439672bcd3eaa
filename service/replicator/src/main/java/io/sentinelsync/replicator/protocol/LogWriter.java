package io.sentinelsync.replicator.protocol;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.log.AppliedState;
import io.sentinelsync.replicator.log.LogEntry;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.ResumePosition;
import io.sentinelsync.replicator.log.StreamProgress;
import io.sentinelsync.stream.StreamState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chains entries by hash, appends them without waiting, and tracks those that have not committed. */
final class LogWriter {
    private record UncommittedEntry(
            long size, boolean isEarly, StreamProgress progress, List<Runnable> commitActions) {}

    /** With this many other entries uncommitted, only size creates another, so a slow log gets fewer and larger entries. */
    private static final int MAX_PIPELINED_CHECKPOINTS = 3;

    /** journal/cluster/log-latency.md has the gain and the cost of this size. */
    private static final int EARLY_ENTRY_BYTES = 64 << 10;

    private final Sequencer sequencer;
    private final IndexOverlay index;
    private final StreamEffects effects;
    private final Deque<UncommittedEntry> uncommittedEntries = new ArrayDeque<>();
    private final List<Runnable> commitActions = new ArrayList<>();
    private StreamProgress committedProgress;
    private long lastHash;
    private long uncommittedBytes;
    private int earlyEntryCount;

    LogWriter(AppliedState applied, Sequencer sequencer, IndexOverlay index, StreamEffects effects) {
        lastHash = applied.head().position().hash();
        committedProgress = applied.progress();
        this.sequencer = sequencer;
        this.index = index;
        this.effects = effects;
    }

    /** Runs {@code action} when the next entry commits, which the entry of a deposed leader never does. */
    void addCommitAction(Runnable action) {
        commitActions.add(action);
    }

    /**
     * Returns whether the pending operations should be appended ahead of their checkpoint. They then replicate while later
     * events are evaluated, and the entry that answers a request is small. The limit grows with each uncommitted entry, so
     * that a backlog gets large entries, which cost less CPU for each operation.
     */
    boolean isEarlyEntryDue() {
        return sequencer.getState() == StreamState.STREAMING
                && sequencer.getPendingBytes() > (1L + uncommittedEntries.size()) * EARLY_ENTRY_BYTES;
    }

    /** Early entries do not count, because a checkpoint must not wait for the commit of its own operations. */
    boolean canAppendCheckpoint() {
        return uncommittedEntries.size() - earlyEntryCount < MAX_PIPELINED_CHECKPOINTS;
    }

    /** Adds {@code event} to the history when the next entry commits. */
    void recordOnCommit(Reason event) {
        addCommitAction(() -> effects.recordEvent(event));
    }

    void appendEntry(@Nullable ResumePosition position, boolean isCompressed) {
        long size = sequencer.getPendingBytes();
        boolean isEarly = isEarlyEntryDue();
        LogEntry entry = sequencer.finishEntry(lastHash, position);
        Bytes encoded = isCompressed ? entry.encodeCompressed() : entry.encode();
        lastHash = encoded.computeHash();
        uncommittedEntries.add(new UncommittedEntry(size, isEarly, entry.progress(), List.copyOf(commitActions)));
        uncommittedBytes += size;
        earlyEntryCount += isEarly ? 1 : 0;
        commitActions.clear();
        effects.appendEntry(encoded, !entry.requests().isEmpty());
    }

    void markOldestCommitted() {
        UncommittedEntry entry = uncommittedEntries.remove();
        uncommittedBytes -= entry.size();
        earlyEntryCount -= entry.isEarly() ? 1 : 0;
        index.releaseEntry();
        entry.commitActions().forEach(Runnable::run);
        committedProgress = entry.progress();
    }

    StreamProgress getCommittedProgress() {
        return committedProgress;
    }

    int getUncommittedCount() {
        return uncommittedEntries.size();
    }

    long getUncommittedBytes() {
        return uncommittedBytes;
    }
}
