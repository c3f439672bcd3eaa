package io.sentinelsync.ingest.protocol;

import java.time.Duration;

/**
 * The sizes and intervals of one spool.
 *
 * @param fetchInterval how long a reply without a sentinel event waits for more events
 * @param keepaliveInterval the time without a sentinel event after which a reader requests one
 * @param stallTimeout twice the time after which a reader first reopens a silent cursor
 * @param memoryBytes how much a reader holds that the disk has not taken yet
 * @param segmentBytes the size at which a segment ends
 */
public record SpoolSettings(
        Duration fetchInterval,
        Duration keepaliveInterval,
        Duration stallTimeout,
        long memoryBytes,
        long segmentBytes) {
    public static final long SEGMENT_BYTES = 16 << 20;
}
