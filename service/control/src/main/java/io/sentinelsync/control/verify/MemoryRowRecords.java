package io.sentinelsync.control.verify;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.Bytes;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Holds the records of a few rows on the heap. */
final class MemoryRowRecords implements RowRecords {
    private final Predicate<Bytes> isSelected;

    @GuardedBy("this")
    private final Map<Bytes, Map<Integer, Bytes>> rows = new LinkedHashMap<>();

    /** Discards the records of every row whose identity fails {@code isSelected}. */
    MemoryRowRecords(Predicate<Bytes> isSelected) {
        this.isSelected = isSelected;
    }

    @Override
    public synchronized void putRecord(Bytes identity, int tag, Bytes value) {
        if (isSelected.test(identity)) {
            rows.computeIfAbsent(identity, unused -> new HashMap<>(4)).put(tag, value);
        }
    }

    @Override
    public synchronized void visitRows(BiConsumer<Bytes, Map<Integer, Bytes>> visitor) {
        rows.forEach(visitor);
    }

    @Override
    public void close() {}
}
