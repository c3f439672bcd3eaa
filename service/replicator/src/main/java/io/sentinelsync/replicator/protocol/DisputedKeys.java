package io.sentinelsync.replicator.protocol;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.source.DocumentKey;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/**
 * Finds the documents of a collection that the served or the staged rules reject. A rejected document has no rows in any bucket, so
 * its rows in a bucket that both versions have can differ between them. The switch therefore scans these keys again.
 */
public final class DisputedKeys {
    /** Confirmations wait for that scan, which reads {@link ScanPlan#CHANNEL_COUNT} keys at a time. */
    public static final int MAX_COUNT = 1000;

    private DisputedKeys() {}

    /** Returns the keys of {@code collection}: all of them, or else more than {@link #MAX_COUNT}. */
    static Set<DocumentKey> listKeys(IndexOverlay index, String collection) {
        Set<DocumentKey> keys = new TreeSet<>();
        for (UnaryOperator<Bytes> encoder :
                List.<UnaryOperator<Bytes>>of(IndexKeys::toRejectionKey, IndexKeys::toDisputeKey)) {
            readPage(index, collection, encoder).keySet().forEach(key -> keys.add(IndexKeys.decodeDocumentKey(key)));
        }
        return keys;
    }

    /** Returns the number of keys in the collections that both versions of {@code layout} read, or more than {@link #MAX_COUNT}. */
    public static int countKeys(IndexReader appliedIndex, RevisionLayout layout) {
        var index = new IndexOverlay(appliedIndex);
        return IndexKeys.listCollections(appliedIndex).stream()
                .filter(layout::sharesCollection)
                .mapToInt(collection -> listKeys(index, collection).size())
                .sum();
    }

    /** Returns the number of rejected documents in {@code collections}, or more than {@link #MAX_COUNT}. */
    public static int countRejections(IndexReader appliedIndex, Collection<String> collections) {
        var index = new IndexOverlay(appliedIndex);
        return collections.stream()
                .mapToInt(collection ->
                        readPage(index, collection, IndexKeys::toRejectionKey).size())
                .sum();
    }

    /** Describes a document that has served rows and that the staged rules reject, if the first keys have one. */
    public static Optional<String> findServedDocument(IndexReader appliedIndex) {
        return appliedIndex
                .readRange(IndexKeys.DISPUTES_START, IndexKeys.DISPUTES_END, MAX_COUNT + 1)
                .entrySet()
                .stream()
                .map(entry -> Map.entry(entry.getKey(), new BinaryReader(entry.getValue()).readString()))
                .filter(entry -> !entry.getValue().isEmpty())
                .findFirst()
                .map(entry -> "_id=%s of collection=%s: %s"
                        .formatted(
                                IndexKeys.decodeDocumentKey(entry.getKey()),
                                IndexKeys.decodeCollection(entry.getKey()),
                                entry.getValue()));
    }

    private static NavigableMap<Bytes, Bytes> readPage(
            IndexOverlay index, String collection, UnaryOperator<Bytes> encoder) {
        return index.openRange(
                        encoder.apply(IndexKeys.encodeDocumentKey(collection, DocumentKey.BEFORE_ALL)),
                        encoder.apply(IndexKeys.encodeDocumentKey(collection, DocumentKey.AFTER_ALL)))
                .readKeys(MAX_COUNT + 1)
                .entries();
    }
}
