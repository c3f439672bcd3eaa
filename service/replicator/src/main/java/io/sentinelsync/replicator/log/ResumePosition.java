package io.sentinelsync.replicator.log;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.ResumeToken;

/**
 * Where a stream continues. A source can accept a token and still skip or repeat events, so the position also
 * identifies the events that a reopened cursor must deliver first.
 *
 * @param token the token of the sentinel event before {@code sentinel}
 * @param sentinel the last sentinel event
 * @param eventCount the number of document events and discontinuities applied since {@code sentinel}
 * @param eventDigest an order-dependent hash of those events
 */
public record ResumePosition(ResumeToken token, SentinelId sentinel, long eventCount, long eventDigest) {
    void writeTo(BinaryWriter writer) {
        token.writeTo(writer);
        sentinel.writeTo(writer);
        writer.writeVarLong(eventCount).writeLong(eventDigest);
    }

    static ResumePosition readFrom(BinaryReader reader) {
        return new ResumePosition(
                ResumeToken.readFrom(reader), SentinelId.readFrom(reader), reader.readVarLong(), reader.readLong());
    }
}
