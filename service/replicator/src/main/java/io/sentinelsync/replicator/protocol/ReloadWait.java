package io.sentinelsync.replicator.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Maps;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.ReloadState;
import io.sentinelsync.replicator.log.ReloadState.Phase;
import io.sentinelsync.replicator.log.ReloadState.PostponedScan;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.stream.StreamState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Postpones the scan of a dropped collection until its reload has ended, so that clients keep its rows and then download only the
 * differences. The snapshot cannot end meanwhile. A wrong decision delays checkpoints or publishes a half-loaded collection, which
 * is a real state of the source, so time may drive it (I2).
 *
 * <p>Invariant: a postponed collection has no recorded identity and no pending range. The first poll after
 * its release therefore plans a scan of all its keys, so the stream may skip its events until then.
 *
 * <p>One {@link ReloadTimer} serves all collections, and sees only events that every shard of the stream receives. It is reset only once clients have had
 * a checkpoint and time for their answers, so no series of drops can exceed its bounds.
 */
final class ReloadWait {
    /** Gateways repeat a request at least once a second, and its answer needs a bump. */
    private static final long MIN_STREAMING_NANOS = MILLISECONDS.toNanos(1500);

    /**
     * After a wait has reached a bound, the next one needs this time without a drop, so that a job which keeps dropping delays nobody
     * again. It suffices that the dropped collection itself has had none, unless such a wait has reached a bound too.
     */
    private static final long MIN_NANOS_WITHOUT_DROP = SECONDS.toNanos(10);

    private static final long NO_BARRIER = Long.MAX_VALUE;

    /** The first checkpoint after a snapshot, and when this leader first had it. */
    private record Recovery(long checkpointId, long startNanos) {}

    private final ReplicatorSettings settings;
    private final boolean hasSiblingShards;
    private final IndexOverlay index;
    private final Sequencer sequencer;
    private final BarrierScheduler barriers;
    private final StreamEffects effects;
    private final Map<String, PostponedScan> scans = new TreeMap<>();
    private final CollectionAges ages = new CollectionAges();
    private ReloadTimer timer;
    private boolean isEnded;

    /** While {@link #isEnded}: whether a collection that had no recent drop may be postponed. */
    private boolean waitsForOldCollections;

    /** While {@link #isEnded}: whether an operator or a second bound keeps {@link #waitsForOldCollections} false. */
    private boolean isEndedForAll;

    /** While {@link #isEnded}: the first checkpoint after the last wait. Unlike {@link #recovery}, it outlasts the scans that a job causes. */
    private @Nullable Recovery firstRecovery;

    private boolean isChanged;
    private boolean isLoadReported;
    private boolean hasMissedEvents;
    private long sampleBarrierIndex = NO_BARRIER;
    private long retainedCheckpointId;
    private @Nullable Recovery recovery;

    /** When the last drop or the end of a wait was noticed, or null if the next call of {@link #advanceWait} must set it. */
    private @Nullable Long lastDropNanos;

    ReloadWait(
            ReplicatorSettings settings,
            int shardCount,
            ReloadState logged,
            IndexOverlay index,
            Sequencer sequencer,
            BarrierScheduler barriers,
            StreamEffects effects) {
        this.settings = settings;
        hasSiblingShards = shardCount > 1;
        this.index = index;
        this.sequencer = sequencer;
        this.barriers = barriers;
        this.effects = effects;
        if (sequencer.getState() != StreamState.STREAMING) {
            logged.postponedScans().forEach(scan -> scans.put(scan.collection(), scan));
        }
        timer = new ReloadTimer(MILLISECONDS.toNanos(logged.waitMillis()), MILLISECONDS.toNanos(logged.idleMillis()));
        isEnded = logged.isEnded();
    }

    /** Reports collections, with their recorded {@code identities}, that a drop can have changed. Call it before their snapshot begins. */
    void postponeScans(Map<String, String> identities) {
        identities.forEach((collection, identity) -> postponeScan(collection, Phase.UNLISTED, identity));
    }

    /** Reports the event of a drop, after the rescan has begun. No listing can release the collection, because a restore can keep its identity. */
    void observeDrop(String collection) {
        postponeScan(collection, Phase.DROPPED, "");
    }

