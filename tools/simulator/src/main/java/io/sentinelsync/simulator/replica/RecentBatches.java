package io.sentinelsync.simulator.replica;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Keeps the newest batches in memory, up to a size. One thread adds at a time; any thread reads. */
public final class RecentBatches<T> {
    private static final int OVERHEAD_BYTES_PER_BATCH = 512;

    private final ConcurrentNavigableMap<Long, T> valuesByLastIndex = new ConcurrentSkipListMap<>();
    private final Function<T, EventBatch> batchGetter;
    private final ToIntFunction<EventBatch> sizeGetter;
    private final long maxBytes;
    private long byteCount;

    public RecentBatches(long maxBytes, Function<T, EventBatch> batchGetter, ToIntFunction<EventBatch> sizeGetter) {
        this.sizeGetter = sizeGetter;
        this.maxBytes = maxBytes;
        this.batchGetter = batchGetter;
    }

    public static RecentBatches<EventBatch> createCompact(long maxBytes) {
        return new RecentBatches<>(
                maxBytes, batch -> batch, batch -> batch.events().length());
    }

    public void addBatch(T value) {
        while (byteCount > maxBytes) {
            byteCount -= computeBytes(
                    requireNonNull(valuesByLastIndex.pollFirstEntry()).getValue());
        }
        if (valuesByLastIndex.put(batchGetter.apply(value).lastIndex(), value) == null) {
            byteCount += computeBytes(value);
        }
    }

    /** Returns the batch that contains {@code commitIndex}, or null if it is not in memory. */
    public @Nullable T findBatch(long commitIndex) {
        Map.Entry<Long, T> entry = valuesByLastIndex.ceilingEntry(commitIndex);
        return entry != null && batchGetter.apply(entry.getValue()).firstIndex() <= commitIndex
                ? entry.getValue()
                : null;
    }

    private int computeBytes(T value) {
        return sizeGetter.applyAsInt(batchGetter.apply(value)) + OVERHEAD_BYTES_PER_BATCH;
    }
}
