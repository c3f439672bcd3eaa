package io.sentinelsync.replicator.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sentinelsync.core.ServiceException;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.sentinel.SentinelClassifier;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.SourceException;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive failures of one activity. The stream reports a stall when the failures have continued for some time, or
 * at once if only an operator can remove their cause.
 */
final class FailureStreak {
    private final long stallTimeoutNanos;
    private @Nullable Reason lastReason;
    private boolean isMisconfigured;
    private long firstAtNanos;
    private long lastAtNanos;
    private long count;

    FailureStreak(long stallTimeoutNanos) {
        this.stallTimeoutNanos = stallTimeoutNanos;
    }

    void recordFailure(Throwable failure, long nowNanos) {
        if (count++ == 0) {
            firstAtNanos = nowNanos;
        }
        lastAtNanos = nowNanos;
        lastReason = Reason.fromFailure(failure);
        isMisconfigured = SourceException.hasKind(failure, SourceException.Kind.MISCONFIGURED);
    }

    /** Returns whether a server that held {@code read} had reached {@code required}, and records the outcome. */
    boolean checkFreshness(ParsedSentinel read, SentinelId required, long nowNanos) {
        if (SentinelClassifier.isAtLeast(read, required)) {
            recordSuccess();
            return true;
        }
        String message = """
                A source server answered a scan before it had reached the sentinel with epoch=%d, counter=%d. The scan \
                is repeated. Remedy: check the replication lag between the source's servers.\
                """.formatted(required.epoch(), required.counter());
        recordFailure(new ServiceException(ReplicatorError.SOURCE_READ_STALE, message), nowNanos);
        return false;
    }

    void recordSuccess() {
        count = 0;
        lastReason = null;
        isMisconfigured = false;
    }

    /** Returns false for 10 ms per failure after the last one, up to a second. */
    boolean isRetryDue(long nowNanos) {
        return count == 0 || nowNanos - lastAtNanos >= MILLISECONDS.toNanos(Math.min(1000, 10 * count));
    }

    @Nullable
    Reason getLastReason() {
        return lastReason;
    }

    @Nullable
    Reason findStall(long nowNanos) {
        return isMisconfigured || nowNanos - firstAtNanos >= stallTimeoutNanos ? lastReason : null;
    }
}
