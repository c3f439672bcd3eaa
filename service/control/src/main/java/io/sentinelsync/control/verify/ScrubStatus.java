package io.sentinelsync.control.verify;

import io.sentinelsync.cluster.metadata.MetadataView;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The scrubber's part of the status.
 *
 * @param documentCount the documents that the current pass has read, of about {@code estimatedDocumentCount}
 * @param skippedRangeCount the ranges that the current and the previous pass could not compare
 * @param lastCompletedAt null during the first pass
 * @param failure why the last range was not compared with every stream, or null
 */
public record ScrubStatus(
        Instant startedAt,
        long documentCount,
        long estimatedDocumentCount,
        long skippedRangeCount,
        @Nullable Instant lastCompletedAt,
        @Nullable String failure) {

    /** Returns null if the scrubber has never run. */
    public static @Nullable ScrubStatus readFrom(MetadataView metadata) {
        return metadata.get(ScrubProgress.KEY).map(ScrubStatus::fromProgress).orElse(null);
    }

    private static ScrubStatus fromProgress(ScrubProgress progress) {
        ScrubProgress.CompletedPass previous = progress.previousPass();
        return new ScrubStatus(
                Instant.ofEpochMilli(progress.startedAtMillis()),
                progress.documentCount(),
                progress.estimatedDocumentCount(),
                progress.skippedRangeCount() + (previous == null ? 0 : previous.skippedRangeCount()),
                previous == null ? null : Instant.ofEpochMilli(previous.completedAtMillis()),
                progress.failure());
    }
}
