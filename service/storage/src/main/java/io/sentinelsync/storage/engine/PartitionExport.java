package io.sentinelsync.storage.engine;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rocksdb.RocksCursor;
import io.sentinelsync.rocksdb.RocksError;
import io.sentinelsync.rocksdb.RocksFamily;
import io.sentinelsync.rocksdb.RocksView;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.StreamHead;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;

/** Streams the stored records of some partitions from a view, in chunks, with all payloads unpacked. Thread-safe. */
public final class PartitionExport implements AutoCloseable {
    /** This version can contain the records of {@link SharedRows}. */
    static final int SHARED_ROWS_VERSION = 2;

    private static final int FIRST_VERSION = 1;
    private static final int MAX_REMEMBERED_ROWS = 20_000;

    /** A chunk that, unlike the empty one, does not end the export. */
    public static final Bytes NO_RECORDS = Bytes.wrap(new byte[] {FIRST_VERSION});

    private record KeyRange(RocksFamily family, int partition, Bytes startKey) {}

    private record PackedEntry(BucketKeys keys, IndexEntry entry) {}

    private final RocksView view;
    private final PayloadReader payloads;
    private final StreamHead head;
    private final BitSet partitions;

    @GuardedBy("this")
    private final Deque<KeyRange> remainingRanges = new ArrayDeque<>();

    /** The entries of the last exported segment or head whose payloads remain to be exported. */
    @GuardedBy("this")
    private final Deque<PackedEntry> remainingEntries = new ArrayDeque<>();

    /** The shared rows that the receiver has. A row that is forgotten here is sent again. */
    @GuardedBy("this")
    private final Set<Bytes> exportedRowIds = new HashSet<>();

    private final EngineLimits limits;
    private final boolean sharesRows;

    @GuardedBy("this")
    private boolean closed;

    PartitionExport(
            RocksView view,
            PartitionState state,
            StreamHead head,
            BitSet partitions,
            EngineLimits limits,
            boolean sharesRows) {
        this.limits = limits;
        this.sharesRows = sharesRows;
        this.view = view;
        this.head = head;
        this.partitions = partitions;
        payloads = new PayloadReader(view, state);
        for (int partition : partitions.stream().toArray()) {
            for (RocksFamily family : Families.PARTITIONED) {
                remainingRanges.add(new KeyRange(family, partition, Bytes.wrap(BucketKeys.getPartitionKey(partition))));
            }
        }
    }

    /** Returns the head at which the view was taken. */
    public StreamHead getHead() {
        return head;
    }

    public BitSet getPartitions() {
        return (BitSet) partitions.clone();
    }

    /** Returns the next records, about {@code maxBytes} of them, or empty bytes after the last. */
    public synchronized Bytes readChunk(int maxBytes) {
        if (closed) {
            throw new ServiceException(
                    RocksError.DATABASE_CLOSED, "The export of partitions=%s is closed.".formatted(partitions));
        }
        if (remainingRanges.isEmpty() && remainingEntries.isEmpty()) {
            return Bytes.EMPTY;
        }
        BinaryWriter chunk =
                new BinaryWriter(maxBytes + maxBytes / 8).writeByte(sharesRows ? SHARED_ROWS_VERSION : FIRST_VERSION);
        while (writePackedPayloads(chunk, maxBytes) && !remainingRanges.isEmpty()) {
            KeyRange range = remainingRanges.remove();
            try (RocksCursor cursor = view.openCursor(
                    range.family(), range.startKey().toArray(), BucketKeys.getPartitionKey(range.partition() + 1))) {
                for (; writePackedPayloads(chunk, maxBytes) && cursor.isValid(); cursor.next()) {
                    if (range.family().equals(Families.PAYLOADS)) {
                        writeUnpackedPayload(chunk, cursor.getKey(), cursor.getValue());
                    } else {
                        writeRecord(chunk, range.family(), cursor.getKey(), cursor.getValue());
                    }
                }
                if (cursor.isValid()) {
                    remainingRanges.addFirst(
                            new KeyRange(range.family(), range.partition(), Bytes.wrap(cursor.getKey())));
                }
            }
        }
        return chunk.toBytes();
    }

    @Override
    public synchronized void close() {
        closed = true;
        payloads.close();
        view.close();
    }

    /** Returns whether {@code chunk} has remaining capacity. */
    private synchronized boolean writePackedPayloads(BinaryWriter chunk, int maxBytes) {
        while (chunk.size() <= maxBytes && !remainingEntries.isEmpty()) {
            PackedEntry packed = remainingEntries.remove();
            Operation put = payloads.readOperation(packed.keys(), packed.entry());
            byte[] key = packed.keys().getPayloadKey(put.opId());
            byte[] row = PayloadReader.encodeUnpacked(put);
            if (sharesRows && SharedRows.isWorthSharing(payloads.countBucketsOfPackedRow(), row.length, limits)) {
                writeSharedPayload(chunk, key, SharedRows.computeId(row), () -> row);
            } else {
                writeRecord(chunk, Families.PAYLOADS, key, row);
            }
        }
        return chunk.size() <= maxBytes;
    }

    private void writeUnpackedPayload(BinaryWriter chunk, byte[] key, byte[] value) {
        Bytes id = SharedRows.findReferencedId(value);
        if (id != null && sharesRows) {
            writeSharedPayload(chunk, key, id, () -> payloads.readSharedRow(id));
        } else {
            writeRecord(chunk, Families.PAYLOADS, key, id == null ? value : payloads.readSharedRow(id));
        }
    }

    private synchronized void writeSharedPayload(
            BinaryWriter chunk, byte[] payloadKey, Bytes id, Supplier<byte[]> row) {
        SharedRows.writeReference(id, payloadKey, (key, value) -> writeRecord(chunk, Families.PAYLOADS, key, value));
        if (exportedRowIds.size() == MAX_REMEMBERED_ROWS) {
            exportedRowIds.clear();
        }
        if (exportedRowIds.add(id)) {
            writeRecord(chunk, Families.PAYLOADS, SharedRows.getRowKey(id), row.get());
        }
    }

    private synchronized void writeRecord(BinaryWriter chunk, RocksFamily family, byte[] key, byte[] value) {
        chunk.writeByte(Families.PARTITIONED.indexOf(family))
                .writeBytes(Bytes.wrap(key))
                .writeBytes(Bytes.wrap(value));
        if (family.equals(Families.SEGMENTS) || family.equals(Families.HEADS)) {
            BucketKeys keys = BucketKeys.fromKey(key);
            for (IndexEntry entry :
                    family.equals(Families.HEADS) ? BucketHead.decode(value).tail : IndexEntry.decodeSegment(value)) {
                if (payloads.isPacked(keys, entry)) {
                    remainingEntries.add(new PackedEntry(keys, entry));
                }
            }
        }
    }
}
