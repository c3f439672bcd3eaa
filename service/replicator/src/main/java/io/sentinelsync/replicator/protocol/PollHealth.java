package io.sentinelsync.replicator.protocol;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.SourceError;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Tracks whether the polls of a stream's collections succeed. A poll can also hang, or be discarded before its reply. */
final class PollHealth {
    private final long stallTimeoutNanos;
    private final FailureStreak failures;

    /** When the first poll since the last successful one was requested. */
    private OptionalLong firstRequestNanos = OptionalLong.empty();

    /** Assumed until the first poll describes the source. */
    private boolean hasSilentChanges = true;

    private boolean hasReply;

    PollHealth(long stallTimeoutNanos) {
        this.stallTimeoutNanos = stallTimeoutNanos;
        failures = new FailureStreak(stallTimeoutNanos);
    }

    boolean isRetryDue(long nowNanos) {
        return failures.isRetryDue(nowNanos);
    }

    void recordRequest(long nowNanos) {
        firstRequestNanos = OptionalLong.of(firstRequestNanos.orElse(nowNanos));
    }

    /** Records the reply to a poll, and returns whether the stream may use it. */
    boolean checkReply(CollectionPoll poll, SentinelId lowWatermark, boolean isSnapshotting, long nowNanos) {
        hasReply = true;
        hasSilentChanges = poll.hasSilentChanges();
        if (isSnapshotting && poll.postImageTimeout() != null) {
            // Each update without a post-image would restart the scan, so the snapshot waits for post-images.
            failures.recordFailure(poll.postImageTimeout(), nowNanos);
            return false;
        }
        boolean isFresh = failures.checkFreshness(poll.sentinel(), lowWatermark, nowNanos);
        if (isFresh) {
            firstRequestNanos = OptionalLong.empty();
        }
        return isFresh;
    }

    void recordFailure(Throwable failure, long nowNanos) {
        failures.recordFailure(failure, nowNanos);
    }

    void clearFailures() {
        failures.recordSuccess();
        firstRequestNanos = OptionalLong.empty();
    }

    /** Returns whether a poll has described the source. */
    boolean hasReply() {
        return hasReply;
    }

    /** Returns whether the source can drop, rename or truncate a collection without a change event. */
    boolean hasSilentChanges() {
        return hasSilentChanges;
    }

    @Nullable
    Reason findStall(long nowNanos) {
        long waitNanos = nowNanos - firstRequestNanos.orElse(nowNanos);
        if (!hasSilentChanges || waitNanos < stallTimeoutNanos) {
            return failures.findStall(nowNanos);
        }
        Reason failure = failures.getLastReason();
        return failure != null
                ? failure
                : Reason.of(SourceError.SOURCE_TIMEOUT, """
                The source has not listed its collections for waitSeconds=%d, so the stream cannot detect a drop and \
                publishes no checkpoint. Remedy: check that the source answers listCollections.\
                """.formatted(NANOSECONDS.toSeconds(waitNanos)));
    }
}
