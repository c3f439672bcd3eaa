package io.sentinelsync.replicator.protocol;

import com.google.common.collect.Maps;
import io.sentinelsync.core.Bytes;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Finds the truncation of a collection that only the staged rules read, from the lookups of its {@link ReferenceKey} in the staged polls.
 * The switch would find it too, but confirmations would then wait for the collection's scan.
 *
 * <p>As in {@link AnswerGate}, a key is missing without an event only if two lookups in a row lack it, and the stream has had no event of it
 * until a barrier that follows the second. The first lookup can have read a server that lacked the key's insert.
 */
final class StagedKeyCheck {
    /** The index keys of the current lookup that neither its reply nor an event has shown, by collection. */
    private Map<String, Bytes> unseenKeys = new HashMap<>();

    /** The {@link #unseenKeys} of the previous lookup. */
    private Map<String, Bytes> suspectedKeys = Map.of();

    void startLookup(Map<String, Bytes> indexKeys) {
        unseenKeys = new HashMap<>(indexKeys);
    }

    void recordReply(Set<String> collectionsWithoutKey) {
        unseenKeys.keySet().retainAll(collectionsWithoutKey);
    }

    /** Reports an update or a delete, which explains why the reply can lack {@code indexKey}. */
    void observeExistingKey(String collection, Bytes indexKey) {
        unseenKeys.remove(collection, indexKey);
    }

    boolean hasUnseenKeys() {
        return !unseenKeys.isEmpty();
    }

    /** Returns the truncated collections. If {@link #hasUnseenKeys}, call it only after a barrier that follows the reply. */
    Set<String> finishLookup() {
        Set<String> truncated =
                Maps.difference(suspectedKeys, unseenKeys).entriesInCommon().keySet();
        suspectedKeys = Map.copyOf(unseenKeys);
        return truncated;
    }

    void discardLookups() {
        unseenKeys.clear();
        suspectedKeys = Map.of();
    }
}
