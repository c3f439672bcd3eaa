package io.sentinelsync.source.mongo;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.DocumentKey;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.bson.BsonTimestamp;
import org.jspecify.annotations.Nullable;

/**
 * Reduces a transaction's events of one {@code _id} under several shard keys to one write. MongoDB moves a document to another
 * source shard with a delete and an insert, and mongos can deliver the insert first. Streams identify a document by {@code _id}
 * alone, so that delete would remove a live document. Not thread-safe.
 *
 * <p>The events of one shard key come from one source shard, so they are in order. The last one tells whether the document
 * is under that key after the transaction.
 */
final class ShardKeyChanges {
    private record TransactionDocument(long transactionId, Bytes collection, DocumentKey id) {
        static TransactionDocument from(ShardEvent event) {
            return new TransactionDocument(
                    event.transactionId(), Bytes.wrap(event.collection().toArray()), event.getId());
        }
    }

    /** The events of a document that its transaction has both inserted and deleted. */
    private static final class History {
        /** The fields of the shard key. An event's key omits those that its document lacks. */
        final Set<String> keyFields = new TreeSet<>();

        /** For each shard key, the index of its last event, or {@link #ABSENT} if that event removed the document from it. */
        final Map<Map<String, DocumentKey>, Integer> lastIndexes = new HashMap<>();

        /** The cluster time of the last event of each shard key that is {@link #ABSENT}. */
        final Map<Map<String, DocumentKey>, BsonTimestamp> removalTimes = new HashMap<>();

        boolean lacksPostImage;
        boolean hasReorderedInsert;
        boolean hasReorderedDelete;

        /** The number of inserts minus the number of deletes. */
        int documentCountChange;

        int eventCount;
        int nextIndex;

        void addLiveKey(Map<String, DocumentKey> key, int index) {
            lastIndexes.put(key, index);
            removalTimes.remove(key);
        }
    }

    private static final int ABSENT = -1;

    /** An estimate for a {@link History} with its keys. */
    private static final int HISTORY_BYTES = 1024;

    private final EventBuffer.EventQueue events;
    private final long[] deleteHashes;
    private final long maxHistoryCount;

    /** Each is removed at its last event. An outage is one interval, whose histories need not fit into memory together. */
    private final Map<TransactionDocument, History> histories = new HashMap<>();

    /** An upper bound on the number of histories, for each transaction that has some and is not loaded yet. */
    private final Long2IntOpenHashMap unloadedCounts = new Long2IntOpenHashMap(0);

    /**
     * Reads {@code events}, which hold whole transactions.
     *
     * @param deleteHashes the {@link #computeHash} of each delete within a transaction
     */
    ShardKeyChanges(EventBuffer.EventQueue events, long[] deleteHashes, long maxBytes) {
        this.events = events;
        this.deleteHashes = deleteHashes;
        maxHistoryCount = maxBytes / HISTORY_BYTES;
        if (deleteHashes.length > 0) {
            Arrays.sort(deleteHashes);
            visitTransactionWrites(event -> {
                if (needsHistory(event)) {
                    unloadedCounts.addTo(event.transactionId(), 1);
                }
            });
        }
    }

    static long computeHash(ShardEvent event) {
        return event.transactionId() * 31 + event.computeIdHash();
    }

