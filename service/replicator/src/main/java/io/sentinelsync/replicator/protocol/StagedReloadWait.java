package io.sentinelsync.replicator.protocol;

import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.source.CollectionInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a staged scan incomplete during the reload of a collection that only the staged rules read. Those rules can move a table
 * to it, whose rows clients would lose at the switch. Unlike {@link ReloadWait}, it postpones no scan and no checkpoint (I15).
 *
 * <p>Its {@link ReloadTimer} is never reset once a wait has delayed the completion, so no series of drops can delay the switch beyond
 * that timer's bounds. A new leader continues the wait with a new timer.
 */
final class StagedReloadWait {
    private static final long NO_BARRIER = Long.MAX_VALUE;

    private final ReplicatorSettings settings;
    private final BarrierScheduler barriers;
    private final Set<String> collections = new TreeSet<>();

    /** The earlier identities of the collections that the next poll can show not to have been dropped. */
    private final Map<String, String> unlistedIdentities = new HashMap<>();

    /** The collections whose wait began with a lost position. As in {@link ReloadWait}, their inserts never count as a fast load. */
    private final Set<String> gapCollections = new HashSet<>();

    private ReloadTimer timer = new ReloadTimer(0, 0);
    private long sampleBarrierIndex = NO_BARRIER;
    private boolean hasDelayedCompletion;
    private boolean isEnded;

    /** {@code loggedCollections} is the result of an earlier leader's {@link #getCollections}. */
    StagedReloadWait(ReplicatorSettings settings, Set<String> loggedCollections, BarrierScheduler barriers) {
        this.settings = settings;
        this.barriers = barriers;
        loggedCollections.forEach(this::startWait);
    }

    /** Reports that the scan of {@code collection}, which had {@code identity}, starts again. A drop is one of the causes. */
    void observeRestart(String collection, String identity) {
        if (!collections.contains(collection)) {
            unlistedIdentities.put(collection, identity);
        }
        startWait(collection);
    }

    /** Reports the event of a drop. No listing can release {@code collection}, because a restore can keep its identity. */
    void observeDrop(String collection) {
        unlistedIdentities.remove(collection);
        gapCollections.remove(collection);
        startWait(collection);
    }

    private void startWait(String collection) {
        if (!isEnded && settings.waitsForReload(collection)) {
            collections.add(collection);
            timer.observeActivity();
        }
    }

    /** Reports that the stream has lost its position, after the scans have been restarted. */
    void observeGap() {
        gapCollections.addAll(unlistedIdentities.keySet());
        stopTimer();
    }

    void observeInsert(String collection) {
        if (!collections.contains(collection)) {
            return;
        }
        if (gapCollections.contains(collection)) {
            timer.observeActivity();
        } else {
            timer.observeInsert(collection);
        }
    }

    /** Releases each collection whose identity {@code poll} still lists, under any name. Returns whether there was one. */
    boolean observePoll(CollectionPoll poll) {
        Set<String> listedIdentities = poll.collections().stream()
                .map(CollectionInfo::identity)
                .filter(identity -> !identity.isEmpty())
                .collect(Collectors.toSet());
        boolean hasReleased =
                collections.removeIf(collection -> listedIdentities.contains(unlistedIdentities.get(collection)));
        unlistedIdentities.clear();
        gapCollections.retainAll(collections);
        return hasReleased;
    }

    /** Returns whether the scan was waiting for {@code collection}. */
    boolean releaseCollection(String collection) {
        return collections.remove(collection);
    }

    /** Reports that the scan is otherwise complete. Returns whether it must wait. */
    boolean delayCompletion() {
        hasDelayedCompletion |= !collections.isEmpty();
        return !collections.isEmpty();
    }

    /** Requests the barrier of the next sample when it is due, and evaluates one that has arrived. Returns whether the wait has ended. */
    boolean advanceWait(long nowNanos) {
        if (collections.isEmpty()) {
            stopTimer();
            if (!hasDelayedCompletion && timer.getWaitNanos() > 0) {
                // Drops during a long scan must not use up the bounds for a reload at its end.
                timer = new ReloadTimer(0, 0);
            }
        } else if (barriers.isObserved(sampleBarrierIndex)) {
            sampleBarrierIndex = NO_BARRIER;
            return evaluateSample(nowNanos);
        } else if (sampleBarrierIndex == NO_BARRIER && timer.isSampleDue(nowNanos)) {
            sampleBarrierIndex = barriers.requestBarrier();
        }
        return false;
    }

    private boolean evaluateSample(long nowNanos) {
        timer.addSample(nowNanos);
        boolean hasReachedBound = timer.isTooSlow()
                || timer.getWaitNanos() >= settings.maxReloadWait().toNanos();
        if (!hasReachedBound && !timer.isQuiet()) {
            return false;
        }
        isEnded = hasReachedBound && hasDelayedCompletion;
        collections.clear();
        return true;
    }

    private void stopTimer() {
        sampleBarrierIndex = NO_BARRIER;
        timer.stopTimer();
    }

    /** Ends the wait, and starts no other under this leader. Returns false if there was none. */
    boolean endWait() {
        if (collections.isEmpty()) {
            return false;
        }
        collections.clear();
        isEnded = true;
        return true;
    }

    /** Returns a view of the collections for whose reload the scan waits. */
    Set<String> getCollections() {
        return collections;
    }

    /** Returns what status shows during the wait, or null. */
    @Nullable
    Reason findReason() {
        return collections.isEmpty() ? null : Reason.of(ReplicatorError.RELOAD_PENDING, """
                The switch waits until the replaced collections=%s are no longer being loaded. Confirmations continue. \
                Remedy, if no load is running: run `stream end-reload-wait`.\
                """.formatted(collections));
    }
}
