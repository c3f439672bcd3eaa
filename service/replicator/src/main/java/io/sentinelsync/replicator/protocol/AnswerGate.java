package io.sentinelsync.replicator.protocol;

import com.google.common.collect.Maps;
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
import io.sentinelsync.stream.StreamState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Withholds the answers to checkpoint requests on a source that drops, renames and truncates collections without events (P3).
 * A check that starts after a request's sentinel event must show one shard, the identities that the stream has recorded, and
 * the {@link ReferenceKey} of each collection. A new collection that it lists can be the target of a rename, so its scan must end
 * too, whatever events it has had. One check is in progress at a time, and serves all earlier requests.
 *
 * <p>A missing reference key can be a delete that the stream has yet to apply. An update or delete of that key proves that it still
 * existed after the requests. If a barrier arrives first, the check is repeated, because the server may have lacked the
 * key's insert. The same outcome then shows a removal without an event.
 *
 * <p>A reference key that exists can have been inserted again since the requests. Their answers therefore wait for a barrier that follows
 * the check, by which the stream has seen that insert.
 *
 * <p>A check also serves the requests that the stream has yet to receive, through the sentinel that it read first. A lagging stream therefore
 * checks in advance, so that a request does not wait for the lag twice.
 */
final class AnswerGate {
    /** The reference keys that consecutive checks look up. */
    private static final class CheckedKeys {
        final Map<String, Bytes> indexKeys;

        /** After this checkpoint counter, a truncation can remove indexed keys and none of {@code indexKeys}. */
        long maxCounter = Long.MAX_VALUE;

        CheckedKeys(Map<String, Bytes> indexKeys) {
            this.indexKeys = Map.copyOf(indexKeys);
        }
    }

    private static final class Check {
        final long id;
        final SentinelId lowWatermark;
        final long checkpointCounter;
        final CheckedKeys keys;

        /** The index key, by collection, of each reference key that neither the reply nor an event has shown. */
        final Map<String, Bytes> missingKeys;

        /** The listed collections whose scan has not ended. */
        final Set<String> unscannedCollections = new HashSet<>();

        boolean hasReply;
        long replyNanos;

        /**
         * The checkpoint counter of the sentinel that the source returned before the listing and the keys. It is 0 if a key was
         * missing, because an event of that key proves nothing for the requests that follow the event.
         */
        long readCounter;

        /** Only a poll causes the rescan, because this listing can be older than the recorded identities. */
        boolean hasReplacedCollections;

        long barrierIndex;

        Check(long id, SentinelId lowWatermark, long checkpointCounter, CheckedKeys keys) {
            this.id = id;
            this.lowWatermark = lowWatermark;
            this.checkpointCounter = checkpointCounter;
            this.keys = keys;
            missingKeys = new TreeMap<>(keys.indexKeys);
        }
    }

    private final IndexOverlay index;
    private final Sequencer sequencer;
    private final BarrierScheduler barriers;
    private final CollectionCatalog catalog;
    private final PendingRanges ranges;
    private final ChunkScheduler chunks;
    private final StreamEffects effects;
    private final long stallTimeoutNanos;
    private final FailureStreak failures;
    private final Map<String, ReferenceKey> referenceKeys = new TreeMap<>();

    /** The checks whose barriers are outstanding, oldest first. */
    private final Deque<Check> passedChecks = new ArrayDeque<>();

    /** The ID of the check whose reply each extra barrier follows, in ascending order. */
    private final Map<Stamp.Barrier, Long> checkIdsByBarrier = new LinkedHashMap<>();

    /** The reference keys that the previous check missed, and that have had no event since. */
    private Map<String, Bytes> suspectedKeys = new HashMap<>();

    /** The last check whose extra barrier has arrived. That barrier follows the replies of all earlier checks too. */
    private long confirmedCheckId;

    private CheckedKeys checkedKeys = new CheckedKeys(Map.of());

