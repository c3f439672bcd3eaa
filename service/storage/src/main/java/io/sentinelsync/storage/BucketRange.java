package io.sentinelsync.storage;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;

/**
 * A client's position in a bucket.
 *
 * @param afterOpId the client has the operations up to this ID; 0 if it has none
 * @param continuation the {@link DownloadState} of the page that ended at {@code afterOpId}, or empty if it is not
 *     known. It is valid on every replica and at later read points. Without it, a download of rows older than the
 *     resume floor would restart with CLEAR at every page
 */
public record BucketRange(String bucket, long afterOpId, Bytes continuation) {
    public BucketRange(String bucket, long afterOpId) {
        this(bucket, afterOpId, Bytes.EMPTY);
    }

    public void writeTo(BinaryWriter writer) {
        writer.writeString(bucket).writeVarLong(afterOpId).writeBytes(continuation);
    }

    public static BucketRange readFrom(BinaryReader reader) {
        return new BucketRange(reader.readString(), reader.readVarLong(), reader.readBytes());
    }
}
