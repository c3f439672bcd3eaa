package io.sentinelsync.source.mongo;

import io.sentinelsync.core.StreamId;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SentinelStore;
import java.util.List;
import java.util.regex.Pattern;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonRegularExpression;
import org.bson.BsonString;
import org.jspecify.annotations.Nullable;

/** Builds the aggregate command that opens a change stream. */
final class ChangeStreamCommands {
    private static final Pattern REGEX_METACHARACTER = Pattern.compile("[\\\\^$.|?*+()\\[\\]{}]");

    private ChangeStreamCommands() {}

    static BsonDocument createAggregate(
            SourceDialect dialect,
            String database,
            StreamId streamId,
            CollectionFilter filter,
            @Nullable ResumeToken resumeAfter) {
        BsonDocument options = switch (dialect) {
            case DOCUMENTDB -> BsonDocument.parse("{allChangesForCluster: true, fullDocument: 'updateLookup'}");
            // Unlike 'required', 'whenAvailable' delivers the events before a missing post-image and names its
            // collection.
            // MongoDB marks the inserts of cloneCollectionAsCapped as a migration's, and omits those by default.
            case MONGODB -> BsonDocument.parse("{fullDocument: 'whenAvailable', showMigrationEvents: true}");
        };
        if (resumeAfter != null) {
            options.append("resumeAfter", RawBson.wrapDocument(resumeAfter.bytes()));
        }
        var pipeline = new BsonArray(List.of(
                new BsonDocument("$changeStream", options),
                new BsonDocument("$match", createEventQuery(dialect, new BsonString(database), filter)),
                new BsonDocument("$project", createProjection(filter))));
        return new BsonDocument("aggregate", new BsonInt32(1))
                .append("pipeline", pipeline)
                .append("cursor", new BsonDocument("batchSize", new BsonInt32(0)))
                .append("comment", new BsonString(streamId.toString()));
    }

    /**
     * Returns {@code aggregate} for half of the documents. Both halves keep the sentinel's events, and those that are not
     * about one document.
     */
    static BsonDocument selectPart(BsonDocument aggregate, int partIndex) {
        BsonDocument part = aggregate.clone();
        part.getArray("pipeline")
                .add(1, BsonDocument.parse("""
                {$match: {$or: [
                  {'ns.coll': '%s'},
                  {operationType: {$nin: ['insert', 'update', 'replace', 'delete']}},
                  {$expr: {%s: [{$toHashedIndexKey: '$documentKey._id'}, 0]}}]}}
                """.formatted(SentinelStore.COLLECTION, partIndex == 0 ? "$lt" : "$gte")));
        return part;
    }

    private static BsonDocument createEventQuery(SourceDialect dialect, BsonString database, CollectionFilter filter) {
        BsonArray alternatives = createNameConditions("ns.coll", filter);
        if (dialect == SourceDialect.MONGODB) {
            alternatives.addAll(createNameConditions("to.coll", filter));
            alternatives.add(BsonDocument.parse("{operationType: {$in: ['dropDatabase', 'invalidate']}}"));
            return new BsonDocument("$or", alternatives);
        }
        var query = new BsonDocument("ns.db", database);
        query.putAll(
                alternatives.size() == 1 ? alternatives.get(0).asDocument() : new BsonDocument("$or", alternatives));
        return query;
    }

    /** Each prefix gets a condition of its own, because DocumentDB ignores a regular expression within {@code $in}. */
    private static BsonArray createNameConditions(String field, CollectionFilter filter) {
        var names = new BsonArray(List.of(new BsonString(SentinelStore.COLLECTION)));
        filter.names().forEach(name -> names.add(new BsonString(name)));
        var conditions = new BsonArray(List.of(new BsonDocument(field, new BsonDocument("$in", names))));
        for (String prefix : filter.prefixes()) {
            String pattern = "^" + REGEX_METACHARACTER.matcher(prefix).replaceAll("\\\\$0");
            conditions.add(new BsonDocument(field, new BsonRegularExpression(pattern)));
        }
        return conditions;
    }

    /**
     * Leaves out updateDescription, which can double an event's size and take it above the 16 MiB limit, and replaces a
     * post-image that fails its filter with {@code false}.
     */
    private static BsonDocument createProjection(CollectionFilter filter) {
        BsonDocument projection =
                BsonDocument.parse("{operationType: 1, ns: 1, to: 1, documentKey: 1, fullDocument: 1}");
        if (!filter.documentFilters().isEmpty()) {
            var arguments = new BsonArray(List.of(
                    ExclusionExpression.translateFilters(filter.documentFilters()),
                    BsonBoolean.FALSE,
                    new BsonString("$fullDocument")));
            projection.put("fullDocument", new BsonDocument("$cond", arguments));
        }
        return projection;
    }
}
