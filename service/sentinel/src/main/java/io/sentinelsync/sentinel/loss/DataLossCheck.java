package io.sentinelsync.sentinel.loss;

import io.sentinelsync.core.StreamId;
import java.util.List;

/** Predicts the effect of a re-snapshot of every stream. */
public interface DataLossCheck {
    static boolean isDataLost(long replicatedCount, long sourceCount) {
        return 2 * sourceCount < replicatedCount;
    }

    /** Returns the streams that have a log. */
    default List<StreamId> listStreams() {
        return List.of();
    }

    /** Returns a lower bound. Blocks, and fails while that is unknown, for example because the stream has no leader. */
    default long countReplicatedDocuments(StreamId streamId) {
        return 0;
    }

    /** Returns the source's collections that {@code streamId} replicates. Blocks, and fails with the source. */
    default List<String> listCollections(StreamId streamId) {
        return List.of();
    }

    /**
     * Describes each table of {@code streamId} that has rows but no collection, and, if the stream would lose most of its rows, each
     * that would lose most of its own. Blocks, and fails with the source or like {@link #countReplicatedDocuments}.
     */
    default List<String> listLostTables(StreamId streamId) {
        return List.of();
    }

    /** Returns those of {@code collections} that the source lacks. Blocks, and fails with the source. */
    default List<String> listMissingCollections(List<String> collections) {
        return List.of();
    }

    /** Counts the documents in the collections of {@code streamId}, up to {@code maxCount}. Blocks, and fails with the source. */
    long countSourceDocuments(StreamId streamId, long maxCount);
}
