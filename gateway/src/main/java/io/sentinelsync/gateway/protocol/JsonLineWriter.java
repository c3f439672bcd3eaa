package io.sentinelsync.gateway.protocol;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.sentinelsync.core.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** Writes one NDJSON line. Row data is escaped as bytes, without decoding it. */
final class JsonLineWriter implements DocumentWriter {
    private static final JsonFactory FACTORY = new JsonFactory();

    private final ByteArrayOutputStream output;
    private final JsonGenerator generator;

    JsonLineWriter(int expectedSize) throws IOException {
        output = new ByteArrayOutputStream(expectedSize);
        generator = FACTORY.createGenerator(output);
    }

    @Override
    public DocumentWriter writeName(String name) throws IOException {
        generator.writeFieldName(name);
        return this;
    }

    @Override
    public void startObject() throws IOException {
        generator.writeStartObject();
    }

    @Override
    public void endObject() throws IOException {
        generator.writeEndObject();
    }

    @Override
    public void startArray() throws IOException {
        generator.writeStartArray();
    }

    @Override
    public void endArray() throws IOException {
        generator.writeEndArray();
    }

    @Override
    public void writeUtf8(Bytes text) throws IOException {
        generator.writeUTF8String(text.array(), text.offset(), text.length());
    }

    @Override
    public void writeInt(int value) throws IOException {
        generator.writeNumber(value);
    }

    @Override
    public void writeBoolean(boolean value) throws IOException {
        generator.writeBoolean(value);
    }

    @Override
    public Bytes finishLine() throws IOException {
        generator.writeRaw('\n');
        generator.close();
        return Bytes.wrap(output.toByteArray());
    }
}
