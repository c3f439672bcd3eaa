package io.sentinelsync.storage.engine;

import com.google.common.primitives.Shorts;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rocksdb.RocksCursor;
import io.sentinelsync.rocksdb.RocksFamily;
import io.sentinelsync.rocksdb.RocksReader;
import java.util.Arrays;

/** The database keys of one bucket. */
final class BucketKeys {
    private final String bucket;
    private final int partition;
    private final int nameHash;
    private final byte[] headKey;

    BucketKeys(String bucket) {
        Bytes name = Bytes.fromUtf8(bucket);
        this.bucket = bucket;
        partition = Buckets.getPartition(bucket);
        nameHash = (int) (name.computeHash() >>> Integer.SIZE);
        headKey = createKeyWriter(partition, name.length() + 1).writeBytes(name).toArray();
    }

    /** {@code key} is that of a head, a segment or a history chunk. */
    static BucketKeys fromKey(byte[] key) {
        return new BucketKeys(new BinaryReader(Bytes.wrap(key, Short.BYTES, key.length - Short.BYTES)).readString());
    }

    /** Returns the lowest key of {@code partition}, which is also the exclusive upper bound of the preceding one. */
    static byte[] getPartitionKey(int partition) {
        return createKeyWriter(partition, 0).toArray();
    }

    static int readPartition(byte[] key) {
        return Shorts.fromByteArray(key);
    }

    String getBucket() {
        return bucket;
    }

    int getPartition() {
        return partition;
    }

    int getNameHash() {
        return nameHash;
    }

    byte[] getHeadKey() {
        return headKey;
    }

    /** Returns the key of the segment or history chunk that covers IDs up to {@code throughOpId}. */
    byte[] getChunkKey(long throughOpId) {
        return new BinaryWriter(headKey.length + Long.BYTES)
                .writeRaw(Bytes.wrap(headKey))
                .writeLong(throughOpId)
                .toArray();
    }

    /** Returns whether {@code key}, of a segment or history chunk, belongs to this bucket. */
    boolean ownsChunkKey(byte[] key) {
        return Arrays.equals(headKey, 0, headKey.length, key, 0, key.length - Long.BYTES);
    }

    /** Operation IDs are unique in a stream. The name hash only keeps a bucket's payloads adjacent, and may collide. */
    byte[] getPayloadKey(long opId) {
        return createKeyWriter(partition, Integer.BYTES + Long.BYTES)
                .writeInt(nameHash)
                .writeLong(opId)
                .toArray();
    }

    /** Opens a cursor over the segments or history chunks that can contain an ID above {@code afterOpId}. */
    RocksCursor openChunkCursor(RocksReader reader, RocksFamily family, long afterOpId) {
        return reader.openCursor(family, getChunkKey(afterOpId + 1), getChunkKey(Long.MAX_VALUE));
    }

    private static BinaryWriter createKeyWriter(int partition, int suffixBytes) {
        return new BinaryWriter(Short.BYTES + suffixBytes)
                .writeByte(partition >>> Byte.SIZE)
                .writeByte(partition);
    }
}
