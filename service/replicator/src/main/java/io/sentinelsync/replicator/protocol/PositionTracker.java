package io.sentinelsync.replicator.protocol;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.ingest.spool.ResumePoint;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.ResumePosition;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.ResumeToken;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the resume position and verifies each reopened cursor against it. Tokens are only stored (I2).
 *
 * <p>A cursor opened without a token is ANCHORING until the stream's own barrier arrives. A cursor opened with one is
 * SEEKING until it delivers the last sentinel event again, then SKIPPING the other events that were applied after
 * it. Both then become FOLLOWING.
 */
final class PositionTracker {
    /** What to do with an event. */
    enum Action {
        APPLY,
        DISCARD,
        RESNAPSHOT
    }

    private enum Phase {
        ANCHORING,
        SEEKING,
        SKIPPING,
        FOLLOWING
    }

    private record ReceivedToken(ResumeToken token, long receivedAtNanos) {}

    private Phase phase = Phase.ANCHORING;
    private @Nullable ReceivedToken resumeToken;
    private @Nullable ReceivedToken lastToken;
    private @Nullable SentinelId lastSentinel;
    private long eventCount;
    private long eventDigest;
    private long skippedCount;
    private long skippedDigest;

    PositionTracker(@Nullable ResumePosition logged, long nowNanos) {
        if (logged != null) {
            resumeToken = new ReceivedToken(logged.token(), nowNanos);
            lastSentinel = logged.sentinel();
            eventCount = logged.eventCount();
            eventDigest = logged.eventDigest();
        }
    }

    /** Prepares for a new cursor and returns where it opens, or null if it starts at the present. */
    @Nullable
    ResumePoint beginCursor() {
        if (resumeToken == null) {
            discardPosition();
            return null;
        }
        phase = Phase.SEEKING;
        skippedCount = 0;
        skippedDigest = 0;
        return new ResumePoint(resumeToken.token(), requireNonNull(lastSentinel));
    }

    void discardPosition() {
        phase = Phase.ANCHORING;
        resumeToken = null;
        lastToken = null;
        lastSentinel = null;
    }

    /** Observes a document event or the discontinuity of a collection. */
    Action observeChange(long contentHash) {
        if (phase == Phase.SKIPPING) {
            skippedDigest = DocumentEvaluator.combineHashes(skippedDigest, contentHash);
            if (++skippedCount == eventCount) {
                if (skippedDigest != eventDigest) {
                    return Action.RESNAPSHOT;
                }
                phase = Phase.FOLLOWING;
            }
            return Action.DISCARD;
        }
        // No scan starts before a position exists, so every scan covers the events that precede the position.
        if (phase != Phase.FOLLOWING || resumeToken == null) {
            return Action.DISCARD;
        }
        eventCount++;
        eventDigest = DocumentEvaluator.combineHashes(eventDigest, contentHash);
        return Action.APPLY;
    }

    /** After APPLY, the caller validates the event and passes it to {@link #advancePosition}. */
    Action observeSentinel(StreamEvent.Sentinel event, boolean isOwnBarrier, long nowNanos) {
        return switch (phase) {
            case ANCHORING -> isOwnBarrier ? Action.APPLY : Action.DISCARD;
            case SEEKING -> seekLastSentinel(event, isOwnBarrier, nowNanos);
            case SKIPPING -> Action.RESNAPSHOT;
            case FOLLOWING -> Action.APPLY;
        };
    }

    void advancePosition(ResumeToken token, SentinelId sentinel, long nowNanos) {
        phase = Phase.FOLLOWING;
        resumeToken = lastToken;
        lastToken = new ReceivedToken(token, nowNanos);
        lastSentinel = sentinel;
        eventCount = 0;
        eventDigest = 0;
    }

    @Nullable
    ResumePosition getPosition() {
        return resumeToken == null
                ? null
                : new ResumePosition(resumeToken.token(), requireNonNull(lastSentinel), eventCount, eventDigest);
    }

    boolean hasPosition() {
        return resumeToken != null;
    }

    @Nullable
    SentinelId getLastSentinel() {
        return lastSentinel;
    }

    /** Requires a position. */
    long getTokenReceivedAtNanos() {
        return requireNonNull(resumeToken).receivedAtNanos();
    }

    Reason describeMismatch() {
        SentinelId expected = requireNonNull(lastSentinel);
        String problem = phase == Phase.SEEKING
                ? "skipped"
                : "did not repeat the eventCount=%d events that followed".formatted(eventCount);
        return Reason.of(
                ReplicatorError.RESUME_MISMATCH,
                "The source accepted the resume token but %s the sentinel event with epoch=%d, counter=%d."
                        .formatted(problem, expected.epoch(), expected.counter()));
    }

    private Action seekLastSentinel(StreamEvent.Sentinel event, boolean isOwnBarrier, long nowNanos) {
        if (!(event.content() instanceof SentinelDocument document)) {
            return Action.DISCARD;
        }
        SentinelId expected = requireNonNull(lastSentinel);
        if (document.getId().equals(expected)) {
            lastToken = new ReceivedToken(event.token(), lastToken == null ? nowNanos : lastToken.receivedAtNanos());
            phase = eventCount == 0 ? Phase.FOLLOWING : Phase.SKIPPING;
            return Action.DISCARD;
        }
        // A lower counter is either a redelivery or a restored source. The barrier that was issued when the cursor
        // opened distinguishes them, because it cannot precede the expected event.
        boolean isLater = document.epoch() == expected.epoch() && document.counter() >= expected.counter();
        return isOwnBarrier || isLater ? Action.RESNAPSHOT : Action.DISCARD;
    }
}
