package io.sentinelsync.simulator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.stream.DoubleStream;

/**
 * The timing and limits of the simulated source. For every limit, 0 means unlimited. MB is 10^6 bytes.
 *
 * @param writeLatencyMillis request to acknowledgement, including the time that the write really takes
 * @param deliveryDelayMillis commit to availability on a cursor, redrawn every 100 ms per cursor
 * @param documentWriteLimitPerSecond the update rate of one document; excess writes queue
 * @param snapshotReadMbPerSecond the throughput shared by all of the service's scans
 * @param emptyBatchToken whether an empty batch carries a fresh resume token instead of the previous one
 * @param largeEventBytes larger events transfer at {@code largeEventMbPerSecond} and block their cursor
 */
public record SourceBehavior(
        RandomValue writeLatencyMillis,
        RandomValue deliveryDelayMillis,
        double documentWriteLimitPerSecond,
        double retentionSeconds,
        long retentionBytes,
        double snapshotReadMbPerSecond,
        boolean emptyBatchToken,
        long largeEventBytes,
        double largeEventMbPerSecond) {
    public SourceBehavior {
        requireNonNull(writeLatencyMillis, "writeLatencyMillis is missing");
        requireNonNull(deliveryDelayMillis, "deliveryDelayMillis is missing");
        DoubleStream.of(
                        documentWriteLimitPerSecond,
                        retentionSeconds,
                        (double) retentionBytes,
                        snapshotReadMbPerSecond,
                        (double) largeEventBytes,
                        largeEventMbPerSecond)
                .forEach(limit ->
                        checkArgument(limit >= 0, "behavior has the negative limit %s; use 0 for unlimited.", limit));
    }

    /** Returns a source without added delays that keeps one hour or 400 MB of changes. */
    public static SourceBehavior createDefault() {
        return new SourceBehavior(RandomValue.ZERO, RandomValue.ZERO, 0, 3600, 400_000_000, 0, true, 0, 0);
    }

    public SourceBehavior withLatencies(RandomValue writeMillis, RandomValue deliveryMillis) {
        return new SourceBehavior(
                writeMillis,
                deliveryMillis,
                documentWriteLimitPerSecond,
                retentionSeconds,
                retentionBytes,
                snapshotReadMbPerSecond,
                emptyBatchToken,
                largeEventBytes,
                largeEventMbPerSecond);
    }

    public SourceBehavior withRetention(double seconds, long bytes) {
        return new SourceBehavior(
                writeLatencyMillis,
                deliveryDelayMillis,
                documentWriteLimitPerSecond,
                seconds,
                bytes,
                snapshotReadMbPerSecond,
                emptyBatchToken,
                largeEventBytes,
                largeEventMbPerSecond);
    }

    public SourceBehavior withSnapshotReadLimit(double mbPerSecond) {
        return new SourceBehavior(
                writeLatencyMillis,
                deliveryDelayMillis,
                documentWriteLimitPerSecond,
                retentionSeconds,
                retentionBytes,
                mbPerSecond,
                emptyBatchToken,
                largeEventBytes,
                largeEventMbPerSecond);
    }

    public SourceBehavior withEmptyBatchToken(boolean isFresh) {
        return new SourceBehavior(
                writeLatencyMillis,
                deliveryDelayMillis,
                documentWriteLimitPerSecond,
                retentionSeconds,
                retentionBytes,
                snapshotReadMbPerSecond,
                isFresh,
                largeEventBytes,
                largeEventMbPerSecond);
    }
}
