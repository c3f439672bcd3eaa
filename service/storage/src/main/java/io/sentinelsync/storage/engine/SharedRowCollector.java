package io.sentinelsync.storage.engine;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.rocksdb.RocksBatch;
import io.sentinelsync.rocksdb.RocksCursor;
import io.sentinelsync.rocksdb.RocksStore;
import java.util.BitSet;

/**
 * Deletes the {@link SharedRows} that no payload refers to, by passes over their backlinks. Sweeps and dropped partitions
 * therefore need no reference counts. Not thread-safe; use one instance per store.
 */
public final class SharedRowCollector {
    private static final int MIN_ROW_BUDGET = 50;

    /** A row has at least 100 bytes of backlinks, so a pass takes at most a thousand calls. */
    private static final int BACKLINK_BYTES_PER_EXAMINED_ROW = 100_000;

    private final BucketStore store;
    private final RocksStore database;
    private byte[] nextKey = SharedRows.BACKLINKS_START;

    public SharedRowCollector(BucketStore store) {
        this.store = store;
        database = store.getDatabase();
    }

    /** Examines some rows, and returns whether the current pass has more. */
    public boolean collectRows() {
        long backlinkBytes =
                database.estimateRangeBytes(Families.PAYLOADS, SharedRows.BACKLINKS_START, SharedRows.BACKLINKS_END);
        long rowBudget = MIN_ROW_BUDGET + backlinkBytes / BACKLINK_BYTES_PER_EXAMINED_ROW;
        try (RocksCursor cursor = database.openCursor(Families.PAYLOADS, nextKey, SharedRows.BACKLINKS_END)) {
            for (long count = 0; count < rowBudget && cursor.isValid(); count++) {
                Bytes id = SharedRows.getBacklinkId(cursor.getKey());
                boolean hasMore = !isReferenced(cursor.getKey(), new BitSet());
                while (hasMore) {
                    hasMore = store.updatePackLog((log, batch) -> deleteUnusedRecords(id, batch));
                }
                cursor.seek(SharedRows.getBacklinksEnd(id));
            }
            nextKey = cursor.isValid() ? cursor.getKey() : SharedRows.BACKLINKS_START;
            return cursor.isValid();
        }
    }

    /**
     * Deletes the backlinks that precede the first used one, and with the last backlink the row. Returns whether it stopped
     * at a transaction's limit. The caller holds the write lock, so that no write adds a reference meanwhile.
     */
    private boolean deleteUnusedRecords(Bytes id, RocksBatch batch) {
        BitSet importing = store.getPartitions().getImporting();
        try (RocksCursor cursor = database.openCursor(
                Families.PAYLOADS, SharedRows.getBacklinksStart(id), SharedRows.getBacklinksEnd(id))) {
            for (int count = 0; cursor.isValid(); count++, cursor.next()) {
                if (count == store.getLimits().pageEntryCount()) {
                    return true;
                }
                if (isReferenced(cursor.getKey(), importing)) {
                    return false;
                }
                batch.delete(Families.PAYLOADS, cursor.getKey());
            }
        }
        batch.delete(Families.PAYLOADS, SharedRows.getRowKey(id));
        return false;
    }

    /** The payloads of an {@code importing} partition can become visible later than their backlinks. */
    private boolean isReferenced(byte[] backlinkKey, BitSet importing) {
        byte[] payloadKey = SharedRows.getBacklinkTarget(backlinkKey);
        if (importing.get(BucketKeys.readPartition(payloadKey))) {
            return true;
        }
        byte[] value = database.get(Families.PAYLOADS, payloadKey);
        return value != null && SharedRows.findReferencedId(value) != null;
    }
}
