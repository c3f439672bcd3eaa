package io.sentinelsync.replicator.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Maps;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.ReloadState;
import io.sentinelsync.replicator.log.ReloadState.Phase;
import io.sentinelsync.replicator.log.ReloadState.PostponedScan;
import io.sentinelsync.replicator.protocol.CollectionReload.Verdict;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.GrowthMeter;
import io.sentinelsync.stream.StreamState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Postpones the scan of a dropped collection until its reload has ended, so that clients keep its rows and then download only the
 * differences. The snapshot cannot end meanwhile. A wrong decision delays checkpoints or publishes a half-loaded collection, which
 * is a real state of the source, so time may drive it (I2).
 *
 * <p>Invariant: a postponed collection has records in the index, but no recorded identity and no pending range. The first poll after
 * its release therefore plans a scan of all its keys, so the stream may skip its events until then.
 *
 * <p>Samples are taken when a barrier arrives. A cursor that lags or has failed therefore does not look like the end of a load.
 *
 * <p>A stream shard knows only its own keys, so it can miss a load that restores those of other shards. Each shard therefore reports a
 * <i>load score</i> from its own evidence, and keeps waiting while the scores of all shards add up to {@link #LOAD_SCORE}.
 */
final class ReloadWait {
    static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    /** A script can drop a collection before it starts a tool that drops it again, but an application can do so forever. */
    private static final int MAX_DROP_COUNT = 3;

    /** Drops of different collections, with no load between them, extend the wait to this at most. */
    private static final long MAX_IDLE_NANOS = SECONDS.toNanos(10);

    /** The score of a shard that sees a load. Any other shard's score is its percentage of the rate of restored keys that is a load. */
    private static final int LOAD_SCORE = 100;

    private static final long NO_BARRIER = Long.MAX_VALUE;

    private final ReplicatorSettings settings;
    private final IndexOverlay index;
    private final Sequencer sequencer;
    private final BarrierScheduler barriers;
    private final StreamEffects effects;
    private final InsertRates rates;
    private final Map<String, CollectionReload> reloads = new TreeMap<>();
    private final Map<String, Long> dropCounts;
    private long waitNanos;
    private long idleNanos;
    private boolean isEnded;
    private boolean isChanged;
    private boolean isLoadReported;
    private long sampleBarrierIndex = NO_BARRIER;
    private long sampleRequestNanos;
    private int otherShardsScore;

    /** Empty until the samples of the current wait allow a decision. */
    private OptionalInt ownScore = OptionalInt.empty();

    /** The collection whose repeated insert causes the next call of {@link #postponeScans}. */
    private @Nullable String restoredCollection;

    /** When the last sample of the current wait arrived, or null before the first. */
    private @Nullable Long lastSampleNanos;

    ReloadWait(
            ReplicatorSettings settings,
            ReloadState logged,
            IndexOverlay index,
            Sequencer sequencer,
            BarrierScheduler barriers,
            StreamEffects effects) {
        this.settings = settings;
        this.index = index;
        this.sequencer = sequencer;
        this.barriers = barriers;
        this.effects = effects;
        rates = new InsertRates(logged.insertRates());
        if (sequencer.getState() != StreamState.STREAMING) {
            logged.postponedScans()
                    .forEach(scan -> reloads.put(scan.collection(), new CollectionReload(scan, index, rates)));
        }
        dropCounts = new TreeMap<>(logged.dropCounts());
        waitNanos = MILLISECONDS.toNanos(logged.waitMillis());
        idleNanos = MILLISECONDS.toNanos(logged.idleMillis());
        isEnded = logged.isEnded();
    }

    /** Reports an insert of an indexed key that starts a rescan. On a source without drop events, it can be the first of a reload. */
    void observeRepeatedInsert(String collection) {
        restoredCollection = collection;
    }

    /** Reports collections, with their recorded {@code identities}, that a drop can have changed. Call it before their snapshot begins. */
    void postponeScans(Map<String, String> identities) {
        isChanged = true;
        identities.forEach((collection, identity) -> {
            long restoredCount = collection.equals(restoredCollection) ? 1 : 0;
            var reload = new CollectionReload(
                    new PostponedScan(collection, Phase.UNLISTED, identity, restoredCount, restoredCount),
                    index,
                    rates);
            if (!isEnded && settings.waitsForReload(collection) && !reload.hasAtMostKeys(0)) {
                reloads.put(collection, reload);
            }
        });
        restoredCollection = null;
    }

    /** Reports that the stream has lost its position, and so misses events. */
    void observeGap() {
        rates.observeGap();
        reloads.values().forEach(CollectionReload::clearSamples);
        sampleBarrierIndex = NO_BARRIER;
    }

    /** Counts {@code document} if it is an insert, and returns whether the stream must skip it. */
    boolean observeChange(EvaluatedDocument document) {
        CollectionReload reload = reloads.get(document.collection());
        if (document.isInsert()) {
            rates.observeInsert(document.collection());
        }
        if (reload != null) {
            reload.observeChange(document);
            // The next entry's position covers the event, so a new leader would not count it.
            isChanged = true;
        }
        return reload != null;
    }

    /** Reports the request of a poll, and returns the collections for which that poll need not plan ranges. */
    Set<String> observePollRequest(long nowNanos) {
        rates.observePollRequest(nowNanos);
        reloads.values().forEach(CollectionReload::observePollRequest);
        return Maps.filterValues(reloads, reload -> reload.getPhase() != Phase.UNLISTED)
                .keySet();
    }

    /**
     * Reports a poll that has shown the recorded identities of {@code unchanged}. It releases each collection that was not dropped, and
     * the poll has ranges for those.
     */
    void observePoll(CollectionPoll poll, Set<String> unchanged) {
        if (!reloads.isEmpty()) {
            compareListing(poll);
        }
        Set<String> unscanned = new HashSet<>(reloads.keySet());
        poll.ranges().forEach(range -> unscanned.add(range.collection()));
        isChanged |= rates.confirmInserts(unchanged, unscanned);
    }

    private void compareListing(CollectionPoll poll) {
        Map<String, String> listed = new HashMap<>();
        poll.collections().forEach(collection -> listed.put(collection.name(), collection.identity()));
        Set<String> identities =
                poll.collections().stream().map(CollectionInfo::identity).collect(Collectors.toSet());
        // A collection that is still listed, under any name, was truncated, renamed or updated without a post-image.
        reloads.values()
                .removeIf(reload -> reload.getPhase() == Phase.UNLISTED
                        && !reload.getIdentity().isEmpty()
                        && identities.contains(reload.getIdentity()));
        reloads.forEach((collection, reload) -> {
            if (reload.observeListing(listed.get(collection), poll.estimateDocumentCount(collection))) {
                dropCounts.merge(collection, 1L, Long::sum);
                // The next sample must count the inserts that precede this poll.
                sampleBarrierIndex = NO_BARRIER;
            }
        });
        isChanged = true;
    }

    /** Returns a view of the collections whose scans are postponed. */
    Set<String> getCollections() {
        return reloads.keySet();
    }

    /** Reports a rename over {@code collection}, which is atomic. Returns whether that has released it. */
    boolean releaseCollection(String collection) {
        isChanged = true;
        return reloads.remove(collection) != null;
    }

    /** Releases all collections, and postpones no other until the next checkpoint. Returns false if the stream was not waiting. */
    boolean endWait(String cause) {
        if (reloads.isEmpty()) {
            return false;
        }
        effects.recordEvent(Reason.of(
                ReplicatorError.RELOAD_WAIT_ENDED,
                "%s The stream scans collections=%s and publishes them as they are."
                        .formatted(cause, reloads.keySet())));
        reloads.clear();
        isEnded = true;
        isChanged = true;
        return true;
    }

    /** Requests the barrier of the next sample when it is due, and evaluates one that has arrived. Returns whether it has released a collection. */
    boolean advanceWait(long nowNanos) {
        if (reloads.isEmpty() || !hasListedDrop()) {
            sampleBarrierIndex = NO_BARRIER;
            lastSampleNanos = null;
            ownScore = OptionalInt.empty();
        } else if (barriers.isObserved(sampleBarrierIndex)) {
            sampleBarrierIndex = NO_BARRIER;
            return evaluateSample(nowNanos);
        } else if (sampleBarrierIndex == NO_BARRIER
                && (lastSampleNanos == null || nowNanos - lastSampleNanos >= SAMPLE_INTERVAL_NANOS)) {
            sampleBarrierIndex = barriers.requestBarrier();
            sampleRequestNanos = nowNanos;
        }
        return false;
    }

    private boolean evaluateSample(long nowNanos) {
        // An outage of the source or a pause of the stream is no part of the wait.
        long elapsedNanos =
                lastSampleNanos == null ? 0 : Math.min(nowNanos - lastSampleNanos, GrowthMeter.WINDOW.toNanos());
        lastSampleNanos = nowNanos;
        waitNanos += elapsedNanos;
        idleNanos += elapsedNanos;
        isChanged = true;
        int previousCount = reloads.size();
        boolean isLoadingElsewhere = otherShardsScore > 0 && otherShardsScore + ownScore.orElse(0) >= LOAD_SCORE;
        if (isLoadingElsewhere) {
            idleNanos = 0;
        }
        ownScore = OptionalInt.empty();
        reloads.entrySet().removeIf(entry -> hasEnded(entry.getKey(), entry.getValue(), isLoadingElsewhere, nowNanos));
        if (idleNanos >= MAX_IDLE_NANOS) {
            endWait("Collections have been dropped for waitSeconds=%d, and none was reloaded."
                    .formatted(NANOSECONDS.toSeconds(idleNanos)));
        } else if (waitNanos >= settings.maxReloadWait().toNanos()) {
            endWait("The wait for a reload has reached replicator.max_reload_wait.");
        }
        return reloads.size() < previousCount;
    }

    private boolean hasEnded(String collection, CollectionReload reload, boolean isLoadingElsewhere, long nowNanos) {
        if (reload.getPhase() == Phase.UNLISTED) {
            return false;
        }
        if (dropCounts.getOrDefault(collection, 0L) > MAX_DROP_COUNT) {
            return true;
        }
        Verdict verdict = reload.addSample(sampleRequestNanos, nowNanos);
        if (verdict != Verdict.UNDECIDED) {
            double score = verdict == Verdict.LOADING
                    ? LOAD_SCORE
                    : LOAD_SCORE * reload.getRestoreRate() / (GrowthMeter.MIN_LOAD_FACTOR * InsertRates.MIN_PER_SECOND);
            ownScore = OptionalInt.of(Math.max(ownScore.orElse(0), (int) Math.min(LOAD_SCORE, score)));
        }
        if (verdict == Verdict.LOADING) {
            idleNanos = 0;
            if (!isLoadReported && reload.hasBeenLoading()) {
                isLoadReported = true;
                effects.recordEvent(describeWait());
            }
        }
        // An import can drop all its collections first, and then load them one after another.
        return verdict == Verdict.ENDED
                || (verdict == Verdict.PAUSED && !isLoadingElsewhere)
                || (verdict == Verdict.UNLOADED && idleNanos >= GrowthMeter.WINDOW.toNanos());
    }

    /** Adds the state to the next entry. Below feature level 6, a new leader scans the postponed collections at once. */
    void logState() {
        if (sequencer.getState() == StreamState.STREAMING && (isEnded || !dropCounts.isEmpty())) {
            // This entry ends the snapshot, so the limits apply anew.
            dropCounts.clear();
            waitNanos = 0;
            idleNanos = 0;
            isEnded = false;
            isLoadReported = false;
            isChanged = true;
        }
        if (isChanged && effects.hasFeatureLevel6()) {
            isChanged = false;
            var state = new ReloadState(
                    rates.listRates(),
                    reloads.values().stream()
                            .map(CollectionReload::toPostponedScan)
                            .toList(),
                    dropCounts,
                    NANOSECONDS.toMillis(waitNanos),
                    NANOSECONDS.toMillis(idleNanos),
                    isEnded);
            sequencer.addIndexChange(state.toIndexChange());
        }
    }

    /** Returns this shard's load score, or nothing while an earlier report must stand, as after a change of leader. */
    OptionalInt findLoadScore() {
        return hasListedDrop() ? ownScore : OptionalInt.of(0);
    }

    /** Reports the sum of the load scores of the stream's other shards. */
    void observeOtherScores(int score) {
        otherShardsScore = score;
    }

    /** Returns what status shows while the stream waits, or null. */
    @Nullable
    Reason findReason() {
        return hasListedDrop() ? describeWait() : null;
    }

    private boolean hasListedDrop() {
        return reloads.values().stream().anyMatch(reload -> reload.getPhase() != Phase.UNLISTED);
    }

    private Reason describeWait() {
        return Reason.of(
                ReplicatorError.RELOAD_PENDING, """
                The source has dropped collections=%s, and the stream scans them once they are no longer being loaded \
                (waitSeconds=%d). Clients keep the last checkpoint, and their confirmations wait. Remedy, if no load is \
                running: run `stream end-reload-wait`, and list such collections in replicator.reload_exempt_collections.\
                """.formatted(reloads.keySet(), NANOSECONDS.toSeconds(waitNanos)));
    }
}
