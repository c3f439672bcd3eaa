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

    private final ShardId shardId;
    private final String ruleSet;

    /** Whether the log names each answered request. A later shard of a stream needs only prove which bumps it has answered. */
    private final boolean listsRequests;

    private final IndexOverlay index;
    private final Predicate<String> servesBucket;
    private final Consumer<ObservedRequest> answerListener;
    private final Deque<ObservedRequest> unansweredRequests = new ArrayDeque<>();

    /** The checkpoint IDs of the bumps that follow a round or a check for their own requests, until those are answered. */
    private final NavigableSet<Long> verifiedIds = new TreeSet<>();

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

    /** {@link CheckpointGate} waits until {@link #checkedCounter} reaches this value. */
    private long awaitedCheckCounter;

    private long lastUnverifiableCounter;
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
        this.shardId = shardId;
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
        if (state != StreamState.STREAMING || unansweredRequests.size() >= MAX_UNANSWERED_REQUESTS) {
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
        return id > checkpointLowerBound && lastOpId <= id;
    }

    /**
     * Makes the admitted and checked sentinel event with {@code checkpointCounter} a checkpoint, which also ends a snapshot, and adds the
     * answers to the requests through that event to the next entry. {@code coveredOpId} is the last operation before that event.
     */
    void createCheckpoint(long checkpointCounter, long coveredOpId, long checkpointLowerBound) {
        checkState(
                checkpointCounter <= checkedCounter,
                "checkpointCounter=%s exceeds checkedCounter=%s",
                checkpointCounter,
                checkedCounter);
        checkpointId = CheckpointIds.fromCounter(checkpointCounter);
        state = StreamState.STREAMING;
        hasDataToPublish = coveredOpId > loggedCheckpointId;
        while (!unansweredRequests.isEmpty() && unansweredRequests.element().checkpointId() <= checkpointId) {
            ObservedRequest request = unansweredRequests.remove();
            // A client may hold a lower ID from a retired stream or a lost history, so such an answer could be early.
            if (request.checkpointId() > checkpointLowerBound) {
                answerRequest(request);
            }
        }
        verifiedIds.headSet(checkpointId, true).clear();
    }

    /** Reports that the stream has noticed every change before the sentinel event with {@code checkpointCounter}. */
    void markChecked(long checkpointCounter) {
        checkedCounter = Math.max(checkedCounter, checkpointCounter);
    }

    private void answerRequest(ObservedRequest request) {
        boolean isComplete =
                incomplete.isComplete(request.checkpointId(), verifiedIds.contains(request.checkpointId()));
        if (isComplete || incomplete.isCheckedRepetition(request)) {
            answerListener.accept(request);
            addAnswer(request, isComplete);
        } else {
            incomplete.repeatRequest(request, CheckpointIds.fromCounter(highestCounter));
        }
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

    /** Reports that the checkpoints so far can lack a row. Their requests are repeated when they would be answered. */
    void markCheckpointsIncomplete() {
        incomplete.markIncomplete(CheckpointIds.fromCounter(highestCounter));
    }

    /** Reports an event that has replaced a document version which the sentinel events so far can lack, so that no scan will find it. */
    void markCheckpointsUnverifiable() {
        lastUnverifiableCounter = highestCounter;
    }

    /** Returns whether a check can vouch for the sentinel event with {@code checkpointCounter}. */
    boolean isVerifiable(long checkpointCounter) {
        return checkpointCounter > lastUnverifiableCounter;
    }

    /** Reports that a rename can have brought a collection before the last sentinel event, which the stream has not scanned. */
    void markCollectionsUnlisted() {
        incomplete.setLastUnlistedId(CheckpointIds.fromCounter(highestCounter));
    }

    /** Returns whether the last sentinel event can lack documents that a rename has brought. */
    boolean hasUnlistedCollections() {
        return !incomplete.isComplete(CheckpointIds.fromCounter(highestCounter), false);
    }

    /** Reports that the source has an event for every change, so that no sentinel event so far needs a check. */
    void markAllChecked() {
        incomplete.setLastUnlistedId(0);
        markChecked(highestCounter);
    }

    /** Returns whether the sentinel event that was just observed has requests for this stream. */
    boolean hasOwnRequests() {
        return !unansweredRequests.isEmpty()
                && unansweredRequests.getLast().checkpointId() == CheckpointIds.fromCounter(highestCounter);
    }

    /** Reports that the sentinel event which was just observed follows a listing that has followed its requests. */
    void verifyOwnRequests() {
        verifiedIds.add(CheckpointIds.fromCounter(highestCounter));
    }

    /** Returns whether a checkpoint awaits a check of a sentinel event after {@code checkpointCounter}. */
    boolean isCheckAwaited(long checkpointCounter) {
        return awaitedCheckCounter > Math.max(checkedCounter, checkpointCounter);
    }

    void setAwaitedCheckCounter(long checkpointCounter) {
        awaitedCheckCounter = checkpointCounter;
    }

    long getCheckedCounter() {
        return checkedCounter;
    }

    /** Stops publishing, and withdraws a checkpoint that is not yet logged. */
    void beginSnapshot() {
        scanStartCount++;
        if (state == StreamState.STREAMING) {
            state = StreamState.RESNAPSHOTTING;
        }
        checkpointId = loggedCheckpointId;
        hasDataToPublish = false;
        answeredRequests.clear();
        unansweredRequests.clear();
        verifiedIds.clear();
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

    String getRuleSet() {
        return ruleSet;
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

    /**
     * The ID depends only on the source order, and exceeds every checkpoint ID so far (I5). It is congruent to the shard's index, so
     * no two shards share one: of two versions of a row with equal IDs, an SDK shows whichever its own storage lists first.
     */
    private long getNextOpId() {
        long minOpId = Math.max(lastOpId, CheckpointIds.fromCounter(highestCounter)) + 1;
        return minOpId + Math.floorMod(shardId.getIndex() - minOpId, shardId.getCount());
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
