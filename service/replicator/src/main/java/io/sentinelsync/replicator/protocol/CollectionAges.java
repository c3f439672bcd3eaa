package io.sentinelsync.replicator.protocol;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Measures for how long this leader's polls have listed each collection without a drop. */
final class CollectionAges {
    private final Map<String, Long> firstListedNanos = new HashMap<>();
    private long currentNanos;

    void advanceTime(long nowNanos) {
        currentNanos = nowNanos;
    }

    void observeListing(Set<String> collections) {
        firstListedNanos.keySet().retainAll(collections);
        collections.forEach(collection -> firstListedNanos.putIfAbsent(collection, currentNanos));
    }

    /** Reports that {@code collection} can have been dropped. Returns its age in nanoseconds, or 0 if it was not listed. */
    long removeCollection(String collection) {
        Long listedNanos = firstListedNanos.remove(collection);
        return listedNanos == null ? 0 : currentNanos - listedNanos;
    }
}
