package io.sentinelsync.raft;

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
        /** The leader's disk is persistently behind its followers', its node is slow, or no other node can call it. */
        HAND_OVER
    }

    private static final int MAX_TICKS_WITHOUT_QUORUM = FailureTimeouts.scaleCount(4);
    private static final int FAULT_PENALTY = 3;
    private static final int MAX_FAULT_SCORE = FailureTimeouts.scaleCount(10) * FAULT_PENALTY;

    private int ticksWithoutQuorum;
    private int faultScore;
    private long previousFollowerIndex = -1;
    private long previousFlushIndex = -1;
    private boolean isBulkLoading;
    private boolean hasFasterSuccessor;

    void setBulkLoading(boolean isBulkLoading) {
        this.isBulkLoading = isBulkLoading;
    }

    /** Records whether this node is slow while a follower that is not slow can take over. */
    void setHasFasterSuccessor(boolean hasFasterSuccessor) {
        this.hasFasterSuccessor = hasFasterSuccessor;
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
        if (hasFasterSuccessor && !isBulkLoading) {
            // The node has been slow for seconds already, so these few ticks only space the attempts.
            faultScore += MAX_FAULT_SCORE / 2;
        }
        previousFlushIndex = flushIndex;
        previousFollowerIndex = followerIndex;
        if (ticksWithoutQuorum < MAX_TICKS_WITHOUT_QUORUM && faultScore < MAX_FAULT_SCORE) {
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
