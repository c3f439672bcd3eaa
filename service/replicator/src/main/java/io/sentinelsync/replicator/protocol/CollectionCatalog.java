package io.sentinelsync.replicator.protocol;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.sentinelsync.replicator.log.ScanPlan;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.KeyRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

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

    /**
     * Makes the next poll yield ranges for each collection of {@code scope} that the source or the index has. Returns
     * whether one of them had an identity.
     */
    boolean clearIdentities(Collection<String> scope) {
        List<String> known = scope.stream().filter(identities::containsKey).toList();
        known.forEach(identities::remove);
        unlistedCollections.addAll(known);
        return !known.isEmpty();
    }

    /** Returns the scanned collections that no longer exist or whose name another collection may have taken. */
    Set<String> findReplacedCollections(List<CollectionInfo> collections) {
        Set<CollectionInfo> listed = Set.copyOf(collections);
        Set<String> replaced = Maps.filterEntries(
                        identities, known -> !listed.contains(new CollectionInfo(known.getKey(), known.getValue())))
                .keySet();
        return replaced.isEmpty() ? Set.of() : widenScope(replaced);
    }

    /**
     * Adds the collections for which the source reports an empty identity. An unreported change to {@code replaced} can
     * be one half of a rename, and no poll would show the other half in such a collection.
     */
    Set<String> widenScope(Set<String> replaced) {
        return ImmutableSortedSet.copyOf(Sets.union(
                replaced, Maps.filterValues(identities, String::isEmpty).keySet()));
    }

    /** Records the collections of {@code poll} and returns the ranges that must be scanned because of it. It leaves {@code postponed} to a later poll. */
    List<PendingRange> applyPoll(CollectionPoll poll, Set<String> postponed) {
        poll.collections().stream()
                .filter(collection -> !postponed.contains(collection.name()))
                .forEach(collection -> identities.put(collection.name(), collection.identity()));
        List<PendingRange> ranges = new ArrayList<>(poll.ranges());
        ranges.removeIf(range -> postponed.contains(range.collection()));
        for (String collection : unlistedCollections) {
            if (!identities.containsKey(collection) && !postponed.contains(collection)) {
                ranges.add(new PendingRange(collection, KeyRange.ALL, 0, ranges.size() % ScanPlan.CHANNEL_COUNT));
            }
        }
        unlistedCollections.retainAll(postponed);
        return ranges;
    }

    /** Records the identities of collections that another scan has completed. */
    void addIdentities(Map<String, String> scanned) {
        identities.putAll(scanned);
    }

    boolean hasIdentity(String collection) {
        return identities.containsKey(collection);
    }

    /** Returns whether {@code collection} has a recorded identity other than {@code identity}, unless that is unknown. */
    boolean hasOtherIdentity(String collection, @Nullable String identity) {
        return identity != null && !identity.equals(identities.getOrDefault(collection, identity));
    }

    /** Returns a view of the collections that have an identity or indexed documents. */
    Set<String> listNames() {
        return Sets.union(identities.keySet(), unlistedCollections);
    }

    ImmutableSortedMap<String, String> getIdentities() {
        return ImmutableSortedMap.copyOf(identities);
    }
}
