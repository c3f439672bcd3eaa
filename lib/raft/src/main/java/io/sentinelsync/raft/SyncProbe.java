package io.sentinelsync.raft;

/** Times the sync of one log entry at a time, from periodic samples, so that appends do no extra work. Not thread-safe. */
final class SyncProbe {
    private long probedIndex = -1;
    private long probedAtNanos;

    /** Returns how long the probed entry has been waiting for the disk, or 0 if it is synced or has been truncated. */
    long sampleDelayNanos(long lastIndex, long flushIndex, long nowNanos) {
        if (flushIndex >= probedIndex || lastIndex < probedIndex) {
            probedIndex = lastIndex;
            probedAtNanos = nowNanos;
        }
        return nowNanos - probedAtNanos;
    }
}