    /** The checkpoint counter of the sentinel that the previous poll read. */
    private long polledCounter;

    private boolean isAdvanceCheckDue;
    private long lastCheckId;
    private @Nullable Check check;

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
    }

    /** Applies {@code document} to the sequencer and the reference keys, and returns whether the index had its key. */
    boolean applyChange(EvaluatedDocument document) {
        String collection = document.collection();
        ReferenceKey referenceKey = getReferenceKey(collection);
        boolean wasIndexed = sequencer.applyChange(document);
        referenceKey.observeChange(document, wasIndexed);
        suspectedKeys.remove(collection, document.indexKey());
        if (!document.isInsert() && check != null) {
            check.missingKeys.remove(collection, document.indexKey());
        }
        Bytes checkedKey = checkedKeys.indexKeys.get(collection);
        if (document.indexRecord() == null ? document.indexKey().equals(checkedKey) : checkedKey == null) {
            expireCheckedKeys();
        }
        return wasIndexed;
    }

    private void expireCheckedKeys() {
        checkedKeys.maxCounter = Math.min(checkedKeys.maxCounter, sequencer.getHighestCounter());
    }

    /** Reports a poll that found no replaced collection. A check whose listing it contradicts is repeated. */
    void observePoll(ParsedSentinel sentinel) {
        isAdvanceCheckDue = polledCounter > sequencer.getHighestCounter() && ranges.getCount() == 0;
        polledCounter = readCheckpointCounter(sentinel);
        if (check != null && needsPoll(check)) {
            check = null;
        }
        referenceKeys.keySet().retainAll(listCollections());
    }

    void observeSentinel(SentinelDocument sentinel) {
        for (Stamp.Barrier barrier : sentinel.barriers()) {
            confirmedCheckId = Math.max(confirmedCheckId, checkIdsByBarrier.getOrDefault(barrier, 0L));
        }
        removeExtraBarriers(confirmedCheckId);
    }

    /** Repeats the checks that no barrier has confirmed, because a restore can undo the insert of a key that they found. */
    void discardUnconfirmedChecks() {
        passedChecks.removeIf(passed -> !isConfirmed(passed));
        if (check != null && !isConfirmed(check)) {
            check = null;
        }
    }

    /** Discards the checks in progress, whose requests a snapshot has discarded too. */
    void observeRescan() {
        suspectedKeys.clear();
        passedChecks.clear();
        check = null;
        failures.recordSuccess();
    }

    void logReferenceKeys() {
        referenceKeys.values().forEach(ReferenceKey::logKey);
    }

    void startCheckIfDue(SentinelId lastSentinel, long nowNanos) {
        // Only a successful check ends a stall, during which no checkpoint covers further requests.
        if (check != null
                || (sequencer.getState() != StreamState.STREAMING && !sequencer.hasCoveredRequests(0))
                || !(hasUncheckedRequests() || isAdvanceCheckDue || failures.getLastReason() != null)
                || !failures.isRetryDue(nowNanos)) {
            return;
        }
        Map<String, Bytes> indexKeys = new TreeMap<>();
        for (String collection : listCollections()) {
            Bytes indexKey = getReferenceKey(collection).findIndexKey();
            if (indexKey != null) {
                indexKeys.put(collection, indexKey);
            }
        }
        if (checkedKeys.maxCounter != Long.MAX_VALUE || !checkedKeys.indexKeys.equals(indexKeys)) {
            expireCheckedKeys();
            checkedKeys = new CheckedKeys(indexKeys);
        }
        isAdvanceCheckDue = false;
        check = new Check(++lastCheckId, lastSentinel, sequencer.getHighestCounter(), checkedKeys);
        effects.checkCatalog(lastCheckId, new TreeMap<>(Maps.transformValues(indexKeys, IndexKeys::decodeDocumentKey)));
    }

    /** Returns whether the caller must poll, because the listing differs from the recorded identities. */
    boolean completeCheck(long checkId, CatalogCheck reply, long nowNanos) {
        Check current = check;
        if (current == null || current.id != checkId) {
            return false;
        }
        ParsedSentinel sentinel = SentinelDocument.parse(reply.listing().sentinel());
        if (!failures.checkFreshness(sentinel, current.lowWatermark, nowNanos)) {
            check = null;
            return false;
        }
        current.hasReply = true;
        current.replyNanos = nowNanos;
        current.readCounter = reply.collectionsWithoutKey().isEmpty() ? readCheckpointCounter(sentinel) : 0;
        current.hasReplacedCollections =
                !catalog.findReplacedCollections(reply.listing().collections()).isEmpty();
        reply.listing().collections().stream().map(CollectionInfo::name).forEach(current.unscannedCollections::add);
        current.missingKeys.keySet().retainAll(reply.collectionsWithoutKey());
        current.barrierIndex = barriers.requestBarrier();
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

    /** Answers the requests of a check that has passed. Returns the collections that it has shown to be truncated. */
    Set<String> evaluateCheck() {
        Set<String> truncated = advanceCheck();
        while (!passedChecks.isEmpty() && isConfirmed(passedChecks.element())) {
            Check passed = passedChecks.remove();
            sequencer.answerRequests(
                    Math.max(passed.checkpointCounter, Math.min(passed.readCounter, passed.keys.maxCounter)));
            removeExtraBarriers(passed.id);
        }
        return truncated;
    }

    private boolean isConfirmed(Check candidate) {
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

    private boolean hasUncheckedRequests() {
        return sequencer.hasCoveredRequests(passedChecks.isEmpty() ? 0 : passedChecks.getLast().checkpointCounter);
    }

    private Set<String> advanceCheck() {
        Check current = check;
        if (current == null || !current.hasReply || needsPoll(current)) {
            return Set.of();
        }
        current.unscannedCollections.retainAll(ranges.listCollections());
        if (current.missingKeys.isEmpty()) {
            suspectedKeys.clear();
            if (current.unscannedCollections.isEmpty()) {
                check = null;
                passedChecks.add(current);
            } else if (!sequencer.hasCoveredRequests(0)) {
                // No request waits, so the scan must neither become urgent nor be reported as a stall.
                check = null;
            }
            return Set.of();
        }
        if (!barriers.isObserved(current.barrierIndex)) {
            return Set.of();
        }
        check = null;
        Set<String> truncated = Maps.difference(suspectedKeys, current.missingKeys)
                .entriesInCommon()
                .keySet();
        suspectedKeys = current.missingKeys;
        return truncated;
    }

    /** Returns whether answers wait for the scan of a collection. */
    boolean isWaitingForScan() {
        return check != null && !check.unscannedCollections.isEmpty();
    }

    @Nullable
    Reason findStall(long nowNanos) {
        return failures.findStall(nowNanos);
    }

    /** Reports a scan for which answers have waited for {@code stallTimeoutNanos}. Unlike {@link #findStall}, it stops no checkpoint. */
    @Nullable
    Reason findScanStall(long nowNanos) {
        Check current = check;
        if (current == null || !current.hasReply || nowNanos - current.replyNanos < stallTimeoutNanos) {
            return null;
        }
        Set<String> awaited = ranges.listCollections();
        awaited.retainAll(current.unscannedCollections);
        if (awaited.isEmpty()) {
            return null;
        }
        String message = """
                Checkpoint requests wait for the scan of collection=%s, which a rename or truncation may have changed \
                without events. Checkpoints continue unless the stream was fenced. Remedy: wait for the scan, or raise \
                replicator.scan_bytes_per_second if it is set.\
                """.formatted(awaited.iterator().next());
        return Reason.of(ReplicatorError.COLLECTION_SCAN_PENDING, message);
    }

    private boolean needsPoll(Check current) {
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