    private void postponeScan(String collection, Phase phase, String identity) {
        if (!settings.waitsForReload(collection)) {
            return;
        }
        lastDropNanos = null;
        boolean isOld = ages.removeCollection(collection) >= MIN_NANOS_WITHOUT_DROP;
        boolean mayWait = !isEnded || (waitsForOldCollections && isOld) || scans.containsKey(collection);
        // Another shard can have rows of the collection.
        if (mayWait && (hasSiblingShards || hasRecords(collection))) {
            scans.put(collection, new PostponedScan(collection, phase, identity, 0, 0));
            timer.observeActivity();
            isChanged = true;
        }
    }

    private boolean hasRecords(String collection) {
        IndexOverlay.RangeView records = index.openRange(
                IndexKeys.encodeDocumentKey(collection, DocumentKey.BEFORE_ALL),
                IndexKeys.encodeDocumentKey(collection, DocumentKey.AFTER_ALL));
        IndexOverlay.Page page = records.readKeys(1);
        return !page.entries().isEmpty()
                || !page.end().equals(IndexKeys.encodeDocumentKey(collection, DocumentKey.AFTER_ALL));
    }

    /** Reports that the stream has lost its position, and so misses events. */
    void observeGap() {
        hasMissedEvents = true;
        sampleBarrierIndex = NO_BARRIER;
        timer.stopTimer();
    }

    void observeRetainedCheckpoint(long checkpointId) {
        retainedCheckpointId = checkpointId;
    }

    /** Returns whether the stream must skip {@code document}. */
    boolean observeChange(EvaluatedDocument document) {
        PostponedScan scan = scans.get(document.collection());
        if (scan != null && document.isInsert()) {
            if (scan.phase() == Phase.REPLACED) {
                // The source can have moved, and a busy application would then look like a fast load for hours.
                timer.observeActivity();
            } else {
                timer.observeInsert(document.collection());
            }
        }
        return scan != null;
    }

    /** Returns the collections for which a poll need not plan ranges. */
    Set<String> listDroppedCollections() {
        return Maps.filterValues(scans, scan -> scan.phase() != Phase.UNLISTED).keySet();
    }

    /** Releases each collection that {@code poll} shows not to have been dropped. The poll has ranges for those. */
    void observePoll(CollectionPoll poll) {
        Map<String, String> listed = new HashMap<>();
        poll.collections().forEach(collection -> listed.put(collection.name(), collection.identity()));
        ages.observeListing(listed.keySet());
        // On another source every collection has another identity.
        boolean mayHaveMoved = hasMissedEvents && scans.values().stream().noneMatch(scan -> isListed(scan, listed));
        for (PostponedScan scan : List.copyOf(scans.values())) {
            if (scan.phase() != Phase.UNLISTED) {
                continue;
            }
            isChanged = true;
            String collection = scan.collection();
            // A collection that is still listed, under any name, was truncated, renamed or updated without a
            // post-image.
            if (isListed(scan, listed)) {
                scans.remove(collection);
            } else {
                Phase phase = mayHaveMoved && listed.containsKey(collection) ? Phase.REPLACED : Phase.DROPPED;
                scans.put(collection, new PostponedScan(collection, phase, scan.identity(), 0, 0));
            }
        }
        hasMissedEvents = false;
    }

    private static boolean isListed(PostponedScan scan, Map<String, String> identities) {
        return !scan.identity().isEmpty() && identities.containsValue(scan.identity());
    }

    /** Returns a view of the collections whose scans are postponed. */
    Set<String> getCollections() {
        return scans.keySet();
    }

    /** Reports a rename over {@code collection}, which is atomic. Returns whether that has released it. */
    boolean releaseCollection(String collection) {
        boolean isReleased = scans.remove(collection) != null;
        isChanged |= isReleased;
        return isReleased;
    }

    /** Releases all collections, and postpones no other until the drops have paused. Returns false if the stream was not waiting. */
    boolean endWait(String cause) {
        return endWait(cause, true);
    }

    private boolean endWait(String cause, boolean includesOldCollections) {
        if (scans.isEmpty()) {
            return false;
        }
        isEndedForAll = includesOldCollections;
        waitsForOldCollections = false;
        firstRecovery = null;
        effects.recordEvent(Reason.of(
                ReplicatorError.RELOAD_WAIT_ENDED,
                "%s The stream scans collections=%s and publishes them as they are.".formatted(cause, scans.keySet())));
        scans.clear();
        lastDropNanos = null;
        isEnded = true;
        isChanged = true;
        return true;
    }

