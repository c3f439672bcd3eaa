package io.sentinelsync.simulator.wire;

import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.query.RawDocuments;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonType;

/** Collects the documents of one cursor reply without copying them. Not thread-safe. */
public final class CursorBatch {
    private static final int MAX_BATCH_BYTES = RawDocuments.MAX_DOCUMENT_BYTES - 4096;
    private static final int MAX_INDEX_BYTES = 12;
    private static final Bytes CURSOR_HEADER = RawDocuments.encodeHeader(BsonType.DOCUMENT, "cursor");
    private static final Bytes OK_ELEMENT = RawDocuments.encodeElement("ok", new BsonDouble(1));

    private final int maxDocumentCount;
    private final List<Bytes> segments = new ArrayList<>(List.of(Bytes.EMPTY));
    private final BsonDocument cursorFields = new BsonDocument();
    private int documentCount;
    private int byteCount;

    public CursorBatch(int maxDocumentCount) {
        this.maxDocumentCount = maxDocumentCount;
    }

    public boolean isEmpty() {
        return documentCount == 0;
    }

    /** Returns whether a document of {@code sizeBytes} fits. The size limit does not apply to the first one. */
    public boolean hasCapacity(int sizeBytes) {
        return documentCount < maxDocumentCount && (isEmpty() || byteCount + sizeBytes <= MAX_BATCH_BYTES);
    }

    /** Adds {@code document} with {@code leadingElements} inserted before its own. */
    public void addDocument(Bytes leadingElements, Bytes document) {
        Bytes prefix = new BinaryWriter(MAX_INDEX_BYTES + Integer.BYTES + leadingElements.length())
                .writeByte(BsonType.DOCUMENT.getValue())
                .writeRaw(Bytes.fromUtf8(Integer.toString(documentCount++)))
                .writeByte(0)
                .writeInt(Integer.reverseBytes(leadingElements.length() + document.length()))
                .writeRaw(leadingElements)
                .toBytes();
        segments.add(prefix);
        segments.add(document.slice(Integer.BYTES, document.length() - Integer.BYTES));
        byteCount += prefix.length() + document.length() - Integer.BYTES;
    }

    public void setResumeToken(BsonDocument token) {
        cursorFields.put("postBatchResumeToken", token);
    }

    /** Returns {@code {ok: 1, cursor: {id, ns, <arrayName>: [...]}}}. */
    public Reply toReply(long cursorId, String namespace, String arrayName) {
        Bytes fields = RawDocuments.getElements(RawDocuments.encodeDocument(
                cursorFields.append("id", new BsonInt64(cursorId)).append("ns", new BsonString(namespace))));
        Bytes arrayHeader = RawDocuments.encodeHeader(BsonType.ARRAY, arrayName);
        int arrayLength = Integer.BYTES + byteCount + 1;
        int cursorLength = Integer.BYTES + arrayHeader.length() + arrayLength + fields.length() + 1;
        int replyLength = Integer.BYTES + CURSOR_HEADER.length() + cursorLength + OK_ELEMENT.length() + 1;
        segments.set(
                0,
                new BinaryWriter()
                        .writeInt(Integer.reverseBytes(replyLength))
                        .writeRaw(CURSOR_HEADER)
                        .writeInt(Integer.reverseBytes(cursorLength))
                        .writeRaw(arrayHeader)
                        .writeInt(Integer.reverseBytes(arrayLength))
                        .toBytes());
        segments.add(new BinaryWriter()
                .writeByte(0)
                .writeRaw(fields)
                .writeByte(0)
                .writeRaw(OK_ELEMENT)
                .writeByte(0)
                .toBytes());
        return new Reply(segments, Reply.Delivery.SEND);
    }
}
