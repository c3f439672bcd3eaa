package io.sentinelsync.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Writes stored and wire formats. Fixed-width integers are big-endian, so non-negative ones sort as keys. */
public final class BinaryWriter {
    static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private byte[] buffer;
    private int size;

    public BinaryWriter() {
        this(128);
    }

    public BinaryWriter(int initialCapacity) {
        buffer = new byte[initialCapacity];
    }

    public BinaryWriter writeByte(int value) {
        reserveBytes(1);
        buffer[size++] = (byte) value;
        return this;
    }

    public BinaryWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    public BinaryWriter writeInt(int value) {
        reserveBytes(Integer.BYTES);
        INT_VIEW.set(buffer, size, value);
        size += Integer.BYTES;
        return this;
    }

    public BinaryWriter writeLong(long value) {
        reserveBytes(Long.BYTES);
        LONG_VIEW.set(buffer, size, value);
        size += Long.BYTES;
        return this;
    }

    /** Writes unsigned LEB128; a negative {@code value} takes ten bytes. */
    public BinaryWriter writeVarLong(long value) {
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            writeByte((int) remaining | 0x80);
            remaining >>>= 7;
        }
        return writeByte((int) remaining);
    }

    /** Writes {@code bytes} without a length prefix. */
    public BinaryWriter writeRaw(Bytes bytes) {
        return writeRaw(bytes.array(), bytes.offset(), bytes.length());
    }

    public BinaryWriter writeRaw(byte[] array, int offset, int length) {
        reserveBytes(length);
        System.arraycopy(array, offset, buffer, size, length);
        size += length;
        return this;
    }

    /** Writes {@code text}, which must be ASCII, without a length prefix. */
    @SuppressWarnings("deprecation") // The method copies the low byte of each character, and allocates nothing.
    public BinaryWriter writeAscii(String text) {
        reserveBytes(text.length());
        text.getBytes(0, text.length(), buffer, size);
        size += text.length();
        return this;
    }

    /** Appends {@code count} bytes and returns a view of them, which the caller must fill before the next write. */
    public Bytes allocateRaw(int count) {
        reserveBytes(count);
        size += count;
        return Bytes.wrap(buffer, size - count, count);
    }

    public BinaryWriter writeBytes(Bytes bytes) {
        return writeVarLong(bytes.length()).writeRaw(bytes);
    }

    public BinaryWriter writeString(String text) {
        return writeBytes(Bytes.wrap(text.getBytes(UTF_8)));
    }

    /** Writes the count, then each element, typically with a method reference such as {@code Type::writeTo}. */
    public <T> BinaryWriter writeList(Collection<T> elements, BiConsumer<T, BinaryWriter> elementWriter) {
        writeVarLong(elements.size());
        for (T element : elements) {
            elementWriter.accept(element, this);
        }
        return this;
    }

    /** Writes whether {@code value} is present, and then the value. */
    public <T> BinaryWriter writeNullable(@Nullable T value, BiConsumer<T, BinaryWriter> valueWriter) {
        writeBoolean(value != null);
        if (value != null) {
            valueWriter.accept(value, this);
        }
        return this;
    }

    public BinaryWriter writeStrings(Collection<String> strings) {
        return writeList(strings, (text, writer) -> writer.writeString(text));
    }

    /** Starts again in the same buffer, which overwrites the results returned so far. */
    public void clear() {
        size = 0;
    }

    public int size() {
        return size;
    }

    /** Returns a view of the bytes written so far, without copying. */
    public Bytes toBytes() {
        return Bytes.wrap(buffer, 0, size);
    }

    public byte[] toArray() {
        return toBytes().toArray();
    }

    /** Makes room for {@code count} more bytes, which spares a large message the copies of repeated growth. */
    public void reserveBytes(int count) {
        if (count > buffer.length - size) {
            buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, count), buffer.length * 2));
        }
    }
}