    /** Requests the barrier of the next sample when it is due, and evaluates one that has arrived. Returns whether it has released a collection. */
    boolean advanceWait(long nowNanos) {
        if (lastDropNanos == null) {
            lastDropNanos = nowNanos;
        }
        ages.advanceTime(nowNanos);
        resetTimerIfDue(nowNanos - lastDropNanos, nowNanos);
        allowOldCollectionsIfDue(nowNanos);
        if (listDroppedCollections().isEmpty()) {
            sampleBarrierIndex = NO_BARRIER;
            timer.stopTimer();
        } else if (barriers.isObserved(sampleBarrierIndex)) {
            sampleBarrierIndex = NO_BARRIER;
            return evaluateSample(nowNanos);
        } else if (sampleBarrierIndex == NO_BARRIER && timer.isSampleDue(nowNanos)) {
            sampleBarrierIndex = barriers.requestBarrier();
        }
        return false;
    }

    private void resetTimerIfDue(long nanosWithoutDrop, long nowNanos) {
        if (sequencer.getState() != StreamState.STREAMING || (!isEnded && timer.getWaitNanos() == 0)) {
            recovery = null;
        } else if (recovery == null) {
            recovery = new Recovery(sequencer.getLoggedCheckpointId(), nowNanos);
        } else if (nowNanos - recovery.startNanos() >= MIN_STREAMING_NANOS
                && isCommon(recovery)
                && (!isEnded || nanosWithoutDrop >= MIN_NANOS_WITHOUT_DROP)) {
            isEnded = false;
            resetTimer();
        }
    }

    private void allowOldCollectionsIfDue(long nowNanos) {
        if (!isEnded || isEndedForAll || !scans.isEmpty() || (waitsForOldCollections && timer.getWaitNanos() == 0)) {
            firstRecovery = null;
        } else if (sequencer.getState() == StreamState.STREAMING) {
            if (firstRecovery == null) {
                firstRecovery = new Recovery(sequencer.getLoggedCheckpointId(), nowNanos);
            } else if (nowNanos - firstRecovery.startNanos() >= MIN_NANOS_WITHOUT_DROP && isCommon(firstRecovery)) {
                waitsForOldCollections = true;
                resetTimer();
            }
        }
    }

    private boolean isCommon(Recovery candidate) {
        return !hasSiblingShards || retainedCheckpointId >= candidate.checkpointId();
    }

    private void resetTimer() {
        timer = new ReloadTimer(0, 0);
        isLoadReported = false;
        isChanged = true;
    }

    private boolean evaluateSample(long nowNanos) {
        timer.addSample(nowNanos);
        isChanged = true;
        if (timer.isTooSlow()) {
            return endWait("The wait for a reload has lasted 30 s with fewer than 1,000 inserts a second.", isEnded);
        }
        if (timer.getWaitNanos() >= settings.maxReloadWait().toNanos()) {
            return endWait("The wait for a reload has reached replicator.max_reload_wait.", isEnded);
        }
        if (timer.isQuiet()) {
            scans.values().removeIf(scan -> scan.phase() != Phase.UNLISTED);
            return true;
        }
        if (!isLoadReported && timer.hasSeenLoad()) {
            isLoadReported = true;
            effects.recordEvent(describeWait());
        }
        return false;
    }

    /** Adds the state to the next entry. Below feature level 6, a new leader scans the postponed collections at once. */
    void logState() {
        if (isChanged && effects.hasFeatureLevel6()) {
            isChanged = false;
            var state = new ReloadState(
                    Map.of(),
                    List.copyOf(scans.values()),
                    Map.of(),
                    NANOSECONDS.toMillis(timer.getWaitNanos()),
                    NANOSECONDS.toMillis(timer.getSlowNanos()),
                    isEnded);
            sequencer.addIndexChange(state.toIndexChange());
        }
    }

    /** Returns what status shows while the stream waits, or null. */
    @Nullable
    Reason findReason() {
        return listDroppedCollections().isEmpty() ? null : describeWait();
    }

    private Reason describeWait() {
        return Reason.of(ReplicatorError.RELOAD_PENDING, """
                The source has dropped collections=%s, and the stream scans them once they are no longer being loaded \
                (waitSeconds=%d). Clients keep the last checkpoint, and their confirmations wait. Remedy, if no load is \
                running: run `stream end-reload-wait`, and list such collections in replicator.reload_exempt_collections.\
                """.formatted(
                        scans.keySet(), NANOSECONDS.toSeconds(timer.getWaitNanos())));
    }
}
