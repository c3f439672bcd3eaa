package io.sentinelsync.source.mongo;

import io.sentinelsync.core.Bytes;
import java.time.Duration;
import java.util.List;

/**
 * Chooses a batchSize, because getMore has no byte limit below 16 MiB, and no time limit while it finds events. A reply
 * that outlasts the read timeout is lost with its cursor. Thread-safe.
 */
final class BatchSizer {
    private static final int MAX_EVENT_COUNT = 8192;

    /** A smaller batch says little about the server's speed, and its round trip would cost more than its events. */
    private static final int MIN_TIMED_EVENT_COUNT = 128;

    private final long targetNanos;

    /** Starts high, so that a cursor that opens on a backlog of large documents does not get a full reply. */
    private double averageEventBytes = 16 << 10;

    /** The number of events that the server is expected to deliver within {@code targetNanos}. */
    private double timedEventCount = 2 * MIN_TIMED_EVENT_COUNT;

    /** An upper bound of the network's round trip, which no batchSize can shorten. */
    private long minElapsedNanos = Long.MAX_VALUE;

    BatchSizer(Duration readTimeout) {
        targetNanos = readTimeout.toNanos() / 4;
    }

    synchronized int computeEventCount(long targetBytes) {
        return (int) Math.max(1, Math.min(timedEventCount, targetBytes / averageEventBytes));
    }

    synchronized void recordBatch(List<Bytes> rawEvents, long elapsedNanos) {
        for (Bytes rawEvent : rawEvents) {
            averageEventBytes += (rawEvent.length() - averageEventBytes) / 64;
        }
        minElapsedNanos = Math.min(minElapsedNanos, elapsedNanos);
        if (rawEvents.size() >= MIN_TIMED_EVENT_COUNT) {
            double eventCount = (double) rawEvents.size() * targetNanos / Math.max(1, elapsedNanos - minElapsedNanos);
            timedEventCount = Math.max(
                    MIN_TIMED_EVENT_COUNT, Math.min(eventCount, Math.min(2 * timedEventCount, MAX_EVENT_COUNT)));
        }
    }
}
