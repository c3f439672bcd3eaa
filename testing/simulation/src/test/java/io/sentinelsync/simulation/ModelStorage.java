package io.sentinelsync.simulation;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rpc.RpcError;
import io.sentinelsync.storage.BucketPage;
import io.sentinelsync.storage.BucketRange;
import io.sentinelsync.storage.BucketSummary;
import io.sentinelsync.storage.ReadPoint;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.feed.InMemoryBucketFeed;
import java.util.ArrayList;
import java.util.List;

/** One stream shard's committed entries, as its feeds and storage replicas serve them. Storage compacts nothing. */
final class ModelStorage {
    private static final int MAX_PAGE_OPERATION_COUNT = 8;

    /** By log index. Unlike the stream's log, it has no index for a rejected entry. */
    final List<FeedEntry> entries = new ArrayList<>(List.of(new FeedEntry(StreamHead.INITIAL, List.of(), List.of())));

    final List<InMemoryBucketFeed> feeds = new ArrayList<>();

    private final ListMultimap<String, Operation> operationsByBucket = ArrayListMultimap.create();

    StreamHead getHead() {
        return Iterables.getLast(entries).head();
    }

    void appendEntry(FeedEntry entry) {
        StreamHead head = entry.head();
        long checkpointIndex = head.checkpointId() > getHead().checkpointId()
                ? entries.size()
                : getHead().checkpointIndex();
        List<Operation> operations =
                entry.operations().stream().map(ModelStorage::encodeRow).toList();
        operations.forEach(operation -> operationsByBucket.put(operation.bucket(), operation));
        entries.add(new FeedEntry(
                new StreamHead(
                        new LogPosition(entries.size(), head.position().hash()),
                        head.lastOpId(),
                        head.checkpointId(),
                        checkpointIndex,
                        head.state(),
                        head.rules()),
                operations,
                entry.requests(),
                entry.checkpoints()));
        feeds.forEach(InMemoryBucketFeed::signalEntries);
    }

    BucketSummary readSummary(ReadPoint point, String bucket) {
        List<Operation> operations = readOperations(point, bucket, 0);
        return new BucketSummary(
                operations.stream().mapToInt(Operation::checksum).sum(),
                operations.size(),
                operations.isEmpty() ? 0 : Iterables.getLast(operations).opId());
    }

    BucketPage readPage(ReadPoint point, BucketRange range) {
        List<Operation> remaining = readOperations(point, range.bucket(), range.afterOpId());
        List<Operation> page = remaining.subList(0, Math.min(remaining.size(), MAX_PAGE_OPERATION_COUNT));
        return new BucketPage(
                range.bucket(),
                page,
                page.isEmpty() ? range.afterOpId() : Iterables.getLast(page).opId(),
                Bytes.EMPTY,
                page.size() < remaining.size());
    }

    /** A replica may have applied nothing after the log index of {@code point}. */
    private List<Operation> readOperations(ReadPoint point, String bucket, long afterOpId) {
        long logIndex = point.getShardPoint(Buckets.getPartition(bucket)).logIndex();
        if (logIndex >= entries.size()) {
            throw new ServiceException(RpcError.RPC_TIMEOUT, "The log has lost the entry with index=" + logIndex);
        }
        long throughOpId =
                Math.min(point.throughOpId(), entries.get((int) logIndex).head().lastOpId());
        return operationsByBucket.get(bucket).stream()
                .filter(operation -> operation.opId() > afterOpId && operation.opId() <= throughOpId)
                .toList();
    }

    /** A model row is only a version number, and a client requires a JSON object. */
    private static Operation encodeRow(Operation operation) {
        return operation.kind() != Operation.Kind.PUT
                ? operation
                : new Operation(
                        operation.bucket(),
                        operation.opId(),
                        operation.kind(),
                        operation.checksum(),
                        operation.rowKey(),
                        Bytes.fromUtf8("{\"content\":" + operation.data().toUtf8() + "}"));
    }
}
