package io.sentinelsync.replicator.index;

import io.sentinelsync.core.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** The leader's view of the index: the applied state plus the changes of uncommitted entries. Not thread-safe. */
public final class IndexOverlay {
    /** All entries from the requested start to {@code end}, exclusive. */
    public record Page(NavigableMap<Bytes, Bytes> entries, Bytes end) {}

    private final IndexReader appliedIndex;
    private final Map<Bytes, IndexChange> pendingChanges = new HashMap<>();

    public IndexOverlay(IndexReader appliedIndex) {
        this.appliedIndex = appliedIndex;
    }

    public @Nullable Bytes readValue(Bytes key) {
        IndexChange pending = pendingChanges.get(key);
        return pending != null ? pending.value() : appliedIndex.readValue(key);
    }

    /** Reads a prefix of the document keys from {@code start} to {@code end}, limited by its applied entries. */
    public Page readPage(Bytes start, Bytes end, int maxAppliedCount) {
        NavigableMap<Bytes, Bytes> entries = appliedIndex.readRange(start, end, maxAppliedCount);
        Bytes pageEnd = entries.size() < maxAppliedCount ? end : IndexKeys.getSuccessor(entries.lastKey());
        for (IndexChange change : pendingChanges.values()) {
            if (change.key().compareTo(start) >= 0 && change.key().compareTo(pageEnd) < 0) {
                entries.compute(change.key(), (key, applied) -> change.value());
            }
        }
        return new Page(entries, pageEnd);
    }

    public void addChange(IndexChange change) {
        pendingChanges.put(change.key(), change);
    }

    /** Drops {@code changes}, which the applied state now includes. A later change with an equal value must stay. */
    @SuppressWarnings("ReferenceEquality")
    public void releaseChanges(List<IndexChange> changes) {
        for (IndexChange change : changes) {
            pendingChanges.computeIfPresent(change.key(), (key, latest) -> latest == change ? null : latest);
        }
    }
}
