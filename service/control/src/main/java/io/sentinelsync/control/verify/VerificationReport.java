package io.sentinelsync.control.verify;

import io.sentinelsync.core.StreamId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The progress or result of a verification.
 *
 * @param failure why it ended early; null unless {@code state} is FAILED
 * @param sourceDocumentCount the source documents read
 * @param storedRowCount the stored rows compared between copies
 * @param changedRowCount the rows that changed meanwhile and were therefore not compared with the source
 * @param unverifiedCopies for each node, the number of its partitions for which it gave no answer
 * @param differences the first of the {@code differenceCount} differences; the node's log has all of them
 */
public record VerificationReport(
        String id,
        StreamId streamId,
        State state,
        @Nullable String failure,
        long sourceDocumentCount,
        long storedRowCount,
        long changedRowCount,
        Map<String, Integer> unverifiedCopies,
        long differenceCount,
        List<String> differences) {
    /** COMPLETE means that the comparison ran to its end, with or without differences. */
    public enum State {
        RUNNING,
        COMPLETE,
        FAILED
    }
}
