package io.sentinelsync.source.mongo;

import static io.sentinelsync.source.mongo.ExclusionExpression.createCall;

import io.sentinelsync.core.CollectionNames;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SentinelStore;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonRegularExpression;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * Builds the aggregate command that opens a change stream.
 *
 * <p>On a replica set, only a filter with other databases needs a stream of the whole deployment, and the privileges for it. That stream's events
 * carry the {@linkplain CollectionNames qualified name} in {@code ns.coll} and {@code to.coll}, so no later step can take another database's collection or
 * sentinel for that of {@code source.database}. The events of that database, and their tokens, are the same in both streams.
 */
final class ChangeStreamCommands {
    private static final Pattern REGEX_METACHARACTER = Pattern.compile("[\\\\^$.|?*+()\\[\\]{}]");

    private ChangeStreamCommands() {}

    static BsonDocument createAggregate(
            SourceDialect dialect,
            String database,
            ShardId shardId,
            CollectionFilter filter,
            @Nullable ResumeToken resumeAfter) {
        BsonDocument options = switch (dialect) {
            case DOCUMENTDB -> BsonDocument.parse("{allChangesForCluster: true, fullDocument: 'updateLookup'}");
            // Unlike 'required', 'whenAvailable' delivers the events before a missing post-image and names its
            // collection.
            // MongoDB marks the inserts of cloneCollectionAsCapped as a migration's, and omits those by default.
            case MONGODB -> BsonDocument.parse("{fullDocument: 'whenAvailable', showMigrationEvents: true}");
            // Mongos refuses that option, and cloneCollectionAsCapped too.
            case SHARDED_MONGODB -> BsonDocument.parse("{fullDocument: 'whenAvailable'}");
        };
        if (isMultiDatabase(dialect, filter)) {
            options.append("allChangesForCluster", BsonBoolean.TRUE);
        }
        if (resumeAfter != null) {
            options.append("resumeAfter", RawBson.wrapDocument(resumeAfter.bytes()));
        }
        var pipeline = new BsonArray(List.of(
                new BsonDocument("$changeStream", options),
                new BsonDocument("$match", createEventQuery(dialect, new BsonString(database), filter)),
                new BsonDocument("$project", createProjection(dialect, new BsonString(database), filter))));
        return new BsonDocument("aggregate", new BsonInt32(1))
                .append("pipeline", pipeline)
                .append("cursor", new BsonDocument("batchSize", new BsonInt32(0)))
                .append("comment", new BsonString(shardId.getStreamId().toString()));
    }

    /** Returns the database on which the result of {@link #createAggregate} must run. */
    static String getCommandDatabase(SourceDialect dialect, String database, CollectionFilter filter) {
        return dialect == SourceDialect.DOCUMENTDB || isMultiDatabase(dialect, filter)
                ? PinnedSession.ADMIN_DATABASE
                : database;
    }

    /**
     * On DocumentDB, every listing for such a filter fails, but a shared cursor still serves the other streams. On a sharded source,
     * a transaction's first write decides its interval, and that write can be in any database.
     */
    static boolean isMultiDatabase(SourceDialect dialect, CollectionFilter filter) {
        return dialect == SourceDialect.SHARDED_MONGODB
                || (dialect.isMongoDb() && !filter.listOtherDatabases().isEmpty());
    }

    /** Returns a DocumentDB {@code aggregate} for all collections of {@code database} except {@code excludedNames}. */
    static BsonDocument selectAllExcept(BsonDocument aggregate, String database, Set<String> excludedNames) {
        var names = new BsonArray(excludedNames.stream().map(BsonString::new).toList());
        BsonDocument query =
                new BsonDocument("ns.db", new BsonString(database)).append("ns.coll", new BsonDocument("$nin", names));
        BsonDocument widened = aggregate.clone();
        widened.getArray("pipeline").set(1, new BsonDocument("$match", query));
        return widened;
    }

    /**
     * Returns a MongoDB {@code aggregate} for one of {@code partCount} sets of documents. All parts keep the sentinel's
     * events, and those that are not about one document.
     */
    static BsonDocument selectPart(BsonDocument aggregate, int partIndex, int partCount) {
        BsonDocument isInPart = BsonDocument.parse("""
                {$let: {vars: {id: {$ifNull: ['$documentKey._id', '%1$s']}}, in: {$or: [
                  {$eq: [{$abs: {$mod: [{$toHashedIndexKey: '$$id'}, %2$d]}}, %3$d]},
                  {$eq: ['$$id', '%1$s']}]}}}
                """.formatted(SentinelStore.DOCUMENT_ID, partCount, partIndex));
        BsonDocument part = aggregate.clone();
        BsonDocument query = part.getArray("pipeline").get(1).asDocument().getDocument("$match");
        // The server would evaluate a separate $match last, after the collection's condition.
        BsonDocument condition = query.getArray("$or").get(0).asDocument();
        condition.put("$expr", createCall("$and", isInPart, condition.getDocument("$expr")));
        return part;
    }

    private static BsonDocument createEventQuery(SourceDialect dialect, BsonString database, CollectionFilter filter) {
        return switch (dialect) {
            case MONGODB, SHARDED_MONGODB -> {
                BsonString ownDatabase = isMultiDatabase(dialect, filter) ? database : null;
                BsonDocument endQuery = BsonDocument.parse("{operationType: {$in: ['dropDatabase', 'invalidate']}}");
                if (ownDatabase != null) {
                    // The drop of another database also has an event for each collection, and leaves the position
                    // valid.
                    endQuery.append("ns.db", ownDatabase);
                }
                BsonDocument selection = createNameCondition("$ns", ownDatabase, filter);
                if (dialect == SourceDialect.SHARDED_MONGODB) {
                    selection.put(
                            "$expr", createCall("$or", selection.getDocument("$expr"), createTransactionCondition()));
                }
                yield createCall(
                        "$or",
                        selection,
                        createNameCondition("$to", ownDatabase, filter)
                                .append("operationType", new BsonString("rename")),
                        endQuery);
            }
            case DOCUMENTDB -> {
                var query = new BsonDocument("ns.db", database);
                query.putAll(createNameQuery(filter));
                yield query;
            }
        };
    }

