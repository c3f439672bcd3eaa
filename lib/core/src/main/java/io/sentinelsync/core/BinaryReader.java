package io.sentinelsync.core;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link BinaryWriter} wrote. Truncated input fails with MALFORMED_DATA. */
public final class BinaryReader {
    private final byte[] array;
    private final int limit;
    private int position;

    public BinaryReader(Bytes bytes) {
        array = bytes.array();
        position = bytes.offset();
        limit = position + bytes.length();
    }

    /** Returns the one-byte version of a format whose versions 1 to {@code latestVersion} have been released. */
    public int readVersion(String formatName, int latestVersion) {
        return readVersion(formatName, 1, latestVersion);
    }

    /** Reads the one-byte version of a format that has only {@code supportedVersion}. */
    public BinaryReader checkVersion(String formatName, int supportedVersion) {
        readVersion(formatName, supportedVersion, supportedVersion);
        return this;
    }

    private int readVersion(String formatName, int firstVersion, int latestVersion) {
        int version = readByte();
        if (version < firstVersion || version > latestVersion) {
            String supported = firstVersion == latestVersion
                    ? "version " + latestVersion
                    : "versions %d to %d".formatted(firstVersion, latestVersion);
            throw new ServiceException(
                    CoreError.UNKNOWN_FORMAT_VERSION,
                    "The %s has format version %d; this release reads %s.".formatted(formatName, version, supported));
        }
        return version;
    }

    /** Returns the next byte as an unsigned value. */
    public int readByte() {
        return array[advancePosition(1)] & 0xFF;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public int readInt() {
        return (int) BinaryWriter.INT_VIEW.get(array, advancePosition(Integer.BYTES));
    }

    public long readLong() {
        return (long) BinaryWriter.LONG_VIEW.get(array, advancePosition(Long.BYTES));
    }

    public long readVarLong() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new ServiceException(CoreError.MALFORMED_DATA, "A variable-length integer exceeds 10 bytes.");
    }

    public int readVarInt() {
        long value = readVarLong();
        if (value != (int) value) {
            throw new ServiceException(CoreError.MALFORMED_DATA, "value=%d exceeds 32 bits.".formatted(value));
        }
        return (int) value;
    }

    /** Returns a view of the next {@code length} bytes, which keeps the whole input reachable. */
    public Bytes readRaw(int length) {
        return Bytes.wrap(array, advancePosition(length), length);
    }

    public Bytes readBytes() {
        return readRaw(readVarInt());
    }

    public Bytes readRemaining() {
        return readRaw(limit - position);
    }

    public String readString() {
        return readBytes().toUtf8();
    }

    public <T> List<T> readList(Function<BinaryReader, T> elementReader) {
        int count = readVarInt();
        checkRemaining(count);
        List<T> elements = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            elements.add(elementReader.apply(this));
        }
        return elements;
    }

    public <T> @Nullable T readNullable(Function<BinaryReader, T> valueReader) {
        return readBoolean() ? valueReader.apply(this) : null;
    }

    public List<String> readStrings() {
        return readList(BinaryReader::readString);
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    private int advancePosition(int count) {
        checkRemaining(count);
        position += count;
        return position - count;
    }

    private void checkRemaining(int count) {
        if (count < 0 || count > limit - position) {
            throw new ServiceException(
                    CoreError.MALFORMED_DATA,
                    "length=%d exceeds remainingBytes=%d.".formatted(count, limit - position));
        }
    }
}
