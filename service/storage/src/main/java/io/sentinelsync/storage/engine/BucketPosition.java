package io.sentinelsync.storage.engine;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;

/** A point in a bucket's history, with the sum of the checksums of all operations up to {@code opId}. */
record BucketPosition(long opId, int checksum) {
    static final BucketPosition START = new BucketPosition(0, 0);

    void writeTo(BinaryWriter writer) {
        writer.writeVarLong(opId).writeInt(checksum);
    }

    static BucketPosition readFrom(BinaryReader reader) {
        return new BucketPosition(reader.readVarLong(), reader.readInt());
    }
}
