package io.sentinelsync.source.mongo;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeMultimap;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.Discontinuity;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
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
 * <p>Any other name that still exists is a selected collection if it has that collection's identity. One that no
 * longer exists was a selected collection if that collection now holds a document exactly as written there. A document that
 * differs has a later event, possibly under the same name, so no number of differences resolves that name.
 *
 * <p>A collection that has another name is reported at its first write, and again once that name changes. A report for each
 * write would restart its scan forever after a permanent rename.
 */
final class RenameDetector {
    /** Selects every collection except the sentinel's and the system's. */
    static final CollectionFilter ALL_COLLECTIONS = CollectionFilter.of(List.of(), List.of(""));

    /** After this much, a reopen that excludes the new collections costs less than their further events. */
    static final long MAX_DISCARDED_BYTES = 16 << 20;

    /** After this many listings that show a collection under another name, a reopen treats that name as permanent. */
    static final int MAX_RENAMED_LISTING_COUNT = 1000;

    /** The size of an event without its document. */
    private static final int EVENT_OVERHEAD_BYTES = 200;

    /** The present state of the source. */
    interface Database {
        /** Returns the identity of each collection by name, which can be empty. */
        Map<String, String> listIdentities();

        /** Returns those of {@code collections} that hold each of {@code documents} with exactly its fields. */
        Multimap<Bytes, String> findDocuments(Set<String> collections, Set<Bytes> documents);
    }

    private final CollectionFilter filter;
    private final Database database;

    /** The selected names under which listings have shown each collection, by identity. */
    private final SetMultimap<String, String> selectedNames = HashMultimap.create();

    /** The identity of each reported or suspected collection that still had the name of its writes in the last listing, by that name. */
    private final Map<String, String> renamedIdentities = new HashMap<>();

    /** The selected and unselected names whose events need no further check. */
    private final Set<String> resolvedNames = new HashSet<>();

    private Set<String> listedSelectedNames = Set.of();

    /** Whether the last listing lacks a selected name of the one before. Its collection may have had an identity that neither shows. */
    private boolean hasLostSelectedName;

    private long discardedBytes;
    private int renamedListingCount;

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
        return discardedBytes >= MAX_DISCARDED_BYTES || renamedListingCount >= MAX_RENAMED_LISTING_COUNT;
    }

    /** Returns whether {@link #resolveEvents} queries the database for {@code events}. */
    boolean needsQueries(List<ChangeEvent> events) {
        return events.stream()
                .anyMatch(event -> event instanceof DocumentChange change
                        ? !resolvedNames.contains(change.collection())
                        : event instanceof SentinelChange && !renamedIdentities.isEmpty());
    }

    /** Omits the events of unselected names, and adds a discontinuity for the selected collections written under another name. */
    List<ChangeEvent> resolveEvents(List<ChangeEvent> events) {
        List<ChangeEvent> resolved = new ArrayList<>(events.size());
        Multimap<String, String> renamedCollections = TreeMultimap.create();
        if (needsQueries(events)) {
            Map<String, String> identities = listIdentities();
            removeEndedRenames(identities)
                    .asMap()
                    .forEach((name, collections) -> resolved.add(createDiscontinuity(name, collections)));
            renamedCollections.putAll(findRenamedCollections(events, identities));
            renamedListingCount = renamedIdentities.isEmpty() ? 0 : renamedListingCount + 1;
        }
        for (ChangeEvent event : events) {
            if (event instanceof DocumentChange change) {
                String name = change.collection();
                if (renamedCollections.containsKey(name)) {
                    resolved.add(createDiscontinuity(name, renamedCollections.removeAll(name)));
                }
                if (filter.matchesCollection(name)) {
                    resolved.add(change);
                } else if (resolvedNames.contains(name) || renamedIdentities.containsKey(name)) {
                    Bytes document = change.document();
                    discardedBytes += EVENT_OVERHEAD_BYTES + (document == null ? 0 : document.length());
                }
            } else if (!(event instanceof Discontinuity discontinuity) || discontinuity.affects(filter)) {
                resolved.add(event);
            }
        }
        return resolved;
    }

    private static Discontinuity createDiscontinuity(String name, Collection<String> collections) {
        return new Discontinuity(
                "The source wrote to collections=%s under the name %s.".formatted(collections, name),
                List.copyOf(collections));
    }

    /** Removes the {@link #renamedIdentities} that have lost their name. Returns the selected name that each has now, if any. */
    private Multimap<String, String> removeEndedRenames(Map<String, String> identities) {
        Multimap<String, String> currentNames = TreeMultimap.create();
        Map.copyOf(renamedIdentities).forEach((name, identity) -> {
            if (!identity.equals(identities.get(name))) {
                renamedIdentities.remove(name);
                currentNames.putAll(
                        name,
                        Sets.filter(
                                selectedNames.get(identity), selected -> identity.equals(identities.get(selected))));
            }
        });
        return currentNames;
    }

    /** Returns the other selected collections that each unresolved name of {@code events} has denoted. */
    private Multimap<String, String> findRenamedCollections(List<ChangeEvent> events, Map<String, String> identities) {
        ListMultimap<String, DocumentChange> changesByName =
                MultimapBuilder.hashKeys().arrayListValues().build();
        for (ChangeEvent event : events) {
            if (event instanceof DocumentChange change && !resolvedNames.contains(change.collection())) {
                changesByName.put(change.collection(), change);
            }
        }
        Multimap<String, String> renamedCollections = HashMultimap.create();
        Multimap<String, Bytes> comparedDocuments = HashMultimap.create();
        for (String name : changesByName.keySet()) {
            String identity = identities.get(name);
            if (identity == null) {
                comparedDocuments.putAll(name, listLastVersions(changesByName.get(name)));
            } else if (!renamedIdentities.containsKey(name)) {
                if (renamedCollections.putAll(name, Sets.difference(selectedNames.get(identity), Set.of(name)))
                        || (hasLostSelectedName && !identity.isEmpty())) {
                    renamedIdentities.put(name, identity);
                } else {
                    resolvedNames.add(name);
                }
            }
        }
        if (!comparedDocuments.isEmpty()) {
            renamedCollections.putAll(findCollectionsWithWrites(comparedDocuments, identities));
        }
        return renamedCollections;
    }

    private static List<Bytes> listLastVersions(List<DocumentChange> changes) {
        Map<DocumentKey, Bytes> lastVersions = new LinkedHashMap<>();
        changes.forEach(change -> lastVersions.compute(change.key(), (key, earlier) -> change.document()));
        return List.copyOf(lastVersions.values());
    }

    /** Searches for the documents of all names at once, so that the query count does not grow with the number of names. */
    private Multimap<String, String> findCollectionsWithWrites(
            Multimap<String, Bytes> documentsByName, Map<String, String> identities) {
        Multimap<Bytes, String> collectionsByDocument = database.findDocuments(
                Sets.filter(identities.keySet(), filter::matchesCollection), Set.copyOf(documentsByName.values()));
        Multimap<String, String> collections = HashMultimap.create();
        documentsByName.forEach((name, document) -> collections.putAll(name, collectionsByDocument.get(document)));
        return collections;
    }

    private Map<String, String> listIdentities() {
        Map<String, String> identities = database.listIdentities();
        hasLostSelectedName = !identities.keySet().containsAll(listedSelectedNames);
        listedSelectedNames = Set.copyOf(Sets.filter(identities.keySet(), filter::matchesCollection));
        Maps.filterKeys(identities, filter::matchesCollection).forEach((name, identity) -> {
            if (!identity.isEmpty()) {
                selectedNames.put(identity, name);
            }
        });
        return identities;
    }
}
