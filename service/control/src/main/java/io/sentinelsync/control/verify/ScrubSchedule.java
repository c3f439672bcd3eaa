package io.sentinelsync.control.verify;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * Spreads the reads of one pass evenly over {@code interval}. It has no I/O and no clock.
 *
 * @param maxBytesPerSecond a limit on the reads, or 0 for none
 */
public record ScrubSchedule(Duration interval, long maxBytesPerSecond) {
    public static final Duration DEFAULT_INTERVAL = Duration.ofDays(7);

    /** The most documents of one read. */
    static final int CHUNK_DOCUMENT_COUNT = 2000;

    /** A late pass reads at this rate, or at twice its usual one. */
    private static final long CATCH_UP_DOCUMENTS_PER_SECOND = 4000;

    private static final Duration MIN_FAILURE_TIMEOUT = Duration.ofSeconds(30);
    private static final int RETRIES_PER_FAILURE_TIMEOUT = 100;

    /** Returns when the next chunk's share of the interval has passed. */
    long computeDueMillis(ScrubProgress progress) {
        return progress.startedAtMillis()
                + scaleInterval(progress.documentCount() + CHUNK_DOCUMENT_COUNT, progress.estimatedDocumentCount());
    }

    /** Returns the shortest time from the start of a read of this size to the next one. */
    long computeMinPeriodMillis(ScrubProgress progress, int documentCount, long chunkBytes) {
        long usualMillis = scaleInterval(documentCount, progress.estimatedDocumentCount());
        return Math.max(
                Math.min(1000L * documentCount / CATCH_UP_DOCUMENTS_PER_SECOND, usualMillis / 2),
                maxBytesPerSecond == 0 ? 0 : 1000 * chunkBytes / maxBytesPerSecond);
    }

    /** Returns how long a list of the collections and their sizes is used. */
    long getCatalogLifetimeMillis() {
        return interval.toMillis() / 100;
    }

    /** Returns how long the pass waits for a stream or a collection that cannot be compared, before it continues without. */
    long getFailureTimeoutMillis() {
        return Comparators.max(interval.dividedBy(100), MIN_FAILURE_TIMEOUT).toMillis();
    }

    long getRetryDelayMillis() {
        return getFailureTimeoutMillis() / RETRIES_PER_FAILURE_TIMEOUT;
    }

    private long scaleInterval(long documentCount, long totalDocumentCount) {
        return documentCount >= totalDocumentCount
                ? interval.toMillis()
                : (long) ((double) interval.toMillis() * documentCount / totalDocumentCount);
    }
}
