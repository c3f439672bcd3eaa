package io.sentinelsync.gateway.protocol;

import io.sentinelsync.core.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The encodings of a sync stream's lines. */
public enum Encoding {
    NDJSON("application/x-ndjson"),
    BSON("application/vnd.powersync.bson-stream");

    private final String mediaType;

    Encoding(String mediaType) {
        this.mediaType = mediaType;
    }

    public String getMediaType() {
        return mediaType;
    }

    interface ValueWriter {
        void writeValue(DocumentWriter writer) throws IOException;
    }

    /** Encodes a line, which has exactly one top-level key. */
    Bytes encodeLine(String key, int expectedSize, ValueWriter value) {
        try {
            DocumentWriter writer = this == BSON ? new BsonLineWriter(expectedSize) : JsonLineWriter.startLine();
            writer.startObject();
            value.writeValue(writer.writeName(key));
            writer.endObject();
            return writer.finishLine();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
