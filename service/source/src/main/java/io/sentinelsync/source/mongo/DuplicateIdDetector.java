package io.sentinelsync.source.mongo;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.mongo.DocumentKeyLookup.ShardKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonTimestamp;
import org.jspecify.annotations.Nullable;

/**
 * Marks the writes that concern a duplicate {@code _id}. MongoDB enforces its uniqueness only within a source shard, and streams
 * identify a document by {@code _id} alone, so the delete of one duplicate would remove the rows of the other. No stream can notice that
 * by itself, because its index lacks the documents that its rules exclude and those of other stream shards.
 *
 * <p><b>Invariant:</b> a write that {@linkplain ShardEvent#changesPlacement adds or removes a document on a source shard} is delivered
 * unmarked only if no other document has its {@code _id} at that position of the sequence, except one whose delete has already committed.
 * That delete is marked when it arrives; see {@link TransactionAssembler}.
 *
 * <p>For each batch, it reads the document keys from the snapshot at the lowest {@linkplain ShardEvent#readPositionTime time} of the relevant events, and replays those events
 * on them. Every write of an earlier batch has committed by that time. The events of one document key are in order, so replaying one
 * that the snapshot already contains is idempotent. Nothing that happens after the batch can hide a duplicate: without that snapshot, or if
 * the collection has changed its shard key since, the writes are {@linkplain ShardEvent#UNVERIFIED_ID marked too}.
 *
 * <p>Two cursors can therefore mark different events. A mark counts in a position, so a stream that replays the other version finds
 * another digest and re-snapshots. See journal/source/sharded-mongodb.md.
 */
final class DuplicateIdDetector {
    /** A document write and its index in the batch. */
    private record Write(int index, ShardEvent event, DocumentKey id) {}

    private final DocumentKeyLookup lookup;

    DuplicateIdDetector(DocumentKeyLookup lookup) {
        this.lookup = lookup;
    }

    /** Takes the next events of a {@link TransactionAssembler}, and returns them with the marks. */
    List<Bytes> markEvents(List<Bytes> rawEvents) {
        ListMultimap<String, Write> writesByCollection = ArrayListMultimap.create();
        for (int index = 0; index < rawEvents.size(); index++) {
            ShardEvent event = ShardEvent.parse(rawEvents.get(index));
            if (event.documentKey() != null) {
                writesByCollection.put(event.collection().toUtf8(), new Write(index, event, event.getId()));
            }
        }
        writesByCollection.removeAll(SentinelStore.COLLECTION);
        if (writesByCollection.values().stream()
                .noneMatch(write ->
                        write.event().changesPlacement() || write.event().hasShardKey())) {
            return rawEvents;
        }
        BsonTimestamp lastTime = Collections.max(listTimes(List.copyOf(writesByCollection.values())));
        Map<String, ShardKey> shardKeys = lookup.readShardKeys(writesByCollection.keySet(), lastTime);
        List<Bytes> markedEvents = new ArrayList<>(rawEvents);
        Map<String, List<Write>> verifiedWrites = new HashMap<>();
        for (String collection : writesByCollection.keySet()) {
            List<Write> writes = writesByCollection.get(collection);
            if (checkCollection(collection, shardKeys.get(collection), writes, markedEvents)) {
                verifiedWrites.put(collection, writes);
            }
        }
        if (!verifiedWrites.isEmpty()) {
            // After a drop, mongos would send the snapshot read to the database's primary shard only.
            Map<String, ShardKey> laterKeys = lookup.readShardKeys(verifiedWrites.keySet(), lastTime);
            verifiedWrites.forEach((collection, writes) -> {
                if (!Objects.equals(shardKeys.get(collection), laterKeys.get(collection))) {
                    markUnverified(writes, markedEvents);
                }
            });
        }
        return markedEvents;
    }

