package io.sentinelsync.replicator.protocol;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.index.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A version of a document, from an event or a scan, as rows.
 *
 * @param indexRecord null if the document is deleted or outside the rules
 * @param contentHash identifies the key and the content, whatever the rules select
 * @param isInsert whether the source reported that the key did not exist
 * @param hasInvalidUtf8 whether the rules have read invalid UTF-8 for {@code rows}
 */
public record EvaluatedDocument(
        String collection,
        Bytes indexKey,
        List<Row> rows,
        @Nullable Bytes indexRecord,
        long contentHash,
        boolean isInsert,
        boolean hasInvalidUtf8)
        implements StreamEvent {
    public EvaluatedDocument(
            String collection, Bytes indexKey, List<Row> rows, @Nullable Bytes indexRecord, long contentHash) {
        this(collection, indexKey, rows, indexRecord, contentHash, false, false);
    }

    /**
     * Hashes a rejected version like a deletion, which a cursor reports instead if its filter excludes the document. Release 0.5.0
     * rejects a version with invalid UTF-8, so that one has the same hash, and each release can resume from the other's position.
     */
    long computeCursorIndependentHash() {
        return hasInvalidUtf8 || IndexRecords.isRejection(indexRecord) ? indexKey.computeHash() : contentHash;
    }

    EvaluatedDocument asInsert() {
        return new EvaluatedDocument(collection, indexKey, rows, indexRecord, contentHash, true, hasInvalidUtf8);
    }
}
