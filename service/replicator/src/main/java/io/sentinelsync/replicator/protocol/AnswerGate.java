package io.sentinelsync.replicator.protocol;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.source.CatalogCheck;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.stream.StreamState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs the checks for which {@link CheckpointGate} withholds checkpoints, and so answers, on a source that drops, renames and truncates
 * collections without events (P2, P3). Usually a round after the bump is that check; see {@link RoundTracker}. Otherwise a catalog check that
 * follows the sentinel event must show one shard, the identities that the stream has recorded, and the {@link
 * ReferenceKey} of each collection. A new collection that it lists can be the target of a rename, so its scan must end too,
 * whatever events it has had. One check reads the source at a time, and covers all earlier sentinel events. It cannot find a collection
 * that has disappeared since those; see {@link IncompleteCheckpoints}.
 *
 * <p>A reference key that exists can have been inserted again since those events. Their checkpoints therefore wait for a barrier that follows
 * the check, by which the stream has seen that insert.
 *
 * <p>A missing reference key can be a delete that the stream has yet to apply; {@link PendingCheck} says when such an event
 * replaces the key. If the barrier arrives first, the check is repeated, because the server may have lacked the key's insert. The
 * same outcome then shows a removal without an event.
 *
 * <p>A check also covers the sentinel events that the stream has yet to receive, through the sentinel that it read first. A lagging stream therefore
 * checks in advance, so that a checkpoint does not wait for the lag twice, unless the rounds that arrive with the bumps cover it.
 */
final class AnswerGate {
    private final IndexOverlay index;
    private final Sequencer sequencer;
    private final BarrierScheduler barriers;
    private final CollectionCatalog catalog;
    private final PendingRanges ranges;
    private final ChunkScheduler chunks;
    private final StreamEffects effects;
    private final long stallTimeoutNanos;
    private final FailureStreak failures;
    private final RoundTracker rounds;
    private final Map<String, ReferenceKey> referenceKeys = new TreeMap<>();

    /** The checks that only wait for their barriers, oldest first. */
    private final Deque<PendingCheck> repliedChecks = new ArrayDeque<>();

    /** The ID of the check whose reply each extra barrier follows, in ascending order. */
    private final Map<Stamp.Barrier, Long> checkIdsByBarrier = new LinkedHashMap<>();

    /** The reference keys that the previous check missed, and that have had no event since. */
    private Map<String, Bytes> suspectedKeys = new HashMap<>();

    /** The last check whose extra barrier has arrived. That barrier follows the replies of all earlier checks too. */
    private long confirmedCheckId;

    /** The reference keys of the last check. */
    private Map<String, Bytes> checkedKeys = Map.of();

    /** The collections that have lost their key of {@link #checkedKeys}, or gained their first. */
    private final Set<String> changedCollections = new HashSet<>();

    /** The collections whose reference key had an update or delete since the last sentinel event. */
    private final Set<String> recentlyProven = new HashSet<>();

    /** By collection, the counter before which events exclude a truncation. A sentinel event has followed those events. */
    private final Map<String, Long> provenCounters = new HashMap<>();

    private long lastSentinelCounter;

    /** The checkpoint counter of the sentinel that the previous poll read. */
    private long polledCounter;

    /** The last sentinel event before the previous poll's reply. */
    private long counterAtPoll;

    private boolean isAdvanceCheckDue;
    private long lastCheckId;
    private @Nullable PendingCheck check;

    AnswerGate(
            IndexOverlay index,
            Sequencer sequencer,
            BarrierScheduler barriers,
            CollectionCatalog catalog,
            PendingRanges ranges,
            ChunkScheduler chunks,
            StreamEffects effects,
            long stallTimeoutNanos) {
        this.index = index;
        this.sequencer = sequencer;
        this.barriers = barriers;
        this.catalog = catalog;
        this.ranges = ranges;
        this.chunks = chunks;
        this.effects = effects;
        this.stallTimeoutNanos = stallTimeoutNanos;
        failures = new FailureStreak(stallTimeoutNanos);
        rounds = new RoundTracker(sequencer, this::findCatalogState, barriers, effects);
    }

