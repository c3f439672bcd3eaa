package io.sentinelsync.source.mongo;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CollectionNames;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SentinelStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonTimestamp;

/**
 * Looks up the {@code _id} of each insert and delete in a sharded collection. MongoDB enforces its uniqueness only within a source
 * shard, and streams identify a document by {@code _id} alone, so the delete of one duplicate would remove the rows of the other. No stream
 * can notice that by itself, because its index lacks the documents that its rules exclude and those of other stream shards.
 *
 * <p><b>Invariant:</b> an insert is {@linkplain ShardEvent#DUPLICATE_ID marked} if its {@code _id} has several documents at the lookup,
 * and a delete if it has one under another shard key. Any other document with that {@code _id} has a later event, which corrects its rows.
 *
 * <p>The result depends on the time of the lookup, so two cursors can mark different events. A mark replaces one event, so a stream that
 * replays the other version finds another digest and re-snapshots. See journal/source/sharded-mongodb.md.
 */
final class DuplicateIdDetector {
    /** Keeps a query below MongoDB's limit of 16 MiB. */
    private static final int MAX_QUERY_KEY_BYTES = 1 << 20;

    private static final String ID_FIELD = "_id";

    private final Supplier<PinnedSession> sessionFactory;

    DuplicateIdDetector(Supplier<PinnedSession> sessionFactory) {
        this.sessionFactory = sessionFactory;
    }

    /** Returns {@code rawEvents} with the marks. It sends no command unless they have an insert or a delete. */
    List<Bytes> markEvents(List<Bytes> rawEvents) {
        List<ShardEvent> events = rawEvents.stream().map(ShardEvent::parse).toList();
        ListMultimap<String, Integer> indexesByCollection = ArrayListMultimap.create();
        for (int index = 0; index < events.size(); index++) {
            ShardEvent event = events.get(index);
            if ((event.isInsert() || event.isDelete()) && !event.isReordered()) {
                indexesByCollection.put(event.collection().toUtf8(), index);
            }
        }
        indexesByCollection.removeAll(SentinelStore.COLLECTION);
        if (indexesByCollection.isEmpty()) {
            return rawEvents;
        }
        // Mongos delivers an event only after every source shard has passed its time, so this read concern adds no
        // wait.
        BsonTimestamp lastTime = Collections.max(indexesByCollection.values().stream()
                .map(index -> events.get(index).readClusterTime())
                .toList());
        var readConcern = new BsonDocument("level", new BsonString("majority")).append("afterClusterTime", lastTime);
        List<Bytes> markedEvents = new ArrayList<>(rawEvents);
        try (PinnedSession session = sessionFactory.get()) {
            readKeyPaths(session, indexesByCollection.keySet(), readConcern).forEach((collection, keyPaths) -> {
                List<Integer> indexes = indexesByCollection.get(collection);
                Set<DocumentKey> ids =
                        indexes.stream().map(index -> events.get(index).getId()).collect(Collectors.toSet());
                ListMultimap<DocumentKey, Map<String, DocumentKey>> storedKeys =
                        readStoredKeys(session, collection, ids, keyPaths, readConcern);
                for (int index : indexes) {
                    ShardEvent event = events.get(index);
                    if (hasDuplicate(event, storedKeys.get(event.getId()))) {
                        markedEvents.set(index, event.replaceOperation(ShardEvent.DUPLICATE_ID));
                    }
                }
            });
        }
        return markedEvents;
    }

    private static boolean hasDuplicate(ShardEvent event, List<Map<String, DocumentKey>> storedKeys) {
        if (event.isInsert()) {
            return storedKeys.size() > 1;
        }
        return !CollectionScanner.isExpressible(event.getId())
                || storedKeys.stream().anyMatch(key -> !key.equals(event.readDocumentKey()));
    }

    /**
     * Returns the paths of the document key for those of {@code collections} whose shard key has a field outside {@code _id}. An
     * event cannot supply them, because its key omits the fields that its document lacks. No event reports a change, so nothing is cached.
     */
    private static Map<String, Set<String>> readKeyPaths(
            PinnedSession session, Set<String> collections, BsonDocument readConcern) {
        Map<BsonString, String> collectionsByNamespace = new HashMap<>();
        for (String collection : collections) {
            String database = CollectionNames.getDatabase(collection, session.getDatabase());
            collectionsByNamespace.put(
                    new BsonString(database + "." + CollectionNames.getLocalName(collection)), collection);
        }
        var namespaces = new BsonArray(List.copyOf(collectionsByNamespace.keySet()));
        BsonDocument find = createFind(
                "collections",
                new BsonDocument(ID_FIELD, new BsonDocument("$in", namespaces)),
                Set.of("key"),
                readConcern);
        Map<String, Set<String>> keyPaths = new HashMap<>();
        for (Bytes result : CommandCursor.readAll(session, "config", find)) {
            BsonDocument entry = RawBson.wrapDocument(result);
            Set<String> paths = new HashSet<>(entry.getDocument("key").keySet());
            paths.add(ID_FIELD);
            if (getTopLevelFields(paths).size() > 1) {
                keyPaths.put(collectionsByNamespace.get(entry.getString(ID_FIELD)), paths);
            }
        }
        return keyPaths;
    }

    /** Returns the document key of each document that has one of {@code ids}. */
    private static ListMultimap<DocumentKey, Map<String, DocumentKey>> readStoredKeys(
            PinnedSession session,
            String collection,
            Set<DocumentKey> ids,
            Set<String> keyPaths,
            BsonDocument readConcern) {
        ListMultimap<DocumentKey, Map<String, DocumentKey>> storedKeys = ArrayListMultimap.create();
        String database = CollectionNames.getDatabase(collection, session.getDatabase());
        for (Set<DocumentKey> queriedIds : partitionIds(ids)) {
            BsonDocument find = createFind(
                    CollectionNames.getLocalName(collection),
                    CollectionScanner.createKeyFilter(queriedIds),
                    getTopLevelFields(keyPaths),
                    readConcern);
            for (Bytes document : CommandCursor.readAll(session, database, find)) {
                DocumentKey id = CollectionScanner.parseKey(document);
                // Under a default collation, the filter also matches the IDs of another query.
                if (queriedIds.contains(id)) {
                    storedKeys.put(id, ShardEvent.readKey(document, keyPaths));
                }
            }
        }
        return storedKeys;
    }

    /** Omits the IDs that no query can name. */
    private static List<Set<DocumentKey>> partitionIds(Set<DocumentKey> ids) {
        List<Set<DocumentKey>> partitions = new ArrayList<>();
        long keyBytes = MAX_QUERY_KEY_BYTES;
        for (DocumentKey id : ids) {
            if (CollectionScanner.isExpressible(id)) {
                if (keyBytes >= MAX_QUERY_KEY_BYTES) {
                    partitions.add(new HashSet<>());
                    keyBytes = 0;
                }
                partitions.get(partitions.size() - 1).add(id);
                keyBytes += id.bytes().length();
            }
        }
        return partitions;
    }

    private static Set<String> getTopLevelFields(Set<String> paths) {
        return paths.stream().map(path -> path.replaceFirst("\\..*", "")).collect(Collectors.toSet());
    }

    private static BsonDocument createFind(
            String localName, BsonDocument filter, Set<String> fields, BsonDocument readConcern) {
        var projection = new BsonDocument();
        fields.forEach(field -> projection.append(field, new BsonInt32(1)));
        return new BsonDocument("find", new BsonString(localName))
                .append("filter", filter)
                .append("projection", projection)
                .append("batchSize", new BsonInt32(Integer.MAX_VALUE))
                .append("readConcern", readConcern);
    }
}
