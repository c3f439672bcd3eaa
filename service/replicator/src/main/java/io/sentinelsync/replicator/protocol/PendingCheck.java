package io.sentinelsync.replicator.protocol;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.sentinel.SentinelId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * One catalog check of an {@link AnswerGate}, from its start until the barrier that follows its reply. It computes through
 * which sentinel event the check excludes a truncation. All counters are checkpoint counters.
 *
 * <p>For each collection, either of two observations excludes a truncation before the sentinel event X:
 *
 * <ul>
 *   <li>The check read the sentinel X and then found the reference key, which the stream kept at least until X.
 *   <li>After X, an event updated or deleted the reference key, or the collection had none. The check's listing must follow that
 *       event. Otherwise the event could belong to another collection, which a rename has put in the place of the truncated one.
 * </ul>
 */
final class PendingCheck {
    final long id;
    final SentinelId lowWatermark;
    final long startCounter;

    /** The listed collections whose scan has not ended. */
    final Set<String> unscannedCollections = new HashSet<>();

    boolean hasReply;
    long replyNanos;
    long barrierIndex;

    /** Only a poll causes the rescan, because this listing can be older than the recorded identities. */
    boolean hasReplacedCollections;

    private final Set<String> scannedCollections;
    private final Map<String, Bytes> suspectedKeys;

    /** The reference keys that neither the reply nor an event has shown, by collection. */
    private final Map<String, Bytes> unseenKeys;

    /** For each collection that has lost the checked key or gained its first, the last sentinel event before that. */
    private final Map<String, Long> keyChangeCounters = new HashMap<>();

    private Set<String> collectionsWithoutKey = Set.of();
    private Map<String, Long> provenCounters = Map.of();
    private long readCounter;

    /** {@code suspectedKeys} are those that an earlier check missed, and that had no event until its barrier or since. */
    PendingCheck(
            long id,
            SentinelId lowWatermark,
            long startCounter,
            Set<String> scannedCollections,
            Map<String, Bytes> keys,
            Map<String, Bytes> suspectedKeys) {
        this.id = id;
        this.lowWatermark = lowWatermark;
        this.startCounter = startCounter;
        this.scannedCollections = scannedCollections;
        this.suspectedKeys = Map.copyOf(suspectedKeys);
        unseenKeys = new HashMap<>(keys);
    }

    /** {@code sentinelCounter} is that of the sentinel which the source returned before the keys and the listing. */
    void recordReply(long sentinelCounter, Set<String> missedCollections, long nowNanos) {
        hasReply = true;
        replyNanos = nowNanos;
        readCounter = Math.max(startCounter, sentinelCounter);
        collectionsWithoutKey = missedCollections;
        unseenKeys.keySet().retainAll(missedCollections);
    }

    /** Returns whether the listing is known to follow the sentinel event {@code counter}, but no later one. */
    boolean hasReadCounter(long counter) {
        return hasReply && readCounter == counter;
    }

    /** Sets, by collection, the sentinel event before which events exclude a truncation. The listing must follow those events. */
    void setProvenCounters(Map<String, Long> counters) {
        provenCounters = Map.copyOf(Maps.filterKeys(counters, scannedCollections::contains));
    }

    /** Reports an update or delete, which explains why the reply can lack {@code indexKey}. */
    void observeExistingKey(String collection, Bytes indexKey) {
        unseenKeys.remove(collection, indexKey);
    }

    void observeKeyChange(String collection, long lastCounter) {
        keyChangeCounters.putIfAbsent(collection, lastCounter);
    }

    /** Returns the collections for which the reply alone does not serve every request through the sentinel that it has read. */
    Set<String> listChangedCollections() {
        return Sets.union(keyChangeCounters.keySet(), collectionsWithoutKey);
    }

    Map<String, Bytes> getUnseenKeys() {
        return unseenKeys;
    }

    /** Valid after the barrier. The first check that missed a key may have read a server that lacked the key's insert. */
    Set<String> findTruncatedCollections() {
        return Maps.difference(suspectedKeys, unseenKeys).entriesInCommon().keySet();
    }

    /** Valid after the barrier, by which the stream has seen whether a key that the check found was inserted again. */
    long computeVerifiedCounter() {
        long counter = readCounter;
        for (String collection : listChangedCollections()) {
            long foundCounter =
                    collectionsWithoutKey.contains(collection) ? 0 : keyChangeCounters.getOrDefault(collection, 0L);
            counter = Math.min(counter, Math.max(foundCounter, provenCounters.getOrDefault(collection, 0L)));
        }
        return counter;
    }
}
