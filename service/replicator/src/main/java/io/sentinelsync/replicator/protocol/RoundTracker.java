package io.sentinelsync.replicator.protocol;

import com.google.common.base.Suppliers;
import com.google.common.collect.EvictingQueue;
import io.sentinelsync.sentinel.Registration;
import io.sentinelsync.sentinel.RoundReport;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.source.CatalogExpectation;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RoundResult;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A stream's side of the sentinel writer's rounds (I13). It registers the stream's expectation. A round covers a sentinel event that it has
 * followed, if its report lists an expectation that the stream had <em>between that event and the round's start</em>. A later expectation would not
 * do: an event after the listing can belong to a collection that a rename has put in the place of a truncated one.
 *
 * <p>A report names a bump that its round has followed, and the writer adds a round after each bump with checkpoint requests. If a checkpoint awaits a
 * check and no such follow-up is due, or it has failed, the stream asks for a round. If that fails too, {@link AnswerGate} reads the source itself.
 *
 * <p>If an earlier truncation had left keys in the index, the {@link ReferenceKey} would be one of them. The round can find it only if it
 * was inserted again. That insert precedes the round's bump, which the stream recognizes by the nonce in the report, and starts a rescan.
 * A drop or rename shows in the round's listing.
 *
 * <p>The round before a bump with checkpoint requests does not cover that bump. If it has followed them and lists the expectation that the stream has at the bump's
 * event, it shows that no new collection preceded those requests, so they need no repetition; see {@link IncompleteCheckpoints}.
 */
final class RoundTracker {
    /** Bounds the registrations of a stream whose reference keys change all the time. */
    private static final long UPDATE_INTERVAL_NANOS = StreamProtocol.TIMER_PERIOD.toNanos();

    /** Only a stream whose bumps arrive later than this many others has more outstanding rounds. */
    private static final int MAX_PENDING_ROUND_COUNT = 1024;

    /** The identities and the reference keys, by collection, of a stream that has scanned all its collections. */
    record CatalogState(Map<String, String> identities, Map<String, DocumentKey> keys) {}

    /** A round that the stream has requested, or the writer's follow-up, for the expectation with {@code hash} after the sentinel event with {@code counter}. */
    private record PendingRound(long nonce, long hash, long counter, long sentNanos, boolean isFollowUp) {}

    /** A sentinel event and the expectation at that event, which is null if none is needed or possible. */
    private record ObservedBump(
            SentinelId id, long counter, @Nullable CatalogExpectation expectation) {}

    private final Sequencer sequencer;
    private final Supplier<@Nullable CatalogState> catalogState;
    private final BarrierScheduler barriers;
    private final StreamEffects effects;
    private final Deque<PendingRound> pendingRounds = new ArrayDeque<>();

    /** The sentinel events after the last one that a report has named, oldest first. */
    private final Queue<ObservedBump> recentBumps = EvictingQueue.create(MAX_PENDING_ROUND_COUNT);

    private @Nullable CatalogExpectation expectation;
    private @Nullable CatalogExpectation registered;
    private long registeredNanos;
    private long updatedNanos;

    /** Whether a round has not listed the expectation since it was registered. The writer can have changed or restarted. */
    private boolean isRegistrationSuspect;

    /** The sentinel events through this counter need a catalog check. */
    private long failedCounter;

    /** The sentinel events through this counter had a round that is overdue, or a follow-up that failed, and no request since. */
    private long retryCounter;

    /** Whether a requested round has failed since the last successful one. */
    private boolean hasLastRoundFailed;

    private long lastRequestNanos;
    private long followedCounter;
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
    boolean observeSentinel(SentinelDocument sentinel, long nowNanos) {
        RoundReport report = effects.findRoundReport(sentinel.nonce());
        RoundResult result = report.result();
        Supplier<@Nullable CatalogExpectation> current = Suppliers.memoize(this::findExpectation);
        coverFollowedBumps(report);
        for (Stamp.CheckpointRequest request : sentinel.requests()) {
            if (request.isRoundRequest()) {
                completeRound(request.nonce(), result);
                if (liftedGeneration > listedGeneration
                        && request.nonce() == liftRoundNonce
                        && isListed(current.get(), result.heldHashes())) {
                    listedGeneration = liftedGeneration;
                }
            }
        }
        // Only a stream on a source with changes without events registers, and maintains its reference keys.
        boolean needsCheck = registered != null && (sequencer.hasOwnRequests() || sequencer.hasDataAfterCheckpoint());
        recentBumps.add(
                new ObservedBump(sentinel.getId(), sequencer.getHighestCounter(), needsCheck ? current.get() : null));
        if (sequencer.hasOwnRequests()) {
            observeOwnRequests(
                    report, registered == null && result.heldHashes().isEmpty() ? null : current.get(), nowNanos);
        }
        return !result.replacedHashes().isEmpty() && isListed(current.get(), result.replacedHashes());
    }

