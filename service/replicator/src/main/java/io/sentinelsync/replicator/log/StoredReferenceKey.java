package io.sentinelsync.replicator.log;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexKeys;

/**
 * The index key of the document by which a stream detects a truncation of its collection. It is a value in the document
 * index. Earlier releases store and ignore it, so it needs no feature level.
 */
public record StoredReferenceKey(Bytes indexKey) {
    private static final int FORMAT_VERSION = 1;

    public static StoredReferenceKey decode(Bytes stored) {
        var reader = new BinaryReader(stored);
        reader.readVersion("reference key", FORMAT_VERSION);
        return new StoredReferenceKey(reader.readBytes());
    }

    public IndexChange toIndexChange() {
        return new IndexChange(
                IndexKeys.encodeReferenceKey(IndexKeys.decodeCollection(indexKey)),
                new BinaryWriter()
                        .writeByte(FORMAT_VERSION)
                        .writeBytes(indexKey)
                        .toBytes());
    }
}
