package io.sentinelsync.replicator.protocol;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.index.IndexRecords.RowLocation;
import io.sentinelsync.replicator.index.Row;
import io.sentinelsync.replicator.log.LogEntry;
import io.sentinelsync.replicator.log.ResumePosition;
import io.sentinelsync.replicator.log.StreamProgress;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.RulesRevisions;
import io.sentinelsync.stream.StreamState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Turns documents and sentinel events, in source order, into operations, checkpoints and the next log entry. */
final class Sequencer {
    /** A request is repeated until it is answered, so those beyond the limit are only delayed. */
    private static final int MAX_UNANSWERED_REQUESTS = 100_000;

    private final String ruleSet;

    /** Whether the log names each answered request. A later shard of a stream needs only prove which bumps it has answered. */
    private final boolean listsRequests;

    private final IndexOverlay index;
    private final Predicate<String> servesBucket;
    private final Consumer<ObservedRequest> answerListener;
    private final Deque<ObservedRequest> unansweredRequests = new ArrayDeque<>();

    /** The requests that a checkpoint covers, in ascending order, until {@link #answerRequests}. */
    private final Deque<ObservedRequest> coveredRequests = new ArrayDeque<>();

    /** The checkpoint IDs of the bumps whose own requests need no check, until those are answered. */
    private final NavigableSet<Long> verifiedIds = new TreeSet<>();

    /** The checkpoint ID of the last covered request that needs a check. */
    private long lastUnverifiedId;

    private final IncompleteCheckpoints incomplete;
    private List<ObservedRequest> answeredRequests = new ArrayList<>();
    private List<Operation> operations = new ArrayList<>();
    private long pendingBytes;
    private StreamState state;
    private RulesRevisions rules;
    private long lastOpId;
    private long documentOpId;
    private long checkpointId;
    private long loggedCheckpointId;
    private boolean hasDataToPublish;
    private long highestCounter;

    /** The stream has noticed every change without events that precedes the sentinel event with this checkpoint counter. */
    private long checkedCounter;

    /** A deferred checkpoint waits until {@link #checkedCounter} reaches this value, as a request of that bump would. */
    private long awaitedCheckCounter;

    private long resnapshotCount;
    private long changeCount;
    private long operationCount;
    private long rejectedDocumentCount;
    private long scanStartCount;
    private long documentCountChange;

    Sequencer(
            ShardId shardId,
            String ruleSet,
            StreamProgress logged,
            IndexOverlay index,
            Predicate<String> servesBucket,
            Consumer<ObservedRequest> answerListener,
            Consumer<ObservedRequest> requestRepeater) {
        this.ruleSet = ruleSet;
        listsRequests = shardId.getIndex() == 0;
        this.index = index;
        this.servesBucket = servesBucket;
        this.answerListener = answerListener;
        incomplete = new IncompleteCheckpoints(requestRepeater);
        state = logged.state();
        rules = logged.rules();
        lastOpId = logged.lastOpId();
        checkpointId = logged.checkpointId();
        loggedCheckpointId = logged.checkpointId();
        highestCounter = logged.highestCounter();
        resnapshotCount = logged.resnapshotCount();
        changeCount = logged.changeCount();
        operationCount = logged.operationCount();
        rejectedDocumentCount = logged.rejectedDocumentCount();
    }

    /**
     * Applies a source write: a PUT for each row of {@code document}, and a REMOVE for each row that it lost. A write that leaves the
     * served rows as they were has no operation in a served bucket. Returns whether the index had the document.
     */
    boolean applyChange(EvaluatedDocument document) {
        changeCount++;
        documentOpId = getNextOpId();
        Bytes current = document.indexRecord();
        if (document.staging() == null && index.isKnownUpdateInPlace(document.indexKey(), current)) {
            document.rows().forEach(this::addPut);
            addIndexChange(new IndexChange(document.indexKey(), current));
            return true;
        }
        Bytes previous = index.readValue(document.indexKey());
        if (previous != null && previous.equals(current)) {
            return true;
        }
        boolean skipsServedRows = false;
        if (previous != null
                && (current == null
                        || document.staging() != null
                        || !IndexRecords.haveSameLocations(previous, current))) {
            var difference = new RowDifference(previous, document.rows(), servesBucket);
            difference.listLostRows().forEach(this::addRemove);
            skipsServedRows = difference.keepsServedRowsAndPrecedence();
        }
        for (Row row : document.rows()) {
            if (!skipsServedRows || !servesBucket.test(row.bucket())) {
                addPut(row);
            }
        }
        replaceRecord(document.indexKey(), previous, current);
        return previous != null;
    }

