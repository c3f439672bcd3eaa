package io.sentinelsync.source.mongo;

import com.google.common.collect.Multimap;
import com.google.common.collect.TreeMultimap;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.DocumentKey;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Recognizes a document that the application writes both to a selected collection and under another name. The streams receive it as
 * an event of the selected collection, so it needs no further read. The caller must drain the matcher before each sentinel event, at which a
 * stream can publish a checkpoint or replace a delivered document with the result of a scan. Not thread-safe.
 */
final class DualWriteMatcher {
    private static final long MAX_RETAINED_BYTES = 4 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 200;

    private record CollectionKey(String collection, DocumentKey key) {}

    /** The last delivered event of each document. */
    private final Map<CollectionKey, DocumentChange> deliveredWrites = new HashMap<>();

    /** The last suspected write of each document, unless a delivered event has the same content. */
    private final Map<CollectionKey, DocumentChange> unmatchedWrites = new HashMap<>();

    private long retainedBytes;

    /** Records an event of a selected collection. */
    void addDeliveredWrite(DocumentChange write) {
        var key = new CollectionKey(write.collection(), write.key());
        retainWrite(deliveredWrites, key, write);
        if (containsDocument(unmatchedWrites, key, write)) {
            unmatchedWrites.remove(key);
        }
    }

    /** Records that {@code collection} holds the document of {@code write}, which has another name. */
    void addSuspectedWrite(String collection, DocumentChange write) {
        var key = new CollectionKey(collection, write.key());
        if (!containsDocument(deliveredWrites, key, write)) {
            retainWrite(unmatchedWrites, key, write);
        }
    }

    boolean isFull() {
        return retainedBytes >= MAX_RETAINED_BYTES;
    }

    /** Removes all writes. Returns the unmatched ones, by the selected collection that holds their documents. */
    Multimap<String, DocumentChange> drainUnmatchedWrites() {
        Multimap<String, DocumentChange> writes =
                TreeMultimap.create(Comparator.naturalOrder(), Comparator.comparing(DocumentChange::key));
        unmatchedWrites.forEach((key, write) -> writes.put(key.collection(), write));
        unmatchedWrites.clear();
        deliveredWrites.clear();
        retainedBytes = 0;
        return writes;
    }

    private void retainWrite(Map<CollectionKey, DocumentChange> writes, CollectionKey key, DocumentChange write) {
        writes.put(key, write);
        Bytes document = write.document();
        retainedBytes += ENTRY_OVERHEAD_BYTES + (document == null ? 0 : document.length());
    }

    private static boolean containsDocument(
            Map<CollectionKey, DocumentChange> writes, CollectionKey key, DocumentChange write) {
        DocumentChange recorded = writes.get(key);
        return recorded != null && Objects.equals(recorded.document(), write.document());
    }
}
