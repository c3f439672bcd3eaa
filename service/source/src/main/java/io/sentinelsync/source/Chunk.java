package io.sentinelsync.source;

import io.sentinelsync.core.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a snapshot scan.
 *
 * @param sentinel the sentinel as BSON, or null if absent. The documents are at least as recent
 * @param documents in ascending key order; views of one reply
 * @param coveredRange the prefix of the requested range in which every matching document was returned
 * @param remainingRange the rest of the requested range, or null at its end
 * @param collectionIdentity that of the collection that was read, {@link #ABSENT_IDENTITY}, or null if unknown
 */
public record Chunk(
        @Nullable Bytes sentinel,
        List<ScannedDocument> documents,
        KeyRange coveredRange,
        @Nullable KeyRange remainingRange,
        @Nullable String collectionIdentity) {
    /** No collection had the name, or not the same one throughout the read. */
    public static final String ABSENT_IDENTITY = "absent";

    public Chunk(
            @Nullable Bytes sentinel,
            List<ScannedDocument> documents,
            KeyRange coveredRange,
            @Nullable KeyRange remainingRange) {
        this(sentinel, documents, coveredRange, remainingRange, null);
    }

    /** A document as BSON, with its key. */
    public record ScannedDocument(DocumentKey key, Bytes document) {}

    public long countBytes() {
        return documents.stream()
                .mapToLong(scanned -> scanned.document().length())
                .sum();
    }
}