    /** Applies {@code document} to the sequencer and the reference keys, and returns whether the index had its key. */
    boolean applyChange(EvaluatedDocument document) {
        String collection = document.collection();
        ReferenceKey referenceKey = getReferenceKey(collection);
        Bytes indexKey = document.indexKey();
        if (!document.isInsert() && referenceKey.matchesKey(indexKey)) {
            recentlyProven.add(collection);
        }
        boolean wasIndexed = sequencer.applyChange(document);
        referenceKey.observeChange(document, wasIndexed);
        if (!catalog.hasIdentity(collection) || ranges.findRange(collection, indexKey) != null) {
            // A rename can have brought another version of the document, which the scan no longer finds after this
            // event.
            // That holds for an insert too, which can be the result of a $out.
            sequencer.markCheckpointsIncomplete();
            // An insert replaces a version only after a removal without an event, which A7 excludes for checkpoints.
            // Otherwise a series of new collections would stop them all.
            if (!document.isInsert()) {
                sequencer.markCheckpointsUnverifiable();
            }
        }
        suspectedKeys.remove(collection, indexKey);
        Bytes checkedKey = checkedKeys.get(collection);
        if (!document.isInsert() && indexKey.equals(checkedKey)) {
            listChecks().forEach(pending -> pending.observeExistingKey(collection, indexKey));
        }
        if (document.indexRecord() == null ? indexKey.equals(checkedKey) : checkedKey == null) {
            observeKeyChange(collection);
        }
        return wasIndexed;
    }

    private void observeKeyChange(String collection) {
        if (changedCollections.add(collection)) {
            listChecks().forEach(pending -> pending.observeKeyChange(collection, sequencer.getHighestCounter()));
        }
    }

    private Iterable<PendingCheck> listChecks() {
        return check == null ? repliedChecks : Iterables.concat(repliedChecks, List.of(check));
    }

    /** Reports a poll that found no replaced collection. A check whose listing it contradicts is repeated. */
    void observePoll(ParsedSentinel sentinel) {
        boolean hasSharedRounds = rounds.getFollowedCounter() > counterAtPoll;
        counterAtPoll = sequencer.getHighestCounter();
        isAdvanceCheckDue = polledCounter > counterAtPoll && ranges.getCount() == 0 && !hasSharedRounds;
        polledCounter = readCheckpointCounter(sentinel);
        if (check != null && needsPoll(check)) {
            check = null;
        }
        referenceKeys.keySet().retainAll(listCollections());
        provenCounters.keySet().retainAll(referenceKeys.keySet());
    }

    /** Returns whether the round before {@code sentinel} has found a dropped or replaced collection. */
    boolean observeSentinel(SentinelDocument sentinel, long nowNanos) {
        for (Stamp.Barrier barrier : sentinel.barriers()) {
            confirmedCheckId = Math.max(confirmedCheckId, checkIdsByBarrier.getOrDefault(barrier, 0L));
        }
        removeExtraBarriers(confirmedCheckId);
        recentlyProven.forEach(collection -> provenCounters.put(collection, lastSentinelCounter));
        recentlyProven.clear();
        lastSentinelCounter = sequencer.getHighestCounter();
        for (PendingCheck pending : listChecks()) {
            if (pending.hasReadCounter(lastSentinelCounter)) {
                pending.listChangedCollections().stream()
                        .filter(collection -> getReferenceKey(collection).findIndexKey() == null)
                        .forEach(collection -> provenCounters.put(collection, lastSentinelCounter));
                pending.setProvenCounters(provenCounters);
            }
        }
        if (ranges.getCount() > 0 || effects.getCollectionFilter().canSelectOtherThan(catalog::hasIdentity)) {
            sequencer.markCollectionsUnlisted();
        }
        return rounds.observeSentinel(sentinel, nowNanos);
    }

    /** Repeats the checks that no barrier has confirmed, because a restore can undo the insert of a key that they found. */
    void discardUnconfirmedChecks() {
        repliedChecks.removeIf(replied -> !isConfirmed(replied));
        if (check != null && !isConfirmed(check)) {
            check = null;
        }
    }

    /** Discards the checks in progress, whose proposals a snapshot has discarded too. */
    void observeRescan() {
        suspectedKeys.clear();
        repliedChecks.clear();
        rounds.discardRounds();
        check = null;
        failures.recordSuccess();
    }

