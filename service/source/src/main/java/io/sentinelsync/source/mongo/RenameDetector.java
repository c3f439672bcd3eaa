package io.sentinelsync.source.mongo;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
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
import java.util.LinkedHashSet;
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
 * differs has a later event, possibly under the same name, so no number of differences resolves that name. A delete has no
 * document, so it becomes a {@linkplain DocumentChange#createPossibleDelete possible delete} in each selected collection that lacks its key.
 *
 * <p>An unselected name can denote another collection at any time, so each of its batches needs a listing until a reopen excludes it.
 *
 * <p>A collection that has another name is reported at its first write, and again once that name changes. A report for each
 * write would restart its scan forever after a permanent rename.
 */
final class RenameDetector {
    /** Selects every collection except the sentinel's and the system's. */
    static final CollectionFilter ALL_COLLECTIONS = CollectionFilter.of(List.of(), List.of(""));

    /** After this much, a reopen that excludes the new collections costs less than their further events. */
    static final long MAX_DISCARDED_BYTES = 16 << 20;

    /** After this many listings that show a new or renamed collection, a reopen treats that name as permanent. */
    static final int MAX_RENAMED_LISTING_COUNT = 1000;

    private static final int MAX_INSERTED_KEY_COUNT = 65_536;

    /** Limits the events that one batch gains. */
    private static final int MAX_POSSIBLE_DELETE_COUNT = 100_000;

    /** The size of an event without its document. */
    private static final int EVENT_OVERHEAD_BYTES = 200;

    /** The present state of the source. */
    interface Database {
        /** Returns the identity of each collection by name, which can be empty. */
        Map<String, String> listIdentities();

        /** Returns those of {@code collections} that hold each of {@code documents} with exactly its fields. */
        Multimap<Bytes, String> findDocuments(Set<String> collections, Set<Bytes> documents);

        /** Returns those of {@code collections} that lack each of {@code keys}. */
        Multimap<DocumentKey, String> findMissingKeys(Set<String> collections, Set<DocumentKey> keys);
    }

    private final CollectionFilter filter;
    private final Database database;

    /** The selected names under which listings have shown each collection, by identity. */
    private final SetMultimap<String, String> selectedNames = HashMultimap.create();

    /** The identity of each reported or suspected collection that still had the name of its writes in the last listing, by that name. */
    private final Map<String, String> renamedIdentities = new HashMap<>();

    /** The selected and unselected names whose events need no further check. */
    private final Set<String> resolvedNames = new HashSet<>();

    /** The identity of each unselected collection that was written since the cursor opened and is in the last listing, by name. */
    private final Map<String, String> unselectedIdentities = new HashMap<>();

    /** The names of unselected collections that were reported for the writes to a collection that had them before. */
    private final Set<String> reportedNames = new HashSet<>();

    /** The unselected collections that had events in an earlier batch. Their deletes can share keys with a selected one indefinitely. */
    private final Set<String> examinedNames = new HashSet<>();

    /** The hashes of the latest keys that were inserted under unresolved names, oldest first. Their changes suggest no rename. */
    private final Set<Long> insertedKeyHashes = new LinkedHashSet<>();

    private final Set<String> listedSelectedNames = new HashSet<>();

    /** Whether the last listing lacks a selected name of an earlier one. Its collection may have had an identity that none shows. */
    private boolean hasLostSelectedName;

    private long discardedBytes;
    private int renamedListingCount;
    private int unselectedListingCount;

    /** Lists the collections. {@code excludedNames} are those that the previous cursor has resolved. */
    RenameDetector(CollectionFilter filter, Database database, Set<String> excludedNames) {
        this.filter = filter;
        this.database = database;
        resolvedNames.addAll(excludedNames);
        resolvedNames.addAll(listIdentities().keySet());
    }

    /** Returns the unselected names whose events a cursor need not deliver. */
    Set<String> listExcludedNames() {
        Set<String> names = new TreeSet<>(Sets.union(resolvedNames, unselectedIdentities.keySet()));
        names.removeIf(filter::matchesCollection);
        return names;
    }

    boolean isReopenDue() {
        return discardedBytes >= MAX_DISCARDED_BYTES
                || renamedListingCount >= MAX_RENAMED_LISTING_COUNT
                || (unselectedListingCount >= MAX_RENAMED_LISTING_COUNT && renamedIdentities.isEmpty());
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
        Multimap<DocumentChange, String> possibleDeletes = ImmutableSetMultimap.of();
        if (needsQueries(events)) {
            Map<String, String> identities = listIdentities();
            Multimap<String, String> endedRenames = removeEndedRenames(identities);
            endedRenames.asMap().forEach((name, collections) -> resolved.add(createDiscontinuity(name, collections)));
            if (unselectedIdentities.entrySet().retainAll(identities.entrySet()) || !endedRenames.isEmpty()) {
                insertedKeyHashes.clear();
            }
            reportedNames.removeIf(name -> !hasUnselectedIdentity(name));
            examinedNames.removeIf(name -> !hasUnselectedIdentity(name));
            List<DocumentChange> changesWithoutInsert = findChangesWithoutInsert(events);
            renamedCollections.putAll(findRenamedCollections(events, changesWithoutInsert, identities));
            possibleDeletes = findPossibleDeletes(changesWithoutInsert, identities);
            for (ChangeEvent event : events) {
                if (event instanceof DocumentChange change && hasUnselectedIdentity(change.collection())) {
                    examinedNames.add(change.collection());
                }
            }
            if (!renamedCollections.isEmpty()) {
                // A selected collection has received some of those keys.
                insertedKeyHashes.clear();
            }
            renamedListingCount = renamedIdentities.isEmpty() ? 0 : renamedListingCount + 1;
            unselectedListingCount = unselectedIdentities.isEmpty() ? 0 : unselectedListingCount + 1;
        }
        for (ChangeEvent event : events) {
            if (event instanceof DocumentChange change) {
                String name = change.collection();
                if (renamedCollections.containsKey(name)) {
                    resolved.add(createDiscontinuity(name, renamedCollections.removeAll(name)));
                }
                if (change.document() == null && !possibleDeletes.isEmpty()) {
                    possibleDeletes.get(change).stream()
                            .sorted()
                            .forEach(collection ->
                                    resolved.add(DocumentChange.createPossibleDelete(collection, change.key())));
                }
                if (filter.matchesCollection(name)) {
                    resolved.add(change);
                } else if (resolvedNames.contains(name)
                        || unselectedIdentities.containsKey(name)
                        || renamedIdentities.containsKey(name)) {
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
    private Multimap<String, String> findRenamedCollections(
            List<ChangeEvent> events, List<DocumentChange> changesWithoutInsert, Map<String, String> identities) {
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
                if (hasLostSelectedName) {
                    watchNewNames(identities, changesByName.keySet());
                }
            } else if (!renamedIdentities.containsKey(name) && !unselectedIdentities.containsKey(name)) {
                if (renamedCollections.putAll(name, Sets.difference(selectedNames.get(identity), Set.of(name)))
                        || (hasLostSelectedName && !identity.isEmpty())) {
                    renamedIdentities.put(name, identity);
                } else if (filter.matchesCollection(name)) {
                    resolvedNames.add(name);
                } else {
                    unselectedIdentities.put(name, identity);
                }
            }
        }
        for (DocumentChange change : changesWithoutInsert) {
            Bytes document = change.document();
            String name = change.collection();
            if (document != null && hasUnselectedIdentity(name) && !reportedNames.contains(name)) {
                comparedDocuments.put(name, document);
            }
        }
        if (!comparedDocuments.isEmpty()) {
            renamedCollections.putAll(findCollectionsWithWrites(comparedDocuments, identities));
        }
        reportedNames.addAll(Sets.filter(renamedCollections.keySet(), this::hasUnselectedIdentity));
        return renamedCollections;
    }

    /** Returns whether {@code name} denotes a new collection that no listing has shown under a selected name. */
    private boolean hasUnselectedIdentity(String name) {
        String identity = renamedIdentities.get(name);
        return unselectedIdentities.containsKey(name) || (identity != null && !selectedNames.containsKey(identity));
    }

    /** Suspects each new name except {@code writtenNames}, because a collection can get a second name after its writes. */
    private void watchNewNames(Map<String, String> identities, Set<String> writtenNames) {
        identities.forEach((name, identity) -> {
            if (!identity.isEmpty()
                    && !writtenNames.contains(name)
                    && !resolvedNames.contains(name)
                    && !unselectedIdentities.containsKey(name)) {
                renamedIdentities.put(name, identity);
            }
        });
    }

    /** Returns the updates and deletes under unresolved names whose documents may have been inserted under another name. */
    private List<DocumentChange> findChangesWithoutInsert(List<ChangeEvent> events) {
        List<DocumentChange> changes = new ArrayList<>();
        for (ChangeEvent event : events) {
            if (event instanceof DocumentChange change && !resolvedNames.contains(change.collection())) {
                long hash =
                        change.key().bytes().computeHash() + change.collection().hashCode();
                if (change.isInsert()) {
                    insertedKeyHashes.add(hash);
                    if (insertedKeyHashes.size() > MAX_INSERTED_KEY_COUNT) {
                        insertedKeyHashes.remove(insertedKeyHashes.iterator().next());
                    }
                } else if (!insertedKeyHashes.contains(hash)) {
                    changes.add(change);
                } else if (change.document() == null) {
                    insertedKeyHashes.remove(hash);
                }
            }
        }
        return changes;
    }

    /** Returns the selected collections that lack the key of each delete whose collection the listing does not show. */
    private Multimap<DocumentChange, String> findPossibleDeletes(
            List<DocumentChange> changes, Map<String, String> identities) {
        Set<String> collections = Set.copyOf(Sets.filter(identities.keySet(), filter::matchesCollection));
        List<DocumentChange> deletes = changes.stream()
                .filter(change -> change.document() == null
                        && (!identities.containsKey(change.collection())
                                || (hasUnselectedIdentity(change.collection())
                                        && !examinedNames.contains(change.collection()))))
                .limit(MAX_POSSIBLE_DELETE_COUNT / Math.max(1, collections.size()))
                .toList();
        Multimap<DocumentChange, String> found = HashMultimap.create();
        if (!deletes.isEmpty()) {
            Multimap<DocumentKey, String> missing =
                    database.findMissingKeys(collections, Set.copyOf(Lists.transform(deletes, DocumentChange::key)));
            deletes.forEach(delete -> found.putAll(delete, missing.get(delete.key())));
        }
        return found;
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
        listedSelectedNames.addAll(Sets.filter(identities.keySet(), filter::matchesCollection));
        Maps.filterKeys(identities, filter::matchesCollection).forEach((name, identity) -> {
            if (!identity.isEmpty()) {
                selectedNames.put(identity, name);
            }
        });
        return identities;
    }
}
