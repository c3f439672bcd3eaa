package io.sentinelsync.gateway.protocol;

import io.sentinelsync.core.Bytes;

/** Writes one line as JSON or BSON, so that each line's structure is declared once. */
interface DocumentWriter {
    /** Names the next value; {@code name} is ASCII and needs no escaping. Array elements have no name. */
    DocumentWriter writeName(String name);

    void startObject();

    void endObject();

    void startArray();

    void endArray();

    void writeUtf8(Bytes text);

    void writeInt(int value);

    void writeBoolean(boolean value);

    /** Writes the bytes that separate the line from the next one. */
    default void finishLine() {}

    default void writeString(String text) {
        writeUtf8(Bytes.fromUtf8(text));
    }

    /** Operation and checkpoint IDs are decimal strings in every encoding. */
    default void writeId(long id) {
        writeString(Long.toString(id));
    }
}
