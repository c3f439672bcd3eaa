package io.sentinelsync.simulation;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.sentinelsync.replicator.log.StreamProgress;
import io.sentinelsync.rules.BucketRow;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.simulation.ModelSource.Commit;
import io.sentinelsync.simulation.UnreportedChanges.DocumentId;
import io.sentinelsync.simulation.UnreportedChanges.StaleVersion;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.stream.CheckpointRecord;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.RowKey;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Checks what a stream's feed carries against the source's true history. It uses none of the replicator's logic. */
final class PromiseChecker {
    /** A broken promise. The message starts with the name of the promise or invariant. */
    static final class Violation extends RuntimeException {
        private static final long serialVersionUID = 1;

        Violation(String message) {
            super(message);
        }
    }

    record RowId(String bucket, String collection, String id) {
        static RowId fromOperation(Operation operation) {
            RowKey key = RowKey.decode(operation.rowKey());
            return new RowId(operation.bucket(), key.table(), key.id());
        }

        DocumentId getDocumentId() {
            return new DocumentId(collection, Integer.parseInt(id));
        }
    }

    private record LoggedVersion(long version, int revision, boolean isRemoved) {}

    /** A null {@code version} is a removal. */
    private record RowChange(RowId row, String version) {}

    private final ModelSource source;
    private final List<ModelRules> revisions;
    private final Predicate<String> ownsBucket;
    private final Deque<Operation> unpublishedOperations = new ArrayDeque<>();
    private final Map<RowId, LoggedVersion> loggedVersions = new HashMap<>();
    private final SetMultimap<String, String> loggedCollectionsByBucket = LinkedHashMultimap.create();
    private final Map<RowId, String> publishedRows = new HashMap<>();

    /** The sentinel writes that fit each checkpoint, oldest first. After damage, several can have the same counter. */
    private final NavigableMap<Long, List<Commit>> checkpoints = new TreeMap<>();

    private final Map<Long, Long> sequenceByRequest = new HashMap<>();
    private final Set<Long> unansweredRequests = new HashSet<>();

    final UnreportedChanges unreportedChanges;

    /** For each checkpoint that differs from the source, the stale version with the oldest change that it needs as an excuse. */
    private final NavigableMap<Long, StaleVersion> staleCheckpoints = new TreeMap<>();

    private StreamHead head = StreamHead.INITIAL;
    private long resnapshotCount;
    /** Whether the last snapshot began for new rules. It counts as a re-snapshot only once a loss joins it. */
    private boolean isUncountedSnapshot;
    /** The rules that the last checkpoint names. */
    private ModelRules rules;

    PromiseChecker(ModelSource source, List<ModelRules> revisions, Predicate<String> ownsBucket) {
        this.ownsBucket = ownsBucket;
        this.revisions = revisions;
        rules = revisions.get(0);
        this.source = source;
        unreportedChanges = new UnreportedChanges(source);
    }

    void recordRequest(long nonce) {
        sequenceByRequest.put(nonce, source.getLastCommit().sequence);
        unansweredRequests.add(nonce);
    }

    boolean isAnswered(long nonce) {
        return !unansweredRequests.contains(nonce);
    }

    /** Records that the source's last commit changed {@code collection} without events. See {@link UnreportedChanges}. */
    void exemptCollection(String collection) {
        unreportedChanges.recordChange(source.getLastCommit(), collection);
    }

    /**
     * Records that a snapshot still had a range to scan at the sentinel write with {@code counter}. A catalog check follows the last
     * scan, so the snapshot's checkpoint must have every change before that write.
     */
    void recordPendingScan(long counter) {
        source.findSentinelWrites(counter).stream()
                .findFirst()
                .ifPresent(write -> unreportedChanges.endExemptions(write.sequence, Set.of()));
    }

    /** Returns whether every request is answered and clients have the source's current documents, with no exemption. */
    boolean hasConverged() {
        return unansweredRequests.isEmpty() && hasCurrentRows();
    }

    boolean hasCurrentRows() {
        return head.state() == StreamState.STREAMING
                && rules.revision() == revisions.size() - 1
                && publishedRows.equals(computeRows(source.getLastCommit()));
    }

    /** Called long after the last write, when no document is exempt from P2 any more. */
    void checkFinalRows() {
        var difference = Maps.difference(computeRows(source.getLastCommit()), publishedRows);
        checkCondition(
                !unansweredRequests.isEmpty() || head.state() != StreamState.STREAMING || difference.areEqual(),
                () -> "P2: the source (left) and the final checkpoint (right) are " + difference);
    }

