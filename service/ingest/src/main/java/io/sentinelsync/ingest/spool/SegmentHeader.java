package io.sentinelsync.ingest.spool;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.CollectionFilter;

/**
 * Describes a segment: events that one cursor of the source delivered in a row, starting with a sentinel event. The
 * segment's further sentinel events have consecutive counters. Its bytes are the same in every spool that has a copy.
 *
 * @param id random, so that it is unique in the cluster
 * @param cursorId random; the segments of one cursor share it
 * @param coverage the collections that the cursor selected
 * @param isStartVerified whether the first sentinel event is known to be the first with its identity. Release 0.2.0 also
 *     started a segment at a repeated identity. It does not write this last field, and ignores it when it reads a file
 */
public record SegmentHeader(
        long id, long cursorId, CollectionFilter coverage, SentinelId firstSentinel, boolean isStartVerified) {
    private static final int FORMAT_VERSION = 1;

    Bytes encode() {
        var writer = new BinaryWriter()
                .writeByte(FORMAT_VERSION)
                .writeLong(id)
                .writeLong(cursorId)
                .writeStrings(coverage.names())
                .writeStrings(coverage.prefixes());
        firstSentinel.writeTo(writer);
        return writer.writeBoolean(isStartVerified).toBytes();
    }

    static SegmentHeader decode(Bytes encoded) {
        var reader = new BinaryReader(encoded).checkVersion("spool segment", FORMAT_VERSION);
        return new SegmentHeader(
                reader.readLong(),
                reader.readLong(),
                CollectionFilter.of(reader.readStrings(), reader.readStrings()),
                SentinelId.readFrom(reader),
                reader.hasRemaining() && reader.readBoolean());
    }
}
