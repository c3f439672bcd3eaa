package io.sentinelsync.replicator.log;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.stream.CheckpointRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link CheckpointRecord}s in the index of a stream shard. An entry adds them as index changes, so they commit with
 * its operations (I3). The log of a stream with one shard has none.
 */
public final class StoredCheckpoints {
    private static final int FORMAT_VERSION = 1;

    /**
     * Separates the valid records from the deleted ones. One change of it deletes any number of records atomically.
     *
     * @param minId the records with a lower ID count as deleted
     * @param purgedId the index has no record with a lower ID. The leader removes those up to {@code minId} in batches
     */
    public record Bounds(long minId, long purgedId) {
        public static Bounds readFrom(IndexReader index) {
            Bytes stored = index.readValue(IndexKeys.CHECKPOINT_BOUNDS);
            return stored == null ? new Bounds(0, 0) : decode(stored);
        }

        public IndexChange toIndexChange() {
            BinaryWriter writer = new BinaryWriter().writeByte(FORMAT_VERSION);
            return new IndexChange(
                    IndexKeys.CHECKPOINT_BOUNDS,
                    writer.writeVarLong(minId).writeVarLong(purgedId).toBytes());
        }

        private static Bounds decode(Bytes stored) {
            BinaryReader reader = new BinaryReader(stored).checkVersion("checkpoint bounds", FORMAT_VERSION);
            return new Bounds(reader.readVarLong(), reader.readVarLong());
        }
    }

    private StoredCheckpoints() {}

    public static IndexChange toIndexChange(CheckpointRecord record) {
        BinaryWriter writer = new BinaryWriter().writeByte(FORMAT_VERSION);
        record.writeTo(writer);
        return new IndexChange(IndexKeys.encodeCheckpointKey(record.id()), writer.toBytes());
    }

    /** Returns up to {@code maxCount} records from {@code maxId} down to {@code minId}, inclusive, whatever the bounds are. */
    public static List<CheckpointRecord> readRecords(IndexReader index, long maxId, long minId, int maxCount) {
        if (maxId < Math.max(1, minId) || maxCount <= 0) {
            return List.of();
        }
        Bytes end = IndexKeys.encodeCheckpointKey(Math.max(0, minId - 1));
        return index.readRange(IndexKeys.encodeCheckpointKey(maxId), end, maxCount).values().stream()
                .map(StoredCheckpoints::decodeRecord)
                .toList();
    }

    /** Returns the records that {@code sortedChanges} add, in ascending ID order. */
    static List<CheckpointRecord> listRecords(List<IndexChange> sortedChanges) {
        List<CheckpointRecord> records = List.of();
        for (IndexChange change : sortedChanges) {
            Bytes value = change.value();
            if (!IndexKeys.isStateKey(change.key())) {
                break;
            } else if (value != null && IndexKeys.isCheckpointKey(change.key())) {
                records = records.isEmpty() ? new ArrayList<>() : records;
                records.add(0, decodeRecord(value));
            }
        }
        return records;
    }

    /** Returns the bounds that {@code sortedChanges} set, if any. */
    static @Nullable Bounds findBounds(List<IndexChange> sortedChanges) {
        for (IndexChange change : sortedChanges) {
            Bytes value = change.value();
            if (!IndexKeys.isStateKey(change.key())) {
                break;
            } else if (value != null && change.key().equals(IndexKeys.CHECKPOINT_BOUNDS)) {
                return Bounds.decode(value);
            }
        }
        return null;
    }

    private static CheckpointRecord decodeRecord(Bytes stored) {
        return CheckpointRecord.readFrom(new BinaryReader(stored).checkVersion("checkpoint record", FORMAT_VERSION));
    }
}
