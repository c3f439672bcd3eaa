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

    /** New positions have {@code fromLevel5}. A stored position does not say which of the two it has, so a replay may match either. */
    private record Digests(long beforeLevel5, long fromLevel5) {
        static final Digests EMPTY = new Digests(0, 0);

        Digests addEvent(long contentHash, long cursorIndependentHash) {
            return new Digests(
                    DocumentEvaluator.combineHashes(beforeLevel5, contentHash),
                    DocumentEvaluator.combineHashes(fromLevel5, cursorIndependentHash));
        }

        boolean matches(Digests other) {
            return beforeLevel5 == other.beforeLevel5 || fromLevel5 == other.fromLevel5;
        }
    }

    private Phase phase = Phase.ANCHORING;
    private @Nullable ReceivedToken resumeToken;
    private @Nullable ReceivedToken lastToken;
    private @Nullable SentinelId lastSentinel;
    private long eventCount;
    private Digests eventDigests = Digests.EMPTY;
    private long skippedCount;
    private Digests skippedDigests = Digests.EMPTY;

    PositionTracker(@Nullable ResumePosition logged, long nowNanos) {

        if (logged != null) {
            resumeToken = new ReceivedToken(logged.token(), nowNanos);
            lastSentinel = logged.sentinel();
            eventCount = logged.eventCount();
            eventDigests = new Digests(logged.eventDigest(), logged.eventDigest());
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
        skippedDigests = Digests.EMPTY;
        return new ResumePoint(resumeToken.token(), requireNonNull(lastSentinel));
    }

    void discardPosition() {
        phase = Phase.ANCHORING;
        resumeToken = null;
        lastToken = null;
        lastSentinel = null;
    }

    /** Observes a document event or the discontinuity of a collection. */
    Action observeChange(long contentHash, long cursorIndependentHash) {
        if (phase == Phase.SKIPPING) {
            skippedDigests = skippedDigests.addEvent(contentHash, cursorIndependentHash);
            if (++skippedCount == eventCount) {
                if (!skippedDigests.matches(eventDigests)) {
                    return Action.RESNAPSHOT;
                }
                eventDigests = skippedDigests;
                phase = Phase.FOLLOWING;
            }
            return Action.DISCARD;
        }
        // No scan starts before a position exists, so every scan covers the events that precede the position.
        if (phase != Phase.FOLLOWING || resumeToken == null) {
            return Action.DISCARD;
        }
        eventCount++;
        eventDigests = eventDigests.addEvent(contentHash, cursorIndependentHash);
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
        eventDigests = Digests.EMPTY;
    }

    @Nullable
    ResumePosition getPosition() {

        return resumeToken == null
                ? null
                : new ResumePosition(
                        resumeToken.token(), requireNonNull(lastSentinel), eventCount, eventDigests.fromLevel5());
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
