package io.sentinelsync.storage.engine;

import io.sentinelsync.cluster.rocks.RocksBatch;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Operation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Adds the operations of one feed entry to a batch, without reading the database. */
final class EntryWriter {
    private record Tail(BucketKeys keys, BinaryWriter records) {}

    private final RocksBatch batch;
    private final PartitionState partitions;
    private final int sampleInterval;
    private final Map<String, Tail> tails = new HashMap<>();
    private final Map<String, BucketKeys> sampledBuckets = new HashMap<>();
    private final List<PackedPayload> packedPayloads = new ArrayList<>();

    EntryWriter(RocksBatch batch, PartitionState partitions, EngineLimits limits) {
        this.batch = batch;
        this.partitions = partitions;
        sampleInterval = limits.tailEntryCount();
    }

    void addOperation(Operation operation) {
        Tail tail = tails.computeIfAbsent(
                operation.bucket(),
                bucket -> new Tail(new BucketKeys(bucket), new BinaryWriter(IndexEntry.ENCODED_BYTES)));
        int partition = tail.keys().getPartition();
        long opId = operation.opId();
        if (!partitions.acceptsOperation(partition, opId)) {
            return;
        }
        IndexEntry entry = IndexEntry.fromOperation(operation);
        BucketHead.writeTailRecord(entry, tail.records());
        if (!entry.isRemove() && partitions.isPacked(partition, opId)) {
            packedPayloads.add(new PackedPayload(opId, partition, operation.rowKey(), operation.data()));
        } else if (!entry.isRemove()) {
            batch.put(Families.PAYLOADS, tail.keys().getPayloadKey(opId), PayloadReader.encodeUnpacked(operation));
        }
        if (new SplittableRandom(opId).nextInt(sampleInterval) == 0 && partitions.isComplete(partition)) {
            sampledBuckets.put(operation.bucket(), tail.keys());
        }
    }

    /**
     * Returns the buckets whose tail length the caller should check. Sampling bounds tails without a read per operation
     * or a counter per bucket.
     */
    Collection<BucketKeys> finishEntry(PackLog packLog) {
        packLog.appendPayloads(batch, packedPayloads);
        for (Tail tail : tails.values()) {
            if (tail.records().size() > 0) {
                batch.merge(
                        Families.HEADS, tail.keys().getHeadKey(), tail.records().toArray());
            }
        }
        return sampledBuckets.values();
    }
}
