package io.sentinelsync.stream;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The start of a compressed row. A Zstandard frame follows, without the magic number, the
 * dictionary ID and the content size. A plain row is UTF-8 text and has no header, so both forms can be in one bucket.
 *
 * @param dictionaryId names a dictionary of the row's stream, or is {@link #NO_DICTIONARY}
 */
public record RowHeader(int dictionaryId, int plainLength) {
    public static final int NO_DICTIONARY = 0;
    public static final int MAX_ENCODED_BYTES = 11;

    /** No UTF-8 text contains this byte. */
    private static final byte MARKER = (byte) 0xFF;

    private static final int FORMAT_VERSION = 1;

    /** Returns null if {@code row} is plain. */
    public static @Nullable RowHeader findHeader(Bytes row) {
        return isCompressed(row) ? readFrom(new BinaryReader(row)) : null;
    }

    public static boolean isCompressed(Bytes row) {
        return row.length() > 0 && row.array()[row.offset()] == MARKER;
    }

    public static RowHeader readFrom(BinaryReader reader) {
        reader.readByte();
        reader.checkVersion("compressed row", FORMAT_VERSION);
        return new RowHeader(reader.readInt(), reader.readVarInt());
    }

    public Bytes encode() {
        return new BinaryWriter(MAX_ENCODED_BYTES)
                .writeByte(MARKER)
                .writeByte(FORMAT_VERSION)
                .writeInt(dictionaryId)
                .writeVarLong(plainLength)
                .toBytes();
    }
}