    RoundTracker getRounds() {
        return rounds;
    }

    void logReferenceKeys() {
        referenceKeys.values().forEach(ReferenceKey::logKey);
    }

    void startCheckIfDue(SentinelId lastSentinel, long nowNanos) {
        rounds.updateRegistration(nowNanos);
        // Only a successful check ends a stall, during which no checkpoint is proposed.
        if (check != null
                || (sequencer.getState() != StreamState.STREAMING && !sequencer.isCheckAwaited(0))
                || !failures.isRetryDue(nowNanos)
                || !(isAdvanceCheckDue || failures.getLastReason() != null || needsCheck(nowNanos))) {
            return;
        }
        Map<String, Bytes> indexKeys = findReferenceKeys();
        Sets.union(checkedKeys.keySet(), indexKeys.keySet()).stream()
                .filter(collection -> !Objects.equals(checkedKeys.get(collection), indexKeys.get(collection)))
                .forEach(this::observeKeyChange);
        checkedKeys = indexKeys;
        changedCollections.clear();
        isAdvanceCheckDue = false;
        check = new PendingCheck(
                ++lastCheckId,
                lastSentinel,
                sequencer.getHighestCounter(),
                catalog.getIdentities().keySet(),
                indexKeys,
                suspectedKeys);
        check.setProvenCounters(provenCounters);
        effects.checkCatalog(lastCheckId, decodeKeys(indexKeys));
    }

    /** Returns whether a checkpoint waits that neither an earlier check nor a round can cover. */
    private boolean needsCheck(long nowNanos) {
        long checkedCounter = Math.max(
                sequencer.getCheckedCounter(), repliedChecks.isEmpty() ? 0 : repliedChecks.getLast().startCounter);
        return sequencer.isCheckAwaited(checkedCounter) && !rounds.requestRound(checkedCounter, nowNanos);
    }

    /** Returns null while a collection awaits its scan, because a rename can have filled it. */
    private RoundTracker.@Nullable CatalogState findCatalogState() {
        Map<String, String> identities = catalog.getIdentities();
        return sequencer.getState() == StreamState.STREAMING
                        && ranges.getCount() == 0
                        && identities.keySet().containsAll(catalog.listNames())
                ? new RoundTracker.CatalogState(identities, decodeKeys(findReferenceKeys()))
                : null;
    }

    private Map<String, Bytes> findReferenceKeys() {
        Map<String, Bytes> indexKeys = new TreeMap<>();
        for (String collection : listCollections()) {
            Bytes indexKey = getReferenceKey(collection).findIndexKey();
            if (indexKey != null) {
                indexKeys.put(collection, indexKey);
            }
        }
        return indexKeys;
    }

    private static Map<String, DocumentKey> decodeKeys(Map<String, Bytes> indexKeys) {
        return new TreeMap<>(Maps.transformValues(indexKeys, IndexKeys::decodeDocumentKey));
    }

    /** Returns whether the caller must poll, because the listing differs from the recorded identities. */
    boolean completeCheck(long checkId, CatalogCheck reply, long nowNanos) {
        PendingCheck current = check;
        if (current == null || current.id != checkId) {
            return false;
        }
        ParsedSentinel sentinel = SentinelDocument.parse(reply.listing().sentinel());
        if (!failures.checkFreshness(sentinel, current.lowWatermark, nowNanos)) {
            check = null;
            return false;
        }
        current.recordReply(readCheckpointCounter(sentinel), reply.collectionsWithoutKey(), nowNanos);
        if (current.hasReadCounter(lastSentinelCounter)) {
            current.setProvenCounters(provenCounters);
        }
        current.hasReplacedCollections =
                !catalog.findReplacedCollections(reply.listing().collections()).isEmpty();
        reply.listing().collections().stream().map(CollectionInfo::name).forEach(current.unscannedCollections::add);

        current.barrierIndex = barriers.requestCheckBarrier();
        if (barriers.isOutstanding()) {
            // The requested barrier is issued only after the outstanding one arrives, which adds the cursor's lag
            // again.
            checkIdsByBarrier.put(barriers.sendExtraBarrier(), checkId);
        }
        return needsPoll(current);
    }

