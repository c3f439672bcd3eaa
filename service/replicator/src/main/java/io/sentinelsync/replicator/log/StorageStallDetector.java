package io.sentinelsync.replicator.log;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Decides when {@link StorageLag} is reported as a stall of the stream. No I/O or clock. Not thread-safe. */
public final class StorageStallDetector {
    /** Snapshots are normally paced by storage, so only this multiple of the stall timeout is a fault during one. */
    private static final int SNAPSHOT_TIMEOUT_FACTOR = 10;

    private final long stallTimeoutNanos;
    private long availableAtNanos;
    private long pausedAtNanos;
    private @Nullable Reason pause;

    public StorageStallDetector(Duration stallTimeout, long nowNanos) {
        stallTimeoutNanos = stallTimeout.toNanos();
        availableAtNanos = nowNanos;
    }

    /** A throttled stream alternates between reading and waiting, so a pause is reported for a stall timeout after it. */
    public @Nullable Reason findStall(StorageLag lag, boolean hasIncompleteSnapshot, long nowNanos) {
        if (lag.unavailablePartitionCount() == 0) {
            availableAtNanos = nowNanos;
        }
        if (hasIncompleteSnapshot
                ? lag.lagNanos() >= SNAPSHOT_TIMEOUT_FACTOR * stallTimeoutNanos
                : lag.pausesChanges()) {
            pausedAtNanos = nowNanos;
            pause = lag.describeLag();
        } else if (nowNanos - pausedAtNanos >= stallTimeoutNanos) {
            pause = null;
        }
        return nowNanos - availableAtNanos >= stallTimeoutNanos ? lag.describeLag() : pause;
    }
}
