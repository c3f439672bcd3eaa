package io.sentinelsync.simulation;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rules.BucketRow;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A version of a document.
 *
 * @param ownerMask one bit for each bucket that can hold the document
 * @param isInvalid whether the rules reject it
 */
record ModelDocument(int id, int ownerMask, long version, boolean isInvalid) {
    static final int OWNER_COUNT = 3;
    static final int ALL_OWNERS = (1 << OWNER_COUNT) - 1;

    static ModelDocument decode(Bytes encoded) {
        var reader = new BinaryReader(encoded);
        return new ModelDocument(reader.readInt(), reader.readByte(), reader.readLong(), reader.readBoolean());
    }

    Bytes encode(int paddingBytes) {
        byte[] padding = new byte[paddingBytes];
        new SplittableRandom(version).nextBytes(padding);
        return new BinaryWriter(16)
                .writeInt(id)
                .writeByte(ownerMask)
                .writeLong(version)
                .writeBoolean(isInvalid)
                .writeRaw(Bytes.wrap(padding))
                .toBytes();
    }

    /** The sync rules of a stream that serves the owners in {@code streamMask}. */
    List<BucketRow> toRows(String collection, int streamMask, List<String> bucketNames) {
        List<BucketRow> rows = new ArrayList<>();
        Bytes data = Bytes.fromUtf8(Long.toString(version));
        for (int owner = 0; owner < OWNER_COUNT && !isInvalid; owner++) {
            if ((ownerMask & streamMask & (1 << owner)) != 0) {
                rows.add(new BucketRow(bucketNames.get(owner), collection, Integer.toString(id), data));
            }
        }
        return rows;
    }
}
