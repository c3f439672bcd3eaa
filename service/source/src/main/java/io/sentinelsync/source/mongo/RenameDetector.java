package io.sentinelsync.source.mongo;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds the writes to a selected collection under another name, on a source that reports no renames. If the collection gets
 * its name back, no listing shows a difference. One cursor uses it, and excludes only the unselected collections that existed
 * when it opened. Not thread-safe.
 *
 * <p>Invariant: if the last write to a key of a selected collection had an unresolved name, the cursor reports that collection, or a
 * possible delete of that key, at some time after the write. A listing shows which collection has a name now, never which one had it
 * at a write, so every such write is compared with every selected collection, and a collection that has no selected name at that time
 * is watched until it has one. Only a name that an unselected collection has now is exempt in part, because a copy has the same events:
 * see {@link #insertedKeyHashes}, {@link #examinedNames} and {@link #reportedNames}.
 *
 * <p>A name is a selected collection if it has that collection's identity. It
 * was a selected collection if that collection now holds a document exactly as written there. A document that
 * differs has a later event, possibly under the same name, so no number of differences resolves that name. A delete has no
 * document, so it becomes a {@linkplain DocumentChange#createPossibleDelete possible delete} in each selected collection that lacks its key.
 *
 * <p>An unselected name can denote another collection at any time, so each of its batches needs a listing until a reopen excludes it.
 *
 * <p>A collection that has another name is reported at its first write, and again once that name changes. A report for each
 * write would restart its scan forever after a permanent rename. For the same reason, a further match with a reported collection
 * passes through {@link DualWriteMatcher}, and at most marks its key.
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

    /** The selected collections that were reported for each name since it got its identity. Their scans cover all earlier writes. */
    private final SetMultimap<String, String> reportedNames = HashMultimap.create();

    /** The unselected collections that had events in an earlier batch. Their deletes can share keys with a selected one indefinitely. */
    private final Set<String> examinedNames = new HashSet<>();

    /** The hashes of the latest keys that were inserted under the names of unselected collections, oldest first. Their updates suggest no rename. */
    private final Set<Long> insertedKeyHashes = new LinkedHashSet<>();

    private final DualWriteMatcher dualWrites = new DualWriteMatcher();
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
        Multimap<DocumentChange, String> repeatedMatches = HashMultimap.create();
        if (needsQueries(events)) {
            Map<String, String> identities = listIdentities();
            int renamedCount = renamedIdentities.size();
            Multimap<String, String> endedRenames = removeEndedRenames(identities);
            endedRenames.asMap().forEach((name, collections) -> resolved.add(createDiscontinuity(name, collections)));
            if (unselectedIdentities.entrySet().retainAll(identities.entrySet())
                    || renamedIdentities.size() < renamedCount) {
                insertedKeyHashes.clear();
            }
            reportedNames.keySet().retainAll(Sets.union(unselectedIdentities.keySet(), renamedIdentities.keySet()));
            examinedNames.removeIf(name -> !hasUnselectedIdentity(name));
            renamedCollections.putAll(findRenamedCollections(events, identities, repeatedMatches));
            possibleDeletes = findPossibleDeletes(events, identities);
            for (ChangeEvent event : events) {
                if (event instanceof DocumentChange change && hasUnselectedIdentity(change.collection())) {
                    examinedNames.add(change.collection());
                }
            }
            if (!renamedCollections.isEmpty() || !repeatedMatches.isEmpty()) {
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
                if (!repeatedMatches.isEmpty()) {
                    repeatedMatches.get(change).forEach(collection -> dualWrites.addSuspectedWrite(collection, change));
                }
                if (filter.matchesCollection(name)) {
                    resolved.add(change);
                    if (!renamedIdentities.isEmpty()) {
                        dualWrites.addDeliveredWrite(change);
                    }
                } else if (resolvedNames.contains(name)
                        || unselectedIdentities.containsKey(name)
                        || renamedIdentities.containsKey(name)) {
                    Bytes document = change.document();
                    discardedBytes += EVENT_OVERHEAD_BYTES + (document == null ? 0 : document.length());
                }
            } else if (!(event instanceof Discontinuity discontinuity) || discontinuity.affects(filter)) {
                reportUnmatchedWrites(resolved);
                resolved.add(event);
            }
        }
        if (renamedIdentities.isEmpty() || dualWrites.isFull() || isReopenDue()) {
            reportUnmatchedWrites(resolved);
        }
        return resolved;
    }

    private void reportUnmatchedWrites(List<ChangeEvent> resolved) {
        dualWrites
                .drainUnmatchedWrites()
                .forEach((collection, write) -> resolved.add(ChangeEventParser.createMark(
                        createDiscontinuity(write.collection(), List.of(collection)), write.key())));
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

    /**
     * Returns the other selected collections that each unresolved name of {@code events} has denoted. A collection that was already
     * reported for the name of a renamed selected collection is added to {@code repeatedMatches} instead, for each write that it holds.
     */
    private Multimap<String, String> findRenamedCollections(
            List<ChangeEvent> events,
            Map<String, String> identities,
            Multimap<DocumentChange, String> repeatedMatches) {
        ListMultimap<String, DocumentChange> changesByName =
                MultimapBuilder.hashKeys().arrayListValues().build();
        for (ChangeEvent event : events) {
            if (event instanceof DocumentChange change && !resolvedNames.contains(change.collection())) {
                changesByName.put(change.collection(), change);
            }
        }
        Multimap<String, String> renamedCollections = HashMultimap.create();
        List<DocumentChange> comparedWrites = new ArrayList<>();
        for (String name : changesByName.keySet()) {
            String identity = identities.get(name);
            if (identity != null) {
                classifyName(name, identity);
                renamedCollections.putAll(
                        name, Sets.difference(getOtherSelectedNames(name, identity), reportedNames.get(name)));
            }
            List<DocumentChange> changes = changesByName.get(name);
            if (needsFullComparison(name, identities)) {
                // Compares every version, because two writes with one name and key can belong to different collections.
                changes.stream().filter(change -> change.document() != null).forEach(comparedWrites::add);
            } else if (hasUnselectedIdentity(name)) {
                comparedWrites.addAll(findUpdatesWithoutInsert(changes));
            }
        }
        if (hasLostSelectedName) {
            watchNewNames(identities);
        }
        if (!comparedWrites.isEmpty()) {
            findCollectionsWithWrites(comparedWrites, identities).forEach((write, collection) -> {
                String name = write.collection();
                if (name.equals(collection)) {
                    return;
                }
                if (!reportedNames.containsEntry(name, collection)) {
                    renamedCollections.put(name, collection);
                } else if (!hasUnselectedIdentity(name)) {
                    repeatedMatches.put(write, collection);
                }
            });
        }
        reportedNames.putAll(renamedCollections);
        return renamedCollections;
    }

    private void classifyName(String name, String identity) {
        if (renamedIdentities.containsKey(name) || unselectedIdentities.containsKey(name)) {
            return;
        }
        if (!getOtherSelectedNames(name, identity).isEmpty() || (hasLostSelectedName && !identity.isEmpty())) {
            renamedIdentities.put(name, identity);
        } else if (filter.matchesCollection(name)) {
            resolvedNames.add(name);
        } else {
            unselectedIdentities.put(name, identity);
        }
    }

    private Set<String> getOtherSelectedNames(String name, String identity) {
        return Sets.difference(selectedNames.get(identity), Set.of(name));
    }

    /** Returns whether {@code name} is unresolved, and is absent from {@code identities} or denotes a renamed selected collection. */
    private boolean needsFullComparison(String name, Map<String, String> identities) {
        String identity = identities.get(name);
        return !resolvedNames.contains(name)
                && (identity == null || !getOtherSelectedNames(name, identity).isEmpty());
    }

    /** Returns whether {@code name} denotes a new collection that no listing has shown under a selected name. */
    private boolean hasUnselectedIdentity(String name) {
        String identity = renamedIdentities.get(name);
        return unselectedIdentities.containsKey(name) || (identity != null && !selectedNames.containsKey(identity));
    }

    /** Suspects each new name, because a collection can get a second name after its writes. */
    private void watchNewNames(Map<String, String> identities) {
        identities.forEach((name, identity) -> {
            if (!identity.isEmpty() && !resolvedNames.contains(name) && !unselectedIdentities.containsKey(name)) {
                renamedIdentities.put(name, identity);
            }
        });
    }

    /** Returns the updates in {@code changes} whose documents may have been inserted under another name. */
    private List<DocumentChange> findUpdatesWithoutInsert(List<DocumentChange> changes) {
        List<DocumentChange> updates = new ArrayList<>();
        for (DocumentChange change : changes) {
            long hash = change.key().bytes().computeHash() + change.collection().hashCode();
            Bytes document = change.document();
            if (change.isInsert()) {
                insertedKeyHashes.add(hash);
                if (insertedKeyHashes.size() > MAX_INSERTED_KEY_COUNT) {
                    insertedKeyHashes.remove(insertedKeyHashes.iterator().next());
                }
            } else if (document == null) {
                insertedKeyHashes.remove(hash);
            } else if (!insertedKeyHashes.contains(hash)) {
                updates.add(change);
            }
        }
        return updates;
    }

    /**
     * Returns the other selected collections that lack the key of each delete under an unresolved name. An earlier insert under that
     * name exempts no delete, because an update or a scan between two renames can have replicated the key.
     */
    private Multimap<DocumentChange, String> findPossibleDeletes(
            List<ChangeEvent> events, Map<String, String> identities) {
        Set<String> collections = Set.copyOf(Sets.filter(identities.keySet(), filter::matchesCollection));
        // Takes the deletes of all names round-robin, so that one name cannot use up the limit.
        Multiset<String> deleteCounts = HashMultiset.create();
        ListMultimap<Integer, DocumentChange> deletesByOrdinal =
                MultimapBuilder.treeKeys().arrayListValues().build();
        for (ChangeEvent event : events) {
            if (event instanceof DocumentChange change && change.document() == null) {
                String name = change.collection();
                if (needsFullComparison(name, identities)
                        || (hasUnselectedIdentity(name) && !examinedNames.contains(name))) {
                    deletesByOrdinal.put(deleteCounts.add(name, 1), change);
                }
            }
        }
        Set<DocumentChange> deletes = deletesByOrdinal.values().stream()
                .limit(MAX_POSSIBLE_DELETE_COUNT / Math.max(1, collections.size()))
                .collect(Collectors.toSet());
        Multimap<DocumentChange, String> found = HashMultimap.create();
        if (!deletes.isEmpty()) {
            Multimap<DocumentKey, String> missing = database.findMissingKeys(
                    collections, deletes.stream().map(DocumentChange::key).collect(Collectors.toSet()));
            // A later delete in a collection proves that it still had the key, unless an insert lies between the two.
            SetMultimap<DocumentKey, String> laterDeletes = HashMultimap.create();
            for (ChangeEvent event : Lists.reverse(events)) {
                if (event instanceof DocumentChange change && change.isInsert()) {
                    laterDeletes.removeAll(change.key());
                } else if (event instanceof DocumentChange change && change.document() == null) {
                    laterDeletes.put(change.key(), change.collection());
                    if (deletes.contains(change)) {
                        found.putAll(
                                change,
                                Sets.difference(Set.copyOf(missing.get(change.key())), laterDeletes.get(change.key())));
                    }
                }
            }
        }
        return found;
    }

    private static List<Bytes> listDocuments(List<DocumentChange> changes) {
        return changes.stream()
                .map(DocumentChange::document)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Searches for the documents of all names at once, so that the query count does not grow with the number of names. */
    private Multimap<DocumentChange, String> findCollectionsWithWrites(
            List<DocumentChange> writes, Map<String, String> identities) {
        Multimap<Bytes, String> collectionsByDocument = database.findDocuments(
                Sets.filter(identities.keySet(), filter::matchesCollection), Set.copyOf(listDocuments(writes)));
        Multimap<DocumentChange, String> collections = HashMultimap.create();
        writes.forEach(write ->
                collections.putAll(write, collectionsByDocument.get(Objects.requireNonNull(write.document()))));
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
