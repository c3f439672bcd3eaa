package io.sentinelsync.rpc;

/** A class of traffic. Each has its own FIFO connection to each peer, so bulk transfers cannot delay heartbeats. */
public enum TrafficClass {
    CONTROL,
    RAFT,
    FEED,
    BULK
}
