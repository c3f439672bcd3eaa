package io.sentinelsync.replicator.protocol;

import com.google.common.collect.ImmutableSortedMap;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Compares polls of the source's collections with those that the stream has scanned. Some sources report neither
 * drops nor renames, so this is the only way to find them.
 */
final class CollectionCatalog {
    private final Map<String, String> identities = new TreeMap<>();

    /** Collections that have documents in the index but no identity, because no poll has listed them. */
    private final Set<String> unlistedCollections = new TreeSet<>();

    CollectionCatalog(Map<String, String> loggedIdentities, List<String> indexedCollections) {
        identities.putAll(loggedIdentities);
        indexedCollections.forEach(this::markIndexed);
    }

    void markIndexed(String collection) {
        if (!identities.containsKey(collection)) {
            unlistedCollections.add(collection);
        }
    }

    /** Makes the next poll yield ranges for every collection of the source and of the index. */
    void clearIdentities() {
        unlistedCollections.addAll(identities.keySet());
        identities.clear();
    }

    /** Returns a scanned collection that no longer exists or whose name another collection has taken. */
    Optional<String> findReplacedCollection(CollectionPoll poll) {
        Set<CollectionInfo> listed = Set.copyOf(poll.collections());
        return identities.entrySet().stream()
                .filter(known -> !listed.contains(new CollectionInfo(known.getKey(), known.getValue())))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /** Records the collections of {@code poll} and returns the ranges that must be scanned because of it. */
    List<PendingRange> applyPoll(CollectionPoll poll) {
        poll.collections().forEach(collection -> identities.put(collection.name(), collection.identity()));
        List<PendingRange> ranges = new ArrayList<>(poll.ranges());
        for (String collection : unlistedCollections) {
            if (!identities.containsKey(collection)) {
                ranges.add(new PendingRange(collection, KeyRange.ALL, 0));
            }
        }
        unlistedCollections.clear();
        return ranges;
    }

    Map<String, String> getIdentities() {
        return ImmutableSortedMap.copyOf(identities);
    }
}
