package io.sentinelsync.source.mongo;

import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.List;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;

/** Looks up a few keys in each of several collections, with one command if the source has {@code $unionWith}. Thread-safe. */
final class KeyLookup {
    /** The DocumentDB engine nests one subquery for each stage, and a lock on one collection blocks the whole command. */
    private static final int MAX_UNION_COLLECTION_COUNT = 25;

    private static final String INDEX_FIELD = "collectionIndex";

    /** A refusal can also have a passing cause, which must not multiply the queries for the life of the process. */
    private static final Duration REFUSAL_MEMORY = Duration.ofMinutes(1);

    private volatile long refusalEndNanos = System.nanoTime();

    int getMaxCollectionsPerQuery() {
        return System.nanoTime() - refusalEndNanos < 0 ? 1 : MAX_UNION_COLLECTION_COUNT;
    }

    /** Returns those of {@code keys}, by collection, that exist. A key that no query can name counts as present. */
    SetMultimap<String, DocumentKey> findKeys(
            PinnedSession session, Duration readTimeout, SetMultimap<String, DocumentKey> keys) {
        if (keys.keySet().size() == 1) {
            return queryEachCollection(session, readTimeout, keys);
        }
        try {
            return queryUnion(session, readTimeout, keys);
        } catch (SourceException e) {
            if (!DriverErrors.isRefusal(e)) {
                throw e;
            }
            // A refusal with another cause, such as a missing privilege, fails these queries too.
            SetMultimap<String, DocumentKey> found = queryEachCollection(session, readTimeout, keys);
            refusalEndNanos = System.nanoTime() + REFUSAL_MEMORY.toNanos();
            return found;
        }
    }

    private static SetMultimap<String, DocumentKey> queryEachCollection(
            PinnedSession session, Duration readTimeout, SetMultimap<String, DocumentKey> keys) {
        SetMultimap<String, DocumentKey> found = TreeMultimap.create(keys);

        for (String collection : keys.keySet()) {
            createScanner(session, readTimeout, collection)
                    .findMissingKeys(List.copyOf(keys.get(collection)))
                    .forEach(key -> found.remove(collection, key));
        }
        return found;
    }

    private static SetMultimap<String, DocumentKey> queryUnion(
            PinnedSession session, Duration readTimeout, SetMultimap<String, DocumentKey> keys) {
        List<String> collections = List.copyOf(keys.keySet());
        var pipeline = new BsonArray();
        for (int index = 0; index < collections.size(); index++) {
            List<DocumentKey> queried = keys.get(collections.get(index)).stream()
                    .filter(CollectionScanner::isExpressible)
                    .toList();
            var projection = new BsonDocument("_id", new BsonInt32(1))
                    .append(INDEX_FIELD, new BsonDocument("$literal", new BsonInt32(index)));
            var stages = new BsonArray(List.of(
                    new BsonDocument("$match", CollectionScanner.createKeyFilter(queried)),
                    new BsonDocument("$project", projection)));
            if (index == 0) {
                pipeline.addAll(stages);
            } else {
                pipeline.add(new BsonDocument(
                        "$unionWith",
                        new BsonDocument("coll", new BsonString(collections.get(index))).append("pipeline", stages)));
            }
        }
        // With room for one more result than can exist, the first batch also closes the cursor.
        BsonDocument aggregate = createScanner(session, readTimeout, collections.get(0))
                .createCommand("aggregate")
                .append("pipeline", pipeline)
                .append("cursor", new BsonDocument("batchSize", new BsonInt32(keys.size() + 1)));
        SetMultimap<String, DocumentKey> found =
                TreeMultimap.create(Multimaps.filterValues(keys, key -> !CollectionScanner.isExpressible(key)));
        for (Bytes result : CommandCursor.readAll(session, session.getDatabase(), aggregate)) {
            int index = RawBson.wrapDocument(result).getNumber(INDEX_FIELD).intValue();
            found.put(collections.get(index), CollectionScanner.parseKey(result));
        }
        return found;
    }

    private static CollectionScanner createScanner(PinnedSession session, Duration readTimeout, String collection) {
        return new CollectionScanner(session, new Catalog(session, SourceDialect.DOCUMENTDB), collection, readTimeout);
    }
}
