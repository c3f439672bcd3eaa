package io.sentinelsync.storage.engine;

import com.google.common.hash.Hashing;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The records of {@link Families#PAYLOADS} for a row that several buckets share.
 *
 * <p>The row's ID is a hash of its content, and the row is stored once under that ID. Each payload holds a
 * <em>reference</em> with that ID instead of the row. For each payload there is also a <em>backlink</em>, a record that
 * maps the row's ID to the payload's key. {@link SharedRowCollector} follows the backlinks to find unused rows. Rows
 * and backlinks are in key ranges above all partitions.
 */
final class SharedRows {
    static final byte[] ROWS_START = BucketKeys.getPartitionKey(0x200);
    static final byte[] BACKLINKS_START = BucketKeys.getPartitionKey(0x201);
    static final byte[] BACKLINKS_END = BucketKeys.getPartitionKey(0x202);

    private static final int ID_BYTES = 16;
    private static final int MIN_BUCKET_COUNT = 3;

    /** A row starts with a length, which is never written in this padded form. */
    private static final Bytes REFERENCE_TAG = Bytes.wrap(new byte[] {(byte) 0x80, 0});

    private SharedRows() {}

    /** A download reads a shared row out of sequence, so sharing must save a quarter of a pack. */
    static boolean isWorthSharing(int bucketCount, int rowBytes, EngineLimits limits) {
        return bucketCount >= MIN_BUCKET_COUNT && (bucketCount - 1L) * rowBytes >= limits.packBytes() / 4;
    }

    /** The hash is cryptographic, because a writer who found a collision could read or replace another bucket's row. */
    static Bytes computeId(byte[] row) {
        return Bytes.wrap(Hashing.sha256().hashBytes(row).asBytes(), 0, ID_BYTES);
    }

    /** Returns the ID in the value of a payload, or null if the value is the row itself. */
    static @Nullable Bytes findReferencedId(byte[] value) {
        int tagBytes = REFERENCE_TAG.length();
        return value.length == tagBytes + ID_BYTES && REFERENCE_TAG.equals(Bytes.wrap(value, 0, tagBytes))
                ? Bytes.wrap(value, tagBytes, ID_BYTES)
                : null;
    }

    static void writeReference(Bytes id, byte[] payloadKey, BiConsumer<byte[], byte[]> records) {
        records.accept(
                payloadKey,
                new BinaryWriter().writeRaw(REFERENCE_TAG).writeRaw(id).toArray());
        records.accept(createKey(BACKLINKS_START, id, payloadKey), new byte[0]);
    }

    static byte[] getRowKey(Bytes id) {
        return createKey(ROWS_START, id, new byte[0]);
    }

    static Bytes getBacklinkId(byte[] backlinkKey) {
        return Bytes.wrap(backlinkKey, Short.BYTES, ID_BYTES);
    }

    static byte[] getBacklinkTarget(byte[] backlinkKey) {
        return Arrays.copyOfRange(backlinkKey, Short.BYTES + ID_BYTES, backlinkKey.length);
    }

    static byte[] getBacklinksStart(Bytes id) {
        return createKey(BACKLINKS_START, id, new byte[0]);
    }

    static byte[] getBacklinksEnd(Bytes id) {
        return createKey(BACKLINKS_START, id, ROWS_START);
    }

    private static byte[] createKey(byte[] prefix, Bytes id, byte[] suffix) {
        return new BinaryWriter(prefix.length + ID_BYTES + suffix.length)
                .writeRaw(Bytes.wrap(prefix))
                .writeRaw(id)
                .writeRaw(Bytes.wrap(suffix))
                .toArray();
    }
}
