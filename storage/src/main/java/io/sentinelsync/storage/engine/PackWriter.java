package io.sentinelsync.storage.engine;

import com.google.common.primitives.Longs;
import io.sentinelsync.cluster.rocks.RocksBatch;
import io.sentinelsync.cluster.rocks.RocksFamily;
import io.sentinelsync.core.BinaryWriter;
import java.util.ArrayList;
import java.util.List;

/** Groups payloads, given in ID order, into packs. */
final class PackWriter {
    private final RocksBatch batch;
    private final RocksFamily family;
    private final int packBytes;
    private final List<PackedPayload> pending = new ArrayList<>();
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
        pending.add(payload);
        pendingBytes += payload.getSize();
        totalBytes += payload.getSize();
    }

    /** Adds the pending payloads to the batch. */
    void finishPack() {
        if (!pending.isEmpty()) {
            var writer = new BinaryWriter(pendingBytes + 16 * pending.size());
            pending.forEach(payload -> payload.writeTo(writer));
            batch.put(family, Longs.toByteArray(pending.get(pending.size() - 1).opId()), writer.toArray());
            pending.clear();
            pendingBytes = 0;
        }
    }

    long getTotalBytes() {
        return totalBytes;
    }
}
