package io.sentinelsync.sentinel.service;

import io.sentinelsync.core.StreamId;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Predicts the effect of a re-snapshot of every stream. */
public interface DataLossCheck {
    /** Returns a lower bound for each stream that has replicated any document. Blocks, and fails while that is unknown. */
    default Map<StreamId, Long> countReplicatedDocuments() {
        return Map.of();
    }

    /** Returns the source's collections that {@code streamId} replicates. Blocks, and fails with the source. */
    default List<String> listCollections(StreamId streamId) {
        return List.of();
    }

    /** Returns those of {@code collections} that the source lacks. Blocks, and fails with the source. */
    default List<String> listMissingCollections(List<String> collections) {
        return List.of();
    }

    /** Returns a sentence with the counts if the source lacks most of a stream's {@code documentCounts}. Blocks, and fails with the source. */
    Optional<String> findDataLoss(Map<StreamId, Long> documentCounts);
}
