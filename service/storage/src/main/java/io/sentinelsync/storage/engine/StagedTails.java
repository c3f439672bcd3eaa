package io.sentinelsync.storage.engine;

import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rocksdb.RocksBatch;
import io.sentinelsync.rocksdb.RocksCursor;
import io.sentinelsync.rocksdb.RocksReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The tail records that the feed delivers for one partition during its import. A tail cannot be sealed before the
 * bucket's imported head has arrived, so the records wait in keys of their own, and are then moved into the heads in
 * steps of bounded size.
 *
 * <p>The keys are in the partition's range of {@link Families#HISTORY}, under the empty bucket name and in ID order. An
 * aborted import deletes them with the partition, and a complete partition has none. Not thread-safe.
 */
final class StagedTails {
    private static final int STEP_BYTES = 256 << 10;
    private static final int PREFIX_BYTES = Short.BYTES + 1;

    private final byte[] endKey;
    private byte[] nextKey;
    private boolean isExhausted;

    StagedTails(int partition) {
        nextKey = createKeyWriter(partition, 0).toArray();
        endKey = createKeyWriter(partition, Long.MAX_VALUE).toArray();
    }

    /** {@code firstOpId} is the ID of the first of {@code records}. */
    static void stageRecords(RocksBatch batch, BucketKeys keys, long firstOpId, byte[] records) {
        byte[] key = createKeyWriter(keys.getPartition(), firstOpId)
                .writeRaw(Bytes.wrap(keys.getHeadKey()))
                .toArray();
        batch.put(Families.HISTORY, key, records);
    }

    /** Returns whether the last call of {@link #moveRecords} reached the last staged record. */
    boolean isExhausted() {
        return isExhausted;
    }

    /** Moves the next records into their heads, and returns the buckets whose tail length the caller should check. */
    List<BucketKeys> moveRecords(RocksReader reader, RocksBatch batch, HeadWriteTracker headWrites) {
        List<BucketKeys> bucketsToCheck = new ArrayList<>();
        try (RocksCursor cursor = reader.openCursor(Families.HISTORY, nextKey, endKey)) {
            for (int movedBytes = 0; movedBytes < STEP_BYTES && cursor.isValid(); cursor.next()) {
                byte[] key = cursor.getKey();
                byte[] records = cursor.getValue();
                BucketKeys keys = BucketKeys.fromKey(Arrays.copyOfRange(key, PREFIX_BYTES + Long.BYTES, key.length));
                batch.merge(Families.HEADS, keys.getHeadKey(), records);
                batch.delete(Families.HISTORY, key);
                if (headWrites.recordAppend(keys, 1 + records.length / IndexEntry.ENCODED_BYTES)) {
                    bucketsToCheck.add(keys);
                }
                movedBytes += key.length + records.length;
                nextKey = key;
            }
            isExhausted = !cursor.isValid();
        }
        return bucketsToCheck;
    }

    private static BinaryWriter createKeyWriter(int partition, long opId) {
        return new BinaryWriter()
                .writeRaw(Bytes.wrap(BucketKeys.getPartitionKey(partition)))
                .writeBytes(Bytes.EMPTY)
                .writeLong(opId);
    }
}