    void failCheck(long checkId, Throwable failure, long nowNanos) {
        if (check != null && check.id == checkId) {
            check = null;
            failures.recordFailure(failure, nowNanos);
        }
    }

    /** Tells the sequencer which sentinel events a round or a check has covered. Returns the collections that a check has shown to be truncated. */
    Set<String> evaluateCheck() {
        advanceCheck();
        long verifiedCounter = rounds.getVerifiedCounter();
        while (!repliedChecks.isEmpty() && isConfirmed(repliedChecks.element())) {
            PendingCheck confirmed = repliedChecks.remove();
            removeExtraBarriers(confirmed.id);
            Set<String> truncated = confirmed.findTruncatedCollections();
            if (!truncated.isEmpty()) {
                return truncated;
            }
            suspectedKeys = confirmed.getUnseenKeys();
            if (confirmed.unscannedCollections.isEmpty()) {
                verifiedCounter = Math.max(verifiedCounter, confirmed.computeVerifiedCounter());
            }
        }
        sequencer.markChecked(verifiedCounter);
        return Set.of();
    }

    private boolean isConfirmed(PendingCheck candidate) {
        return candidate.hasReply && (candidate.id <= confirmedCheckId || barriers.isObserved(candidate.barrierIndex));
    }

    private static long readCheckpointCounter(ParsedSentinel sentinel) {
        return sentinel instanceof SentinelDocument document ? document.getCheckpointCounter() : 0;
    }

    private void removeExtraBarriers(long maxCheckId) {
        Iterator<Long> checkIds = checkIdsByBarrier.values().iterator();
        while (checkIds.hasNext() && checkIds.next() <= maxCheckId) {
            checkIds.remove();
        }
    }

    /** Ends the current check's waits for a poll and for scans. A check that has missed a key waits for no scan after its barrier. */
    private void advanceCheck() {
        PendingCheck current = check;
        if (current == null || !current.hasReply || needsPoll(current)) {
            return;
        }
        current.unscannedCollections.retainAll(ranges.listCollections());
        // If no checkpoint waits, the scan must neither become urgent nor be reported as a stall.
        if (current.unscannedCollections.isEmpty()
                || !sequencer.isCheckAwaited(0)
                || (!current.getUnseenKeys().isEmpty() && isConfirmed(current))) {
            check = null;
            repliedChecks.add(current);
        }
    }

    /** Returns whether checkpoints wait for the scan of a collection. */
    boolean isWaitingForScan() {
        return check != null && !check.unscannedCollections.isEmpty();
    }

    @Nullable
    Reason findStall(long nowNanos) {
        return failures.findStall(nowNanos);
    }

    /** Reports a scan for which checkpoints have waited for {@code stallTimeoutNanos}. Unlike {@link #findStall}, it withdraws no proposal. */
    @Nullable
    Reason findScanStall(long nowNanos) {
        PendingCheck current = check;
        if (current == null || !current.hasReply || nowNanos - current.replyNanos < stallTimeoutNanos) {
            return null;
        }
        Set<String> awaited = ranges.listCollections();
        awaited.retainAll(current.unscannedCollections);
        if (awaited.isEmpty()) {
            return null;
        }
        String message = """
                Checkpoints wait for the scan of collection=%s, which a rename or truncation may have changed \
                without events. Remedy: wait for the scan, or raise \
                replicator.scan_bytes_per_second if it is set.\
                """.formatted(awaited.iterator().next());
        return Reason.of(ReplicatorError.COLLECTION_SCAN_PENDING, message);
    }

    private boolean needsPoll(PendingCheck current) {
        return current.hasReplacedCollections
                || !current.unscannedCollections.stream().allMatch(catalog::hasIdentity);
    }

    /** Returns every collection of which the index can have a key. */
    private Set<String> listCollections() {
        Set<String> collections = ranges.listCollections();
        collections.addAll(catalog.listNames());
        return collections;
    }

    ReferenceKey getReferenceKey(String collection) {
        return referenceKeys.computeIfAbsent(
                collection, name -> new ReferenceKey(name, index, sequencer, ranges, chunks));
    }
}
