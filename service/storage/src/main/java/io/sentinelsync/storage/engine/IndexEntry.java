package io.sentinelsync.storage.engine;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.stream.Operation;
import java.util.List;

/**
 * A PUT or REMOVE without its payload.
 *
 * @param bucketChecksum the bucket's checksum after this operation. Stored in segments, derived for the tail
 * @param payloadBytes the size of the row key and data of a PUT, which is positive; 0 for a REMOVE
 * @param removedRowKey the row key of a REMOVE; empty for a PUT
 */
record IndexEntry(long opId, int checksum, int bucketChecksum, RowHash rowHash, int payloadBytes, Bytes removedRowKey) {
    /** The approximate encoded size of an entry. */
    static final int ENCODED_BYTES = 36;

    /** Returns the entry of {@code operation} for {@link #writeTo}, with no bucket checksum. */
    static IndexEntry fromOperation(Operation operation) {
        Bytes rowKey = operation.rowKey();
        RowHash rowHash = RowHash.compute(rowKey);
        return switch (operation.kind()) {
            case PUT ->
                new IndexEntry(
                        operation.opId(),
                        operation.checksum(),
                        0,
                        rowHash,
                        computePayloadBytes(rowKey, operation.data()),
                        Bytes.EMPTY);
            case REMOVE -> new IndexEntry(operation.opId(), operation.checksum(), 0, rowHash, 0, rowKey);
            case MOVE, CLEAR ->
                throw new IllegalArgumentException(
                        "The log contains kind=%s at opId=%d".formatted(operation.kind(), operation.opId()));
        };
    }

    static int computePayloadBytes(Bytes rowKey, Bytes data) {
        return 1 + rowKey.length() + data.length();
    }

    boolean isRemove() {
        return payloadBytes == 0;
    }

    BucketPosition getPosition() {
        return new BucketPosition(opId, bucketChecksum);
    }

    /** Writes every field but {@code bucketChecksum}. */
    void writeTo(BinaryWriter writer) {
        writer.writeLong(opId).writeInt(checksum).writeLong(rowHash.high()).writeLong(rowHash.low());
        writer.writeVarLong(payloadBytes);
        if (isRemove()) {
            writer.writeBytes(removedRowKey);
        }
    }

    static IndexEntry readFrom(BinaryReader reader, int precedingChecksum) {
        long opId = reader.readLong();
        int checksum = reader.readInt();
        var rowHash = new RowHash(reader.readLong(), reader.readLong());
        int payloadBytes = reader.readVarInt();
        Bytes removedRowKey = payloadBytes == 0 ? reader.readBytes() : Bytes.EMPTY;
        return new IndexEntry(opId, checksum, precedingChecksum + checksum, rowHash, payloadBytes, removedRowKey);
    }

    static byte[] encodeSegment(List<IndexEntry> entries) {
        return new BinaryWriter(2 + ENCODED_BYTES * entries.size())
                .writeList(
                        entries,
                        (entry, writer) -> entry.writeTo(writer.writeInt(entry.bucketChecksum - entry.checksum)))
                .toArray();
    }

    static List<IndexEntry> decodeSegment(byte[] value) {
        return new BinaryReader(Bytes.wrap(value)).readList(reader -> readFrom(reader, reader.readInt()));
    }
}
