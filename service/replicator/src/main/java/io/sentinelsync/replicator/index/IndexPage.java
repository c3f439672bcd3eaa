package io.sentinelsync.replicator.index;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.stream.StreamHead;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The index records of the first documents of a key range.
 *
 * @param head the records include this entry and all earlier ones, and possibly later ones
 * @param resnapshotCount as of {@code head}
 * @param documents in ascending key order
 * @param end the page has every record below this key
 */
public record IndexPage(StreamHead head, long resnapshotCount, List<IndexedDocument> documents, DocumentKey end) {
    /** A page ends with the record that reaches this size. */
    static final long MAX_BYTES = 1 << 20;

    /** Names the keys of one collection in one stream shard. */
    public record Request(ShardId shardId, String collection, KeyRange range) {
        public void writeTo(BinaryWriter writer) {
            range.writeTo(writer.writeLong(shardId.value()).writeString(collection));
        }

        public static Request readFrom(BinaryReader reader) {
            return new Request(new ShardId(reader.readLong()), reader.readString(), KeyRange.readFrom(reader));
        }
    }

    /** {@link IndexRecords} decodes {@code indexRecord}. */
    public record IndexedDocument(DocumentKey key, Bytes indexRecord) {
        void writeTo(BinaryWriter writer) {
            key.writeTo(writer);
            writer.writeBytes(indexRecord);
        }

        static IndexedDocument readFrom(BinaryReader reader) {
            return new IndexedDocument(DocumentKey.readFrom(reader), reader.readBytes());
        }
    }

    /** {@code index} must have applied {@code head} before the call. Blocks. */
    public static IndexPage readIndex(IndexReader index, StreamHead head, long resnapshotCount, Request request) {
        List<IndexedDocument> documents = new ArrayList<>();
        var pageBytes = new AtomicLong();
        index.visitRange(
                IndexKeys.encodeDocumentKey(
                        request.collection(), request.range().start()),
                IndexKeys.encodeDocumentKey(
                        request.collection(), request.range().end()),
                (indexKey, indexRecord) -> {
                    documents.add(new IndexedDocument(IndexKeys.decodeDocumentKey(indexKey), indexRecord));
                    return pageBytes.addAndGet(indexKey.length() + indexRecord.length()) < MAX_BYTES;
                });
        DocumentKey end = pageBytes.get() < MAX_BYTES
                ? request.range().end()
                : documents.get(documents.size() - 1).key().getSuccessor();
        return new IndexPage(head, resnapshotCount, documents, end);
    }

    public void writeTo(BinaryWriter writer) {
        head.writeTo(writer);
        end.writeTo(writer.writeVarLong(resnapshotCount).writeList(documents, IndexedDocument::writeTo));
    }

    public static IndexPage readFrom(BinaryReader reader) {
        return new IndexPage(
                StreamHead.readFrom(reader),
                reader.readVarLong(),
                reader.readList(IndexedDocument::readFrom),
                DocumentKey.readFrom(reader));
    }
}
