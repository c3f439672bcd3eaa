package io.sentinelsync.storage.engine;

import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import io.sentinelsync.rocksdb.RocksBatch;
import io.sentinelsync.rocksdb.RocksCursor;
import io.sentinelsync.rocksdb.RocksReader;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Appends packs and accounts for their garbage. The caller holds the store's write lock.
 *
 * <p>A {@link Sweep} lists the payloads that it deletes in one journal record, which commits in the sweep's
 * transaction. {@link PackCollector} later regroups many such records by extent, which avoids a write per deleted
 * payload.
 */
final class PackLog {
    /** The first byte of each kind of key in {@link Families#GARBAGE}; an operation ID follows. */
    static final int EXTENT_TAG = 0;

    static final int JOURNAL_TAG = 1;
    static final int EXTENT_GARBAGE_TAG = 2;

    record DeletedPayload(long opId, int bytes) {
        static final Codec<List<DeletedPayload>> LIST_CODEC = new Codec<>(
                (list, writer) -> writer.writeList(
                        list,
                        (payload, output) -> output.writeLong(payload.opId).writeVarLong(payload.bytes)),
                reader -> reader.readList(input -> new DeletedPayload(input.readLong(), input.readVarInt())));
    }

    private final EngineLimits limits;
    private final NavigableMap<Long, Extent> extents = new TreeMap<>();
    private boolean lastExtentOpen;

    /** The payload bytes that the journal lists. Unknown after a restart, so it starts high. */
    private long journaledBytes = Long.MAX_VALUE / 2;

    PackLog(RocksReader reader, EngineLimits limits) {
        this.limits = limits;
        try (RocksCursor cursor =
                reader.openCursor(Families.GARBAGE, createKey(EXTENT_TAG, 0), createKey(EXTENT_TAG, Long.MAX_VALUE))) {
            for (; cursor.isValid(); cursor.next()) {
                Extent extent = Extent.CODEC.decode(Bytes.wrap(cursor.getValue()));
                extents.put(extent.firstOpId(), extent);
            }
        }
    }

    static byte[] createKey(int tag, long opId) {
        return new BinaryWriter(1 + Long.BYTES).writeByte(tag).writeLong(opId).toArray();
    }

    List<Extent> listExtents() {
        return List.copyOf(extents.values());
    }

    /** {@code payloads} are in ID order and above all earlier ones. */
    void appendPayloads(RocksBatch batch, List<PackedPayload> payloads, boolean sharesRows) {
        if (payloads.isEmpty()) {
            return;
        }
        var writer = new PackWriter(batch, Families.NEW_PACKS, limits, sharesRows);
        payloads.forEach(writer::addPayload);
        writer.finishPack();
        Extent extent = lastExtentOpen
                ? extents.lastEntry().getValue()
                : new Extent(payloads.get(0).opId(), 0, 0, false);
        putExtent(batch, extent.plusPayloads(writer.getTotalBytes()));
        lastExtentOpen = extent.totalBytes() + writer.getTotalBytes() < limits.extentBytes();
    }

    void journalDeletions(RocksBatch batch, List<DeletedPayload> deleted) {
        if (!deleted.isEmpty()) {
            journaledBytes += putDeletions(batch, JOURNAL_TAG, deleted);
        }
    }

    /** Returns whether the journal lists at least {@code minBytes}, in which case the caller must regroup it. */
    boolean claimJournal(long minBytes) {
        boolean isDue = journaledBytes > minBytes;
        if (isDue) {
            journaledBytes = 0;
        }
        return isDue;
    }

    /** Records {@code deleted}, which is in ID order, as garbage of its extents. */
    void assignGarbage(RocksBatch batch, List<DeletedPayload> deleted) {
        int end = deleted.size();
        while (end > 0) {
            Map.Entry<Long, Extent> entry =
                    extents.floorEntry(deleted.get(end - 1).opId());
            if (entry == null) {
                // The rest was collected because its partition was dropped.
                return;
            }
            int start = end - 1;
            while (start > 0 && deleted.get(start - 1).opId() >= entry.getKey()) {
                start--;
            }
            putExtent(
                    batch,
                    entry.getValue().plusGarbage(putDeletions(batch, EXTENT_GARBAGE_TAG, deleted.subList(start, end))));
            end = start;
        }
    }

    /** Counts {@code share} of the live bytes as garbage. A collection recognizes the payloads by their partition. */
    void estimateDroppedPartitions(RocksBatch batch, double share) {
        listExtents()
                .forEach(extent ->
                        putExtent(batch, extent.plusGarbage((long) Math.ceil(share * extent.getLiveBytes()))));
    }

    /** Keeps later payloads out of {@code extent} and returns its exclusive end; {@code lastOpId} is the store's. */
    long closeExtent(Extent extent, long lastOpId) {
        Long nextFirstOpId = extents.higherKey(extent.firstOpId());
        lastExtentOpen &= nextFirstOpId != null;
        return nextFirstOpId == null ? lastOpId + 1 : nextFirstOpId;
    }

    /** Replaces the collected extents with one of {@code liveBytes}. */
    void replaceExtents(RocksBatch batch, List<Extent> collected, long liveBytes) {
        for (Extent extent : collected) {
            extents.remove(extent.firstOpId());
            batch.delete(Families.GARBAGE, createKey(EXTENT_TAG, extent.firstOpId()));
        }
        if (liveBytes > 0) {
            putExtent(batch, new Extent(collected.get(0).firstOpId(), liveBytes, 0, true));
        }
    }

    private void putExtent(RocksBatch batch, Extent extent) {
        extents.put(extent.firstOpId(), extent);
        batch.put(
                Families.GARBAGE,
                createKey(EXTENT_TAG, extent.firstOpId()),
                Extent.CODEC.encode(extent).toArray());
    }

    /** A payload is deleted once, so the ID of any element is a unique key. Returns the size of the payloads. */
    private static long putDeletions(RocksBatch batch, int tag, List<DeletedPayload> deleted) {
        batch.put(
                Families.GARBAGE,
                createKey(tag, deleted.get(0).opId()),
                DeletedPayload.LIST_CODEC.encode(deleted).toArray());
        long bytes = 0;
        for (DeletedPayload payload : deleted) {
            bytes += payload.bytes();
        }
        return bytes;
    }
}
