package io.sentinelsync.gateway.model;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.rules.BucketRow;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.compiler.RulesCompiler;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.storage.BucketPage;
import io.sentinelsync.storage.BucketRange;
import io.sentinelsync.storage.BucketSummary;
import io.sentinelsync.storage.DownloadState;
import io.sentinelsync.storage.ReadPoint;
import io.sentinelsync.storage.StorageError;
import io.sentinelsync.stream.CheckpointPage;
import io.sentinelsync.stream.CheckpointRecord;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.RowKey;
import io.sentinelsync.stream.RulesRevisions;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import io.sentinelsync.stream.compression.RowCompressor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.bson.RawBsonDocument;

/**
 * One shard's replicator with its log and its storage. Shard 0 also stands for its stream. Callers hold the lock of the
 * {@link ModelCluster}, or use one thread.
 */
public final class ModelStream {
    public static final SyncRules RULES = RulesCompiler.compileRules(ModelSource.RULES, "rules.yaml", "app");

    final List<FeedEntry> log = new ArrayList<>(List.of(new FeedEntry(StreamHead.INITIAL, List.of(), List.of())));
    private static final int PAGE_RECORD_COUNT = 3;

    private record Lease(String bucket, long opId, int lastCompactionIndex) {}

    private final StreamId id;
    private final ShardId shardId;
    private final List<ModelStream> shards;
    private final List<CheckpointRecord> records = new ArrayList<>();
    private final List<CheckpointRecord> unloggedRecords = new ArrayList<>();
    private boolean skipsNextCheckpoint;
    private boolean discardsNextRequest;
    private final ModelSource source;
    private final Metadata metadata;
    private final RowCompressor compressor;
    private final List<ObservedRequest> unansweredRequests = new ArrayList<>();
    private final Map<String, List<BucketRow>> rowsByDocument = new HashMap<>();
    private final ListMultimap<String, Operation> operationsByBucket = ArrayListMultimap.create();
    private final Map<String, ModelSource.Write> lastWrites = new TreeMap<>();
    private SyncRules rules = RULES;
    private int appliedRevision;
    private int consumedEventCount;
    private long lastOpId;
    private long lastBumpId;
    private long compactionHorizon;
    /** The horizons of the buckets in which a lease has limited the last compaction. */
    private final Map<String, Long> leasedHorizons = new HashMap<>();

    private final List<Lease> leases = new ArrayList<>();
    private int compactionCount;
    private long resumeFloor;
    private long lastBumpIdBeforeLift;
    private boolean isSnapshotHeld;

    /** {@code shards} receives all shards of the stream, this one included. */
    ModelStream(ShardId shardId, List<ModelStream> shards, ModelSource source, Metadata metadata) {
        this.shardId = shardId;
        this.shards = shards;
        this.metadata = metadata;
        this.id = shardId.getStreamId();
        compressor = new RowCompressor(id, metadata, Runnable::run);
        this.source = source;
    }

    public StreamId getId() {
        return id;
    }

    public List<ModelStream> getShards() {
        return shards;
    }

    /** Returns the highest checkpoint that all shards have published, or 0. */
    public long findCommonCheckpointId() {
        return shards.size() == 1
                ? getHead().checkpointId()
                : Lists.reverse(records).stream()
                        .filter(record -> shards.stream().allMatch(shard -> shard.records.contains(record)))
                        .mapToLong(CheckpointRecord::id)
                        .findFirst()
                        .orElse(0);
    }

    /** Passes the next bump without a checkpoint, as a shard does whose operation IDs have overflowed. */
    public void skipNextCheckpoint() {
        skipsNextCheckpoint = true;
    }

    /** Discards the first request of the next bump that has any, as a shard does that has found a change without events. */
    public void discardNextRequest() {
        discardsNextRequest = true;
    }

    CheckpointPage readCheckpoints(long maxId) {
        return new CheckpointPage(
                getHead(),
                Lists.reverse(records).stream()
                        .filter(record -> record.id() <= maxId)
                        .limit(PAGE_RECORD_COUNT)
                        .toList());
    }

