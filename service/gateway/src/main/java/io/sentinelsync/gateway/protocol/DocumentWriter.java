package io.sentinelsync.gateway.protocol;

import io.sentinelsync.core.Bytes;
import java.io.IOException;

/** Writes one line as JSON or BSON, so that each line's structure is declared once. */
interface DocumentWriter {
    /** Names the next value. Array elements have no name. */
    DocumentWriter writeName(String name) throws IOException;

    void startObject() throws IOException;

    void endObject() throws IOException;

    void startArray() throws IOException;

    void endArray() throws IOException;

    void writeUtf8(Bytes text) throws IOException;

    void writeInt(int value) throws IOException;

    void writeBoolean(boolean value) throws IOException;

    /** Returns the line with its framing. */
    Bytes finishLine() throws IOException;

    default void writeString(String text) throws IOException {
        writeUtf8(Bytes.fromUtf8(text));
    }

    /** Operation and checkpoint IDs are decimal strings in every encoding. */
    default void writeId(long id) throws IOException {
        writeString(Long.toString(id));
    }
}
