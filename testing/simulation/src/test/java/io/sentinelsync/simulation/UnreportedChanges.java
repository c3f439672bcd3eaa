package io.sentinelsync.simulation;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.sentinelsync.simulation.ModelSource.Commit;
import io.sentinelsync.source.ChangeEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * The only differences that a checkpoint may have from the source. Assumption A7 excludes them, because no read after the bump can show them:
 *
 * <ol>
 *   <li>It lacks a document that a rename has brought, and that collection loses its documents without events after the bump.
 *   <li>It has a document of a collection that was renamed away, and that gets its name back after the bump.
 * </ol>
 *
 * <p>Even then, a checkpoint may show the earlier version only until the first of these:
 *
 * <ul>
 *   <li>an earlier checkpoint has shown a later version, as it does after the rescan;
 *   <li>the source reports a write of the document, or a discontinuity of its collection;
 *   <li>a snapshot ends whose scan continued after the change;
 *   <li>the stream answers a request that follows the change;
 *   <li>{@link #MAX_DETECTION_TIME} has passed since every server of the source had the change.
 * </ul>
 */
final class UnreportedChanges {
    /** Faults can delay a poll, a probe or a scan for the 8 s of a random scenario and the 3 s of its last fault. */
    static final Duration MAX_DETECTION_TIME = Duration.ofSeconds(20);

    record DocumentId(String collection, int id) {}

    /** The version that {@code document} had before the unreported {@code change}. */
    record StaleVersion(DocumentId document, Commit change) {
        /** Returns null if the change created the document. */
        ModelDocument findVersion() {
            return change.parent.findDocument(document.collection(), document.id());
        }
    }

    /** Oldest first. */
    private final List<StaleVersion> versions = new ArrayList<>();

    private final ListMultimap<String, Commit> changesByCollection = LinkedListMultimap.create();
    private final ModelSource source;
    private long faultEndNanos = Long.MIN_VALUE;

    /** Exempts every change, for a scenario that breaks another assumption on purpose to test what repairs the rows. */
    boolean exemptsAllChanges;

    UnreportedChanges(ModelSource source) {
        this.source = source;
    }

    /** Restarts {@link #MAX_DETECTION_TIME} after a scripted fault that has prevented every detection. */
    void recordEndOfFault(long nowNanos) {
        faultEndNanos = nowNanos;
    }

    void recordChange(Commit change, String collection) {
        changesByCollection.put(collection, change);
        Set<Integer> ids = new TreeSet<>();
        for (Commit state : List.of(change.parent, change)) {
            if (state.collections.containsKey(collection)) {
                ids.addAll(state.collections.get(collection).documents().keySet());
            }
        }
        ids.removeIf(
                id -> Objects.equals(change.parent.findDocument(collection, id), change.findDocument(collection, id)));
        ids.forEach(id -> versions.add(new StaleVersion(new DocumentId(collection, id), change)));
    }

    /** Adds the changes of {@code other}, for a stream that is restored to a position before them. */
    void addChanges(UnreportedChanges other) {
        versions.addAll(other.versions);
        changesByCollection.putAll(other.changesByCollection);
    }

    /** Returns the documents for which a rescan can log operations that no event has caused. */
    Set<DocumentId> listDocuments(Commit checkpoint) {
        Set<DocumentId> documents = new HashSet<>();
        versions.stream()
                .filter(version -> version.change().sequence < checkpoint.sequence)
                .forEach(version -> documents.add(version.document()));
        return documents;
    }

    /** Returns the versions, oldest first, that the checkpoint at the sentinel write {@code checkpoint} may still show. */
    ListMultimap<DocumentId, StaleVersion> listAllowedVersions(Commit checkpoint) {
        List<StaleVersion> newestFirst = new ArrayList<>();
        Set<DocumentId> writtenDocuments = new HashSet<>();
        Set<String> rescannedCollections = new HashSet<>();
        Commit write = checkpoint;
        for (StaleVersion version : Lists.reverse(versions)) {
            for (; write.sequence > version.change().sequence; write = write.parent) {
                if (write.dataEvent instanceof ChangeEvent.DocumentChange event) {
                    writtenDocuments.add(new DocumentId(
                            event.collection(),
                            event.key().toBsonValue().asNumber().intValue()));
                } else if (write.dataEvent instanceof ChangeEvent.Discontinuity event) {
                    rescannedCollections.addAll(event.collections());
                }
            }
            if (write.equals(version.change())
                    && (exemptsAllChanges || isUndetectable(version, checkpoint))
                    && checkpoint.nanos - Math.max(faultEndNanos, source.findReplicationNanos(write))
                            <= MAX_DETECTION_TIME.toNanos()
                    && !writtenDocuments.contains(version.document())
                    && !rescannedCollections.contains(version.document().collection())) {
                newestFirst.add(version);
            }
        }
        ListMultimap<DocumentId, StaleVersion> allowed = LinkedListMultimap.create();
        Lists.reverse(newestFirst).forEach(version -> allowed.put(version.document(), version));
        return allowed;
    }

    private boolean isUndetectable(StaleVersion version, Commit checkpoint) {
        String collection = version.document().collection();
        String earlierIdentity = findIdentity(version.change().parent, collection);
        return changesByCollection.get(collection).stream()
                .filter(later -> later.sequence > checkpoint.sequence)
                .anyMatch(later -> version.findVersion() == null
                        || (earlierIdentity.equals(findIdentity(later, collection))
                                && !earlierIdentity.equals(findIdentity(checkpoint, collection))));
    }

    private static String findIdentity(Commit state, String collection) {
        ModelSource.StoredCollection stored = state.collections.get(collection);
        return stored == null ? null : stored.identity();
    }

    /** Ends the exemption of the changes up to {@code maxSequence}, except for {@code retainedVersions}. */
    void endExemptions(long maxSequence, Set<StaleVersion> retainedVersions) {
        versions.removeIf(version -> version.change().sequence <= maxSequence && !retainedVersions.contains(version));
    }
}
