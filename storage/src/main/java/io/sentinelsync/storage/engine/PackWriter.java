package io.sentinelsync.storage.engine;

import com.google.common.primitives.Longs;
import io.sentinelsync.cluster.rocks.RocksBatch;
import io.sentinelsync.cluster.rocks.RocksFamily;
import io.sentinelsync.core.BinaryWriter;

/** Groups payloads, given in ID order, into packs. */
final class PackWriter {
    private final RocksBatch batch;
    private final RocksFamily family;
    private final int packBytes;
    private final BinaryWriter pending = new BinaryWriter();
    private long lastOpId;
    private int pendingBytes;
    private long totalBytes;

    PackWriter(RocksBatch batch, RocksFamily family, EngineLimits limits) {
        this.batch = batch;
        this.family = family;
        packBytes = limits.packBytes();
    }

    void addPayload(PackedPayload payload) {
        if (pendingBytes + payload.getSize() > packBytes) {
            finishPack();
        }
        payload.writeTo(pending);
        lastOpId = payload.opId();
        pendingBytes += payload.getSize();
        totalBytes += payload.getSize();
    }

    /** Adds the pending payloads to the batch. */
    void finishPack() {
        if (pendingBytes > 0) {
            batch.put(family, Longs.toByteArray(lastOpId), pending.toArray());
            pending.clear();
            pendingBytes = 0;
        }
    }

    long getTotalBytes() {
        return totalBytes;
    }
}
