package io.sentinelsync.replicator.protocol;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.source.Chunk;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a worker sends first for a chunk: the key of each document that has an index record, and that record's hash. The
 * record covers the locations and the hashes of the document's rows. The worker keeps the rows until the leader asks.
 *
 * @param readId names the rows on {@code worker}
 * @param sentinel what the source's server held before it read the documents, as BSON; empty if absent
 * @param range the keys that the chunk covers, with the estimated number of documents from its start to the end of the
 *     range that it was read from
 * @param scannedCount the number of documents that the source returned, with or without a record
 * @param rowBytes the heap that all rows of the chunk take on the leader
 * @param entries index keys in ascending order, each followed by its hash
 * @param collectionIdentity see {@link Chunk#collectionIdentity}; also null from a worker of an earlier release. It is an optional
 *     end of the message, which earlier releases do not read
 * @param moves can include keys of the chunk, which stay on its channel. {@link #writeTo} omits them
 */
public record ChunkDigest(
        NodeId worker,
        long readId,
        Bytes sentinel,
        PendingRange range,
        int scannedCount,
        long sourceBytes,
        long rowBytes,
        Bytes entries,
        @Nullable String collectionIdentity,
        List<RangeMove> moves) {

    public ChunkDigest(
            NodeId worker,
            long readId,
            Bytes sentinel,
            PendingRange range,
            int scannedCount,
            long sourceBytes,
            long rowBytes,
            Bytes entries) {
        this(worker, readId, sentinel, range, scannedCount, sourceBytes, rowBytes, entries, null, List.of());
    }

    public ChunkDigest withMoves(List<RangeMove> newMoves) {
        return new ChunkDigest(
                worker,
                readId,
                sentinel,
                range,
                scannedCount,
                sourceBytes,
                rowBytes,
                entries,
                collectionIdentity,
                newMoves);
    }

    public void writeTo(BinaryWriter writer) {
        range.writeTo(writer.writeString(worker.value()).writeLong(readId).writeBytes(sentinel));
        writer.writeVarLong(scannedCount)
                .writeVarLong(sourceBytes)
                .writeVarLong(rowBytes)
                .writeBytes(entries);
        if (collectionIdentity != null) {
            writer.writeString(collectionIdentity);
        }
    }

    public static ChunkDigest readFrom(BinaryReader reader) {
        return new ChunkDigest(
                new NodeId(reader.readString()),
                reader.readLong(),
                reader.readBytes(),
                PendingRange.readFrom(reader),
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readBytes(),
                reader.hasRemaining() ? reader.readString() : null,
                List.of());
    }

    ParsedSentinel parseSentinel() {
        return SentinelDocument.parse(sentinel.length() == 0 ? null : sentinel);
    }

    Bytes getEndKey() {
        return IndexKeys.encodeDocumentKey(range.collection(), range.keys().end());
    }
}
