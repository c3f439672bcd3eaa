package io.sentinelsync.cluster.placement;

/** The coordinator's view of a node. */
public enum NodeHealth {
    STABLE,
    /** Reachable, but for less than the settle time since it was last unreachable. */
    SETTLING,
    UNREACHABLE,
    /** Unreachable for the replacement timeout. */
    TIMED_OUT;

    public boolean isReachable() {
        return this == STABLE || this == SETTLING;
    }
}
