package io.sentinelsync.cluster.metadata;

/** The operator's intent for a node. */
public enum NodeLifecycle {
    ACTIVE,
    /** Prepared for maintenance: keeps its data, but leads no group and receives no new placement. Reversible. */
    DRAINING,
    /** Its Raft memberships and partitions move to other nodes, then its record is deleted. */
    REMOVING
}
