package io.sentinelsync.storage.engine;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;

/**
 * What a client holds of a bucket. A page carries this state, encoded, as its continuation. It means the same on every
 * replica, so any replica can serve the next page.
 *
 * @param removesAfterOpId the client holds no row that an operation up to this ID supersedes, so it needs only the
 *     REMOVEs above it. It exceeds the position during a download of swept segments
 */
record DownloadState(BucketPosition position, long removesAfterOpId) {
    static final DownloadState EMPTY = new DownloadState(BucketPosition.START, Long.MAX_VALUE);
    private static final int FORMAT_VERSION = 1;

    Bytes encode() {
        var writer = new BinaryWriter(24).writeByte(FORMAT_VERSION);
        position.writeTo(writer);
        return writer.writeVarLong(removesAfterOpId).toBytes();
    }

    static DownloadState decode(Bytes continuation) {
        BinaryReader reader = new BinaryReader(continuation).checkVersion("page continuation", FORMAT_VERSION);
        return new DownloadState(BucketPosition.readFrom(reader), reader.readVarLong());
    }
}
