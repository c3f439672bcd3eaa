package io.sentinelsync.core;

import com.google.common.math.IntMath;

/** Recommends the number of a stream's shards. */
public final class ShardSizing {
    /** A third of what one leader sequences, which leaves room for a busy day and for catching up. */
    private static final double WRITES_PER_SECOND_PER_SHARD = 10_000;

    /** One leader takes about 90 minutes for a snapshot of this size. */
    private static final double SOURCE_BYTES_PER_SHARD = 750e9;

    private ShardSizing() {}

    /** Returns the lowest valid count that suffices for both figures, or the highest valid one. */
    public static int recommendCount(long sourceBytes, double writesPerSecond) {
        double count = Math.max(sourceBytes / SOURCE_BYTES_PER_SHARD, writesPerSecond / WRITES_PER_SECOND_PER_SHARD);
        return IntMath.ceilingPowerOfTwo((int) Math.max(1, Math.min(ShardId.MAX_COUNT, Math.ceil(count))));
    }
}
