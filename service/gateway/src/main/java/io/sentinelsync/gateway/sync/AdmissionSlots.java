package io.sentinelsync.gateway.sync;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.concurrent.GuardedBy;

/**
 * The number of connects whose reads a node has in progress. A connect keeps its slot until its buckets are loaded, so slower
 * leaders or storage lower the rate of connects, whatever the number of waiting clients.
 *
 * <p>A full set of slots can still saturate every core, and each step of every confirmation would then wait for one. So the
 * number grows while clients wait and ticks are punctual, and halves at a late tick, which shows that threads wait for a core.
 *
 * <p>The rule sets that have waiting clients get equal shares, so one whose reads hang takes no slot of another. Thread-safe.
 */
public final class AdmissionSlots {
    /** About 200 connects a second, or a quarter of a core, while reads have their usual latency. */
    static final int MIN_SLOT_COUNT = 64;

    /** Takes half a core or more, including the storage reads. */
    static final int MAX_SLOTS_PER_CORE = 128;

    /** A confirmation passes about twelve threads, each of which waits about as long as the tick. */
    static final long MAX_TICK_DELAY_NANOS = MILLISECONDS.toNanos(3);

    private final int maxSlotCount;

    @GuardedBy("this")
    private int slotCount = MIN_SLOT_COUNT;

    @GuardedBy("this")
    private int waitingQueueCount;

    @GuardedBy("this")
    private boolean wasExhausted;

    public AdmissionSlots(int coreCount) {
        maxSlotCount = Math.max(MIN_SLOT_COUNT, coreCount * MAX_SLOTS_PER_CORE);
    }

    /** Must be called just before {@link RuleSetActor#onTimer}, with the time by which this tick is late. */
    public synchronized void onTimer(long delayNanos) {
        int nextCount;
        if (delayNanos > MAX_TICK_DELAY_NANOS) {
            nextCount = slotCount / 2;
        } else if (wasExhausted) {
            nextCount = slotCount + slotCount / 4;
        } else {
            // Capacity that was spare in the past says little about the next failure.
            nextCount = slotCount - 1;
        }
        slotCount = Ints.constrainToRange(nextCount, MIN_SLOT_COUNT, maxSlotCount);
        wasExhausted = false;
    }

    /** Reports that a rule set has waiting clients now, or no longer. Each rule set alternates between the two values. */
    synchronized void recordWaiting(boolean isWaiting) {
        waitingQueueCount += isWaiting ? 1 : -1;
    }

    /** Reports that a client waits only for a slot. */
    synchronized void recordExhaustion() {
        wasExhausted = true;
    }

    /** Returns the slots of one rule set. */
    synchronized int getShare() {
        return Math.max(1, slotCount / Math.max(1, waitingQueueCount));
    }
}
