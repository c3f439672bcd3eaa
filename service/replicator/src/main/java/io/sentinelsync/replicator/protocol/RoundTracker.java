package io.sentinelsync.replicator.protocol;

import io.sentinelsync.sentinel.Registration;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.source.CatalogExpectation;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RoundResult;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A stream's side of the sentinel writer's rounds (I13). It registers the stream's expectation, and asks for a round when a checkpoint
 * awaits a check. That round follows all sentinel events that the stream has received, and covers them if its report lists the expectation
 * that the stream had <em>when it asked</em>. If the round fails, {@link AnswerGate} reads the source itself.
 *
 * <p>If an earlier truncation had left keys in the index, the {@link ReferenceKey} would be one of them. The round can find it only if it
 * was inserted again. That insert precedes the round's bump, which the stream recognizes by the nonce of its request, and starts a rescan.
 * A drop or rename shows in the round's listing.
 *
 * <p>The round before a bump with checkpoint requests does not cover that bump. If it lists the expectation that the stream has at the bump's
 * event, it shows that no new collection preceded those requests, so they need no repetition; see {@link IncompleteCheckpoints}.
 */
final class RoundTracker {
    /** Bounds the registrations of a stream whose reference keys change all the time. */
    private static final long UPDATE_INTERVAL_NANOS = StreamProtocol.TIMER_PERIOD.toNanos();

    /** Only a stream whose bumps arrive later than this many others has more outstanding rounds. */
    private static final int MAX_PENDING_ROUND_COUNT = 1024;

    /** The identities and the reference keys, by collection, of a stream that has scanned all its collections. */
    record CatalogState(Map<String, String> identities, Map<String, DocumentKey> keys) {}

    /** A round that was requested for the expectation with {@code hash}, after the sentinel event with {@code counter}. */
    private record PendingRound(long nonce, long hash, long counter, long sentNanos) {}

    private final Sequencer sequencer;
    private final Supplier<@Nullable CatalogState> catalogState;
    private final BarrierScheduler barriers;
    private final StreamEffects effects;
    private final Deque<PendingRound> pendingRounds = new ArrayDeque<>();

    private @Nullable CatalogExpectation expectation;
    private @Nullable CatalogExpectation registered;
    private long registeredNanos;
    private long updatedNanos;

    /** Whether a round has not listed the expectation since it was registered. The writer can have changed or restarted. */
    private boolean isRegistrationSuspect;

    /** The sentinel events through this counter had a round that failed or is overdue. */
    private long failedCounter;

    private long requestedCounter;
    private long verifiedCounter;

    /** The last fence generation after whose lift a round was requested, and that round's nonce. */
    private long liftedGeneration;

    private long liftRoundNonce;
    private long listedGeneration;

    RoundTracker(
            Sequencer sequencer,
            Supplier<@Nullable CatalogState> catalogState,
            BarrierScheduler barriers,
            StreamEffects effects) {
        this.sequencer = sequencer;
        this.catalogState = catalogState;
        this.barriers = barriers;
        this.effects = effects;
    }

    /** Reports the sentinel event that the sequencer has just applied. Returns whether its round found a replaced collection. */
    boolean observeSentinel(SentinelDocument sentinel) {
        RoundResult result = effects.findRoundResult(sentinel.nonce());
        if (liftedGeneration > listedGeneration
                && sentinel.requests().stream()
                        .anyMatch(request -> request.isRoundRequest() && request.nonce() == liftRoundNonce)) {
            CatalogExpectation current = findExpectation();
            if (current != null && result.heldHashes().contains(current.getHash())) {
                listedGeneration = liftedGeneration;
            }
        }
        if (!pendingRounds.isEmpty()) {
            sentinel.requests().stream()
                    .filter(Stamp.CheckpointRequest::isRoundRequest)
                    .forEach(request -> completeRound(request.nonce(), result));
        }
        if (result.replacedHashes().isEmpty() && (result.heldHashes().isEmpty() || !sequencer.hasOwnRequests())) {
            isRegistrationSuspect |= sequencer.hasOwnRequests();
            return false;
        }
        CatalogExpectation current = findExpectation();
        if (current != null && result.heldHashes().contains(current.getHash())) {
            sequencer.verifyOwnRequests();
        } else {
            isRegistrationSuspect = true;
        }
        return current != null && result.replacedHashes().contains(current.getHash());
    }

