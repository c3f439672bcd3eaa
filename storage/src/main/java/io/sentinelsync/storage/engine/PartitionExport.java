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
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamHead;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;

/** Streams the stored records of some partitions from a snapshot, in chunks. Thread-safe. */
public final class PartitionExport implements AutoCloseable {
    private static final int FORMAT_VERSION = 1;

    private record KeyRange(int familyIndex, int partition, Bytes startKey) {}

    private final RocksSnapshot snapshot;
    private final StreamHead head;
    private final BitSet partitions;
    private final Deque<KeyRange> remainingRanges = new ArrayDeque<>();
    private boolean closed;

    PartitionExport(RocksSnapshot snapshot, StreamHead head, BitSet partitions) {
        this.snapshot = snapshot;
        this.head = head;
        this.partitions = partitions;
        partitions.stream().forEach(partition -> {
            for (int familyIndex = 0; familyIndex < Families.PARTITIONED.size(); familyIndex++) {
                remainingRanges.add(
                        new KeyRange(familyIndex, partition, Bytes.wrap(BucketKeys.getPartitionKey(partition))));
            }
        });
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
        if (remainingRanges.isEmpty()) {
            return Bytes.EMPTY;
        }
        BinaryWriter chunk = new BinaryWriter(maxBytes + maxBytes / 8).writeByte(FORMAT_VERSION);
        while (chunk.size() <= maxBytes && !remainingRanges.isEmpty()) {
            KeyRange range = remainingRanges.remove();
            RocksFamily family = Families.PARTITIONED.get(range.familyIndex());
            try (RocksCursor cursor = snapshot.openCursor(
                    family, range.startKey().toArray(), BucketKeys.getPartitionKey(range.partition() + 1))) {
                for (; chunk.size() <= maxBytes && cursor.isValid(); cursor.next()) {
                    chunk.writeByte(range.familyIndex())
                            .writeBytes(Bytes.wrap(cursor.getKey()))
                            .writeBytes(Bytes.wrap(cursor.getValue()));
                }
                if (cursor.isValid()) {
                    remainingRanges.addFirst(
                            new KeyRange(range.familyIndex(), range.partition(), Bytes.wrap(cursor.getKey())));
                }
            }
        }
        return chunk.toBytes();
    }

    @Override
    public synchronized void close() {
        closed = true;
        snapshot.close();
    }

    /** Adds the records of {@code chunk} to {@code batch}. The caller holds the write lock of {@code target}. */
    static void writeChunk(Bytes chunk, RocksReader target, RocksBatch batch) {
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
}
