package io.sentinelsync.storage;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;

/**
 * A bucket at a read point.
 *
 * @param checksum the sum of the checksums of all its operations, compacted ones included; equal on all replicas
 * @param count approximately the number of operations in a full download, for progress reports; depends on compaction
 * @param lastOpId the ID of its last operation, or 0. A client at or above this position needs no page
 */
public record BucketSummary(int checksum, long count, long lastOpId) {
    public static final BucketSummary EMPTY = new BucketSummary(0, 0, 0);

    public void writeTo(BinaryWriter writer) {
        writer.writeInt(checksum).writeVarLong(count).writeVarLong(lastOpId);
    }

    public static BucketSummary readFrom(BinaryReader reader) {
        return new BucketSummary(reader.readInt(), reader.readVarLong(), reader.readVarLong());
    }
}
