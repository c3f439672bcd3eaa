package io.sentinelsync.raft;

import com.google.common.primitives.Longs;
import io.sentinelsync.core.FailureTimeouts;

/**
 * Detects, from one sample per tick, a leader that keeps its followers from electing a better one. No I/O or clock.
 *
 * <p>Ratis checks its quorum only while it is idle, and commits nothing before the leader's own disk has synced it.
 */
final class LeaderWatchdog {
    enum Action {
        NONE,
        /** The leader receives no responses from a majority, although its heartbeats may still arrive. */
        STEP_DOWN,
        /** The leader's disk is persistently behind its followers', or no other node can call it. */
        HAND_OVER
    }

    private static final int MAX_TICKS_WITHOUT_QUORUM = FailureTimeouts.scaleCount(4);
    private static final int FAULT_PENALTY = 3;
    private static final int MAX_FAULT_SCORE = FailureTimeouts.scaleCount(10) * FAULT_PENALTY;

    /** A stopped disk then delays a bulk load by about 8 s at most. */
    private static final int MAX_DOUBLING_COUNT = 4;

    private int ticksWithoutQuorum;
    private int faultScore;
    private int toleratedFaultScore;
    private long previousFollowerIndex = -1;
    private long previousFlushIndex = -1;
    private boolean isBulkLoading;
    private long bulkLoadStartTerm;
    private int doublingCount;

    /**
     * Must be called at each tick, on followers too. A long sync looks like a stopped disk, and on saturated disks every
     * member has one at some time. So each term that starts during a bulk load doubles the time that a sync may take.
     */
    void recordBulkLoad(boolean isBulkLoading, long term) {
        if (!isBulkLoading || !this.isBulkLoading) {
            bulkLoadStartTerm = term;
        }
        this.isBulkLoading = isBulkLoading;
        doublingCount = (int) Longs.constrainToRange(term - bulkLoadStartTerm, 0, MAX_DOUBLING_COUNT);
    }

    /** A fault must outlast {@code tickCount} ticks, because the delays of an overloaded node look like one. */
    void setToleratedTicks(int tickCount) {
        toleratedFaultScore = tickCount * FAULT_PENALTY;
    }

    /** {@code followerIndex} is the index that all responsive followers have synced, or -1. */
    Action recordSample(boolean hasQuorum, boolean reachable, long flushIndex, long followerIndex) {
        ticksWithoutQuorum = hasQuorum ? 0 : ticksWithoutQuorum + 1;
        faultScore = !reachable || flushIndex < previousFollowerIndex
                ? faultScore + FAULT_PENALTY
                : Math.max(0, faultScore - 1);
        if (isBulkLoading && reachable && flushIndex > previousFlushIndex) {
            faultScore = 0;
        }
        previousFlushIndex = flushIndex;
        previousFollowerIndex = followerIndex;
        int maxFaultScore = reachable ? MAX_FAULT_SCORE << doublingCount : MAX_FAULT_SCORE;
        if (ticksWithoutQuorum < MAX_TICKS_WITHOUT_QUORUM
                && faultScore < Math.max(maxFaultScore, toleratedFaultScore)) {
            return Action.NONE;
        }
        clearSamples();
        return hasQuorum ? Action.HAND_OVER : Action.STEP_DOWN;
    }

    void clearSamples() {
        ticksWithoutQuorum = 0;
        faultScore = 0;
        previousFollowerIndex = -1;
    }
}
