package io.sentinelsync.cluster;

/**
 * Why the coordinator moves leaders off a node: its timers ran much later than those of its peers.
 *
 * @param delayMillis the node's median delay at the last comparison that it failed
 * @param isCurrent false if the node has recovered, and only waits before it leads again
 */
public record Slowness(long delayMillis, boolean isCurrent) {}
