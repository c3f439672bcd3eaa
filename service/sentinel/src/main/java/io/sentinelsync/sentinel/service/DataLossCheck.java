package io.sentinelsync.sentinel.service;

import java.util.Optional;

/** Predicts the effect of a re-snapshot of every stream. */
public interface DataLossCheck {
    /** Returns a sentence with the counts if a stream would lose most of its rows. Blocks, and fails with the source. */
    Optional<String> findDataLoss();
}