    void checkEntry(FeedEntry entry, StreamProgress progress) {
        StreamHead next = entry.head();

        for (Operation operation : entry.operations()) {
            long previousId = unpublishedOperations.isEmpty()
                    ? head.checkpointId()
                    : unpublishedOperations.getLast().opId();
            checkCondition(
                    operation.opId() > previousId,
                    () -> "I5: opId=%d follows id=%d".formatted(operation.opId(), previousId));
            unpublishedOperations.add(operation);
            checkVersionOrder(operation, next.rules().applied());
            loggedCollectionsByBucket.put(
                    operation.bucket(), RowId.fromOperation(operation).collection());
        }
        checkCondition(head.state() != StreamState.RETIRED, () -> "P4: an entry follows the seal");
        checkCondition(next.checkpointId() >= head.checkpointId(), () -> "P4: %s follows %s".formatted(next, head));
        long reportedResnapshotCount = progress.resnapshotCount();
        if (!head.hasIncompleteSnapshot() && next.hasIncompleteSnapshot()) {
            isUncountedSnapshot = next.rules().applied() != head.rules().applied() && progress.position() != null;
            resnapshotCount += isUncountedSnapshot ? 0 : 1;
        } else if (isUncountedSnapshot
                && head.hasIncompleteSnapshot()
                && (progress.position() == null || reportedResnapshotCount > resnapshotCount)) {
            isUncountedSnapshot = false;
            resnapshotCount++;
        }
        checkCondition(
                reportedResnapshotCount == resnapshotCount,
                () -> "P5: resnapshotCount=%d is reported as %d".formatted(resnapshotCount, reportedResnapshotCount));
        if (next.checkpointId() > head.checkpointId()) {
            checkCondition(!next.hasIncompleteSnapshot(), () -> "I4: %s publishes during a snapshot".formatted(next));
            rules = revisions.get(next.rules().published());
            for (CheckpointRecord record : entry.checkpoints()) {
                checkRecord(record);
            }
            if (!checkpoints.containsKey(next.checkpointId())) {
                checkCheckpoint(next.checkpointId());
            }
            checkBucketHistories();
        }
        checkCondition(
                next.rules().published() == rules.revision()
                        && rules.revision() >= head.rules().published(),
                () -> "P4: the rules of %s follow those of %s".formatted(next, head));
        head = next;
    }

    private void checkRecord(CheckpointRecord record) {
        checkCheckpoint(record.id());
        checkCondition(
                record.revision() == rules.revision()
                        && checkpoints.get(record.id()).stream()
                                .anyMatch(write ->
                                        SentinelDocument.parseId(write.sentinel).nonce() == record.nonce()),
                () -> "S2: %s names another write of the sentinel, or other rules, than its rows have"
                        .formatted(record));
    }

    void checkAnswer(long nonce, long checkpointId) {
        Long writeSequence = sequenceByRequest.get(nonce);
        if (writeSequence != null) {
            Map.Entry<Long, List<Commit>> covering = checkpoints.ceilingEntry(checkpointId);
            checkCondition(
                    covering != null,
                    () -> "P3: checkpointId=%d is an answer before the stream has reached it".formatted(checkpointId));
            checkCondition(
                    Iterables.getLast(covering.getValue()).sequence > writeSequence,
                    () -> "P3: the answer checkpointId=%d precedes the write with sequence=%d"
                            .formatted(checkpointId, writeSequence));
            staleCheckpoints
                    .tailMap(checkpointId)
                    .forEach((staleId, stale) -> checkCondition(
                            stale.change().sequence > writeSequence,
                            () ->
                                    "P3: the answer checkpointId=%d to a request after sequence=%d lacks the unreported change of %s with sequence=%d"
                                            .formatted(
                                                    staleId,
                                                    writeSequence,
                                                    stale.document(),
                                                    stale.change().sequence)));
            unreportedChanges.endExemptions(writeSequence, Set.of());
            unansweredRequests.remove(nonce);
        }
    }

    void checkCheckpointFollows(long sequence) {
        checkCondition(
                Iterables.getLast(checkpoints.lastEntry().getValue()).sequence > sequence,
                () -> "I9: recovery is confirmed by a checkpoint from before sequence=" + sequence);
    }

    /** A client can read every operation of a bucket that the published rules name. */
    private void checkBucketHistories() {
        for (int owner = 0; owner < ModelDocument.OWNER_COUNT && rules.isChecked(); owner++) {
            String bucket = rules.bucketNames().get(owner);
            for (String collection : loggedCollectionsByBucket.get(bucket)) {
                checkCondition(
                        rules.selectsRows(collection, owner),
                        () -> "I11: bucket=%s has operations of collection=%s, which revision=%d does not select"
                                .formatted(bucket, collection, rules.revision()));
            }
        }
    }