    public StreamHead getHead() {
        return log.get(log.size() - 1).head();
    }

    /** Commits all source events, and then their requests in an entry of their own, as a stream on DocumentDB can. */
    public void consumeEventsBeforeRequests(Runnable afterEvents) {
        consumeEvents(Integer.MAX_VALUE);
        FeedEntry entry = log.remove(log.size() - 1);
        log.add(new FeedEntry(entry.head(), entry.operations(), List.of()));
        afterEvents.run();
        appendEntry(getHead().checkpointId(), getHead().state(), List.of(), entry.requests());
    }

    /** Commits the next source events as one entry. */
    public void consumeEvents(int maxCount) {
        List<ModelSource.Event> events = source.readEvents(consumedEventCount, maxCount);
        if (events.isEmpty() || getHead().state() == StreamState.RETIRED) {
            return;
        }
        consumedEventCount += events.size();
        List<Operation> operations = new ArrayList<>();
        List<ObservedRequest> requests = new ArrayList<>();
        long checkpointId = getHead().checkpointId();
        for (ModelSource.Event event : events) {
            if (event instanceof ModelSource.Write write) {
                evaluateWrite(write, operations);
            } else if (event instanceof ModelSource.Bump bump) {
                lastBumpId = bump.checkpointId();
                if (!isSnapshotHeld) {
                    unansweredRequests.addAll(selectAnswers(bump));
                    if (skipsNextCheckpoint) {
                        skipsNextCheckpoint = false;
                    } else if (passFence(bump.checkpointId())) {
                        checkpointId = bump.checkpointId();
                        if (shards.size() > 1) {
                            unloggedRecords.add(new CheckpointRecord(checkpointId, ~checkpointId, appliedRevision));
                        }
                        requests.addAll(unansweredRequests);
                        unansweredRequests.clear();
                    }
                }
            }
        }
        operations.forEach(operation -> operationsByBucket.put(operation.bucket(), operation));
        appendEntry(
                checkpointId,
                checkpointId > getHead().checkpointId()
                        ? StreamState.STREAMING
                        : getHead().state(),
                operations,
                requests);
    }

    private List<ObservedRequest> selectAnswers(ModelSource.Bump bump) {
        List<ObservedRequest> requests = bump.requests();
        if (discardsNextRequest && !requests.isEmpty()) {
            discardsNextRequest = false;
            return requests.subList(1, requests.size());
        }
        return shardId.getIndex() == 0 || requests.isEmpty()
                ? requests
                : List.of(ObservedRequest.forWholeBump(bump.checkpointId()));
    }

    public void startResnapshot() {
        if (getHead().state() == StreamState.STREAMING) {
            isSnapshotHeld = true;
            appendEntry(getHead().checkpointId(), StreamState.RESNAPSHOTTING, List.of(), List.of());
        }
    }

    /** Adds the next revision to the metadata and scans every shard with it. A snapshot lasts until {@link #finishResnapshot}. */
    public void changeRules() {
        shards.forEach(shard -> shard.consumeEvents(Integer.MAX_VALUE));
        source.recordRulesChange();
        shards.forEach(shard -> shard.appliedRevision++);
        var next = new StreamRules(
                new StreamId(appliedRevision),
                appliedRevision,
                appliedRevision + 1,
                appliedRevision % 2 == 1 ? ModelSource.ALTERNATE_RULES : ModelSource.RULES,
                Map.of());
        StreamRecord previous =
                metadata.getView().get(StreamRecord.TABLE.getKey(id)).orElseThrow();
        StreamRecord record = previous.withHistory(previous.getHistoryOrInitial()
                .withPublished(getHead().rules().published())
                .withRevision(next, false));
        metadata.update((metadataView, changes) -> changes.put(StreamRecord.TABLE.getKey(id), record));
        shards.forEach(shard -> shard.scanWithRules(record.compileRules(next, "app")));
    }