    /** Sets the marks of {@code writes} in {@code markedEvents}, and returns whether they rely on a snapshot read. */
    private boolean checkCollection(
            String collection, @Nullable ShardKey shardKey, List<Write> writes, List<Bytes> markedEvents) {
        if (shardKey == null) {
            // The collection of a write with a shard key has been dropped or renamed since. All documents without one
            // were on the same source shard.
            writes.stream()
                    .filter(write -> write.event().hasShardKey())
                    .forEach(write -> markWrite(write, ShardEvent.UNVERIFIED_ID, markedEvents));
            return false;
        }
        Set<DocumentKey> ids = writes.stream()
                .filter(write -> write.event().changesPlacement())
                .map(Write::id)
                .collect(Collectors.toSet());
        if (ids.isEmpty()) {
            return false;
        }
        List<Write> relevantWrites =
                writes.stream().filter(write -> ids.contains(write.id())).toList();
        BsonTimestamp firstTime = Collections.min(listTimes(relevantWrites));
        boolean hadShardKey = shardKey.startTime().compareTo(firstTime) < 0;
        if (hadShardKey && shardKey.enforcesUniqueId()) {
            return false;
        }
        Optional<ListMultimap<DocumentKey, Map<String, DocumentKey>>> storedKeys =
                hadShardKey ? lookup.readDocumentKeys(collection, ids, shardKey.paths(), firstTime) : Optional.empty();
        storedKeys.ifPresentOrElse(
                keys -> replayWrites(relevantWrites, keys, firstTime, shardKey.paths(), markedEvents),
                () -> markUnverified(relevantWrites, markedEvents));
        return storedKeys.isPresent();
    }

    private static void replayWrites(
            List<Write> writes,
            ListMultimap<DocumentKey, Map<String, DocumentKey>> storedKeys,
            BsonTimestamp snapshotTime,
            Set<String> paths,
            List<Bytes> markedEvents) {
        // For each _id, the hashes of its documents' keys, with the last time at which each is known to have existed.
        Map<DocumentKey, Map<Long, BsonTimestamp>> liveKeysById = new HashMap<>();
        for (Write write : writes) {
            ShardEvent event = write.event();
            Map<Long, BsonTimestamp> liveKeys = liveKeysById.computeIfAbsent(write.id(), id -> {
                Map<Long, BsonTimestamp> keys = new HashMap<>();
                storedKeys.get(id).forEach(key -> keys.put(event.computeKeyHash(key), snapshotTime));
                return keys;
            });
            applyWrite(event, paths, liveKeys);
            if (!event.changesPlacement()) {
                continue;
            }
            if (!CollectionScanner.isExpressible(write.id())) {
                markWrite(write, ShardEvent.UNVERIFIED_ID, markedEvents);
            } else if (liveKeys.size() > (event.isDelete() ? 0 : 1)) {
                markWrite(write, ShardEvent.DUPLICATE_ID, markedEvents);
            }
        }
    }

    private static void applyWrite(ShardEvent event, Set<String> paths, Map<Long, BsonTimestamp> liveKeys) {
        // A merged write can follow the insert of another document under a key that its transaction has removed.
        event.readRemovalTimes()
                .forEach((hash, removalTime) -> liveKeys.computeIfPresent(
                        hash, (unused, liveTime) -> liveTime.compareTo(removalTime) < 0 ? null : liveTime));
        // An update can change the shard key within its source shard, and its event has only the earlier key.
        Map<String, DocumentKey> earlierKey = event.readDocumentKey();
        liveKeys.remove(event.computeKeyHash(earlierKey));
        if (!event.isDelete()) {
            Map<String, DocumentKey> key = event.postImage() == null ? earlierKey : event.readPostImageKey(paths);
            liveKeys.put(event.computeKeyHash(key), event.readClusterTime());
        }
    }

    /** One mark would not suffice, because a stream can continue on this cursor's spool after any sentinel event. */
    private static void markUnverified(List<Write> writes, List<Bytes> markedEvents) {
        writes.stream()
                .filter(write -> write.event().changesPlacement())
                .forEach(write -> markWrite(write, ShardEvent.UNVERIFIED_ID, markedEvents));
    }

    /** Keeps the mark of a reordered write, which every cursor sets. */
    private static void markWrite(Write write, String operation, List<Bytes> markedEvents) {
        if (!write.event().isReordered()) {
            markedEvents.set(write.index(), write.event().replaceOperation(operation));
        }
    }

    private static List<BsonTimestamp> listTimes(List<Write> writes) {
        return writes.stream().map(write -> write.event().readPositionTime()).toList();
    }
}
