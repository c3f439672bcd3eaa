package io.sentinelsync.storage.engine;

import io.sentinelsync.cluster.rocks.RocksCursor;
import io.sentinelsync.cluster.rocks.RocksError;
import io.sentinelsync.cluster.rocks.RocksReader;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Operation;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.storage.BucketSummary;
import io.sentinelsync.storage.StorageError;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One bucket in a database snapshot, limited to the operations up to {@code throughOpId}. */
record BucketView(RocksReader reader, BucketKeys keys, BucketHead head, long throughOpId) {
    BucketView {
        if (throughOpId < head.compactedOpId) {
            throw new ServiceException(
                    StorageError.READ_POINT_COMPACTED,
                    "A bucket of partition=%d is compacted through opId=%d, above throughOpId=%d. Read at a newer checkpoint."
                            .formatted(keys.getPartition(), head.compactedOpId, throughOpId));
        }
    }

    static BucketView open(RocksReader reader, BucketKeys keys, long throughOpId) {
        return new BucketView(
                reader, keys, BucketHead.decode(reader.get(Families.HEADS, keys.getHeadKey())), throughOpId);
    }

    BucketSummary readSummary() {
        BucketPosition last = findPosition(throughOpId);
        long count = head.stored.count() + head.getTailThrough(throughOpId).size();
        return last.opId() == 0 ? BucketSummary.EMPTY : new BucketSummary(last.checksum(), count, last.opId());
    }

    /** Returns the last operation with an ID up to {@code opId}, which must not be below the bucket's floor. */
    BucketPosition findPosition(long opId) {
        if (opId >= head.sealed.opId()) {
            List<IndexEntry> entries = head.getTailThrough(opId);
            return entries.isEmpty()
                    ? head.sealed
                    : entries.get(entries.size() - 1).getPosition();
        }
        try (RocksCursor cursor = keys.openChunkCursor(reader, Families.HISTORY, opId)) {
            BucketPosition position =
                    cursor.isValid() ? HistoryChunk.decode(cursor.getValue()).findPosition(opId) : head.sealed;
            if (position.opId() > opId) {
                throw createMissingRecordError("history chunk", opId);
            }
            return position;
        }
    }

    /** Passes the entries above {@code afterOpId} to {@code visitor} in ID order, until it returns false. */
    void visitEntries(long afterOpId, Predicate<IndexEntry> visitor) {
        if (afterOpId < head.sealed.opId()) {
            try (RocksCursor cursor = keys.openChunkCursor(reader, Families.SEGMENTS, afterOpId)) {
                for (; cursor.isValid(); cursor.next()) {
                    if (!visitEntryList(IndexEntry.decodeSegment(cursor.getValue()), afterOpId, visitor)) {
                        return;
                    }
                }
            }
        }
        visitEntryList(head.tail, afterOpId, visitor);
    }

    /** Returns the operation of each of {@code entries}, with its payload, in a mutable list. */
    List<Operation> readOperations(List<IndexEntry> entries) {
        List<byte[]> payloadKeys = entries.stream()
                .filter(entry -> !entry.isRemove())
                .map(entry -> keys.getPayloadKey(entry.opId()))
                .toList();
        Iterator<byte @Nullable []> payloads =
                reader.getAll(Families.PAYLOADS, payloadKeys).iterator();
        List<Operation> operations = new ArrayList<>(entries.size() + 1);
        for (IndexEntry entry : entries) {
            if (entry.isRemove()) {
                operations.add(new Operation(
                        keys.getBucket(),
                        entry.opId(),
                        Operation.Kind.REMOVE,
                        entry.checksum(),
                        entry.removedRowKey(),
                        Bytes.EMPTY));
                continue;
            }
            byte[] payload = payloads.next();
            if (payload == null) {
                throw createMissingRecordError("payload", entry.opId());
            }
            var fields = new BinaryReader(Bytes.wrap(payload));
            operations.add(new Operation(
                    keys.getBucket(),
                    entry.opId(),
                    Operation.Kind.PUT,
                    entry.checksum(),
                    fields.readBytes(),
                    fields.readRemaining()));
        }
        return operations;
    }

    static byte[] encodePayload(Operation put) {
        return new BinaryWriter(1 + put.rowKey().length() + put.data().length())
                .writeBytes(put.rowKey())
                .writeRaw(put.data())
                .toArray();
    }

    private boolean visitEntryList(List<IndexEntry> entries, long afterOpId, Predicate<IndexEntry> visitor) {
        for (IndexEntry entry : entries) {
            if (entry.opId() > throughOpId || (entry.opId() > afterOpId && !visitor.test(entry))) {
                return false;
            }
        }
        return true;
    }

    private ServiceException createMissingRecordError(String recordType, long opId) {
        return new ServiceException(
                RocksError.DATABASE_CORRUPTED,
                "The %s of opId=%d is missing in partition=%d.".formatted(recordType, opId, keys.getPartition()));
    }
}
