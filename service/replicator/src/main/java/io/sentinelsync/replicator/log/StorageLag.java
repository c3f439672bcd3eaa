package io.sentinelsync.replicator.log;

import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.stream.StreamState;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How far storage is behind a stream's log. Each partition counts with its most advanced live copy, so one slow or
 * unreachable node causes no lag while another copy keeps up.
 *
 * @param lagNanos the age of the oldest entry that a partition has not applied
 * @param backlogBytes the size of that entry and the later ones
 * @param unavailablePartitionCount the partitions with no live copy. They cause no lag, because waiting would not help them
 * @param awaitedState null if storage can serve the stream. Otherwise the state of the snapshot that storage has not
 *     finished applying, or STALLED
 */
public record StorageLag(
        long lagNanos,
        long backlogBytes,
        int unavailablePartitionCount,
        @Nullable StreamState awaitedState) {
    public static final StorageLag NONE = new StorageLag(0, 0, 0, null);

    // The time limit alone would admit any backlog from a source that is much faster than storage.
    private static final long MAX_LAG_NANOS = Duration.ofSeconds(4).toNanos();
    private static final long MAX_BACKLOG_BYTES = 512 << 20;

    /** Returns whether the stream must stop reading changes, which also delays confirmations. */
    public boolean pausesChanges() {
        return lagNanos >= MAX_LAG_NANOS || backlogBytes >= MAX_BACKLOG_BYTES;
    }

    /** Scans pause at half of the limits, so that changes rarely wait because of a snapshot. */
    public boolean pausesScans() {
        return lagNanos >= MAX_LAG_NANOS / 2 || backlogBytes >= MAX_BACKLOG_BYTES / 2;
    }

    public Reason describeLag() {
        return Reason.of(
                ReplicatorError.STORAGE_LAGGING,
                unavailablePartitionCount > 0
                        ? """
                No reachable storage node has reported a current copy of partitionCount=%d partitions, so clients \
                cannot download their buckets. Remedy, if it lasts: restart or replace the failed storage nodes.\
                """.formatted(unavailablePartitionCount)
                        : """
                Every copy of a partition is behind the log by lagMillis=%d and backlogBytes=%d. Downloads wait for \
                storage, and the stream reads the source only as fast as storage applies it. Remedy, if it lasts: \
                check the disks and CPU of the storage nodes, or add storage nodes.\
                """.formatted(Duration.ofNanos(lagNanos).toMillis(), backlogBytes));
    }
}
