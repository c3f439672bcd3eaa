package io.sentinelsync.storage.engine;

import com.google.common.primitives.Longs;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.rocksdb.RocksBatch;
import io.sentinelsync.rocksdb.RocksFamily;
import org.jspecify.annotations.Nullable;

/** Groups payloads, given in ID order, into packs. */
final class PackWriter {
    private final RocksBatch batch;
    private final RocksFamily family;
    private final int packBytes;
    private final BinaryWriter pending = new BinaryWriter();
    private final boolean sharesRows;
    private @Nullable PackedPayload previous;
    private long lastOpId;
    private int pendingBytes;
    private long totalBytes;

    /** With {@code sharesRows}, a row that consecutive payloads repeat is written once per pack. */
    PackWriter(RocksBatch batch, RocksFamily family, EngineLimits limits, boolean sharesRows) {
        this.sharesRows = sharesRows;
        this.batch = batch;
        this.family = family;
        packBytes = limits.packBytes();
    }

    void addPayload(PackedPayload payload) {
        // References may extend a pack to twice its limit or twice its row, which bounds the cost of reading one.
        if (sharesRows
                && previous != null
                && payload.repeatsRowOf(previous)
                && pendingBytes < 2L * Math.max(packBytes, payload.getSize())) {
            payload.writeReferenceTo(pending);
            pendingBytes += PackedPayload.REFERENCE_BYTES;
        } else {
            if (pendingBytes + payload.getSize() > packBytes) {
                finishPack();
            }
            payload.writeTo(pending);
            pendingBytes += payload.getSize();
        }
        previous = payload;
        lastOpId = payload.opId();
        totalBytes += payload.getSize();
    }

    /** Adds the pending payloads to the batch. */
    void finishPack() {
        if (pendingBytes > 0) {
            batch.put(family, Longs.toByteArray(lastOpId), pending.toArray());
            pending.clear();
            previous = null;
            pendingBytes = 0;
        }
    }

    /** Counts a shared row for each payload, as the sweeps that report garbage do. */
    long getTotalBytes() {
        return totalBytes;
    }
}
