package io.sentinelsync.replicator.protocol;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.log.AppliedState;
import io.sentinelsync.replicator.log.LogEntry;
import io.sentinelsync.replicator.log.ResumePosition;
import io.sentinelsync.replicator.log.StreamProgress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chains entries by hash, appends them without waiting, and tracks those that have not committed. */
final class LogWriter {
    private record UncommittedEntry(long size, StreamProgress progress, List<Runnable> commitActions) {}

    private final Sequencer sequencer;
    private final IndexOverlay index;
    private final StreamEffects effects;
    private final Deque<UncommittedEntry> uncommittedEntries = new ArrayDeque<>();
    private final List<Runnable> commitActions = new ArrayList<>();
    private StreamProgress committedProgress;
    private long lastHash;
    private long uncommittedBytes;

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

    void appendEntry(@Nullable ResumePosition position, boolean isCompressed) {
        long size = sequencer.getPendingBytes();
        LogEntry entry = sequencer.finishEntry(lastHash, position);
        Bytes encoded = isCompressed ? entry.encodeCompressed() : entry.encode();
        lastHash = encoded.computeHash();
        uncommittedEntries.add(new UncommittedEntry(size, entry.progress(), List.copyOf(commitActions)));
        uncommittedBytes += size;
        commitActions.clear();
        effects.appendEntry(encoded, !entry.requests().isEmpty());
    }

    void markOldestCommitted() {
        UncommittedEntry entry = uncommittedEntries.remove();
        uncommittedBytes -= entry.size();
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
