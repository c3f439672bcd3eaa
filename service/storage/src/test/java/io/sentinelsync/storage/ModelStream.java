package io.sentinelsync.storage;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.RowKey;
import io.sentinelsync.stream.RulesRevisions;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;

/** Generates a stream log and keeps its whole history, as the oracle for storage. Thread-safe. */
public final class ModelStream {
    private final Random random;
    private final List<FeedEntry> entries = new ArrayList<>();
    private final Map<String, List<Operation>> history = new TreeMap<>();
    private final List<Operation> pending = new ArrayList<>();
    private StreamHead head = StreamHead.INITIAL;
    private long lastOpId = 1 << 16;
    private int revision;

    public ModelStream(long seed) {
        random = new Random(seed);
    }

    /** Puts one version of a row into each of {@code buckets}. */
    public synchronized void putSharedRow(List<String> buckets, int rowId, int dataBytes) {
        byte[] data = new byte[dataBytes];
        random.nextBytes(data);
        // Other first bytes can mark a row as compressed.
        Arrays.fill(data, 0, Math.min(1, dataBytes), (byte) '{');
        buckets.forEach(bucket -> addOperation(bucket, rowId, Operation.Kind.PUT, Bytes.wrap(data)));
    }

    public synchronized void putRow(String bucket, int rowId, int dataBytes) {
        putSharedRow(List.of(bucket), rowId, dataBytes);
    }

    public synchronized void removeRow(String bucket, int rowId) {
        addOperation(bucket, rowId, Operation.Kind.REMOVE, Bytes.EMPTY);
    }

    /** Changes rows of the buckets b0, b1 and so on, of which the lower ones are busier and larger. */
    public synchronized void writeRandomRows(int operationCount, int bucketCount, int maxRowCount) {
        for (int count = 0; count < operationCount; count++) {
            int bucketIndex = random.nextInt(1 + random.nextInt(bucketCount));
            int rowId = random.nextInt(1 + maxRowCount / (1 + bucketIndex * bucketIndex));
            if (random.nextInt(4) == 0) {
                removeRow("b" + bucketIndex, rowId);
            } else {
                putRow("b" + bucketIndex, rowId, random.nextInt(60));
            }
        }
    }

    /** Sets the revision of the rules that the next checkpoint publishes. */
    public synchronized void setRevision(int revision) {
        this.revision = revision;
    }

    /** Appends the pending operations as one entry, which publishes a checkpoint if {@code publish} is set. */
    public synchronized FeedEntry commitEntry(boolean publish) {
        var position = new LogPosition(entries.size() + 1, random.nextLong());
        head = publish
                ? new StreamHead(
                        position,
                        lastOpId,
                        ((Math.max(lastOpId, head.checkpointId()) >> 16) + 1) << 16,
                        position.index(),
                        StreamState.STREAMING,
                        new RulesRevisions(revision, revision))
                : new StreamHead(
                        position,
                        lastOpId,
                        head.checkpointId(),
                        head.checkpointIndex(),
                        StreamState.RESNAPSHOTTING,
                        head.rules());
        var entry = new FeedEntry(head, List.copyOf(pending), List.of());
        pending.forEach(operation -> history.computeIfAbsent(operation.bucket(), bucket -> new ArrayList<>())
                .add(operation));
        pending.clear();
        entries.add(entry);
        return entry;
    }

    public synchronized StreamHead getHead() {
        return head;
    }

    public synchronized Optional<FeedEntry> findEntryAfter(long index) {
        return index < entries.size() ? Optional.of(entries.get((int) index)) : Optional.empty();
    }

    public synchronized List<String> listBuckets() {
        return List.copyOf(history.keySet());
    }

    public synchronized List<Operation> listOperations(String bucket, long throughOpId) {
        return history.getOrDefault(bucket, List.of()).stream()
                .filter(operation -> operation.opId() <= throughOpId)
                .toList();
    }

    public int computeChecksum(String bucket, long throughOpId) {
        return listOperations(bucket, throughOpId).stream()
                .mapToInt(Operation::checksum)
                .sum();
    }

    /** Returns the last PUT of each existing row, by row key. */
    public Map<Bytes, Operation> computeRows(String bucket, long throughOpId) {
        Map<Bytes, Operation> rows = new HashMap<>();
        listOperations(bucket, throughOpId).forEach(operation -> rows.put(operation.rowKey(), operation));
        rows.values().removeIf(operation -> operation.kind() == Operation.Kind.REMOVE);
        return rows;
    }

    private void addOperation(String bucket, int rowId, Operation.Kind kind, Bytes data) {
        lastOpId = Math.max(lastOpId, head.checkpointId()) + 1;
        pending.add(new Operation(
                bucket, lastOpId, kind, random.nextInt(), new RowKey("jobs", "r" + rowId, "").encode(), data));
    }
}
