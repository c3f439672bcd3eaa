package io.sentinelsync.bench.tablet;

import com.google.common.collect.Lists;
import io.sentinelsync.bench.TestWorkloads;
import io.sentinelsync.bench.check.CheckListener;
import io.sentinelsync.bench.check.Checker;
import io.sentinelsync.bench.check.Commit;
import io.sentinelsync.bench.check.Observation;
import io.sentinelsync.bench.check.Observation.BucketDelta;
import io.sentinelsync.bench.check.Observation.RequestKind;
import io.sentinelsync.bench.check.Sample;
import io.sentinelsync.bench.check.ViolationException;
import io.sentinelsync.bench.fleet.Documents;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.IndexRange;
import io.sentinelsync.bench.fleet.Memberships;
import io.sentinelsync.bench.fleet.Shard;
import io.sentinelsync.bench.fleet.WriteTags;
import io.sentinelsync.bench.workload.Invariant;
import io.sentinelsync.bench.workload.Metric;
import io.sentinelsync.bench.workload.Overrides;
import io.sentinelsync.bench.workload.OwnerScope;
import io.sentinelsync.bench.workload.WorkloadFile;
import io.sentinelsync.core.Json;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Tablet 0 of a small fleet with its checker, and a source and a server that a test operates by hand. */
final class CheckedTablet implements CheckListener {
    /** An operation in the server's log. */
    record LoggedOperation(long commitIndex, String bucket, String table, long id, int owner, int version) {
        boolean isRemoval() {
            return version == Documents.ABSENT_VERSION;
        }

        String getRowKey() {
            return bucket + table + id;
        }
    }

    static final String OWN_BUCKET = "own[0]";
    static final String CREW_BUCKET = "crew[0]";

    final List<Invariant> violations = new ArrayList<>();
    final List<Sample> samples = new ArrayList<>();
    /** The operations of a correct server, for all buckets. */
    final List<LoggedOperation> log = new ArrayList<>();

    List<String> buckets = List.of(OWN_BUCKET, CREW_BUCKET);
    long nowMicros = 1_000_000;
    long lastOpId;
    long commitIndex;

    private final Fleet fleet;
    private final Checker checker;
    private final BucketPositions store = new BucketPositions(0, 2);
    private final WriteTags tags = new WriteTags(0);
    private final Map<String, LoggedOperation> documents = new HashMap<>();
    private final Map<String, Integer> checksums = new HashMap<>();
    private int stream;
    private int sentCount;

    CheckedTablet() {
        this(Overrides.NONE);
    }

    CheckedTablet(Overrides overrides) {
        fleet = new Fleet(new WorkloadFile("test.yaml", TestWorkloads.SMALL, overrides).parseWorkload());
        checker = new Checker(fleet, new Shard(0, new IndexRange(0, 1)), this);
        IntStream.range(0, 6).forEach(id -> putDocument("orders", id, id / 3, 0));
        IntStream.range(0, 4).forEach(id -> putDocument("shifts", id, id / 2, 0));
        joinCrew(0);
        checker.checkObservation(new Observation.SessionStarted(0, nowMicros, false));
    }

    void joinCrew(int crew) {
        checker.applyCommit(
                new Commit(
                        ++commitIndex,
                        Memberships.getCollectionName(OwnerScope.CREW),
                        0,
                        false,
                        0,
                        0,
                        crew,
                        tags.createTag(nowMicros)),
                nowMicros);
    }

    /** Inserts, updates or moves a document, and returns the write's tag. */
    long writeDocument(String table, long id, int owner) {
        LoggedOperation previous = documents.get(table + id);
        int version = previous == null ? 0 : previous.version() + 1;
        long tag = tags.createTag(nowMicros);
        checker.applyCommit(new Commit(++commitIndex, table, id, false, owner, version, 0, tag), nowMicros);
        checker.checkObservation(new Observation.BatchAcknowledged(tag, 0, LongList.of(), nowMicros));
        if (previous != null && previous.owner() != owner) {
            logRemoval(previous);
        }
        putDocument(table, id, owner, version);
        return tag;
    }

    void deleteDocument(String table, long id) {
        checker.applyCommit(new Commit(++commitIndex, table, id, true, 0, 0, 0, 0), nowMicros);
        logRemoval(documents.remove(table + id));
    }

    List<LoggedOperation> listDocuments() {
        return List.copyOf(documents.values());
    }

    private void putDocument(String table, long id, int owner, int version) {
        var operation = new LoggedOperation(
                commitIndex, (table.equals("orders") ? "own[" : "crew[") + owner + "]", table, id, owner, version);
        documents.put(table + id, operation);
        log.add(operation);
    }