    /**
     * Applies a scan's result: the rows that differ from the {@code previous} record become operations. So do all versions
     * of a row that differs between buckets, because a client shows the version of the latest operation.
     */
    void applyDifference(Bytes indexKey, @Nullable Bytes previous, @Nullable Bytes current, List<Row> rows) {
        var difference = new RowDifference(previous, rows, servesBucket);
        applyRows(indexKey, previous, current, difference, !difference.keepsServedRowsAndPrecedence());
    }

    /**
     * Applies the result of a scan during which the stream publishes, and which may therefore write only to buckets that no client
     * is served (I15). Returns false, and applies nothing, if a served row differs. {@link OutdatedRejections} are the exception.
     */
    boolean applyVerifiedDifference(ChunkComparison.Difference scanned) {
        var difference = new RowDifference(scanned.previous(), scanned.rows(), servesBucket);
        boolean isOutdated = OutdatedRejections.isOutdated(scanned.previous());
        if (!isOutdated && !difference.keepsServedRows()) {
            return false;
        }
        applyRows(scanned.indexKey(), scanned.previous(), scanned.current(), difference, isOutdated);
        return true;
    }

    /** Replaces the {@code previous} record by one that has some of its rows. */
    void removeRows(Bytes indexKey, Bytes previous, @Nullable Bytes remaining) {
        if (!previous.equals(remaining)) {
            documentOpId = getNextOpId();
            Map<RowLocation, Long> remainingRows = remaining == null ? Map.of() : IndexRecords.decodeRows(remaining);
            Sets.difference(IndexRecords.decodeRows(previous).keySet(), remainingRows.keySet())
                    .forEach(this::addRemove);
            replaceRecord(indexKey, previous, remaining);
        }
    }

    private void applyRows(
            Bytes indexKey,
            @Nullable Bytes previous,
            @Nullable Bytes current,
            RowDifference difference,
            boolean includesServedRows) {
        documentOpId = getNextOpId();
        difference.listRowsToPut(includesServedRows).forEach(this::addPut);
        difference.listLostRows().forEach(this::addRemove);
        replaceRecord(indexKey, previous, current);
    }

    /** Applies an accepted sentinel event. Requests are not kept during a snapshot, whose end reaches every client. */
    void observeSentinel(SentinelDocument sentinel) {
        checkState(
                sentinel.getCheckpointCounter() > highestCounter,
                "counter=%s does not exceed highestCounter=%s",
                sentinel.getCheckpointCounter(),
                highestCounter);
        highestCounter = sentinel.getCheckpointCounter();
        if (state != StreamState.STREAMING
                || unansweredRequests.size() + coveredRequests.size() >= MAX_UNANSWERED_REQUESTS) {
            return;
        }
        boolean needsCheck = false;
        for (Stamp.CheckpointRequest request : sentinel.requests()) {
            if (request.ruleSet().equals(ruleSet)) {
                var observed = new ObservedRequest(request.userKey(), request.nonce(), sentinel.getCheckpointId());
                unansweredRequests.add(observed);
                needsCheck = needsCheck || !incomplete.isCheckedRepetition(observed);
            }
        }
        if (!needsCheck && hasOwnRequests()) {
            verifyOwnRequests();
        }
    }

    /**
     * Returns whether the sentinel event that was just observed can become a checkpoint (I4). It cannot if its ID does not
     * cover every operation or is not above {@code checkpointLowerBound}; a later event then does.
     */
    boolean admitCheckpoint(long checkpointLowerBound) {
        long id = CheckpointIds.fromCounter(highestCounter);
        // A client may already hold such an ID from a retired stream or a lost history, so an answer with it could be
        // early.
        // The request can be from an event at which checkpoints were paused, because the bound was not known yet.
        removeRequests(unansweredRequests, checkpointLowerBound);
        removeRequests(coveredRequests, checkpointLowerBound);
        return id > checkpointLowerBound && lastOpId <= id;
    }

    private static void removeRequests(Deque<ObservedRequest> requests, long maxCheckpointId) {
        while (!requests.isEmpty() && requests.element().checkpointId() <= maxCheckpointId) {
            requests.remove();
        }
    }

    /** Makes the admitted sentinel event with {@code checkpointCounter} a checkpoint, which also ends a snapshot. */
    void createCheckpoint(long checkpointCounter) {
        checkpointId = CheckpointIds.fromCounter(checkpointCounter);
        state = StreamState.STREAMING;
        hasDataToPublish = lastOpId > loggedCheckpointId;
        while (!unansweredRequests.isEmpty() && unansweredRequests.element().checkpointId() <= checkpointId) {
            ObservedRequest request = unansweredRequests.remove();
            coveredRequests.add(request);
            lastUnverifiedId = verifiedIds.contains(request.checkpointId()) ? lastUnverifiedId : request.checkpointId();
        }
        answerRequests(checkedCounter);
    }

