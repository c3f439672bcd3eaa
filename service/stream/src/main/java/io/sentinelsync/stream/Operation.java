package io.sentinelsync.stream;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;

/**
 * One entry of a bucket's history. The log holds PUT and REMOVE; storage derives MOVE and CLEAR by compaction.
 *
 * @param bucket the name within its stream, without the stream prefix that clients see
 * @param rowKey an encoded {@link RowKey}; empty for MOVE and CLEAR
 * @param data the row as a UTF-8 JSON object, plain or compressed (see {@link RowHeader}); empty unless {@code kind} is PUT
 */
public record Operation(String bucket, long opId, Kind kind, int checksum, Bytes rowKey, Bytes data) {
    /** The operation types of the client protocol, with their stored codes. */
    public enum Kind {
        PUT(0),
        REMOVE(1),
        MOVE(2),
        CLEAR(3);

        private final int code;

        Kind(int code) {
            this.code = code;
        }

        public int getCode() {
            return code;
        }

        public static Kind fromCode(int code) {
            return switch (code) {
                case 0 -> PUT;
                case 1 -> REMOVE;
                case 2 -> MOVE;
                case 3 -> CLEAR;
                default -> throw new ServiceException(CoreError.MALFORMED_DATA, "Unknown operation kind=" + code);
            };
        }
    }

    /** Returns approximately the encoded size, for buffer limits. */
    public int estimateSize() {
        return 24 + bucket.length() + rowKey.length() + data.length();
    }

    /** Returns {@link #estimateSize} with the row decompressed, for limits on what a gateway sends and keeps. */
    public int estimatePlainSize() {
        return estimateSize() - data.length() + getPlainDataLength();
    }

    public int getPlainDataLength() {
        RowHeader header = RowHeader.findHeader(data);
        return header == null ? data.length() : header.plainLength();
    }

    public void writeTo(BinaryWriter writer) {
        writeWithoutBucket(writer.writeString(bucket));
    }

    public void writeWithoutBucket(BinaryWriter writer) {
        writer.writeLong(opId)
                .writeByte(kind.code)
                .writeInt(checksum)
                .writeBytes(rowKey)
                .writeBytes(data);
    }

    public static Operation readFrom(BinaryReader reader) {
        return readWithoutBucket(reader.readString(), reader);
    }

    public static Operation readWithoutBucket(String bucket, BinaryReader reader) {
        return new Operation(
                bucket,
                reader.readLong(),
                Kind.fromCode(reader.readByte()),
                reader.readInt(),
                reader.readBytes(),
                reader.readBytes());
    }

    /** Returns whether this operation differs from {@code other} only in its bucket and ID. */
    public boolean repeatsRowOf(Operation other) {
        return checksum == other.checksum
                && kind == other.kind
                && rowKey.equals(other.rowKey)
                && data.equals(other.data);
    }
}
