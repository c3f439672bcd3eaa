package io.sentinelsync.storage.engine;

import io.sentinelsync.cluster.rocks.RocksBatch;
import io.sentinelsync.cluster.rocks.RocksCursor;
import io.sentinelsync.cluster.rocks.RocksError;
import io.sentinelsync.cluster.rocks.RocksFamily;
import io.sentinelsync.cluster.rocks.RocksReader;
import io.sentinelsync.cluster.rocks.RocksSnapshot;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Operation;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamHead;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;

/** Streams the stored records of some partitions from a snapshot, in chunks, with all payloads unpacked. Thread-safe. */
public final class PartitionExport implements AutoCloseable {
    private static final int FORMAT_VERSION = 1;

    private record KeyRange(RocksFamily family, int partition, Bytes startKey) {}

    private record PackedEntry(BucketKeys keys, IndexEntry entry) {}

    private final RocksSnapshot snapshot;
    private final PayloadReader payloads;
    private final StreamHead head;
    private final BitSet partitions;
    private final Deque<KeyRange> remainingRanges = new ArrayDeque<>();

    /** The entries of the last exported segment or head whose payloads remain to be exported. */
    private final Deque<PackedEntry> remainingEntries = new ArrayDeque<>();

    private boolean closed;

    PartitionExport(RocksSnapshot snapshot, PartitionState state, StreamHead head, BitSet partitions) {
        this.snapshot = snapshot;
        this.head = head;
        this.partitions = partitions;
        payloads = new PayloadReader(snapshot, state);
        partitions.stream()
                .forEach(partition -> Families.PARTITIONED.forEach(family -> remainingRanges.add(
                        new KeyRange(family, partition, Bytes.wrap(BucketKeys.getPartitionKey(partition))))));
    }

    /** Returns the head at which the snapshot was taken. */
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
        BinaryWriter chunk = new BinaryWriter(maxBytes + maxBytes / 8).writeByte(FORMAT_VERSION);
        while (writePackedPayloads(chunk, maxBytes) && !remainingRanges.isEmpty()) {
            KeyRange range = remainingRanges.remove();
            try (RocksCursor cursor = snapshot.openCursor(
                    range.family(), range.startKey().toArray(), BucketKeys.getPartitionKey(range.partition() + 1))) {
                for (; writePackedPayloads(chunk, maxBytes) && cursor.isValid(); cursor.next()) {
                    writeRecord(chunk, range.family(), cursor.getKey(), cursor.getValue());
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
        snapshot.close();
    }

    /** Adds the records of {@code chunk} to {@code batch}. The caller holds the write lock of {@code target}. */
    static void importChunk(Bytes chunk, RocksReader target, RocksBatch batch) {
        BinaryReader reader = new BinaryReader(chunk).checkVersion("partition copy", FORMAT_VERSION);
        while (reader.hasRemaining()) {
            RocksFamily family = Families.PARTITIONED.get(reader.readByte());
            byte[] key = reader.readBytes().toArray();
            Bytes value = reader.readBytes();
            byte[] newerTailRecords = family.equals(Families.HEADS) ? target.get(family, key) : null;
            if (newerTailRecords != null) {
                value = new BinaryWriter()
                        .writeRaw(value)
                        .writeRaw(Bytes.wrap(newerTailRecords))
                        .toBytes();
            }
            batch.put(family, key, value.toArray());
        }
    }

    /** Returns whether {@code chunk} has remaining capacity. */
    private boolean writePackedPayloads(BinaryWriter chunk, int maxBytes) {
        while (chunk.size() <= maxBytes && !remainingEntries.isEmpty()) {
            PackedEntry packed = remainingEntries.remove();
            Operation put = payloads.readOperation(packed.keys(), packed.entry());
            writeRecord(
                    chunk,
                    Families.PAYLOADS,
                    packed.keys().getPayloadKey(put.opId()),
                    PayloadReader.encodeUnpacked(put));
        }
        return chunk.size() <= maxBytes;
    }

    private void writeRecord(BinaryWriter chunk, RocksFamily family, byte[] key, byte[] value) {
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
