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
 */
public record Chunk(
        @Nullable Bytes sentinel,
        List<ScannedDocument> documents,
        KeyRange coveredRange,
        @Nullable KeyRange remainingRange) {
    /** A document as BSON, with its key. */
    public record ScannedDocument(DocumentKey key, Bytes document) {}

    public long countBytes() {
        return documents.stream()
                .mapToLong(scanned -> scanned.document().length())
                .sum();
    }
}