    /** Returns the counter of a sentinel event that a successful round has followed, or 0. */
    long getVerifiedCounter() {
        return verifiedCounter;
    }

    /** Asks for one round after the lift of the fence with {@code generation}; see {@link CheckpointGate}. */
    void requestRoundAfterLift(long generation, long nowNanos) {
        CatalogExpectation current = generation > liftedGeneration ? findExpectation() : null;
        if (current != null) {
            liftedGeneration = generation;
            liftRoundNonce = barriers.createNonce();
            registerExpectation(current, nowNanos);
            effects.requestRound(liftRoundNonce);
        }
    }

    /** Returns the last generation for which the bump of {@link #requestRoundAfterLift} has arrived with a successful round, or 0. */
    long getListedGeneration() {
        return listedGeneration;
    }

    /** Registers an expectation that has changed, or that the writer would soon discard. */
    void updateRegistration(long nowNanos) {
        if (registered != null && nowNanos - updatedNanos < UPDATE_INTERVAL_NANOS) {
            return;
        }
        updatedNanos = nowNanos;
        CatalogExpectation current = findExpectation();
        if (current != null
                && (!current.equals(registered)
                        || nowNanos - registeredNanos >= Registration.REFRESH_INTERVAL.toNanos())) {
            registerExpectation(current, nowNanos);
        }
    }

    /** Asks for a round for the sentinel events after {@code checkedCounter}. Returns false if they need a catalog check instead. */
    boolean requestRound(long checkedCounter, long nowNanos) {
        for (PendingRound round : pendingRounds) {
            // A stamp can be lost. An overdue round that does arrive still covers its events.
            if (nowNanos - round.sentNanos() >= BarrierScheduler.RESEND_NANOS) {
                markFailed(round);
            }
        }
        if (failedCounter > Math.max(checkedCounter, verifiedCounter)) {
            return false;
        }
        if (!sequencer.isCheckAwaited(Math.max(checkedCounter, requestedCounter))) {
            return pendingRounds.stream().anyMatch(round -> round.counter() == requestedCounter);
        }
        CatalogExpectation current = findExpectation();
        if (current == null) {
            return false;
        }
        if (pendingRounds.size() == MAX_PENDING_ROUND_COUNT) {
            pendingRounds.remove();
        }
        requestedCounter = sequencer.getHighestCounter();
        pendingRounds.add(new PendingRound(barriers.createNonce(), current.getHash(), requestedCounter, nowNanos));
        if (isRegistrationSuspect || !current.equals(registered)) {
            registerExpectation(current, nowNanos);
        }
        effects.requestRound(pendingRounds.getLast().nonce());
        return true;
    }

    /** Discards the outstanding rounds, whose proposals a snapshot has discarded too. */
    void discardRounds() {
        pendingRounds.clear();
    }

    private void completeRound(long nonce, RoundResult result) {
        for (PendingRound round : pendingRounds) {
            if (round.nonce() == nonce) {
                if (result.heldHashes().contains(round.hash())) {
                    verifiedCounter = Math.max(verifiedCounter, round.counter());
                } else {
                    markFailed(round);
                }
            }
        }
        pendingRounds.removeIf(round -> round.nonce() == nonce || round.counter() <= verifiedCounter);
    }

    private void markFailed(PendingRound round) {
        isRegistrationSuspect |= round.counter() > failedCounter;
        failedCounter = Math.max(failedCounter, round.counter());
    }

    private void registerExpectation(CatalogExpectation current, long nowNanos) {
        isRegistrationSuspect = false;
        registered = current;
        registeredNanos = nowNanos;
        effects.registerExpectation(current);
    }

    /** Returns null while no round can vouch for the stream. Equal states yield the same object. */
    private @Nullable CatalogExpectation findExpectation() {
        CatalogState state = effects.hasFeatureLevel6() ? catalogState.get() : null;
        if (state == null) {
            return null;
        }
        if (expectation == null
                || !expectation.getIdentities().equals(state.identities())
                || !expectation.getKeys().equals(state.keys())) {
            expectation = new CatalogExpectation(effects.getCollectionFilter(), state.identities(), state.keys());
        }
        return expectation;
    }
}
