package io.sentinelsync.source.mongo;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CollectionNames;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SourceException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonTimestamp;

/** Reads through mongos, which delivers an event only after every source shard has passed its time. No read waits for that time. */
final class MongoDocumentKeyLookup implements DocumentKeyLookup {
    /** Keeps a query below MongoDB's limit of 16 MiB. */
    private static final int MAX_QUERY_KEY_BYTES = 1 << 20;

    private static final int MONGODB_8_WIRE_VERSION = 25;
    private static final String ID_FIELD = "_id";

    private final Supplier<PinnedSession> sessionFactory;

    MongoDocumentKeyLookup(Supplier<PinnedSession> sessionFactory) {
        this.sessionFactory = sessionFactory;
    }

    /** No event reports a change of a shard key, so nothing is cached. */
    @Override
    public Map<String, ShardKey> readShardKeys(Set<String> collections, BsonTimestamp minTime) {
        try (PinnedSession session = sessionFactory.get()) {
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
                    Set.of("key", "timestamp"),
                    new BsonDocument("level", new BsonString("majority")).append("afterClusterTime", minTime));
            Map<String, ShardKey> shardKeys = new HashMap<>();
            for (Bytes result : CommandCursor.readAll(session, "config", find)) {
                BsonDocument entry = RawBson.wrapDocument(result);
                Set<String> paths = new HashSet<>(entry.getDocument("key").keySet());
                paths.add(ID_FIELD);
                shardKeys.put(
                        collectionsByNamespace.get(entry.getString(ID_FIELD)),
                        new ShardKey(paths, entry.getTimestamp("timestamp")));
            }
            return shardKeys;
        }
    }

    @Override
    public Optional<ListMultimap<DocumentKey, Map<String, DocumentKey>>> readDocumentKeys(
            String collection, Set<DocumentKey> ids, Set<String> paths, BsonTimestamp time) {
        var readConcern = new BsonDocument("level", new BsonString("snapshot")).append("atClusterTime", time);
        ListMultimap<DocumentKey, Map<String, DocumentKey>> storedKeys = ArrayListMultimap.create();
        try (PinnedSession session = sessionFactory.get()) {
            String database = CollectionNames.getDatabase(collection, session.getDatabase());
            for (Set<DocumentKey> queriedIds : partitionIds(ids)) {
                BsonDocument find = createFind(
                        CollectionNames.getLocalName(collection),
                        CollectionScanner.createKeyFilter(queriedIds),
                        paths,
                        readConcern);
                if (isMongoDb8(session)) {
                    // With rising IDs, an ascending scan steps over every later insert. MongoDB 7 does so in both
                    // directions.
                    find.append("sort", new BsonDocument(ID_FIELD, new BsonInt32(-1)));
                }
                for (Bytes document : CommandCursor.readAll(session, database, find)) {
                    DocumentKey id = CollectionScanner.parseKey(document);
                    // Under a default collation, the filter also matches the IDs of another query.
                    if (queriedIds.contains(id)) {
                        storedKeys.put(id, ShardEvent.readKey(document, paths));
                    }
                }
            }
        } catch (SourceException e) {
            if (DriverErrors.isMissingSnapshot(e)) {
                return Optional.empty();
            }
            throw e;
        }
        return Optional.of(storedKeys);
    }

    private static boolean isMongoDb8(PinnedSession session) {
        return session.getCluster().getServerDescriptions().stream()
                .anyMatch(server -> server.getMaxWireVersion() >= MONGODB_8_WIRE_VERSION);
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

    /** Projects the top-level fields of {@code paths}, because MongoDB refuses a path together with its prefix. */
    private static BsonDocument createFind(
            String localName, BsonDocument filter, Set<String> paths, BsonDocument readConcern) {
        var projection = new BsonDocument();
        paths.forEach(path -> projection.put(path.replaceFirst("\\..*", ""), new BsonInt32(1)));
        return new BsonDocument("find", new BsonString(localName))
                .append("filter", filter)
                .append("projection", projection)
                .append("batchSize", new BsonInt32(Integer.MAX_VALUE))
                .append("readConcern", readConcern);
    }
}
