package io.sentinelsync.storage.engine;

import io.sentinelsync.core.Codec;

/**
 * The packs from {@code firstOpId} up to the next extent: the unit in which garbage is counted and collected.
 *
 * @param garbageBytes the part of {@code totalBytes} that sweeps have deleted, plus an estimate for dropped partitions
 * @param relocated whether a collection wrote it, in which case it has blob files of its own
 */
record Extent(long firstOpId, long totalBytes, long garbageBytes, boolean relocated) {
    static final Codec<Extent> CODEC = new Codec<>(
            (extent, writer) -> writer.writeLong(extent.firstOpId)
                    .writeVarLong(extent.totalBytes)
                    .writeVarLong(extent.garbageBytes)
                    .writeBoolean(extent.relocated),
            reader -> new Extent(reader.readLong(), reader.readVarLong(), reader.readVarLong(), reader.readBoolean()));

    long getLiveBytes() {
        return totalBytes - garbageBytes;
    }

    double getGarbageShare() {
        return (double) garbageBytes / totalBytes;
    }

    Extent plusPayloads(long bytes) {
        return new Extent(firstOpId, totalBytes + bytes, garbageBytes, relocated);
    }

    Extent plusGarbage(long bytes) {
        return new Extent(firstOpId, totalBytes, Math.min(totalBytes, garbageBytes + bytes), relocated);
    }
}