    private void scanWithRules(SyncRules newRules) {
        rules = newRules;
        isSnapshotHeld = true;
        appendEntry(getHead().checkpointId(), StreamState.RESNAPSHOTTING, List.of(), List.of());
        List<Operation> operations = new ArrayList<>();
        List.copyOf(lastWrites.values()).stream()
                .filter(write -> Set.of("notices", "memberships").contains(write.collection()))
                .forEach(write -> evaluateWrite(write, operations));
        operations.forEach(operation -> operationsByBucket.put(operation.bucket(), operation));
        appendEntry(getHead().checkpointId(), StreamState.RESNAPSHOTTING, operations, List.of());
    }

    /** Lets the next bump end the snapshot. */
    public void finishResnapshot() {
        isSnapshotHeld = false;
    }

    /** Publishes a checkpoint of a history that a restore of the source has discarded. */
    public void publishDiscardedCheckpoint(long checkpointId) {
        appendEntry(checkpointId, StreamState.STREAMING, List.of(), List.of());
    }

    public void sealLog() {
        appendEntry(getHead().checkpointId(), StreamState.RETIRED, List.of(), List.of());
    }

    /** Compacts through the common checkpoint, which is far more aggressive than real storage. */
    public void compactStorage() {
        leases.removeIf(
                lease -> lease.lastCompactionIndex() < compactionCount || lease.opId() < getHorizon(lease.bucket()));
        leasedHorizons.clear();
        leases.forEach(lease -> leasedHorizons.merge(lease.bucket(), lease.opId(), Math::min));
        compactionHorizon = findCommonCheckpointId();
        compactionCount++;
    }

    /** The lease lasts for the next two compactions. */
    void leaseBucket(ReadPoint point, String bucket) {
        leases.add(new Lease(bucket, point.throughOpId(), compactionCount + 1));
    }

    private long getHorizon(String bucket) {
        return leasedHorizons.getOrDefault(bucket, compactionHorizon);
    }

    /** Raises the resume floor to the last checkpoint, which also drops the REMOVEs up to it. */
    public void expireHistory() {
        leases.clear();
        compactStorage();
        resumeFloor = compactionHorizon;
    }

    BucketSummary readSummary(ReadPoint point, String bucket) {
        List<Operation> operations = readOperations(point, bucket);
        return new BucketSummary(
                operations.stream().mapToInt(Operation::checksum).sum(),
                operations.size(),
                operations.stream().mapToLong(Operation::opId).max().orElse(0));
    }

    BucketPage readPage(ReadPoint point, BucketRange range, int maxCount, boolean simulatesExpiry) {
        boolean isBelowResumeFloor = simulatesExpiry || range.afterOpId() < resumeFloor;
        List<Operation> history = readOperations(point, range.bucket());
        boolean restarts = isBelowResumeFloor
                && range.afterOpId() > 0
                && range.continuation().length() == 0;
        long afterOpId = restarts ? 0 : range.afterOpId();
        List<Operation> remaining = history.stream()
                .filter(operation -> operation.opId() > afterOpId)
                .toList();
        List<Operation> page = new ArrayList<>();
        if (restarts) {
            page.add(new Operation(range.bucket(), 1, Operation.Kind.CLEAR, 0, Bytes.EMPTY, Bytes.EMPTY));
        }
        for (Operation operation : Iterables.limit(remaining, maxCount)) {
            boolean isCompacted = operation.opId() < getHorizon(range.bucket())
                    && history.stream()
                            .anyMatch(later -> later.opId() > operation.opId()
                                    && later.opId() <= getHorizon(range.bucket())
                                    && later.rowKey().equals(operation.rowKey()));
            boolean isExpired = operation.kind() == Operation.Kind.REMOVE && operation.opId() <= resumeFloor;
            page.add(
                    isCompacted || isExpired
                            ? new Operation(
                                    range.bucket(),
                                    operation.opId(),
                                    Operation.Kind.MOVE,
                                    operation.checksum(),
                                    Bytes.EMPTY,
                                    Bytes.EMPTY)
                            : operation);
        }
        long endOpId = page.isEmpty() ? afterOpId : Iterables.getLast(page).opId();
        return new BucketPage(
                range.bucket(),
                page,
                endOpId,
                new DownloadState(endOpId, 0, endOpId, isBelowResumeFloor, endOpId, 0, false).encode(),
                remaining.size() > maxCount);
    }

