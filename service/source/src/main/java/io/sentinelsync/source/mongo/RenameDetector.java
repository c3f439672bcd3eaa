package io.sentinelsync.source.mongo;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.Discontinuity;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the writes to a selected collection under another name, on a source that reports no renames. If the collection gets
 * its name back, no listing shows a difference. One cursor uses it, and excludes only the unselected collections that existed
 * when it opened. Not thread-safe.
 *
 * <p>Any other unselected name that still exists is a selected collection if it has that collection's identity. One that no
 * longer exists was a selected collection if that collection now holds a document exactly as written there. A document that
 * differs has a later event.
 */
final class RenameDetector {
    /** Selects every collection except the sentinel's and the system's. */
    static final CollectionFilter ALL_COLLECTIONS = CollectionFilter.of(List.of(), List.of(""));

    /** After this many documents without a match, a name that no longer exists counts as a dropped collection. */
    static final int MAX_COMPARED_COUNT = 1000;

    /** After this much, a reopen that excludes the new collections costs less than their further events. */
    static final long MAX_DISCARDED_BYTES = 16 << 20;

    /** The size of an event without its document. */
    private static final int EVENT_OVERHEAD_BYTES = 200;

    /** The present state of the source. */
    interface Database {
        /** Returns the identity of each collection by name, which can be empty. */
        Map<String, String> listIdentities();

        boolean containsAnyDocument(String collection, Collection<Bytes> documents);
    }

    private final CollectionFilter filter;
    private final Database database;

    /** The last name of each collection that a listing has shown with a selected name, by identity. */
    private final Map<String, String> selectedNames = new HashMap<>();

    /** The selected and unselected names whose events need no further check. */
    private final Set<String> resolvedNames = new HashSet<>();

    private final Multiset<String> comparedCounts = HashMultiset.create();
    private long discardedBytes;

    /** Lists the collections. {@code excludedNames} are those that the previous cursor has resolved. */
    RenameDetector(CollectionFilter filter, Database database, Set<String> excludedNames) {
        this.filter = filter;
        this.database = database;
        resolvedNames.addAll(excludedNames);
        resolvedNames.addAll(listIdentities().keySet());
    }

    /** Returns the unselected names whose events a cursor need not deliver. */
    Set<String> listExcludedNames() {
        Set<String> names = new TreeSet<>(resolvedNames);
        names.removeIf(filter::matchesCollection);
        return names;
    }

    boolean isReopenDue() {
        return discardedBytes >= MAX_DISCARDED_BYTES;
    }

    /** Omits the events of unselected names, but replaces one with a discontinuity if it belongs to a selected collection. */
    List<ChangeEvent> resolveEvents(List<ChangeEvent> events) {
        Map<String, List<String>> renamedCollections = findRenamedCollections(events);
        List<ChangeEvent> resolved = new ArrayList<>(events.size());
        for (ChangeEvent event : events) {
            if (event instanceof DocumentChange change && !filter.matchesCollection(change.collection())) {
                List<String> collections = renamedCollections.remove(change.collection());
                if (collections != null && !collections.isEmpty()) {
                    resolved.add(new Discontinuity(
                            "The source wrote to collections=%s under the name %s."
                                    .formatted(collections, change.collection()),
                            collections));
                }
                if (resolvedNames.contains(change.collection())) {
                    Bytes document = change.document();
                    discardedBytes += EVENT_OVERHEAD_BYTES + (document == null ? 0 : document.length());
                }
            } else if (!(event instanceof Discontinuity discontinuity) || discontinuity.affects(filter)) {
                resolved.add(event);
            }
        }
        return resolved;
    }

    /** Returns the selected collections that each unresolved, unselected name of {@code events} has denoted. */
    private Map<String, List<String>> findRenamedCollections(List<ChangeEvent> events) {
        Map<String, List<DocumentChange>> changesByName = new HashMap<>();
        for (ChangeEvent event : events) {
            if (event instanceof DocumentChange change && !resolvedNames.contains(change.collection())) {
                changesByName
                        .computeIfAbsent(change.collection(), name -> new ArrayList<>())
                        .add(change);
            }
        }
        Map<String, List<String>> renamedCollections = new HashMap<>();
        Map<String, String> identities = changesByName.isEmpty() ? Map.of() : listIdentities();
        changesByName.forEach((name, changes) -> {
            if (filter.matchesCollection(name)) {
                resolvedNames.add(name);
            } else if (identities.containsKey(name)) {
                resolvedNames.add(name);
                String selectedName = selectedNames.get(identities.get(name));
                renamedCollections.put(name, selectedName == null ? List.of() : List.of(selectedName));
            } else {
                renamedCollections.put(name, findCollectionsWithWrites(name, changes, identities));
            }
        });
        return renamedCollections;
    }

    private List<String> findCollectionsWithWrites(
            String name, List<DocumentChange> changes, Map<String, String> identities) {
        Map<DocumentKey, Bytes> lastVersions = new LinkedHashMap<>();
        changes.forEach(change -> lastVersions.compute(change.key(), (key, earlier) -> change.document()));
        List<Bytes> documents =
                lastVersions.values().stream().limit(MAX_COMPARED_COUNT).toList();
        List<String> collections = identities.keySet().stream()
                .filter(filter::matchesCollection)
                .filter(collection -> !documents.isEmpty() && database.containsAnyDocument(collection, documents))
                .sorted()
                .toList();
        if (collections.isEmpty()) {
            comparedCounts.add(name, documents.size());
        }
        if (comparedCounts.count(name) >= MAX_COMPARED_COUNT) {
            resolvedNames.add(name);
        }
        return collections;
    }

    private Map<String, String> listIdentities() {
        Map<String, String> identities = database.listIdentities();
        Maps.filterKeys(identities, filter::matchesCollection).forEach((name, identity) -> {
            if (!identity.isEmpty()) {
                selectedNames.put(identity, name);
            }
        });
        return identities;
    }
}
