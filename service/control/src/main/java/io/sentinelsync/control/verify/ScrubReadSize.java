package io.sentinelsync.control.verify;

import com.google.common.primitives.Longs;
import io.sentinelsync.source.Chunk;

/** Keeps the scrubber's reads of one collection short, whatever its documents' size and the source's speed. It has no clock. */
final class ScrubReadSize {
    /** The first count. Only a failure or large documents lead below it, because a distant source answers a smaller read no sooner. */
    private static final int BASE_DOCUMENT_COUNT = 32;

    private static final long TARGET_BYTES = 1 << 20;
    private static final long TARGET_MILLIS = 500;

    private int documentCount = BASE_DOCUMENT_COUNT;

    int getDocumentCount() {
        return documentCount;
    }

    void recordRead(Chunk chunk, long elapsedMillis) {
        long countInTime = Math.max(BASE_DOCUMENT_COUNT, documentCount * TARGET_MILLIS / Math.max(1, elapsedMillis));
        long countInBytes = chunk.documents().size() * TARGET_BYTES / Math.max(1, chunk.countBytes());
        documentCount = (int) Math.max(
                1, Longs.min(countInTime, countInBytes, 2L * documentCount, ScrubSchedule.CHUNK_DOCUMENT_COUNT));
    }

    void recordFailure() {
        documentCount = Math.max(1, documentCount / 4);
    }
}
