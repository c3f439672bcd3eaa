package io.sentinelsync.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A view of a byte array range that must not be modified, compared by content as unsigned bytes. */
public final class Bytes implements Comparable<Bytes> {
    public static final Bytes EMPTY = wrap(new byte[0]);
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private final byte[] array;
    private final int offset;
    private final int length;

    private Bytes(byte[] array, int offset, int length) {
        this.array = array;
        this.offset = Objects.checkFromIndexSize(offset, length, array.length);
        this.length = length;
    }

    public static Bytes wrap(byte[] array) {
        return new Bytes(array, 0, array.length);
    }

    public static Bytes wrap(byte[] array, int offset, int length) {
        return new Bytes(array, offset, length);
    }

    public static Bytes fromUtf8(String text) {
        return wrap(text.getBytes(UTF_8));
    }

    public byte[] array() {
        return array;
    }

    public int offset() {
        return offset;
    }

    public int length() {
        return length;
    }

    public Bytes slice(int start, int sliceLength) {
        return new Bytes(array, offset + Objects.checkFromIndexSize(start, sliceLength, length), sliceLength);
    }

    /** Returns the backing array if this view covers all of it, otherwise a copy of the range. */
    public byte[] toArray() {
        return length == array.length ? array : Arrays.copyOfRange(array, offset, offset + length);
    }

    public ByteBuffer toByteBuffer() {
        return ByteBuffer.wrap(array, offset, length).slice();
    }

    public String toUtf8() {
        return new String(array, offset, length, UTF_8);
    }

    /** Returns the XXH3 hash. Stored formats depend on its value. */
    public long computeHash() {
        return HASHER.hashBytesToLong(array, offset, length);
    }

    @Override
    public int compareTo(Bytes other) {
        return Arrays.compareUnsigned(
                array, offset, offset + length, other.array, other.offset, other.offset + other.length);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other || (other instanceof Bytes bytes && length == bytes.length && compareTo(bytes) == 0);
    }

    @Override
    public int hashCode() {
        return (int) computeHash();
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(array, offset, offset + length);
    }
}
