package io.sentinelsync.source.mongo;

import io.sentinelsync.core.CollectionNames;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.mongo.DocumentKeyLookup.ShardKey;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;

/**
 * Finds the collections that {@code addShard} has imported. The databases of a replica set join the cluster with it, and no event
 * reports their documents. MongoDB refuses a database that the cluster already has, so {@code source.database} is never imported.
 */
final class ImportedCollections {
    private final Supplier<PinnedSession> sessionFactory;
    private final DocumentKeyLookup lookup;
    private final CollectionFilter filter;

    ImportedCollections(Supplier<PinnedSession> sessionFactory, CollectionFilter filter) {
        this.sessionFactory = sessionFactory;
        lookup = new MongoDocumentKeyLookup(sessionFactory);
        this.filter = filter;
    }

    /**
     * Returns the selected collections of each database that has data on a new source shard, unless one of them was sharded before.
     *
     * @param additionTimes the cluster time of each {@code addShard}, by the source shard's name
     */
    List<String> listCollections(Map<String, BsonTimestamp> additionTimes) {
        if (additionTimes.isEmpty() || filter.listOtherDatabases().isEmpty()) {
            return List.of();
        }
        Set<String> candidates;
        try (PinnedSession session = sessionFactory.get()) {
            Set<String> databases = listDatabases(session, additionTimes.keySet());
            candidates = new Catalog(session, SourceDialect.SHARDED_MONGODB)
                    .listEntries(filter).stream()
                            .map(Catalog.Entry::name)
                            .filter(name -> databases.contains(CollectionNames.findOtherDatabase(name)))
                            .collect(Collectors.toSet());
        }
        // The balancer may already have moved chunks of an older database to the new source shard.
        BsonTimestamp firstTime = Collections.min(additionTimes.values());
        Map<String, ShardKey> shardKeys = lookup.readShardKeys(candidates, firstTime);
        Set<String> olderDatabases = shardKeys.entrySet().stream()
                .filter(entry -> entry.getValue().startTime().compareTo(firstTime) < 0)
                .map(entry -> CollectionNames.findOtherDatabase(entry.getKey()))
                .collect(Collectors.toSet());
        return candidates.stream()
                .filter(name -> !olderDatabases.contains(CollectionNames.findOtherDatabase(name)))
                .sorted()
                .toList();
    }

    private static Set<String> listDatabases(PinnedSession session, Set<String> shardNames) {
        return session
                .runCommand(PinnedSession.ADMIN_DATABASE, BsonDocument.parse("{listDatabases: 1}"))
                .getArray("databases")
                .stream()
                .map(BsonValue::asDocument)
                .filter(database -> !Collections.disjoint(
                        database.getDocument("shards", new BsonDocument()).keySet(), shardNames))
                .map(database -> database.getString("name").getValue())
                .collect(Collectors.toSet());
    }
}
