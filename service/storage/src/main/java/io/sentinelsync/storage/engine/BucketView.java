package io.sentinelsync.storage.engine;

import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rocksdb.RocksCursor;
import io.sentinelsync.rocksdb.RocksError;
import io.sentinelsync.rocksdb.RocksReader;
import io.sentinelsync.storage.BucketSummary;
import io.sentinelsync.storage.StorageError;
import java.util.List;
import java.util.function.Predicate;

/** One bucket in a database view, limited to the operations up to {@code throughOpId}. */
record BucketView(RocksReader reader, BucketKeys keys, BucketHead head, long throughOpId) {
    /**
     * A bucket up to this size usually has one segment, which ends at its last sealed operation. A point read finds it through the Bloom
     * filters, whereas a seek loads a block of every sorted run.
     */
    private static final int MAX_POINT_READ_ENTRY_COUNT = 64;

    BucketView {
        if (throughOpId < head.compactedOpId) {
            throw new ServiceException(
                    StorageError.READ_POINT_COMPACTED,
                    "A bucket of partition=%d is compacted through opId=%d, above throughOpId=%d. Read at a newer checkpoint."
                            .formatted(keys.getPartition(), head.compactedOpId, throughOpId));
        }
        if (head.sweptSpan.isDividedBy(throughOpId)) {
            throw new ServiceException(
                    StorageError.READ_POINT_COMPACTED,
                    "A bucket of partition=%d is compacted in %s, around throughOpId=%d. Read at a newer checkpoint."
                            .formatted(keys.getPartition(), head.sweptSpan, throughOpId));
        }
    }

    static BucketView open(RocksReader reader, BucketKeys keys, long throughOpId) {
        return new BucketView(reader, keys, BucketHead.readFrom(reader, keys), throughOpId);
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
                throw new ServiceException(
                        RocksError.DATABASE_CORRUPTED,
                        "The history chunk of opId=%d is missing in partition=%d."
                                .formatted(opId, keys.getPartition()));
            }
            return position;
        }
    }

    /** Passes the entries above {@code afterOpId} to {@code visitor} in ID order, until it returns false. */
    void visitEntries(long afterOpId, Predicate<IndexEntry> visitor) {
        if (afterOpId >= head.sealed.opId() || visitSegments(afterOpId, visitor)) {
            visitEntryList(head.tail, afterOpId, visitor);
        }
    }

    /** Returns whether the visit must continue with the tail. */
    private boolean visitSegments(long afterOpId, Predicate<IndexEntry> visitor) {
        if (head.stored.count() <= MAX_POINT_READ_ENTRY_COUNT) {
            byte[] value = reader.get(Families.SEGMENTS, keys.getChunkKey(head.sealed.opId()));
            List<IndexEntry> lastSegment = value == null ? List.of() : IndexEntry.decodeSegment(value);
            if (lastSegment.size() == head.stored.count()) {
                return visitEntryList(lastSegment, afterOpId, visitor);
            }
        }
        try (RocksCursor cursor = keys.openChunkCursor(reader, Families.SEGMENTS, afterOpId)) {
            for (; cursor.isValid(); cursor.next()) {
                if (!visitEntryList(IndexEntry.decodeSegment(cursor.getValue()), afterOpId, visitor)) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean visitEntryList(List<IndexEntry> entries, long afterOpId, Predicate<IndexEntry> visitor) {
        for (IndexEntry entry : entries) {
            if (entry.opId() > throughOpId || (entry.opId() > afterOpId && !visitor.test(entry))) {
                return false;
            }
        }
        return true;
    }
}
