package io.sentinelsync.ingest.spool;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.ResumeToken;

/** A cursor that opens after {@code token} should deliver {@code sentinel} as its first sentinel event. */
public record ResumePoint(ResumeToken token, SentinelId sentinel) {
    public void writeTo(BinaryWriter writer) {
        token.writeTo(writer);
        sentinel.writeTo(writer);
    }

    public static ResumePoint readFrom(BinaryReader reader) {
        return new ResumePoint(ResumeToken.readFrom(reader), SentinelId.readFrom(reader));
    }
}
