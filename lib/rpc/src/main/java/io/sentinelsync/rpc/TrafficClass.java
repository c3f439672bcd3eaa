package io.sentinelsync.rpc;

/** A class of traffic. Each has its own FIFO connection to each peer, so that no message waits behind one of another class. */
public enum TrafficClass {
    /**
     * Heartbeats and votes. Both nodes handle them on {@link Rpc#getLivenessLoop}, so this class must have no method whose
     * rate or size depends on clients or data.
     */
    LIVENESS,
    CONTROL,
    /** The small reads that connecting clients cause. */
    CLIENT_READ,
    RAFT,
    FEED,
    BULK
}
