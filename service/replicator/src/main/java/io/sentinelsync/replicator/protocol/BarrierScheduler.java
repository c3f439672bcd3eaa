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

    /** In a stream with several shards, these bits are all set in the nonce of a barrier that only catalog checks have requested. Release 0.6 draws them at random. */
    private static final long CHECK_BITS = 0xFF0000;

    private final ShardId shardId;
    private final RandomGenerator random;
    private final StreamEffects effects;
    private long requestedIndex;
    private long completionIndex;

    /** The last barrier that was requested for another purpose than a catalog check. */
    private long candidateIndex;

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
        candidateIndex = requestCheckBarrier();
        return candidateIndex;
    }

    /** Like {@link #requestBarrier}, but the barrier need not be a candidate; see {@link CheckpointRecorder}. */
    long requestCheckBarrier() {
        requestedIndex = issuedIndex + 1;
        return requestedIndex;
    }

    /** Like {@link #requestBarrier}, and tells the shards that run release 0.6 to check the catalog, because this one's scans are complete. */
    long requestCompletionBarrier() {
        completionIndex = requestBarrier();
        return completionIndex;
    }

    static boolean isCheckBarrier(Stamp.Barrier barrier) {
        return barrier.shardId().getCount() > 1 && (barrier.nonce() & CHECK_BITS) == CHECK_BITS;
    }

    /** Makes sure that a candidate will arrive, which the outstanding barrier already does unless it is a check's. */
    void requestSentinelEvent() {
        if (!isOutstanding() || isCheckBarrier(new Stamp.Barrier(shardId, nonce))) {
            requestBarrier();
        }
    }

    /** Issues the requested barrier, or repeats the outstanding one. */
    void sendBarrier(long highestKnownCounter, long nowNanos) {
        if (!isOutstanding() && requestedIndex > issuedIndex) {
            issueBarrier(candidateIndex <= issuedIndex, highestKnownCounter, nowNanos);
        } else if (isOutstanding() && nowNanos - sentAtNanos >= RESEND_NANOS) {
            sentAtNanos = nowNanos;
            effects.requestBarrier(nonce);
        }
    }

    /** Issues a barrier that replaces the outstanding one and serves its requests too. */
    void issueBarrier(long highestKnownCounter, long nowNanos) {
        issueBarrier(false, highestKnownCounter, nowNanos);
    }

    private void issueBarrier(boolean isCheck, long highestKnownCounter, long nowNanos) {
        issuedIndex++;
        nonce = createBarrierNonce(isCheck, observedIndex < completionIndex && issuedIndex >= completionIndex);
        counterAtIssue = highestKnownCounter;
        issuedAtNanos = nowNanos;
        sentAtNanos = nowNanos;
        effects.requestBarrier(nonce);
    }

    /** Sends a check's barrier once, beside the outstanding one. It serves no request, so the caller must watch for its stamp. */
    Stamp.Barrier sendExtraBarrier() {
        var barrier = new Stamp.Barrier(shardId, createBarrierNonce(true, false));
        effects.requestBarrier(barrier.nonce());
        return barrier;
    }

    private long createBarrierNonce(boolean isCheck, boolean isCompletion) {
        long bits = random.nextLong();
        if (shardId.getCount() == 1) {
            return bits;
        }
        bits = isCheck ? bits | CHECK_BITS : bits & ~Long.lowestOneBit(CHECK_BITS);
        return (bits & ~COMPLETION_BIT) | (isCompletion ? COMPLETION_BIT : 0);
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
