package io.sentinelsync.storage.engine;

import com.google.common.collect.Maps;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rocksdb.RocksBatch;
import io.sentinelsync.stream.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Adds the operations of one feed entry to a batch, without reading the database. */
final class EntryWriter {
    /** From this size, which only a snapshot or a backlog reaches, a second thread builds the tails. */
    private static final int MIN_PARALLEL_OPERATION_COUNT = 1024;

    private record Tail(BucketKeys keys, BinaryWriter records) {}

    private final RocksBatch batch;
    private final PartitionState partitions;
    private final EngineLimits limits;
    private final boolean sharesRows;
    private final Map<String, BucketKeys> sampledBuckets = new HashMap<>();

    EntryWriter(RocksBatch batch, PartitionState partitions, EngineLimits limits, boolean sharesRows) {
        this.sharesRows = sharesRows;
        this.batch = batch;
        this.partitions = partitions;
        this.limits = limits;
    }

    /**
     * Returns the buckets whose tail length the caller should check. Sampling bounds tails without a read per operation
     * or a counter per bucket.
     */
    Collection<BucketKeys> writeOperations(List<Operation> operations, PackLog packLog) {
        CompletableFuture<List<Tail>> tails = operations.size() < MIN_PARALLEL_OPERATION_COUNT
                ? CompletableFuture.completedFuture(buildTails(operations))
                : CompletableFuture.supplyAsync(() -> buildTails(operations));
        writePayloads(operations, packLog);
        for (Tail tail : tails.join()) {
            batch.merge(Families.HEADS, tail.keys().getHeadKey(), tail.records().toArray());
        }
        return sampledBuckets.values();
    }

    private void writePayloads(List<Operation> operations, PackLog packLog) {
        List<PackedPayload> packedPayloads = new ArrayList<>();
        List<Operation> sameRowPuts = new ArrayList<>();
        for (Operation operation : operations) {
            int partition = Buckets.getPartition(operation.bucket());
            long opId = operation.opId();
            if (operation.kind() != Operation.Kind.PUT || !partitions.acceptsOperation(partition, opId)) {
                continue;
            }
            if (partitions.isPacked(partition, opId)) {
                packedPayloads.add(new PackedPayload(opId, partition, operation.rowKey(), operation.data()));
                continue;
            }
            if (!sameRowPuts.isEmpty() && !(sharesRows && haveSameRow(sameRowPuts.get(0), operation))) {
                writeUnpackedRow(sameRowPuts);
                sameRowPuts.clear();
            }
            sameRowPuts.add(operation);
        }
        if (!sameRowPuts.isEmpty()) {
            writeUnpackedRow(sameRowPuts);
        }
        packLog.appendPayloads(batch, packedPayloads, sharesRows);
    }

    private static boolean haveSameRow(Operation first, Operation second) {
        return first.rowKey().equals(second.rowKey()) && first.data().equals(second.data());
    }

    /** Writes the payloads of {@code puts}, which have the same row. */
    private void writeUnpackedRow(List<Operation> puts) {
        byte[] row = PayloadReader.encodeUnpacked(puts.get(0));
        Bytes id = SharedRows.isWorthSharing(puts.size(), row.length, limits) ? SharedRows.computeId(row) : null;
        if (id != null) {
            batch.put(Families.PAYLOADS, SharedRows.getRowKey(id), row);
        }
        for (Operation put : puts) {
            byte[] payloadKey = new BucketKeys(put.bucket()).getPayloadKey(put.opId());
            if (id == null) {
                batch.put(Families.PAYLOADS, payloadKey, row);
            } else {
                SharedRows.writeReference(id, payloadKey, (key, value) -> batch.put(Families.PAYLOADS, key, value));
            }
        }
    }

    /** Returns the tails in key order, in which RocksDB inserts them faster. */
    private List<Tail> buildTails(List<Operation> operations) {
        Map<String, Tail> tails = Maps.newHashMapWithExpectedSize(operations.size());
        for (Operation operation : operations) {
            Tail tail = tails.computeIfAbsent(
                    operation.bucket(),
                    bucket -> new Tail(new BucketKeys(bucket), new BinaryWriter(IndexEntry.ENCODED_BYTES)));
            int partition = tail.keys().getPartition();
            if (partitions.acceptsOperation(partition, operation.opId())) {
                BucketHead.writeTailRecord(IndexEntry.fromOperation(operation), tail.records());
                if (new SplittableRandom(operation.opId()).nextInt(limits.tailEntryCount()) == 0
                        && partitions.isComplete(partition)) {
                    sampledBuckets.put(operation.bucket(), tail.keys());
                }
            }
        }
        return tails.values().stream()
                .filter(tail -> tail.records().size() > 0)
                .sorted(Comparator.comparing(tail -> tail.keys().getHeadKey(), Arrays::compareUnsigned))
                .toList();
    }
}
