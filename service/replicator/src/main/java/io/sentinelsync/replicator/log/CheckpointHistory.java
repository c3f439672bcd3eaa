package io.sentinelsync.replicator.log;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.stream.CheckpointRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Reads a stream shard's checkpoint records through the last entry that the feeds have received. That entry can be ahead of
 * the index, so the latest records are also kept in memory. Thread-safe.
 */
public final class CheckpointHistory {
    /** The first page of a read of the head then needs no cursor on the index. */
    private static final int APPLIED_RECORD_COUNT = 256;

    private final IndexReader index;

    /** By ID, all records from the lowest one here. The index has every earlier one. */
    @GuardedBy("this")
    private final NavigableMap<Long, CheckpointRecord> recentRecords = new TreeMap<>();

    /** The highest {@link StoredCheckpoints.Bounds#minId} of an entry since the last {@link #reset}. */
    @GuardedBy("this")
    private long minId;

    public CheckpointHistory(IndexReader index) {
        this.index = index;
    }

    /** Adds the records of an accepted entry. Call it before the head includes the entry. */
    public synchronized void addEntry(LogEntry entry) {
        entry.listCheckpoints().forEach(record -> recentRecords.put(record.id(), record));
        StoredCheckpoints.Bounds bounds = StoredCheckpoints.findBounds(entry.indexChanges());
        minId = bounds == null ? minId : bounds.minId();
    }

    /** Reports that the index has the records through {@code checkpointId}. */
    public synchronized void markApplied(long checkpointId) {
        while (recentRecords.size() > APPLIED_RECORD_COUNT && recentRecords.firstKey() <= checkpointId) {
            recentRecords.pollFirstEntry();
        }
    }

    /** Discards the entries that the index lacks. */
    public synchronized void reset() {
        recentRecords.clear();
        minId = 0;
    }

    /** Returns up to {@code maxCount} consecutive records with an ID up to {@code maxId}, newest first. Can block. */
    public List<CheckpointRecord> readRecords(long maxId, int maxCount) {
        long validId = StoredCheckpoints.Bounds.readFrom(index).minId();
        List<CheckpointRecord> records = new ArrayList<>();
        long maxStoredId;
        synchronized (this) {
            validId = Math.max(validId, minId);
            recentRecords.tailMap(validId, true).descendingMap().values().stream()
                    .dropWhile(record -> record.id() > maxId)
                    .limit(maxCount)
                    .forEach(records::add);
            maxStoredId = recentRecords.isEmpty() ? maxId : Math.min(maxId, recentRecords.firstKey() - 1);
        }
        List<CheckpointRecord> stored =
                StoredCheckpoints.readRecords(index, maxStoredId, validId, maxCount - records.size());
        if (!stored.isEmpty()) {
            // The leader can have raised the bound and purged some records since the first read, which leaves holes.
            long latestMinId = StoredCheckpoints.Bounds.readFrom(index).minId();
            stored.stream().filter(record -> record.id() >= latestMinId).forEach(records::add);
        }
        return records;
    }
}
