package io.sentinelsync.gateway.protocol;

import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import java.util.function.Consumer;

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

    /** Appends a line, which has exactly one top-level key, to {@code output}. Returns a view of the line. */
    Bytes encodeLine(String key, Consumer<DocumentWriter> valueWriter, BinaryWriter output) {
        int startOffset = output.size();
        DocumentWriter writer = this == BSON ? new BsonLineWriter(output) : new JsonLineWriter(output);
        writer.startObject();
        valueWriter.accept(writer.writeName(key));
        writer.endObject();
        writer.finishLine();
        return output.toBytes().slice(startOffset, output.size() - startOffset);
    }
}