    /**
     * Reports that the stream has noticed every change before the sentinel event with {@code checkpointCounter}, and adds the
     * covered requests through that event to the next entry.
     */
    void answerRequests(long checkpointCounter) {
        checkedCounter = Math.max(checkedCounter, checkpointCounter);
        long lastId = CheckpointIds.fromCounter(checkpointCounter);
        while (!coveredRequests.isEmpty()
                && (coveredRequests.element().checkpointId() <= lastId
                        || verifiedIds.contains(coveredRequests.element().checkpointId()))) {
            ObservedRequest request = coveredRequests.remove();
            boolean isComplete =
                    incomplete.isComplete(request.checkpointId(), verifiedIds.contains(request.checkpointId()));
            if (isComplete || incomplete.isCheckedRepetition(request)) {
                answerListener.accept(request);
                addAnswer(request, isComplete);
            } else {
                incomplete.repeatRequest(request, CheckpointIds.fromCounter(highestCounter));
            }
        }
        ObservedRequest oldest = coveredRequests.isEmpty() ? unansweredRequests.peek() : coveredRequests.peek();
        verifiedIds
                .headSet(oldest == null ? Long.MAX_VALUE : oldest.checkpointId())
                .clear();
    }

    /** An incomplete checkpoint answers only the repeated requests of its bump, so those are listed (S3). */
    private void addAnswer(ObservedRequest request, boolean isComplete) {
        ObservedRequest answer =
                listsRequests || !isComplete ? request : ObservedRequest.forWholeBump(request.checkpointId());
        if (!answer.coversWholeBump() || !answer.equals(Iterables.getLast(answeredRequests, null))) {
            answeredRequests.add(answer);
            pendingBytes += 24;
        }
    }

    /**
     * Reports that the checkpoints so far can lack a row. Their requests are repeated when they would be answered. Until then
     * they still make the scan urgent that they wait for.
     */
    void markCheckpointsIncomplete() {
        incomplete.markIncomplete(CheckpointIds.fromCounter(highestCounter));
    }

    /** Reports that a rename can have brought a collection before the last sentinel event, which the stream has not scanned. */
    void markCollectionsUnlisted() {
        incomplete.setLastUnlistedId(CheckpointIds.fromCounter(highestCounter));
    }

    /** Returns whether the last sentinel event can lack documents that a rename has brought. */
    boolean hasUnlistedCollections() {
        return !incomplete.isComplete(CheckpointIds.fromCounter(highestCounter), false);
    }

    /** Returns whether {@code checkpointCounter} is that of the last sentinel event, and {@link #markCheckpointsIncomplete} has not followed it. */
    boolean isLatestAndComplete(long checkpointCounter) {
        return checkpointCounter == highestCounter
                && incomplete.isComplete(CheckpointIds.fromCounter(checkpointCounter), true);
    }

    /** Answers every covered request of a source that reports all changes. */
    void answerAllRequests() {
        incomplete.setLastUnlistedId(0);
        answerRequests(highestCounter);
    }

    /** Returns whether the sentinel event that was just observed has requests for this stream. */
    boolean hasOwnRequests() {
        return !unansweredRequests.isEmpty()
                && unansweredRequests.getLast().checkpointId() == CheckpointIds.fromCounter(highestCounter);
    }

    /**
     * Reports that the stream has noticed every change before the requests of the sentinel event that was just observed. Their
     * answers still wait for those of earlier events, because a gateway takes an answer as proof for all earlier ones.
     */
    void verifyOwnRequests() {
        verifiedIds.add(CheckpointIds.fromCounter(highestCounter));
    }

    /** Returns whether a covered request, or a deferred checkpoint, awaits a check that follows {@code checkpointCounter}. */
    boolean hasCoveredRequests(long checkpointCounter) {
        return awaitedCheckCounter > Math.max(checkedCounter, checkpointCounter)
                || (!coveredRequests.isEmpty()
                        && lastUnverifiedId >= coveredRequests.element().checkpointId()
                        && lastUnverifiedId > CheckpointIds.fromCounter(checkpointCounter));
    }

    void setAwaitedCheckCounter(long checkpointCounter) {
        awaitedCheckCounter = checkpointCounter;
    }

    long getCheckedCounter() {
        return checkedCounter;
    }

    /** Stops publishing. A checkpoint that is not yet logged is withdrawn, because it may follow an unreported drop. */
    void beginSnapshot() {
        scanStartCount++;
        if (state == StreamState.STREAMING) {
            state = StreamState.RESNAPSHOTTING;
        }
        checkpointId = loggedCheckpointId;
        hasDataToPublish = false;
        answeredRequests.clear();
        coveredRequests.clear();
        unansweredRequests.clear();
    }

    /** Counts an event that has no operation and starts no snapshot. */
    void countChange() {
        changeCount++;
    }

    void countResnapshot() {
        resnapshotCount++;
    }

