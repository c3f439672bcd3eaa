package io.sentinelsync.gateway.protocol;

import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/** Writes one BSON document. The driver's writer accepts text only as a String, which would decode every row. */
final class BsonLineWriter implements DocumentWriter {
    private static final int MAX_DEPTH = 8;

    private final BinaryWriter output;
    private final int[] startOffsets = new int[MAX_DEPTH];
    private final int[] elementCounts = new int[MAX_DEPTH];
    private int depth;
    private @Nullable String nextName;

    BsonLineWriter(BinaryWriter output) {
        this.output = output;
    }

    @Override
    public DocumentWriter writeName(String name) {
        nextName = name;
        return this;
    }

    @Override
    public void startObject() {
        startContainer(BsonType.DOCUMENT);
    }

    @Override
    public void endObject() {
        int startOffset = startOffsets[--depth];
        output.writeByte(0)
                .toBytes()
                .toByteBuffer()
                .putInt(startOffset, Integer.reverseBytes(output.size() - startOffset));
    }

    @Override
    public void startArray() {
        startContainer(BsonType.ARRAY);
    }

    @Override
    public void endArray() {
        endObject();
    }

    @Override
    public void writeUtf8(Bytes text) {
        writeElementHeader(BsonType.STRING)
                .writeInt(Integer.reverseBytes(text.length() + 1))
                .writeRaw(text)
                .writeByte(0);
    }

    @Override
    public void writeInt(int value) {
        writeElementHeader(BsonType.INT32).writeInt(Integer.reverseBytes(value));
    }

    @Override
    public void writeBoolean(boolean value) {
        writeElementHeader(BsonType.BOOLEAN).writeBoolean(value);
    }

    private void startContainer(BsonType type) {
        if (depth > 0) {
            writeElementHeader(type);
        }
        elementCounts[depth] = 0;
        startOffsets[depth++] = output.size();
        output.writeInt(0);
    }

    private BinaryWriter writeElementHeader(BsonType type) {
        String name = nextName != null ? nextName : Integer.toString(elementCounts[depth - 1]++);
        nextName = null;
        return output.writeByte(type.getValue()).writeAscii(name).writeByte(0);
    }
}
