package io.sentinelsync.gateway.sync;

import io.sentinelsync.gateway.GatewayLimits;
import io.sentinelsync.gateway.OverloadException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits, over all rule sets of a node, the memory of the sessions' bucket sets and of the lookups' rows, and the work of resolving large sets. A
 * part of the memory is reserved for small sessions, and the work limit does not apply to them, so large sessions
 * cannot lock them out. Thread-safe.
 */
public final class BucketBudget {
    /** The memory of a subscription to a bucket that no other session shares, rounded up. */
    static final int BYTES_PER_BUCKET = 1024;
    /** A resolution that takes more work units is large. */
    static final int MAX_SMALL_WORK_UNITS = 2_000;

    private static final int MAX_SMALL_BUCKET_COUNT = 100;

    private final AtomicLong reservedCount = new AtomicLong();
    private final AtomicLong availableWorkUnits;
    private final long maxBuckets;
    private final long workUnitsPerTick;

    public BucketBudget(GatewayLimits limits) {
        maxBuckets = limits.maxBuckets();
        workUnitsPerTick = RuleSetActor.computeShareOfTick(limits.maxWorkPerSecond());
        availableWorkUnits = new AtomicLong(workUnitsPerTick);
    }

    /**
     * Must be called just before {@link RuleSetActor#onTimer}. Work is granted only here, so that sessions which have waited
     * for this tick get it before sessions that connect after it.
     */
    public void onTimer() {
        availableWorkUnits.updateAndGet(units -> Math.min(units, 0) + workUnitsPerTick);
    }

    public long getReservedCount() {
        return reservedCount.get();
    }

    /** Changes one session's reservation. Throws LIMIT_EXCEEDED, and changes nothing, if an increase does not fit. */
    void resizeReservation(long previousCount, long newCount) {
        if (!tryResizeReservation(previousCount, newCount)) {
            throw new OverloadException(
                    "This node cannot hold a connection with bucketCount=%d within maxBuckets=%d. Retry at another node."
                            .formatted(newCount, maxBuckets));
        }
    }

    /** Changes the reservation of one session or lookup. Returns false, and changes nothing, if an increase does not fit. */
    boolean tryResizeReservation(long previousCount, long newCount) {
        long limit = newCount > MAX_SMALL_BUCKET_COUNT ? maxBuckets - maxBuckets / 4 : maxBuckets;
        long increase = newCount - previousCount;
        if (reservedCount.addAndGet(increase) > limit && increase > 0) {
            reservedCount.addAndGet(-increase);
            return false;
        }
        return true;
    }

    boolean allowsLargeResolution() {
        return availableWorkUnits.get() > 0;
    }

    void chargeResolution(long workUnits) {
        if (workUnits > MAX_SMALL_WORK_UNITS) {
            availableWorkUnits.addAndGet(-workUnits);
        }
    }
}
