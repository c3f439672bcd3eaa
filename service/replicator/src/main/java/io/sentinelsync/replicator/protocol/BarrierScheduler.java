package io.sentinelsync.replicator.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sentinelsync.core.ShardId;
import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.Stamp;
import java.util.random.RandomGenerator;

/**
 * Schedules a stream's own barriers. A barrier is first requested, then issued to the sentinel writer, and then
 * observed in the change stream. Only one is outstanding at a time. Its random nonce is created after the requests that
 * it serves, so no earlier bump can satisfy them (I1).
 */
final class BarrierScheduler {
    static final long RESEND_NANOS = MILLISECONDS.toNanos(250);

    /** In a stream with several shards, this bit of a nonce marks the barrier of {@link #requestCompletionBarrier}. */
    private static final long COMPLETION_BIT = 1;

    private final ShardId shardId;
    private final RandomGenerator random;
    private final StreamEffects effects;
    private long requestedIndex;
    private long completionIndex;
    private long issuedIndex;
    private long observedIndex;
    private long nonce;
    private long issuedAtNanos;
    private long sentAtNanos;
    private long roundTripNanos;
    private long counterAtIssue;

    BarrierScheduler(ShardId shardId, RandomGenerator random, StreamEffects effects) {
        this.shardId = shardId;
        this.random = random;
        this.effects = effects;
    }

    /** Returns the index of a barrier that will follow everything that the source has done before this call. */
    long requestBarrier() {
        requestedIndex = issuedIndex + 1;
        return requestedIndex;
    }

    /** Like {@link #requestBarrier}, and tells the stream's other shards that the scans of this one's snapshot are complete. */
    long requestCompletionBarrier() {
        completionIndex = requestBarrier();
        return completionIndex;
    }

    /** Returns whether {@code sentinel} has the completion barrier of another shard of this stream. */
    boolean hasSiblingCompletion(SentinelDocument sentinel) {
        return shardId.getCount() > 1
                && sentinel.barriers().stream()
                        .anyMatch(barrier -> (barrier.nonce() & COMPLETION_BIT) != 0
                                && !barrier.shardId().equals(shardId)
                                && barrier.shardId().getStreamId().equals(shardId.getStreamId()));
    }

    /** Makes sure that some sentinel event will arrive, which the outstanding barrier already does. */
    void requestSentinelEvent() {
        if (!isOutstanding()) {
            requestBarrier();
        }
    }

    /** Issues the requested barrier, or repeats the outstanding one. */
    void sendBarrier(long highestKnownCounter, long nowNanos) {
        if (!isOutstanding() && requestedIndex > issuedIndex) {
            issueBarrier(highestKnownCounter, nowNanos);
        } else if (isOutstanding() && nowNanos - sentAtNanos >= RESEND_NANOS) {
            sentAtNanos = nowNanos;
            effects.requestBarrier(nonce);
        }
    }

    /** Issues a barrier that replaces the outstanding one and serves its requests too. */
    void issueBarrier(long highestKnownCounter, long nowNanos) {
        issuedIndex++;
        nonce = createBarrierNonce(observedIndex < completionIndex && issuedIndex >= completionIndex);
        counterAtIssue = highestKnownCounter;
        issuedAtNanos = nowNanos;
        sentAtNanos = nowNanos;
        effects.requestBarrier(nonce);
    }

    /** Sends a barrier once, beside the outstanding one. It serves no request, so the caller must watch for its stamp. */
    Stamp.Barrier sendExtraBarrier() {
        var barrier = new Stamp.Barrier(shardId, createBarrierNonce(false));
        effects.requestBarrier(barrier.nonce());
        return barrier;
    }

    private long createBarrierNonce(boolean isCompletion) {
        long bits = random.nextLong();
        return shardId.getCount() == 1 ? bits : (bits & ~COMPLETION_BIT) | (isCompletion ? COMPLETION_BIT : 0);
    }

    long createNonce() {
        return random.nextLong();
    }

    boolean isCarriedBy(ParsedSentinel sentinel) {
        return isOutstanding()
                && sentinel instanceof SentinelDocument document
                && document.barriers().contains(new Stamp.Barrier(shardId, nonce));
    }

    void markObserved(long nowNanos) {
        observedIndex = issuedIndex;
        roundTripNanos = nowNanos - issuedAtNanos;
    }

    boolean isObserved(long barrierIndex) {
        return observedIndex >= barrierIndex;
    }

    boolean isOutstanding() {
        return observedIndex < issuedIndex;
    }

    /** Returns a counter that the sentinel had reached before the outstanding barrier was issued. */
    long getCounterAtIssue() {
        return counterAtIssue;
    }

    long getOutstandingNanos(long nowNanos) {
        return isOutstanding() ? nowNanos - issuedAtNanos : 0;
    }

    long getLagNanos(long nowNanos) {
        return Math.max(roundTripNanos, getOutstandingNanos(nowNanos));
    }
}