    private void observeOwnRequests(RoundReport report, @Nullable CatalogExpectation current, long nowNanos) {
        if (!report.order().lateRuleSets().contains(sequencer.getRuleSet())) {
            if (isListed(current, report.result().heldHashes())) {
                sequencer.verifyOwnRequests();
            } else {
                isRegistrationSuspect = true;
            }
        }
        if (current != null && report.order().followUpHashes().contains(current.getHash())) {
            addPendingRound(report.nonce(), current, true, nowNanos);
        }
    }

    /** The followed bump must match in its counter and its nonce, because a duplicate or another history's bump can follow the round. */
    private void coverFollowedBumps(RoundReport report) {
        SentinelId followed = report.order().followedBump();
        if (followed == null || recentBumps.stream().noneMatch(bump -> bump.id().equals(followed))) {
            return;
        }
        ObservedBump bump;
        do {
            bump = recentBumps.remove();
            if (isListed(bump.expectation(), report.result().heldHashes())) {
                followedCounter = bump.counter();
                markVerified(bump.counter());
            }
        } while (!bump.id().equals(followed));
    }

    private static boolean isListed(@Nullable CatalogExpectation candidate, Set<Long> hashes) {
        return candidate != null && hashes.contains(candidate.getHash());
    }

    /** Returns the counter of the last sentinel event that a round has covered because its report named a followed bump, or 0. */
    long getFollowedCounter() {
        return followedCounter;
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
        long coveredCounter = Math.max(checkedCounter, verifiedCounter);
        handleOverdueRounds(coveredCounter, nowNanos);
        if (failedCounter > coveredCounter) {
            return false;
        }
        if (retryCounter <= coveredCounter && !sequencer.isCheckAwaited(Math.max(checkedCounter, requestedCounter))) {
            return pendingRounds.stream().anyMatch(round -> round.counter() == requestedCounter);
        }
        CatalogExpectation current = findExpectation();
        if (current == null) {
            return false;
        }
        long nonce = barriers.createNonce();
        addPendingRound(nonce, current, false, nowNanos);
        retryCounter = 0;
        lastRequestNanos = nowNanos;
        if (isRegistrationSuspect || !current.equals(registered)) {
            registerExpectation(current, nowNanos);
        }
        effects.requestRound(nonce);
        return true;
    }

    /**
     * A stamp can be lost, so an overdue round is requested again. A catalog check would be no faster on a slow source, and would add to its load. It
     * starts only if the round is likely to fail. An overdue round that does arrive still covers its events.
     */
    private void handleOverdueRounds(long coveredCounter, long nowNanos) {
        long timeoutNanos = BarrierScheduler.RESEND_NANOS + (hasLastRoundFailed ? 0 : barriers.getLagNanos(nowNanos));
        for (PendingRound round : pendingRounds) {
            if (round.counter() > coveredCounter && nowNanos - round.sentNanos() >= timeoutNanos) {
                if (hasLastRoundFailed) {
                    markFailed(round);
                } else if (nowNanos - lastRequestNanos >= timeoutNanos) {
                    scheduleRetry(round);
                }
            }
        }
    }

    private void addPendingRound(long nonce, CatalogExpectation current, boolean isFollowUp, long nowNanos) {
        if (pendingRounds.size() == MAX_PENDING_ROUND_COUNT) {
            pendingRounds.remove();
        }
        requestedCounter = sequencer.getHighestCounter();
        pendingRounds.add(new PendingRound(nonce, current.getHash(), requestedCounter, nowNanos, isFollowUp));
    }

    /** Discards the outstanding rounds, whose proposals a snapshot has discarded too. */
    void discardRounds() {
        pendingRounds.clear();
        recentBumps.clear();
    }

    /** A follow-up that {@link #coverFollowedBumps} has not completed has failed, because its nonce does not show which duplicate it follows. */
    private void completeRound(long nonce, RoundResult result) {
        for (PendingRound round : pendingRounds.stream()
                .filter(pending -> pending.nonce() == nonce)
                .toList()) {
            pendingRounds.remove(round);
            if (round.isFollowUp()) {
                scheduleRetry(round);
            } else if (result.heldHashes().contains(round.hash())) {
                markVerified(round.counter());
            } else {
                hasLastRoundFailed = true;
                markFailed(round);
            }
        }
    }

    private void markVerified(long counter) {
        hasLastRoundFailed = false;
        verifiedCounter = Math.max(verifiedCounter, counter);
        pendingRounds.removeIf(round -> round.counter() <= verifiedCounter);
    }

    private void scheduleRetry(PendingRound round) {
        isRegistrationSuspect = true;
        retryCounter = Math.max(retryCounter, round.counter());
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