    /** Takes each event as it leaves the queue, and returns what replaces {@code raw}, or null if it is omitted. */
    @Nullable
    Bytes rewriteEvent(Bytes raw) {
        if (histories.isEmpty() && unloadedCounts.isEmpty()) {
            return raw;
        }
        ShardEvent event = ShardEvent.parse(raw);
        if (!isTransactionWrite(event)) {
            return raw;
        }
        if (unloadedCounts.containsKey(event.transactionId())) {
            loadHistories(event);
        }
        TransactionDocument document = TransactionDocument.from(event);
        History history = histories.get(document);
        if (history == null) {
            return raw;
        }
        int index = history.nextIndex++;
        if (history.nextIndex == history.eventCount) {
            histories.remove(document);
        }
        List<Integer> liveIndexes = history.lastIndexes.values().stream()
                .filter(last -> last != ABSENT)
                .toList();
        // A missing post-image becomes a mark, and so does the insert of a duplicate _id.
        if (history.lastIndexes.size() == 1 || history.lacksPostImage || liveIndexes.size() > 1) {
            return raw;
        }
        if (liveIndexes.isEmpty()) {
            // If the transaction has deleted only its own inserts, a delete could only remove a duplicate's rows.
            if (index > 0 || (history.documentCountChange == 0 && !history.hasReorderedDelete)) {
                return null;
            }
            // Another write can insert the _id again as soon as one source shard has committed.
            String operation = history.hasReorderedDelete ? ShardEvent.REORDERED_DELETE : "delete";
            return event.mergeWrites(operation, history.removalTimes);
        }
        if (index != liveIndexes.get(0)) {
            return null;
        }
        // A stream scans the collection at the insert of a key that it has, which only a further document justifies.
        String operation = history.documentCountChange > 0 ? "insert" : "replace";
        return event.mergeWrites(
                history.hasReorderedInsert ? ShardEvent.REORDERED_INSERT : operation, history.removalTimes);
    }

    private boolean needsHistory(ShardEvent event) {
        return event.isInsert() && Arrays.binarySearch(deleteHashes, computeHash(event)) >= 0;
    }

    /** Loads the transaction that begins with {@code first}, which has just left the queue, and as many of the next ones as fit. */
    private void loadHistories(ShardEvent first) {
        Consumer<Consumer<ShardEvent>> remainingWrites = visitor -> {
            visitor.accept(first);
            visitTransactionWrites(visitor);
        };
        LongSet transactionIds = new LongOpenHashSet();
        var requestedCount = new AtomicLong(histories.size());
        remainingWrites.accept(event -> {
            long id = event.transactionId();
            if (unloadedCounts.containsKey(id)
                    && (requestedCount.addAndGet(unloadedCounts.get(id)) <= maxHistoryCount
                            || transactionIds.isEmpty())) {
                unloadedCounts.remove(id);
                transactionIds.add(id);
            }
            if (transactionIds.contains(id) && needsHistory(event)) {
                histories.computeIfAbsent(TransactionDocument.from(event), document -> new History());
                if (histories.size() > maxHistoryCount) {
                    throw TransactionAssembler.createOverflowError(
                            "%d changes of a shard key".formatted(maxHistoryCount));
                }
            }
        });
        for (BiConsumer<ShardEvent, History> step :
                List.<BiConsumer<ShardEvent, History>>of(ShardKeyChanges::addKeyFields, ShardKeyChanges::replayEvent)) {
            remainingWrites.accept(event -> {
                History history = transactionIds.contains(event.transactionId())
                        ? histories.get(TransactionDocument.from(event))
                        : null;
                if (history != null) {
                    step.accept(event, history);
                }
            });
        }
    }

    private static void addKeyFields(ShardEvent event, History history) {
        history.keyFields.addAll(event.readDocumentKey().keySet());
    }

    private void visitTransactionWrites(Consumer<ShardEvent> visitor) {
        events.visitEvents(raw -> {
            ShardEvent event = ShardEvent.parse(raw);
            if (isTransactionWrite(event)) {
                visitor.accept(event);
            }
        });
    }

    private static boolean isTransactionWrite(ShardEvent event) {
        return event.transactionId() != ShardEvent.NO_TRANSACTION && event.documentKey() != null;
    }

    /** An update can change the shard key within its source shard, and its event has only the earlier key. */
    private static void replayEvent(ShardEvent event, History history) {
        int index = history.eventCount++;
        Map<String, DocumentKey> key = event.readDocumentKey();
        history.hasReorderedInsert |= event.isReordered() && event.isInsert();
        history.hasReorderedDelete |= event.isReordered() && event.isDelete();
        if (!event.isInsert()) {
            history.lastIndexes.put(key, ABSENT);
            history.removalTimes.put(key, event.readClusterTime());
        }
        if (event.isDelete()) {
            history.documentCountChange--;
        } else if (event.isInsert()) {
            history.documentCountChange++;
            history.addLiveKey(key, index);
        } else if (event.postImage() == null) {
            history.lacksPostImage = true;
        } else {
            history.addLiveKey(event.readPostImageKey(history.keyFields), index);
        }
    }
}
