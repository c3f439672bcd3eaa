package io.sentinelsync.storage.engine;

import com.google.common.primitives.Longs;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rocksdb.RocksCursor;
import io.sentinelsync.rocksdb.RocksError;
import io.sentinelsync.rocksdb.RocksFamily;
import io.sentinelsync.rocksdb.RocksReader;
import io.sentinelsync.stream.Operation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Loads payloads from a view: from packs, or from their own entries. Not thread-safe. */
final class PayloadReader implements AutoCloseable {
    private final RocksReader reader;
    private final PartitionState partitions;
    private final Map<String, RocksCursor> cursors = new HashMap<>();

    /** The rest of the last pack, which serves a run of one bucket's operations without further reads. */
    private PackReader pack = new PackReader(new byte[0]);

    private long packReadOpId;
    private long packLastOpId;

    PayloadReader(RocksReader reader, PartitionState partitions) {
        this.reader = reader;
        this.partitions = partitions;
    }

    static byte[] encodeUnpacked(Operation put) {
        return new BinaryWriter(IndexEntry.computePayloadBytes(put.rowKey(), put.data()))
                .writeBytes(put.rowKey())
                .writeRaw(put.data())
                .toArray();
    }

    boolean isPacked(BucketKeys keys, IndexEntry entry) {
        return !entry.isRemove() && partitions.isPacked(keys.getPartition(), entry.opId());
    }

    /** Is fastest for a bucket's entries in ID order. */
    Operation readOperation(BucketKeys keys, IndexEntry entry) {
        return readOperation(keys, entry, true);
    }

    /**
     * @param usesCursor whether enough of the bucket's entries follow to repay a seek, which loads a block of every sorted run. A point read
     *     loads only that of the row
     */
    Operation readOperation(BucketKeys keys, IndexEntry entry, boolean usesCursor) {
        if (entry.isRemove()) {
            return new Operation(
                    keys.getBucket(),
                    entry.opId(),
                    Operation.Kind.REMOVE,
                    entry.checksum(),
                    entry.removedRowKey(),
                    Bytes.EMPTY);
        }
        PackedPayload payload =
                isPacked(keys, entry) ? findPacked(entry.opId()) : findUnpacked(keys, entry.opId(), usesCursor);
        if (payload == null) {
            throw new ServiceException(
                    RocksError.DATABASE_CORRUPTED,
                    "The payload of opId=%d is missing in partition=%d.".formatted(entry.opId(), keys.getPartition()));
        }
        return new Operation(
                keys.getBucket(), entry.opId(), Operation.Kind.PUT, entry.checksum(), payload.rowKey(), payload.data());
    }

    /** Returns how many payloads of its pack have the row of the last packed operation that was read. */
    int countBucketsOfPackedRow() {
        return pack.countPayloadsOfRow();
    }

    /** Returns the row in the form of {@link #encodeUnpacked}. */
    byte[] readSharedRow(Bytes id) {
        byte[] row = reader.get(Families.PAYLOADS, SharedRows.getRowKey(id));
        if (row == null) {
            throw new ServiceException(
                    RocksError.DATABASE_CORRUPTED, "The shared row with id=%s is missing.".formatted(id));
        }
        return row;
    }

    @Override
    public void close() {
        cursors.values().forEach(RocksCursor::close);
    }

    private @Nullable PackedPayload findUnpacked(BucketKeys keys, long opId, boolean usesCursor) {
        byte[] key = keys.getPayloadKey(opId);
        byte[] value = usesCursor ? readWithCursor(key) : reader.get(Families.PAYLOADS, key);
        if (value == null) {
            return null;
        }
        Bytes sharedId = SharedRows.findReferencedId(value);
        var fields = new BinaryReader(Bytes.wrap(sharedId == null ? value : readSharedRow(sharedId)));
        return new PackedPayload(opId, keys.getPartition(), fields.readBytes(), fields.readRemaining());
    }

    private byte @Nullable [] readWithCursor(byte[] key) {
        RocksCursor cursor = cursors.get(Families.PAYLOADS.name());
        if (cursor != null && cursor.isValid() && Arrays.mismatch(cursor.getKey(), key) >= key.length - Long.BYTES) {
            cursor.next();
        }
        if (cursor == null || !isAtKey(cursor, key)) {
            cursor = seekCursor(Families.PAYLOADS, key);
            if (!isAtKey(cursor, key)) {
                return null;
            }
        }
        return cursor.getValue();
    }

    private @Nullable PackedPayload findPacked(long opId) {
        if (opId <= packReadOpId || opId > packLastOpId) {
            loadPack(opId);
        }
        while (pack.hasRemaining()) {
            PackedPayload payload = pack.readPayload();
            packReadOpId = payload.opId();
            if (payload.opId() == opId) {
                // Copies, because views would keep one pack reachable per row of a page.
                return new PackedPayload(
                        opId,
                        payload.partition(),
                        Bytes.wrap(payload.rowKey().toArray()),
                        Bytes.wrap(payload.data().toArray()));
            }
        }
        return null;
    }

    private void loadPack(long opId) {
        for (RocksFamily family : Families.PACKS) {
            RocksCursor cursor = seekCursor(family, Longs.toByteArray(opId));
            if (cursor.isValid()) {
                packLastOpId = Longs.fromByteArray(cursor.getKey());
                pack = new PackReader(cursor.getValue());
                return;
            }
        }
    }

    private RocksCursor seekCursor(RocksFamily family, byte[] key) {
        RocksCursor cursor = cursors.get(family.name());
        if (cursor == null) {
            cursor = reader.openCursor(family, key, null);
            cursors.put(family.name(), cursor);
        } else {
            cursor.seek(key);
        }
        return cursor;
    }

    private static boolean isAtKey(RocksCursor cursor, byte[] key) {
        return cursor.isValid() && Arrays.equals(cursor.getKey(), key);
    }
}
