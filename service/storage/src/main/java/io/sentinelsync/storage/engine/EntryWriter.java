package io.sentinelsync.storage.engine;

import com.google.common.collect.Maps;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rocksdb.RocksBatch;
import io.sentinelsync.stream.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Adds the operations of one feed entry to a batch, without reading the database. */
final class EntryWriter {
    /** From this size, which only a snapshot or a backlog reaches, a second thread builds the tails. */
    private static final int MIN_PARALLEL_OPERATION_COUNT = 1024;

    /** The entries that are appended to one bucket. */
    private static final class Tail {
        final BucketKeys keys;
        final BinaryWriter records = new BinaryWriter(IndexEntry.ENCODED_BYTES);
        long firstOpId;
        int entryCount;

        Tail(String bucket) {
            keys = new BucketKeys(bucket);
        }
    }

    private final RocksBatch batch;
    private final PartitionState partitions;
    private final EngineLimits limits;
    private final boolean sharesRows;

    EntryWriter(RocksBatch batch, PartitionState partitions, EngineLimits limits, boolean sharesRows) {
        this.sharesRows = sharesRows;
        this.batch = batch;
        this.partitions = partitions;
        this.limits = limits;
    }

    /** Returns the buckets whose tail length the caller should check. */
    List<BucketKeys> writeOperations(List<Operation> operations, PackLog packLog, HeadWriteTracker headWrites) {
        CompletableFuture<List<Tail>> tails = operations.size() < MIN_PARALLEL_OPERATION_COUNT
                ? CompletableFuture.completedFuture(buildTails(operations))
                : CompletableFuture.supplyAsync(() -> buildTails(operations));
        writePayloads(operations, packLog);
        List<BucketKeys> bucketsToCheck = new ArrayList<>();
        for (Tail tail : tails.join()) {
            if (!partitions.isComplete(tail.keys.getPartition())) {
                StagedTails.stageRecords(batch, tail.keys, tail.firstOpId, tail.records.toArray());
                continue;
            }
            batch.merge(Families.HEADS, tail.keys.getHeadKey(), tail.records.toArray());
            if (headWrites.recordAppend(tail.keys, tail.entryCount)) {
                bucketsToCheck.add(tail.keys);
            }
        }
        return bucketsToCheck;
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
            Tail tail = tails.computeIfAbsent(operation.bucket(), Tail::new);
            if (partitions.acceptsOperation(tail.keys.getPartition(), operation.opId())) {
                BucketHead.writeTailRecord(IndexEntry.fromOperation(operation), tail.records);
                if (tail.entryCount++ == 0) {
                    tail.firstOpId = operation.opId();
                }
            }
        }
        return tails.values().stream()
                .filter(tail -> tail.entryCount > 0)
                .sorted(Comparator.comparing(tail -> tail.keys.getHeadKey(), Arrays::compareUnsigned))
                .toList();
    }
}
