package io.sentinelsync.sentinel;

import static com.google.common.base.Preconditions.checkArgument;

/** Converts between sentinel counters and checkpoint IDs. The IDs between two checkpoints number operations. */
public final class CheckpointIds {
    private static final int OPERATION_BITS = 16;

    /** The highest counter whose checkpoint ID is a positive 64-bit integer. */
    public static final long MAX_COUNTER = Long.MAX_VALUE >> OPERATION_BITS;

    private CheckpointIds() {}

    public static long fromCounter(long counter) {
        checkArgument(counter >= 0 && counter <= MAX_COUNTER, "counter=%s is outside 0..%s", counter, MAX_COUNTER);
        return counter << OPERATION_BITS;
    }

    /** Returns the counter of the last checkpoint ID that is at most {@code checkpointOrOpId}. */
    public static long toCounter(long checkpointOrOpId) {
        return checkpointOrOpId >> OPERATION_BITS;
    }
}
