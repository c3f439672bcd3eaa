package io.sentinelsync.cluster.metadata;

/** A service that a node runs. */
public enum Role {
    REPLICATOR,
    STORAGE,
    GATEWAY
}
