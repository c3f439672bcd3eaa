package io.sentinelsync.storage.engine;

import com.google.common.collect.Lists;
import io.sentinelsync.rocksdb.RocksBatch;
import io.sentinelsync.rocksdb.RocksCursor;
import io.sentinelsync.rocksdb.RocksReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One atomic rewrite of a bucket's head and index. The caller holds the store's write lock. */
final class BucketTransaction {
    private final RocksReader reader;
    private final RocksBatch batch;
    private final BucketKeys keys;
    private final EngineLimits limits;
    private final PartitionState partitions;
    private final BucketHead head;
    private final @Nullable RocksCursor scanCursor;
    private final List<PackLog.DeletedPayload> deletedPayloads = new ArrayList<>();

    /** The bucket must be unchanged since {@code scanned}, whose head the transaction modifies. Null reads the bucket instead. */
    BucketTransaction(
            RocksReader reader,
            RocksBatch batch,
            BucketKeys keys,
            @Nullable ScannedBucket scanned,
            PartitionState partitions,
            EngineLimits limits) {
        this.partitions = partitions;
        this.reader = reader;
        this.batch = batch;
        this.keys = keys;
        this.limits = limits;
        head = scanned == null ? BucketHead.readFrom(reader, keys) : scanned.head();
        scanCursor = scanned == null ? null : scanned.segmentCursor();
    }

    BucketHead getHead() {
        return head;
    }

    /** Moves the tail entries up to {@code throughOpId} into segments and history chunks. */
    void sealTail(long throughOpId) {
        writeSegments(moveTailToHistory(throughOpId));
    }

    /** Seals the whole tail if it is long, and returns whether it was. */
    boolean sealLongTail() {
        boolean isLong = CompactionPolicy.hasLongTail(head, limits);
        if (isLong) {
            sealTail(Long.MAX_VALUE);
        }
        return isLong;
    }

    /** Seals and sweeps through {@code horizonOpId} with the whole index in memory. */
    void sweepAllSegments(long horizonOpId) {
        List<IndexEntry> entries = new ArrayList<>();
        readSegments(0, Integer.MAX_VALUE, entries).forEach(key -> batch.delete(Families.SEGMENTS, key));
        entries.addAll(moveTailToHistory(horizonOpId));
        var sweep = new Sweep(head, horizonOpId);
        entries.forEach(sweep::addEntry);
        sweep.markStarted(head);
        deleteObsoleteEntries(entries, sweep::isObsolete);
        writeSegments(entries);
        sweep.markFinished(head);
    }

    /** Deletes the obsolete entries of some segments above {@code afterOpId}, and returns the ID through which it did. */
    long sweepNextSegments(Predicate<IndexEntry> isObsolete, long afterOpId) {
        List<IndexEntry> entries = new ArrayList<>();
        List<byte[]> segmentKeys = readSegments(afterOpId, limits.pageEntryCount(), entries);
        if (entries.isEmpty()) {
            return head.sealed.opId();
        }
        long lastOpId = entries.get(entries.size() - 1).opId();
        if (deleteObsoleteEntries(entries, isObsolete)) {
            segmentKeys.forEach(key -> batch.delete(Families.SEGMENTS, key));
            writeSegments(entries);
        }
        return lastOpId;
    }

    /** Deletes some committed history chunks that end at or below {@code floorOpId}; returns whether more remain. */
    boolean expireHistory(long floorOpId) {
        // A download of swept segments still needs the REMOVEs above sweptOpId.
        long throughOpId = Math.min(floorOpId, head.sweptOpId);
        try (RocksCursor cursor = keys.openChunkCursor(reader, Families.HISTORY, head.floorOpId)) {
            for (int chunkCount = 0; cursor.isValid(); cursor.next(), chunkCount++) {
                byte[] key = cursor.getKey();
                head.oldestChunkOpId = ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
                if (head.oldestChunkOpId > throughOpId || chunkCount == limits.pageEntryCount()) {
                    return head.oldestChunkOpId <= throughOpId;
                }
                batch.delete(Families.HISTORY, key);
                head.floorOpId = head.oldestChunkOpId;
            }
        }
        head.oldestChunkOpId = 0;
        return false;
    }

    void commit(PackLog packLog) {
        packLog.journalDeletions(batch, deletedPayloads);
        batch.put(Families.HEADS, keys.getHeadKey(), head.encode());
        batch.commit();
    }

    private List<IndexEntry> moveTailToHistory(long throughOpId) {
        List<IndexEntry> tailPrefix = head.getTailThrough(throughOpId);
        List<IndexEntry> entries = List.copyOf(tailPrefix);
        tailPrefix.clear();
        for (List<IndexEntry> chunk : Lists.partition(entries, limits.segmentEntryCount())) {
            BucketPosition end = chunk.get(chunk.size() - 1).getPosition();
            batch.put(Families.HISTORY, keys.getChunkKey(end.opId()), HistoryChunk.encode(head.sealed, chunk));
            head.sealed = end;
            if (head.oldestChunkOpId == 0) {
                head.oldestChunkOpId = end.opId();
            }
        }
        EntryTotals totals = EntryTotals.sumEntries(entries);
        head.stored = head.stored.plus(totals);
        head.unswept = head.unswept.plus(totals);
        return entries;
    }

    /** Adds whole segments to {@code entries} until it has {@code entryCount} elements, and returns their keys. */
    private List<byte[]> readSegments(long afterOpId, int entryCount, List<IndexEntry> entries) {
        if (head.stored.count() == 0) {
            return List.of();
        }
        if (scanCursor != null) {
            scanCursor.seek(keys.getChunkKey(afterOpId + 1));
            return collectSegments(scanCursor, entryCount, entries);
        }
        try (RocksCursor cursor = keys.openChunkCursor(reader, Families.SEGMENTS, afterOpId)) {
            return collectSegments(cursor, entryCount, entries);
        }
    }

    private List<byte[]> collectSegments(RocksCursor cursor, int entryCount, List<IndexEntry> entries) {
        List<byte[]> segmentKeys = new ArrayList<>();
        for (; entries.size() < entryCount && cursor.isValid(); cursor.next()) {
            byte[] key = cursor.getKey();
            if (!keys.ownsChunkKey(key)) {
                break;
            }
            segmentKeys.add(key);
            entries.addAll(IndexEntry.decodeSegment(cursor.getValue()));
        }
        return segmentKeys;
    }

    private void writeSegments(List<IndexEntry> entries) {
        for (List<IndexEntry> segment : Lists.partition(entries, limits.segmentEntryCount())) {
            batch.put(
                    Families.SEGMENTS,
                    keys.getChunkKey(segment.get(segment.size() - 1).opId()),
                    IndexEntry.encodeSegment(segment));
        }
    }

    private boolean deleteObsoleteEntries(List<IndexEntry> entries, Predicate<IndexEntry> isObsolete) {
        return entries.removeIf(entry -> {
            if (!isObsolete.test(entry)) {
                return false;
            }
            if (!entry.isRemove() && partitions.isPacked(keys.getPartition(), entry.opId())) {
                deletedPayloads.add(new PackLog.DeletedPayload(entry.opId(), entry.payloadBytes()));
            } else if (!entry.isRemove()) {
                batch.delete(Families.PAYLOADS, keys.getPayloadKey(entry.opId()));
            }
            var deleted = new EntryTotals(1, entry.payloadBytes());
            head.stored = head.stored.minus(deleted);
            if (entry.opId() > head.compactedOpId) {
                head.unswept = head.unswept.minus(deleted);
            }
            return true;
        });
    }
}
