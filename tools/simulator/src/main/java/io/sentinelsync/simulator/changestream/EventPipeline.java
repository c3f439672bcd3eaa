package io.sentinelsync.simulator.changestream;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.changestream.DecodedBatch.Event;
import io.sentinelsync.simulator.changestream.DecodedBatch.StageOutput;
import io.sentinelsync.simulator.query.DocumentStage;
import io.sentinelsync.simulator.query.Filter;
import io.sentinelsync.simulator.query.Namespace;
import io.sentinelsync.simulator.query.RawDocuments;
import io.sentinelsync.simulator.query.ServerCode;
import io.sentinelsync.simulator.query.Stage;
import io.sentinelsync.simulator.replica.ChangeType;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** The scope and the stages of one change cursor. Thread-safe. */
final class EventPipeline {
    private static final int MAX_CACHED_TOPICS = 4096;

    private final @Nullable String database;
    private final @Nullable Namespace collection;
    private final Filter leadingFilter;
    private final List<DocumentStage> stages;
    private final String stagesKey;

    /** Most filters read only the namespace and the operation type, so they are evaluated once per topic. */
    private final Map<String, Filter.Match> matchesByTopic = new ConcurrentHashMap<>();

    /** Both {@code database} and {@code collection} are null for cluster scope. */
    EventPipeline(@Nullable String database, @Nullable Namespace collection, List<Stage> pipeline) {
        this.database = database;
        this.collection = collection;
        boolean startsWithMatch = !pipeline.isEmpty() && pipeline.get(0).name().equals("$match");
        leadingFilter = Filter.parse(
                startsWithMatch ? pushDownCollections(pipeline.get(0).argument().asDocument()) : new BsonDocument());
        List<Stage> remaining = pipeline.subList(startsWithMatch ? 1 : 0, pipeline.size());
        stages = remaining.stream().map(EventPipeline::parseStage).toList();
        var specification = new BsonArray(remaining.stream()
                .map(stage -> new BsonDocument(stage.name(), stage.argument()))
                .toList());
        // Interning makes the comparison with another cursor's key an identity check.
        stagesKey = RawDocuments.encodeElement("", specification).toString().intern();
    }

    boolean hasDatabaseScope() {
        return database != null && collection == null;
    }

    /** Returns whether {@code event} drops or renames the one collection that the cursor watches. */
    boolean removesWatchedCollection(Event event) {
        return collection != null
                && !event.parseType().isDelivered()
                && event.parseNamespace().equals(collection);
    }

    /** Returns the document to deliver, without its token, or null if the cursor does not receive {@code event}. */
    @Nullable
    Bytes transformEvent(Event event) {
        Filter.Match match = matchesByTopic.get(event.topic);
        if (match == null) {
            if (matchesByTopic.size() == MAX_CACHED_TOPICS) {
                matchesByTopic.clear();
            }
            match = evaluateTopic(event.parseType(), event.parseNamespace());
            matchesByTopic.put(event.topic, match);
        }
        if (match == Filter.Match.NO
                || (match == Filter.Match.UNKNOWN && !leadingFilter.matchesDocument(event.document))) {
            return null;
        }
        StageOutput output = event.lastOutput;
        if (output == null || !output.stagesKey().equals(stagesKey)) {
            Bytes document = event.document;
            for (DocumentStage stage : stages) {
                document = document == null ? null : stage.applyTo(document);
            }
            output = new StageOutput(stagesKey, document);
            event.lastOutput = output;
        }
        return output.document();
    }

    private Filter.Match evaluateTopic(ChangeType type, Namespace namespace) {
        boolean isInScope = (database == null || database.equals(namespace.database()))
                && (collection == null || collection.equals(namespace));
        return type.isDelivered() && isInScope
                ? leadingFilter.evaluatePartially(
                        new BsonDocument("operationType", type.toOperationType()).append("ns", namespace.toDocument()))
                : Filter.Match.NO;
    }

    /** DocumentDB keeps only the strings of a top-level {@code $in} on {@code ns.coll}, so a pattern there matches nothing. */
    private static BsonDocument pushDownCollections(BsonDocument query) {
        if (!(query.get("ns.coll") instanceof BsonDocument condition
                && condition.get("$in") instanceof BsonArray values)) {
            return query;
        }
        var names = new BsonArray(values.stream().filter(BsonValue::isString).toList());
        var result = new BsonDocument();
        result.putAll(query);
        return result.append("ns.coll", new BsonDocument("$in", names));
    }

    private static DocumentStage parseStage(Stage specification) {
        DocumentStage stage = DocumentStage.parse(specification);
        var probe = new BsonDocument(RawDocuments.ID_FIELD, new BsonDocument("_data", new BsonString("token")));
        Bytes output = stage.applyTo(RawDocuments.encodeDocument(probe));
        if (output != null && !RawDocuments.decodeFields(output, probe.keySet()).equals(probe)) {
            throw ServerCode.CHANGE_STREAM_FATAL_ERROR.createError(
                    "The stage %s modifies _id, which is the resume token.", specification.name());
        }
        return stage;
    }
}
