package io.sentinelsync.core.trace;

import java.util.List;

/**
 * Consecutive events of one {@link TraceLog}. All times are readings of that process's monotonic clock.
 *
 * @param processId random, so that a reader notices a restart, after which times and sequence numbers start anew
 * @param readAtNanos the time of the read
 * @param nextSequence where the next read continues
 * @param points the names of the {@link TracePoint}s by index, so that a reader of another release can skip some
 * @param events four numbers for each event: the index of its point, its key, its value and its time
 */
@SuppressWarnings("ArrayRecordComponent") // Thousands of events a second would otherwise be boxed.
public record TraceBatch(long processId, long readAtNanos, long nextSequence, List<String> points, long[] events) {
    public static final int FIELD_COUNT = 4;
}
