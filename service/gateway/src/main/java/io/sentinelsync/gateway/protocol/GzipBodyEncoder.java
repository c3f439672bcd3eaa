package io.sentinelsync.gateway.protocol;

import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32;

/**
 * Builds one gzip member (RFC 1952) from DEFLATE blocks that do not refer to each other.
 *
 * <p>SDKs offer gzip by default, and a Deflater for each connection would take 256 KiB. With independent blocks, a
 * connection keeps only a CRC. A download is compressed once for all its recipients, and live lines are sent as
 * uncompressed blocks, which cost no CPU.
 */
final class GzipBodyEncoder implements BodyEncoder {
    private static final Bytes HEADER = Bytes.wrap(HexFormat.of().parseHex("1f8b08000000000000ff"));

    private final Encoding encoding;
    private final CRC32 crc = new CRC32();
    private int inputSize;
    private Bytes unsentHeader = HEADER;

    GzipBodyEncoder(Encoding encoding) {
        this.encoding = encoding;
    }

    @Override
    public List<Bytes> encodeLines(List<SyncLine> lines, boolean isBulk, BinaryWriter buffer) {
        List<Bytes> parts = new ArrayList<>(2 * lines.size() + 1);
        parts.add(unsentHeader);
        unsentHeader = Bytes.EMPTY;
        for (SyncLine line : lines) {
            Bytes input = line.encode(encoding, buffer);
            crc.update(input.array(), input.offset(), input.length());
            inputSize += input.length();
            if (isBulk && line instanceof DataLine data) {
                parts.add(data.getDeflatedBytes(encoding, input));
                continue;
            }
            for (int offset = 0; offset < input.length(); offset += Deflate.MAX_STORED_BLOCK_BYTES) {
                int length = Math.min(Deflate.MAX_STORED_BLOCK_BYTES, input.length() - offset);
                parts.add(Deflate.createStoredBlockHeader(length, false));
                parts.add(input.slice(offset, length));
            }
        }
        return parts;
    }

    @Override
    public Bytes finishBody() {
        return new BinaryWriter()
                .writeRaw(unsentHeader)
                .writeRaw(Deflate.createStoredBlockHeader(0, true))
                .writeInt(Integer.reverseBytes((int) crc.getValue()))
                .writeInt(Integer.reverseBytes(inputSize))
                .toBytes();
    }
}
