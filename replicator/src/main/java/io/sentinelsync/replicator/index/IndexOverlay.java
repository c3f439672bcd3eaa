package io.sentinelsync.replicator.index;

import com.google.common.collect.Maps;
import io.sentinelsync.core.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The leader's view of the index: the applied state plus the changes of uncommitted entries. Not thread-safe. */
public final class IndexOverlay {
    /** All entries from the requested start to {@code end}, exclusive. */
    public record Page(NavigableMap<Bytes, Bytes> entries, Bytes end) {}

    private final IndexReader appliedIndex;
    private final Map<Bytes, IndexChange> pendingChanges = new HashMap<>();
    private Map<Bytes, Optional<Bytes>> prefetchedValues = Map.of();

    public IndexOverlay(IndexReader appliedIndex) {
        this.appliedIndex = appliedIndex;
    }

    public @Nullable Bytes readValue(Bytes key) {
        IndexChange pending = pendingChanges.get(key);
        if (pending != null) {
            return pending.value();
        }
        Optional<Bytes> prefetched = prefetchedValues.get(key);
        return prefetched != null ? prefetched.orElse(null) : appliedIndex.readValue(key);
    }

    /** Reads the applied values of {@code keys} in one batch. They serve reads until changes are next released. */
    public void prefetchValues(List<Bytes> keys) {
        List<Optional<Bytes>> values = appliedIndex.readValues(keys);
        prefetchedValues = Maps.newHashMapWithExpectedSize(keys.size());
        for (int index = 0; index < keys.size(); index++) {
            prefetchedValues.put(keys.get(index), values.get(index));
        }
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
        prefetchedValues = Map.of();
        for (IndexChange change : changes) {
            pendingChanges.computeIfPresent(change.key(), (key, latest) -> latest == change ? null : latest);
        }
    }
}
