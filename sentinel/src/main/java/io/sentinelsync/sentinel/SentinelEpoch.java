package io.sentinelsync.sentinel;

import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataSnapshot;

/**
 * The metadata record of the current epoch. Its counters lie in {@code floor..ceiling}, inclusive, and those of every
 * earlier epoch lie below {@code floor}.
 *
 * @param installed whether the sentinel has been written with this epoch. Bumps start only afterwards, so a bump that
 *     matches nothing proves damage, whereas an epoch that is not installed can safely be written again
 */
public record SentinelEpoch(long epoch, long floor, long ceiling, boolean installed) {
    public static final MetadataKey<SentinelEpoch> KEY = new MetadataKey<>("sentinel-epoch", SentinelEpoch.class);

    /** The default in a cluster that has none yet. */
    public static final SentinelEpoch NONE = new SentinelEpoch(0, 0, 0, false);

    /** The counters reserved ahead of the current one: ten days of bumps at 300 per second. */
    static final long RESERVED_COUNTERS = 1L << 28;

    /** Returns the current epoch, or {@link #NONE}. */
    public static SentinelEpoch readFrom(MetadataSnapshot metadata) {
        return metadata.get(KEY).orElse(NONE);
    }

    /** Returns an epoch above this one and {@code usedEpoch}, with counters above this range and {@code usedCounter}. */
    public SentinelEpoch createSuccessor(long usedEpoch, long usedCounter) {
        long nextFloor = Math.max(ceiling, usedCounter) + 1;
        return new SentinelEpoch(Math.max(epoch, usedEpoch) + 1, nextFloor, nextFloor + RESERVED_COUNTERS, false);
    }

    /** Returns the record after a report of damage in {@code damagedEpoch}. Only the first report changes it. */
    public SentinelEpoch applyDamage(long damagedEpoch) {
        return damagedEpoch == epoch && epoch != 0 ? createSuccessor(0, 0) : this;
    }

    /** Returns the record after the sentinel was written with {@code writtenEpoch}. */
    public SentinelEpoch markInstalled(long writtenEpoch) {
        return writtenEpoch == epoch ? new SentinelEpoch(epoch, floor, ceiling, true) : this;
    }

    /** Returns the record with a higher ceiling if a bump of this epoch has used half of the reserve. */
    public SentinelEpoch raiseCeiling(long bumpedEpoch, long counter) {
        return bumpedEpoch == epoch && counter <= ceiling && ceiling - counter < RESERVED_COUNTERS / 2
                ? new SentinelEpoch(epoch, floor, counter + RESERVED_COUNTERS, installed)
                : this;
    }
}