    private static BsonDocument createTransactionCondition() {
        return BsonDocument.parse("{$ne: [{$type: '$txnNumber'}, 'missing']}");
    }

    /**
     * MongoDB would translate a query on a collection's name into one regular expression for each name and prefix, and run
     * them on every oplog entry. See journal/source/mongodb-cursor-filter.md.
     */
    private static BsonDocument createNameCondition(
            String namespacePath, @Nullable BsonString ownDatabase, CollectionFilter filter) {
        BsonValue name = createNameExpression(namespacePath, ownDatabase);
        var alternatives = new BsonArray();
        alternatives.add(createCall("$in", name, new BsonDocument("$literal", listNames(filter))));
        for (String prefix : filter.prefixes()) {
            BsonDocument index =
                    createCall("$indexOfBytes", name, new BsonDocument("$literal", new BsonString(prefix)));
            alternatives.add(
                    prefix.isEmpty() && ownDatabase != null
                            ? createDatabaseCondition(namespacePath, ownDatabase)
                            : createCall("$eq", index, new BsonInt32(0)));
        }
        return new BsonDocument("$expr", new BsonDocument("$or", alternatives));
    }

    /** Computes {@link CollectionNames#createName}. {@code ownDatabase} is null in a stream that has no other database. */
    private static BsonValue createNameExpression(String namespacePath, @Nullable BsonString ownDatabase) {
        var collection = new BsonString(namespacePath + ".coll");
        return ownDatabase == null
                ? collection
                : createCall(
                        "$cond",
                        createDatabaseCondition(namespacePath, ownDatabase),
                        collection,
                        createCall(
                                "$concat",
                                new BsonDocument("$literal", new BsonString(CollectionNames.QUALIFIER_MARK)),
                                new BsonString(namespacePath + ".db"),
                                new BsonString("."),
                                collection));
    }

    private static BsonDocument createDatabaseCondition(String namespacePath, BsonString database) {
        return createCall("$eq", new BsonString(namespacePath + ".db"), new BsonDocument("$literal", database));
    }

    /** Each prefix gets a condition of its own, because DocumentDB ignores a regular expression within {@code $in}. */
    private static BsonDocument createNameQuery(CollectionFilter filter) {
        var conditions =
                new BsonArray(List.of(new BsonDocument("ns.coll", new BsonDocument("$in", listNames(filter)))));
        for (String prefix : filter.prefixes()) {
            String pattern = "^" + REGEX_METACHARACTER.matcher(prefix).replaceAll("\\\\$0");
            conditions.add(new BsonDocument("ns.coll", new BsonRegularExpression(pattern)));
        }
        return conditions.size() == 1 ? conditions.get(0).asDocument() : new BsonDocument("$or", conditions);
    }

    private static BsonArray listNames(CollectionFilter filter) {
        var names = new BsonArray(List.of(new BsonString(SentinelStore.COLLECTION)));
        filter.names().forEach(name -> names.add(new BsonString(name)));
        return names;
    }

    /**
     * Leaves out updateDescription, which can double an event's size and take it above the 16 MiB limit, and replaces a
     * post-image that fails its filter with {@code false}.
     */
    private static BsonDocument createProjection(SourceDialect dialect, BsonString database, CollectionFilter filter) {
        BsonDocument projection =
                BsonDocument.parse("{operationType: 1, ns: 1, to: 1, documentKey: 1, fullDocument: 1}");
        BsonString ownDatabase = isMultiDatabase(dialect, filter) ? database : null;
        for (String field : ownDatabase == null ? List.<String>of() : List.of("ns", "to")) {
            String path = "$" + field;
            BsonDocument renamed = new BsonDocument("db", new BsonString(path + ".db"))
                    .append("coll", createNameExpression(path, ownDatabase));
            projection.put(field, createCall("$cond", new BsonString(path), renamed, new BsonString("$$REMOVE")));
        }
        if (dialect == SourceDialect.SHARDED_MONGODB) {
            projection.putAll(BsonDocument.parse("{lsid: 1, txnNumber: 1, clusterTime: 1}"));
            BsonValue isSelected =
                    createNameCondition("$ns", ownDatabase, filter).getDocument("$expr");
            BsonDocument isUnselected =
                    createCall("$and", createTransactionCondition(), createCall("$not", isSelected));
            projection.put(
                    "operationType",
                    createCall(
                            "$cond",
                            isUnselected,
                            new BsonString(ShardEvent.UNSELECTED),
                            new BsonString("$operationType")));
            // ShardKeyChanges reads the shard key from post-images, so no row filter replaces one.
            projection.put(
                    "fullDocument",
                    createCall("$cond", isUnselected, new BsonString("$$REMOVE"), new BsonString("$fullDocument")));
        } else if (!filter.documentFilters().isEmpty()) {
            var arguments = new BsonArray(List.of(
                    ExclusionExpression.translateFilters(
                            filter.documentFilters(), createNameExpression("$ns", ownDatabase)),
                    BsonBoolean.FALSE,
                    new BsonString("$fullDocument")));
            projection.put("fullDocument", new BsonDocument("$cond", arguments));
        }
        return projection;
    }
}