    private void logRemoval(LoggedOperation put) {
        log.add(new LoggedOperation(
                commitIndex, put.bucket(), put.table(), put.id(), put.owner(), Documents.ABSENT_VERSION));
    }

    /** Returns the tablet's operations that earlier calls have not returned. */
    List<LoggedOperation> takeNewOperations() {
        List<LoggedOperation> operations = new ArrayList<>(log.subList(sentCount, log.size()));
        operations.removeIf(operation -> !buckets.contains(operation.bucket()));
        sentCount = log.size();
        return operations;
    }

    /** Switches to new bucket names, whose history the tablet receives from the start. */
    void switchStream() {
        stream = 1 - stream;
        sentCount = 0;
        checksums.clear();
    }

    long sendCheckpoint() {
        return sendCheckpoint(takeNewOperations());
    }

    /** Sends {@code operations} with matching checksums, as a server whose log has exactly these would. */
    long sendCheckpoint(List<LoggedOperation> operations) {
        long checkpointId = announceCheckpoint(operations);
        operations.forEach(this::sendOperation);
        sendLine("checkpoint_complete", Map.of());
        lastOpId = checkpointId;
        return checkpointId;
    }

    /** Announces a checkpoint whose checksums include {@code operations}. Only the own bucket has priority 1. */
    long announceCheckpoint(List<LoggedOperation> operations) {
        long checkpointId = lastOpId + operations.size() + 1;
        operations.forEach(operation -> checksums.merge(operation.bucket(), operation.hashCode(), Integer::sum));
        List<?> entries = Lists.transform(
                buckets,
                bucket -> Map.of(
                        "bucket",
                        formatName(bucket),
                        "checksum",
                        checksums.getOrDefault(bucket, 0),
                        "priority",
                        bucket.equals(OWN_BUCKET) ? 1 : 3));
        sendLine(
                "checkpoint",
                Map.of("last_op_id", "" + checkpointId, "write_checkpoint", "" + checkpointId, "buckets", entries));
        return checkpointId;
    }

    void sendOperation(LoggedOperation operation) {
        Map<String, Object> fields = new HashMap<>(Map.of(
                "op_id",
                "" + ++lastOpId,
                "op",
                operation.isRemoval() ? "REMOVE" : "PUT",
                "object_type",
                operation.table(),
                "object_id",
                "" + operation.id(),
                "checksum",
                operation.hashCode()));
        if (!operation.isRemoval()) {
            fields.put(
                    "data",
                    Json.encode(Map.of("version", operation.version(), "owner", operation.owner(), "urgency", 1))
                            .toUtf8());
        }
        sendLine("data", Map.of("bucket", formatName(operation.bucket()), "data", List.of(fields)));
    }

    String formatName(String bucket) {
        return "1#s" + stream + "_" + bucket;
    }

    void sendLine(String type, Object content) {
        try {
            byte[] line = Json.encode(Map.of(type, content)).toArray();
            LineParser.Effect effect = new LineParser(fleet, store).parseLine(line);
            if (effect == LineParser.Effect.COMPLETE_PARTIAL_CHECKPOINT) {
                checker.checkObservation(store.completePartialCheckpoint(0, nowMicros));
            } else if (effect == LineParser.Effect.COMPLETE_CHECKPOINT) {
                List<BucketDelta> deltas = store.completeCheckpoint();
                checker.checkObservation(new Observation.CheckpointCompleted(
                        0,
                        store.getStream(),
                        store.getCheckpointId(),
                        store.getWriteCheckpoint(),
                        deltas,
                        0,
                        nowMicros));
            }
        } catch (ViolationException e) {
            checker.checkObservation(new Observation.ViolationFound(0, e.getInvariant(), e.getMessage(), nowMicros));
        }
    }

    void requestCheckpoint(long writeTag) {
        checker.checkObservation(new Observation.RequestIssued(
                0, writeTag, RequestKind.EDIT, LongList.of(writeTag), 0, "node-1", nowMicros));
    }

    void answerRequest(long writeTag, long checkpointId) {
        checker.checkObservation(new Observation.RequestAnswered(0, writeTag, checkpointId, nowMicros));
    }

    void requestStream() {
        checker.checkObservation(new Observation.StreamRequested(0));
    }

    void endSession() {
        checker.checkObservation(new Observation.SessionEnded(0));
    }

    List<Invariant> finishRun() {
        checker.checkFinalState(nowMicros);
        return violations;
    }

    List<Double> getValues(Metric metric) {
        return samples.stream()
                .filter(sample -> sample.metric() == metric)
                .map(Sample::value)
                .toList();
    }

    @Override
    public void recordSample(Sample sample) {
        samples.add(sample);
    }

    @Override
    public void recordViolation(Invariant invariant, int tablet, long timeMicros, String message) {
        violations.add(invariant);
    }
}
