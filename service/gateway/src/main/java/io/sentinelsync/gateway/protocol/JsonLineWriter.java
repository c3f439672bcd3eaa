package io.sentinelsync.gateway.protocol;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import io.sentinelsync.core.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes one NDJSON line. Row data is escaped as bytes, without decoding it. */
final class JsonLineWriter implements DocumentWriter {
    private static final JsonFactory FACTORY =
            new JsonFactoryBuilder().rootValueSeparator((String) null).build();
    private static final int MAX_REUSED_BYTES = 1 << 20;
    /** Creating a generator and its buffer costs as much as a typical line. Only a few threads encode lines. */
    private static final ThreadLocal<@Nullable JsonLineWriter> IDLE_WRITER = new ThreadLocal<>();

    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private final JsonGenerator generator;

    private JsonLineWriter() throws IOException {
        generator = FACTORY.createGenerator(output);
    }

    /** Returns a writer that must not be used after {@link #finishLine}. */
    static JsonLineWriter startLine() throws IOException {
        JsonLineWriter writer = IDLE_WRITER.get();
        // A writer whose line fails is never reused.
        IDLE_WRITER.set(null);
        return writer != null ? writer : new JsonLineWriter();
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
    public void writeId(long id) throws IOException {
        generator.writeString(Long.toString(id));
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
        generator.flush();
        byte[] line = output.toByteArray();
        if (line.length <= MAX_REUSED_BYTES) {
            output.reset();
            IDLE_WRITER.set(this);
        }
        return Bytes.wrap(line);
    }
}
