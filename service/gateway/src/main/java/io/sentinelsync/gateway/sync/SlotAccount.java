package io.sentinelsync.gateway.sync;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;

/**
 * Lets a rule set use its share of the {@link AdmissionSlots} in large batches. Connects share their reads only within a rule set, and a
 * batch costs a Raft entry and several calls to each storage node whatever its size. So a rule set may exceed a small share, and then
 * pauses until its mean over time equals that share. Not thread-safe.
 */
final class SlotAccount {
    static final int BATCH_SIZE = 128;

    /** After a slower connect the share is a strict limit, so that reads do not accumulate in overloaded storage. */
    static final long MAX_FAST_CONNECT_NANOS = SECONDS.toNanos(1);

    /** Limits the pause after a batch whose reads hung. */
    private static final long MAX_PAUSE_TICKS =
            AdmissionQueue.SLOT_TIMEOUT_NANOS / RuleSetActor.TICK_INTERVAL.toNanos();

    /** The slots that were held above the share, summed over ticks. It is negative by what a pause of whole ticks has overpaid. */
    private long excessCount;

    private boolean areConnectsFast;

    /**
     * @param heldCount the slots that were held since the previous tick
     * @param oldestAgeNanos for how long the oldest of them was held
     * @param hasReleasedSlot whether one of them is released at this tick
     */
    void onTick(int share, int heldCount, long oldestAgeNanos, boolean hasReleasedSlot) {
        excessCount = Longs.constrainToRange(excessCount + heldCount - share, -share, share * MAX_PAUSE_TICKS);
        areConnectsFast = oldestAgeNanos < MAX_FAST_CONNECT_NANOS && (areConnectsFast || hasReleasedSlot);
    }

    /** Returns the number of slots that the rule set may hold now. */
    int getLimit(int share) {
        if (excessCount > 0) {
            return 0;
        }
        return areConnectsFast ? Math.max(share, BATCH_SIZE) : share;
    }
}
