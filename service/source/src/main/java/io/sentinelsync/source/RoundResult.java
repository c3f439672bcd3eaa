package io.sentinelsync.source;

import java.util.Set;

/**
 * What a round has read.
 *
 * @param heldHashes the {@link CatalogExpectation}s that held
 * @param replacedHashes those with a collection that the listing lacked, or that had another identity
 */
public record RoundResult(Set<Long> heldHashes, Set<Long> replacedHashes) {
    public static final RoundResult EMPTY = new RoundResult(Set.of(), Set.of());
}