    /** Also holds during snapshots, where writes may be merged. Only a restore from backup brings a version back, and only other rules repeat one, after its removal. */
    private void checkVersionOrder(Operation operation, int revision) {
        RowId row = RowId.fromOperation(operation);
        if (operation.kind() == Operation.Kind.REMOVE) {
            loggedVersions.computeIfPresent(
                    row, (unused, logged) -> new LoggedVersion(logged.version(), logged.revision(), true));
        } else if (operation.kind() == Operation.Kind.PUT && !source.wasRestored()) {
            long version = Long.parseLong(operation.data().toUtf8());
            LoggedVersion previous = loggedVersions.put(row, new LoggedVersion(version, revision, false));
            checkCondition(
                    previous == null
                            || version > previous.version()
                            || (version == previous.version()
                                    && revision > previous.revision()
                                    && previous.isRemoved()),
                    () -> "P1: version=%d of %s follows version=%d".formatted(version, row, previous.version()));
        }
    }

    private void checkCheckpoint(long checkpointId) {
        List<RowChange> changes = publishOperations(checkpointId);
        List<Commit> previousWrites = checkpoints.isEmpty()
                ? List.of(new Commit())
                : checkpoints.lastEntry().getValue();
        String problem = "P4: checkpointId=%d is not a write of the sentinel after the previous checkpoint"
                .formatted(checkpointId);
        List<Commit> fittingWrites = new ArrayList<>();
        for (Commit commit : source.findSentinelWrites(checkpointId >> 16)) {
            for (Commit previous : previousWrites) {
                if (commit.sequence > previous.sequence) {
                    problem = findProblem(previous, commit, changes);
                    if (problem == null) {
                        fittingWrites.add(commit);
                        break;
                    }
                }
            }
        }
        if (fittingWrites.isEmpty()) {
            throw new Violation(problem);
        }
        checkpoints.put(checkpointId, fittingWrites);
        recordStaleVersions(checkpointId, fittingWrites.get(0));
    }

    /** Equal rows can fit several versions of a document. Later checkpoints may show any version from the oldest of them on. */
    private void recordStaleVersions(long checkpointId, Commit commit) {
        Set<StaleVersion> retainedVersions = new HashSet<>();
        unreportedChanges.listAllowedVersions(commit).asMap().forEach((document, versions) -> {
            List<StaleVersion> shown =
                    versions.stream().filter(this::isPublished).toList();
            versions.stream().dropWhile(version -> !shown.contains(version)).forEach(retainedVersions::add);
            if (!isPublished(document, commit.findDocument(document.collection(), document.id()))) {
                staleCheckpoints.merge(
                        checkpointId,
                        Iterables.getLast(shown),
                        BinaryOperator.minBy(Comparator.comparingLong(version -> version.change().sequence)));
            }
        });
        unreportedChanges.endExemptions(commit.sequence, retainedVersions);
    }

    private boolean isPublished(StaleVersion stale) {
        return isPublished(stale.document(), stale.findVersion());
    }

    private boolean isPublished(DocumentId document, ModelDocument version) {
        return computeRows(document.collection(), version)
                .equals(Maps.filterKeys(
                        getReadableRows(), row -> row.getDocumentId().equals(document)));
    }

