package io.sentinelsync.source;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;

/** An opaque position in the change stream. One event can have several tokens, so comparing them means nothing (I2). */
public record ResumeToken(Bytes bytes) {
    public void writeTo(BinaryWriter writer) {
        writer.writeBytes(bytes);
    }

    public static ResumeToken readFrom(BinaryReader reader) {
        return new ResumeToken(Bytes.wrap(reader.readBytes().toArray()));
    }
}