    /** Requires a snapshot in progress, so that no checkpoint mixes the rows of two revisions. */
    void applyRules(int revision) {
        checkState(state != StreamState.STREAMING, "revision=%s cannot be applied in state=%s", revision, state);
        rules = new RulesRevisions(revision, rules.published());
    }

    int getAppliedRevision() {
        return rules.applied();
    }

    void retireStream() {
        state = StreamState.RETIRED;
    }

    void addIndexChange(IndexChange change) {
        index.addChange(change);
        pendingBytes += change.estimateSize();
    }

    /** Returns everything since the previous entry; {@code position} must be that of the last applied event. */
    LogEntry finishEntry(long predecessorHash, @Nullable ResumePosition position) {
        if (checkpointId != loggedCheckpointId) {
            rules = new RulesRevisions(rules.applied(), rules.applied());
        }
        var progress = new StreamProgress(
                state,
                lastOpId,
                checkpointId,
                highestCounter,
                resnapshotCount,
                changeCount,
                operationCount,
                rejectedDocumentCount,
                position,
                rules);
        var entry = new LogEntry(predecessorHash, progress, answeredRequests, operations, index.finishEntry());
        answeredRequests = new ArrayList<>();
        operations = new ArrayList<>();
        pendingBytes = 0;
        loggedCheckpointId = checkpointId;
        hasDataToPublish = false;
        return entry;
    }

    StreamState getState() {
        return state;
    }

    /** Returns how often this instance has begun, widened or restarted a snapshot. */
    long getScanStartCount() {
        return scanStartCount;
    }

    /** Returns the documents that this instance has added to the index, minus those that it has removed. */
    long getDocumentCountChange() {
        return documentCountChange;
    }

    long getPendingBytes() {
        return pendingBytes;
    }

    long getLastOpId() {
        return lastOpId;
    }

    long getHighestCounter() {
        return highestCounter;
    }

    long getLoggedCheckpointId() {
        return loggedCheckpointId;
    }

    boolean hasAnsweredRequests() {
        return !answeredRequests.isEmpty();
    }

    /** Returns whether the next entry's checkpoint covers operations that the logged checkpoint does not. */
    boolean hasDataToPublish() {
        return hasDataToPublish;
    }

    boolean hasDataAfterCheckpoint() {
        return state == StreamState.STREAMING && lastOpId > checkpointId;
    }

    private void replaceRecord(Bytes indexKey, @Nullable Bytes previous, @Nullable Bytes current) {
        if (Objects.equals(previous, current)) {
            return;
        }
        addIndexChange(new IndexChange(indexKey, current));
        documentCountChange += (current == null ? 0 : 1) - (previous == null ? 0 : 1);
        boolean wasRejected = IndexRecords.isRejection(previous);
        boolean isRejected = IndexRecords.isRejection(current);
        if (wasRejected || isRejected) {
            addIndexChange(new IndexChange(IndexKeys.toRejectionKey(indexKey), isRejected ? current : null));
            rejectedDocumentCount += (isRejected ? 1 : 0) - (wasRejected ? 1 : 0);
        }
        Bytes dispute =
                current != null && IndexRecords.isDisputed(current) ? IndexRecords.encodeDisputeCause(current) : null;
        if (dispute != null || IndexRecords.isDisputed(previous)) {
            addIndexChange(new IndexChange(IndexKeys.toDisputeKey(indexKey), dispute));
        }
    }

    private void addPut(Row row) {
        addOperation(row.bucket(), Operation.Kind.PUT, row.hash(), row.rowKey(), row.data());
    }

    private void addRemove(RowLocation row) {
        addOperation(row.bucket(), Operation.Kind.REMOVE, row.rowKey().computeHash(), row.rowKey(), Bytes.EMPTY);
    }

    /** The ID depends only on the source order, and exceeds every checkpoint ID so far (I5). */
    private long getNextOpId() {
        return Math.max(lastOpId, CheckpointIds.fromCounter(highestCounter)) + 1;
    }

    /**
     * A bucket's checksum is a sum, which ignores order. Each operation's checksum therefore covers its position, so a
     * client detects a restored history that has the same operations in another order. The position is the first ID of
     * the document's operations, because a log entry stores a row once only if all its buckets share the checksum.
     */
    private void addOperation(String bucket, Operation.Kind kind, long hash, Bytes rowKey, Bytes data) {
        if (bucket.equals(IndexRecords.NO_BUCKET)) {
            return;
        }
        lastOpId = getNextOpId();
        int checksum = (int) DocumentEvaluator.combineHashes(hash, documentOpId);
        var operation = new Operation(bucket, lastOpId, kind, checksum, rowKey, data);
        operations.add(operation);
        operationCount++;
        pendingBytes += operation.estimateSize();
    }
}
