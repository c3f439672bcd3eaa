package io.sentinelsync.ingest.protocol;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Comparators;
import io.sentinelsync.core.Backoff;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.function.LongConsumer;

/** Decides when a reader or a stream opens and closes its cursor. Not thread-safe. */
public final class CursorSupervisor {
    private static final Backoff RETRY_BACKOFF =
            Backoff.createLinear(Duration.ZERO, Duration.ofMillis(25), Duration.ofMillis(250));
    private static final long MISCONFIGURED_RETRY_NANOS = SECONDS.toNanos(2);

    /** Exceeds the longest read timeout of the source's cursors, 256 s. */
    private static final Duration MAX_TIMEOUT = Duration.ofMinutes(5);

    private enum State {
        CLOSED,
        OPENING,
        OPEN
    }

    private final LongConsumer opener;
    private final Runnable closer;

    /** A source can take tens of seconds to deliver one large event, so the timeout doubles after each expiry. */
    private final Backoff timeoutBackoff;

    private State state = State.CLOSED;
    private long cursorId;
    private long reopenAtNanos;
    private long activeAtNanos;
    private Duration retryDelay = RETRY_BACKOFF.initial();
    private Duration timeout;

    /** {@code opener} starts to open the cursor with the given ID, and {@code closer} closes the last one. */
    public CursorSupervisor(LongConsumer opener, Runnable closer, long stallTimeoutNanos, long nowNanos) {
        this.opener = opener;
        this.closer = closer;
        timeout = Duration.ofNanos(stallTimeoutNanos / 2);
        timeoutBackoff = Backoff.createExponential(timeout, 2, Comparators.max(timeout, MAX_TIMEOUT));
        reopenAtNanos = nowNanos;
    }

    public void openIfDue(long nowNanos) {
        if (state == State.CLOSED && nowNanos - reopenAtNanos >= 0) {
            state = State.OPENING;
            opener.accept(++cursorId);
        }
    }

    /** Closes a cursor that delivers nothing although a barrier has been outstanding for {@code waitNanos}. */
    public void closeIfSilent(long waitNanos, long nowNanos) {
        if (state == State.OPEN && Math.min(waitNanos, nowNanos - activeAtNanos) >= timeout.toNanos()) {
            timeout = timeoutBackoff.computeNext(timeout);
            closeCursor(nowNanos);
        }
    }

    public void closeCursor(long nowNanos) {
        if (state != State.CLOSED) {
            state = State.CLOSED;
            reopenAtNanos = nowNanos;
            closer.run();
        }
    }

    public boolean isCurrent(long id) {
        return state != State.CLOSED && id == cursorId;
    }

    public boolean isOpen() {
        return state == State.OPEN;
    }

    public void markOpen(long nowNanos) {
        state = State.OPEN;
        activeAtNanos = nowNanos;
    }

    /** Records that events arrived, that the source skipped other writes, or that the caller was not fetching. */
    public void markActive(long nowNanos) {
        activeAtNanos = nowNanos;
    }

    /** Records that the caller accepted a new sentinel event. One that a reopened cursor repeats does not count. */
    public void markProgress() {
        timeout = timeoutBackoff.initial();
        retryDelay = RETRY_BACKOFF.initial();
    }

    public void recordFailure(Throwable failure, long nowNanos) {
        closeCursor(nowNanos);
        boolean isMisconfigured = SourceException.hasKind(failure, SourceException.Kind.MISCONFIGURED);
        reopenAtNanos = nowNanos + (isMisconfigured ? MISCONFIGURED_RETRY_NANOS : retryDelay.toNanos());
        retryDelay = RETRY_BACKOFF.computeNext(retryDelay);
    }
}
