package io.sentinelsync.ingest.spool;

import com.github.luben.zstd.Zstd;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rpc.DirectBuffers;
import io.sentinelsync.source.ChangeEvent;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The location and the summary of one block of a segment file. A block is this summary with a checksum, followed by a
 * payload. The first block's payload is the {@link SegmentHeader}; the others hold events, compressed with Zstandard.
 *
 * @param endEventIndex the number of events in the segment up to the end of this block
 * @param lastCounter the counter of the last sentinel event up to the end of this block
 */
record Block(long offset, int payloadLength, int payloadChecksum, long endEventIndex, long lastCounter) {
    static final int SUMMARY_BYTES = 28;

    /** Precedes the first block. */
    static final Block START = new Block(-SUMMARY_BYTES, 0, 0, 0, 0);

    private static final int COMPRESSION_LEVEL = 1;

    static Bytes encodeBlock(Bytes payload, long endEventIndex, long lastCounter) {
        var writer = new BinaryWriter(SUMMARY_BYTES + payload.length())
                .writeInt(payload.length())
                .writeInt(computeChecksum(payload))
                .writeLong(endEventIndex)
                .writeLong(lastCounter);
        return writer.writeInt(computeChecksum(writer.toBytes()))
                .writeRaw(payload)
                .toBytes();
    }

    /** Decodes the summary at the start of {@code data}, which was read at {@code offset}. */
    static Block decodeSummary(long offset, Bytes data) {
        var reader = new BinaryReader(data);
        var block = new Block(offset, reader.readInt(), reader.readInt(), reader.readLong(), reader.readLong());
        block.verifyChecksum(reader.readInt(), data.slice(0, SUMMARY_BYTES - Integer.BYTES));
        return block;
    }

    static Bytes compressEvents(List<ChangeEvent> events) {
        var writer = new BinaryWriter();
        EventCodec.writeEvents(events, writer);
        return DirectBuffers.transformBytes(
                writer.toBytes(),
                (int) Zstd.compressBound(writer.size()),
                (output, input) -> Zstd.compress(output, input, COMPRESSION_LEVEL));
    }

    /** Copies the documents, because a view would keep its whole block on the heap, and a reply can span many blocks. */
    static List<ChangeEvent> decompressEvents(Bytes payload) {

        var reader = new BinaryReader(
                DirectBuffers.transformBytes(payload, readDecompressedSize(payload), Zstd::decompress));
        return EventCodec.readCopiedEvents(reader);
    }

    static int readDecompressedSize(Bytes payload) {
        return (int) Zstd.getFrameContentSize(payload.array(), payload.offset(), payload.length());
    }

    long getEndOffset() {
        return offset + getLength();
    }

    int getLength() {
        return SUMMARY_BYTES + payloadLength;
    }

    /** Returns the verified payload of {@code data}, which starts with this block. */
    Bytes extractPayload(Bytes data) {
        var reader = new BinaryReader(data);
        reader.readRaw(SUMMARY_BYTES);
        Bytes payload = reader.readRaw(payloadLength);
        verifyChecksum(payloadChecksum, payload);
        return payload;
    }

    private void verifyChecksum(int expected, Bytes data) {
        if (computeChecksum(data) != expected) {
            throw new ServiceException(
                    CoreError.MALFORMED_DATA, "The block at offset=%d fails its checksum.".formatted(offset));
        }
    }

    private static int computeChecksum(Bytes data) {
        var checksum = new CRC32C();
        checksum.update(data.array(), data.offset(), data.length());
        return (int) checksum.getValue();
    }
}
