package io.sentinelsync.core.trace;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** The most recent events of one process, in a ring of 1 MiB. Recording allocates nothing. Thread-safe. */
public final class TraceLog {
    static final int CAPACITY = 1 << 15;

    private static final List<String> POINT_NAMES =
            Stream.of(TracePoint.values()).map(Enum::name).toList();

    private final long processId = ThreadLocalRandom.current().nextLong();

    @GuardedBy("this")
    private final long[] ring = new long[CAPACITY * TraceBatch.FIELD_COUNT];

    @GuardedBy("this")
    private long nextSequence;

    public void recordEvent(TracePoint point, long key, long value) {
        recordEvent(point, key, value, System.nanoTime());
    }

    @SuppressWarnings("EnumOrdinal") // Each batch carries the names of the indexes.
    public synchronized void recordEvent(TracePoint point, long key, long value, long timeNanos) {
        int offset = toOffset(nextSequence++);
        ring[offset] = point.ordinal();
        ring[offset + 1] = key;
        ring[offset + 2] = value;
        ring[offset + 3] = timeNanos;
    }

    /** Returns the events from {@code firstSequence} on that have not been overwritten. */
    public synchronized TraceBatch readEvents(long firstSequence) {
        long start = Longs.constrainToRange(firstSequence, Math.max(0, nextSequence - CAPACITY), nextSequence);
        long[] events = new long[(int) (nextSequence - start) * TraceBatch.FIELD_COUNT];
        int lengthBeforeWrap = Math.min(events.length, ring.length - toOffset(start));
        System.arraycopy(ring, toOffset(start), events, 0, lengthBeforeWrap);
        System.arraycopy(ring, 0, events, lengthBeforeWrap, events.length - lengthBeforeWrap);
        return new TraceBatch(processId, System.nanoTime(), nextSequence, POINT_NAMES, events);
    }

    private static int toOffset(long sequence) {
        return (int) (sequence % CAPACITY) * TraceBatch.FIELD_COUNT;
    }
}
