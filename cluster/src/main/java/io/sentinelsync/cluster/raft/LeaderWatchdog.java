package io.sentinelsync.cluster.raft;

/**
 * Detects, from one sample per tick, a leader that keeps its followers from electing a better one. No I/O or clock.
 *
 * <p>Ratis checks its quorum only while it is idle, and commits nothing before the leader's own disk has synced it.
 */
final class LeaderWatchdog {
    enum Action {
        NONE,
        /** The leader hears from no majority, although its heartbeats may still arrive. */
        STEP_DOWN,
        /** The leader's disk is persistently behind a follower's. */
        HAND_OVER
    }

    private static final int MAX_TICKS_WITHOUT_QUORUM = 4;
    private static final int LAG_PENALTY = 3;
    private static final int MAX_LAG_SCORE = 10 * LAG_PENALTY;

    private int ticksWithoutQuorum;
    private int lagScore;
    private long previousFollowerIndex = -1;

    /** {@code followerIndex} is the highest index that any follower has synced. */
    Action recordSample(boolean hasQuorum, long flushIndex, long followerIndex) {
        ticksWithoutQuorum = hasQuorum ? 0 : ticksWithoutQuorum + 1;
        lagScore = flushIndex < previousFollowerIndex ? lagScore + LAG_PENALTY : Math.max(0, lagScore - 1);
        previousFollowerIndex = followerIndex;
        if (ticksWithoutQuorum < MAX_TICKS_WITHOUT_QUORUM && lagScore < MAX_LAG_SCORE) {
            return Action.NONE;
        }
        clearSamples();
        return hasQuorum ? Action.HAND_OVER : Action.STEP_DOWN;
    }

    void clearSamples() {
        ticksWithoutQuorum = 0;
        lagScore = 0;
        previousFollowerIndex = -1;
    }
}
