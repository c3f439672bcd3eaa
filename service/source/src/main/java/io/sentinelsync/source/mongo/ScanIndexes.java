package io.sentinelsync.source.mongo;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.sentinelsync.core.CollectionNames;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;

/** Knows which fields have an index that delivers the documents with one value in key order. Thread-safe. */
final class ScanIndexes {
    private final Cache<String, Set<String>> fieldsByCollection = CacheBuilder.newBuilder()
            .maximumSize(10_000)
            .expireAfterWrite(Duration.ofMinutes(1))
            .build();

    /** {@code runRead} supplies a session. Any result gives a correct scan, so a failure counts as no index. */
    boolean isFilterIndexed(
            String collection,
            BsonDocument filter,
            Function<PinnedSession, Catalog> catalogFactory,
            Function<Function<PinnedSession, Set<String>>, Set<String>> runRead) {
        Set<String> fields = fieldsByCollection.getIfPresent(collection);
        if (fields == null) {
            try {
                fields =
                        runRead.apply(session -> listIndexedFields(session, catalogFactory.apply(session), collection));
            } catch (SourceException e) {
                fields = Set.of();
            }
            fieldsByCollection.put(collection, fields);
        }
        return isServed(filter, fields);
    }

    /** Through mongos, listIndexes creates an absent database, and addShard then refuses a replica set that has one of that name. */
    private static Set<String> listIndexedFields(PinnedSession session, Catalog catalog, String collection) {
        if (catalog.getDialect() == SourceDialect.SHARDED_MONGODB
                && catalog.findEntry(collection).isEmpty()) {
            return Set.of();
        }
        var command = new BsonDocument("listIndexes", new BsonString(CollectionNames.getLocalName(collection)));
        return CommandCursor.readAll(session, CollectionNames.getDatabase(collection, session.getDatabase()), command)
                .stream()
                .map(RawBson::wrapDocument)
                .filter(index -> !index.containsKey("partialFilterExpression") && !index.containsKey("hidden"))
                .map(index -> List.copyOf(index.getDocument("key").keySet()))
                .filter(fields -> fields.indexOf("_id") == 1)
                .map(fields -> fields.get(0))
                .collect(Collectors.toSet());
    }

    /** A further condition of a conjunction would make the source examine documents that it does not return. */
    private static boolean isServed(BsonDocument filter, Set<String> fields) {
        String name = filter.getFirstKey();
        BsonValue operand = filter.get(name);
        if (name.equals("$or")) {
            return filter.getArray(name).stream().allMatch(branch -> isServed(branch.asDocument(), fields));
        }
        return filter.size() == 1
                && fields.contains(name)
                && operand instanceof BsonDocument condition
                && condition.containsKey("$in");
    }
}