    private String findProblem(Commit previous, Commit commit, List<RowChange> changes) {
        if (!head.hasIncompleteSnapshot()) {
            Deque<RowChange> expectedChanges = new ArrayDeque<>();
            Set<DocumentId> markedDocuments = new HashSet<>();
            for (Commit write = commit; !write.equals(previous); write = write.parent) {
                if (write.sequence < previous.sequence) {
                    return "P5: the stream continued without a re-snapshot although its history was undone";
                }
                Lists.reverse(computeChanges(write)).forEach(expectedChanges::addFirst);
                if (write.dataEvent instanceof ChangeEvent.Discontinuity mark && mark.findKey() != null) {
                    markedDocuments.add(new DocumentId(
                            mark.collections().get(0),
                            mark.findKey().toBsonValue().asNumber().intValue()));
                }
            }
            Set<DocumentId> rescannedDocuments = unreportedChanges.listDocuments(commit);
            expectedChanges.removeIf(
                    change -> rescannedDocuments.contains(change.row().getDocumentId()));
            // A repair can merge marked writes and add operations, but must omit no version that had an event of its
            // own.
            for (RowChange change : expectedChanges) {
                if (change.version() != null
                        && markedDocuments.contains(change.row().getDocumentId())
                        && !changes.contains(change)) {
                    return "P1: the source made the change %s, but the stream logged %s".formatted(change, changes);
                }
            }
            Set<DocumentId> exemptDocuments = Sets.union(rescannedDocuments, markedDocuments);
            Predicate<RowChange> isExempt =
                    change -> exemptDocuments.contains(change.row().getDocumentId());
            expectedChanges.removeIf(isExempt);
            List<RowChange> loggedChanges =
                    changes.stream().filter(isExempt.negate()).toList();
            if (!loggedChanges.equals(List.copyOf(expectedChanges))) {
                return "P1: the source made the changes %s, but the stream logged %s"
                        .formatted(expectedChanges, loggedChanges);
            }
        }
        Set<DocumentId> staleDocuments = unreportedChanges.listAllowedVersions(commit).values().stream()
                .filter(this::isPublished)
                .map(StaleVersion::document)
                .collect(Collectors.toSet());
        Predicate<RowId> isCurrent = row -> staleDocuments.isEmpty() || !staleDocuments.contains(row.getDocumentId());
        var difference = Maps.difference(
                Maps.filterKeys(computeRows(commit), isCurrent::test),
                Maps.filterKeys(getReadableRows(), isCurrent::test));
        return difference.areEqual() ? null : "P2: the source (left) and the checkpoint (right) are " + difference;
    }

    private List<RowChange> publishOperations(long checkpointId) {
        List<RowChange> changes = new ArrayList<>();
        while (!unpublishedOperations.isEmpty()
                && unpublishedOperations.getFirst().opId() <= checkpointId) {
            Operation operation = unpublishedOperations.removeFirst();
            RowId row = RowId.fromOperation(operation);
            String version =
                    operation.kind() == Operation.Kind.PUT ? operation.data().toUtf8() : null;
            publishedRows.compute(row, (unused, oldVersion) -> version);
            if (isReadable(row, rules, revisions)) {
                changes.add(new RowChange(row, version));
            }
        }
        return changes;
    }

    /**
     * Returns false for a row in a bucket that {@code published} does not name, in a stream that has staged rules.
     * Such rows appear and disappear in the background. Convergence requires that none is left.
     */
    static boolean isReadable(RowId row, ModelRules published, List<ModelRules> revisions) {
        return published.bucketNames().contains(row.bucket())
                || revisions.stream().allMatch(rules -> rules.staged() == null);
    }

    private Map<RowId, String> getReadableRows() {
        return Maps.filterKeys(publishedRows, row -> isReadable(row, rules, revisions));
    }

    private List<RowChange> computeChanges(Commit write) {
        List<RowChange> changes = new ArrayList<>();
        if (write.dataEvent instanceof ChangeEvent.DocumentChange event && event.findPossiblyDeletedKey() == null) {
            int id = event.key().toBsonValue().asNumber().intValue();
            Map<RowId, String> before =
                    computeRows(event.collection(), write.parent.findDocument(event.collection(), id));
            Map<RowId, String> after = computeRows(event.collection(), write.findDocument(event.collection(), id));
            Sets.difference(before.keySet(), after.keySet()).forEach(row -> changes.add(new RowChange(row, null)));
            after.forEach((row, version) -> changes.add(new RowChange(row, version)));
        }
        return changes;
    }

    private Map<RowId, String> computeRows(Commit commit) {
        return computeRows(commit, rules, ownsBucket);
    }

    static Map<RowId, String> computeRows(Commit commit, ModelRules rules, Predicate<String> ownsBucket) {
        Map<RowId, String> rows = new HashMap<>();
        commit.collections.forEach((name, stored) -> stored.documents()
                .values()
                .forEach(document -> rows.putAll(computeRows(name, document, rules, ownsBucket))));
        return rows;
    }

    private Map<RowId, String> computeRows(String collection, ModelDocument document) {
        return computeRows(collection, document, rules, ownsBucket);
    }

    static Map<RowId, String> computeRows(
            String collection, ModelDocument document, ModelRules rules, Predicate<String> ownsBucket) {
        Map<RowId, String> rows = new LinkedHashMap<>();
        if (document != null) {
            for (BucketRow row : rules.computeRows(collection, document)) {
                if (ownsBucket.test(row.bucket())) {
                    rows.put(
                            new RowId(row.bucket(), collection, row.id()),
                            row.data().toUtf8());
                }
            }
        }
        return rows;
    }

    private static void checkCondition(boolean condition, Supplier<String> message) {
        if (!condition) {
            throw new Violation(message.get());
        }
    }
}
