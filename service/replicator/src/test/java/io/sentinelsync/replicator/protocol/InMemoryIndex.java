package io.sentinelsync.replicator.protocol;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexReader;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

final class InMemoryIndex implements IndexReader {
    private final NavigableMap<Bytes, Bytes> entries = new TreeMap<>();

    void applyChanges(List<IndexChange> changes) {
        changes.forEach(change -> entries.compute(change.key(), (key, previous) -> change.value()));
    }

    @Override
    public @Nullable Bytes readValue(Bytes key) {
        return entries.get(key);
    }

    @Override
    public NavigableMap<Bytes, Bytes> readRange(Bytes start, Bytes end, int maxCount) {
        NavigableMap<Bytes, Bytes> range = new TreeMap<>();
        entries.subMap(start, end).entrySet().stream()
                .limit(maxCount)
                .forEach(entry -> range.put(entry.getKey(), entry.getValue()));
        return range;
    }
}
