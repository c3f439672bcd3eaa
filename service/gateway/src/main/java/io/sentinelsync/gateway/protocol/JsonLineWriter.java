package io.sentinelsync.gateway.protocol;

import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Writes one NDJSON line. Row data is escaped as bytes, without decoding it. Jackson's generator is slower,
 * and needs a buffer of its own; see journal/gateway/gateway-checkpoint-cost.md.
 */
final class JsonLineWriter implements DocumentWriter {
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Multiplying a byte by this repeats it in all eight bytes of a long. */
    private static final long EACH_BYTE = 0x0101010101010101L;

    private final BinaryWriter output;
    private boolean needsComma;

    JsonLineWriter(BinaryWriter output) {
        this.output = output;
    }

    @Override
    public DocumentWriter writeName(String name) {
        startValue().writeByte('"').writeAscii(name).writeByte('"').writeByte(':');
        needsComma = false;
        return this;
    }

    @Override
    public void startObject() {
        startValue().writeByte('{');
        needsComma = false;
    }

    @Override
    public void endObject() {
        output.writeByte('}');
        needsComma = true;
    }

    @Override
    public void startArray() {
        startValue().writeByte('[');
        needsComma = false;
    }

    @Override
    public void endArray() {
        output.writeByte(']');
        needsComma = true;
    }

    @Override
    public void writeUtf8(Bytes text) {
        startValue().writeByte('"');
        byte[] array = text.array();
        int start = text.offset();
        int end = start + text.length();
        for (int index; (index = findByteToEscape(array, start, end)) < end; start = index + 1) {
            output.writeRaw(array, start, index - start).writeByte('\\');
            if (array[index] < ' ') {
                output.writeAscii("u00")
                        .writeByte(Character.forDigit(array[index] / 16, 16))
                        .writeByte(Character.forDigit(array[index] % 16, 16));
            } else {
                output.writeByte(array[index]);
            }
        }
        output.writeRaw(array, start, end - start).writeByte('"');
    }

    @Override
    public void writeId(long id) {
        startValue().writeByte('"').writeAscii(Long.toString(id)).writeByte('"');
    }

    @Override
    public void writeInt(int value) {
        startValue().writeAscii(Integer.toString(value));
    }

    @Override
    public void writeBoolean(boolean value) {
        startValue().writeAscii(Boolean.toString(value));
    }

    @Override
    public void finishLine() {
        output.writeByte('\n');
    }

    private BinaryWriter startValue() {
        if (needsComma) {
            output.writeByte(',');
        }
        needsComma = true;
        return output;
    }

    /** Returns the index of the first quote, backslash or control character from {@code start}, or else {@code end}. */
    private static int findByteToEscape(byte[] array, int start, int end) {
        int index = start;
        for (; index <= end - Long.BYTES; index += Long.BYTES) {
            long word = (long) LONG_VIEW.get(array, index);
            // Each subtraction sets the high bit of a matching byte. Its borrow can mark only later bytes.
            long differences = ((word ^ ('"' * EACH_BYTE)) - EACH_BYTE)
                    | ((word ^ ('\\' * EACH_BYTE)) - EACH_BYTE)
                    | (word - ' ' * EACH_BYTE);
            long matches = differences & ~word & (EACH_BYTE << 7);
            if (matches != 0) {
                return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
            }
        }
        while (index < end && array[index] != '"' && array[index] != '\\' && (array[index] & 0xFF) >= ' ') {
            index++;
        }
        return index;
    }
}
