package io.sentinelsync.cluster.metadata;

/** How a node reaches the metadata leader. */
public enum MetadataRoute {
    DIRECT,
    /** Another node forwards the calls. */
    RELAYED,
    /** An attempt to call the leader has failed or timed out, and no read has succeeded since. */
    UNKNOWN
}