    private List<Operation> readOperations(ReadPoint point, String bucket) {
        if (point.throughOpId() < getHorizon(bucket)) {
            throw new ServiceException(StorageError.READ_POINT_COMPACTED, "Compaction has passed " + point);
        }
        // A replica may have applied nothing after the read point's log index.
        long throughOpId = Math.min(
                point.throughOpId(),
                log.get((int) point.getShardPoint(Buckets.getPartition(bucket)).logIndex())
                        .head()
                        .lastOpId());
        return operationsByBucket.get(bucket).stream()
                .filter(operation -> operation.opId() <= throughOpId)
                .toList();
    }

    /** Lifts a fence below {@code bumpId}, and returns whether that bump may be a checkpoint. */
    private boolean passFence(long bumpId) {
        SentinelEpoch epoch = SentinelEpoch.readFrom(metadata.getView());
        if (bumpId > epoch.findMaxCheckpointId(shardId).orElse(Long.MAX_VALUE)) {
            lastBumpIdBeforeLift = source.getLastCheckpointId();
            metadata.update((metadataView, changes) -> changes.put(
                    SentinelEpoch.KEY, epoch.liftFence(epoch.findFence(shardId).orElseThrow())));
        }
        return bumpId > lastBumpIdBeforeLift;
    }

    private void evaluateWrite(ModelSource.Write write, List<Operation> operations) {
        lastWrites.put(write.collection() + "/" + write.id(), write);
        List<BucketRow> rows = List.of();
        if (write.content() != null) {
            String json = Json.encode(Map.of("_id", write.id(), "owner", write.owner(), "content", write.content()))
                    .toUtf8();
            var bson = RawBsonDocument.parse(json).getByteBuffer();
            rows = rules.evaluateDocument(write.collection(), Bytes.wrap(bson.array(), 0, bson.remaining())).stream()
                    .filter(row -> shardId.ownsBucket(row.bucket()))
                    .toList();
        }

        for (BucketRow previous : Objects.requireNonNullElse(
                rowsByDocument.put(write.collection() + "/" + write.id(), rows), List.<BucketRow>of())) {
            if (rows.stream()
                    .noneMatch(row ->
                            row.bucket().equals(previous.bucket()) && row.id().equals(previous.id()))) {
                operations.add(createOperation(previous, Operation.Kind.REMOVE, Bytes.EMPTY, write.id()));
            }
        }
        rows.forEach(row -> operations.add(createOperation(
                row, Operation.Kind.PUT, compressor.compressRow(row.bucket(), row.table(), row.data()), write.id())));
    }

    private Operation createOperation(BucketRow row, Operation.Kind kind, Bytes data, String subkey) {
        lastOpId = Math.max(lastOpId, lastBumpId) + 1;
        return new Operation(
                row.bucket(),
                lastOpId,
                kind,
                Bytes.fromUtf8(id + "/" + lastOpId).hashCode(),
                new RowKey(row.table(), row.id(), subkey).encode(),
                data);
    }

    private void appendEntry(
            long checkpointId, StreamState state, List<Operation> operations, List<ObservedRequest> requests) {
        long checkpointIndex =
                checkpointId > getHead().checkpointId() ? log.size() : getHead().checkpointIndex();
        var revisions = new RulesRevisions(
                appliedRevision,
                checkpointId > getHead().checkpointId()
                        ? appliedRevision
                        : getHead().rules().published());
        log.add(new FeedEntry(
                new StreamHead(
                        new LogPosition(log.size(), 0), lastOpId, checkpointId, checkpointIndex, state, revisions),
                operations,
                requests,
                List.copyOf(unloggedRecords)));
        records.addAll(unloggedRecords);
        unloggedRecords.clear();
    }
}
