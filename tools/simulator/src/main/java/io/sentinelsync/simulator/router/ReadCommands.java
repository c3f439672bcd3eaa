package io.sentinelsync.simulator.router;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.changestream.ChangeStreamCursor;
import io.sentinelsync.simulator.changestream.EventTail;
import io.sentinelsync.simulator.primary.LogHeadCache;
import io.sentinelsync.simulator.primary.PrimaryClient;
import io.sentinelsync.simulator.query.BlockingStages;
import io.sentinelsync.simulator.query.CommandException;
import io.sentinelsync.simulator.query.FieldPath;
import io.sentinelsync.simulator.query.KeyBounds;
import io.sentinelsync.simulator.query.Namespace;
import io.sentinelsync.simulator.query.RawDocuments;
import io.sentinelsync.simulator.query.SeededDocuments;
import io.sentinelsync.simulator.query.ServerCode;
import io.sentinelsync.simulator.query.Stage;
import io.sentinelsync.simulator.query.Values;
import io.sentinelsync.simulator.replica.Counters;
import io.sentinelsync.simulator.replica.Mutation;
import io.sentinelsync.simulator.wire.Client;
import io.sentinelsync.simulator.wire.Command;
import io.sentinelsync.simulator.wire.CursorBatch;
import io.sentinelsync.simulator.wire.Reply;
import io.sentinelsync.simulator.wire.ServerCursor;
import io.sentinelsync.source.RawBson;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.bson.BsonValue;

/** Executes queries and opens change streams. Thread-safe and blocking. */
final class ReadCommands {
    /** What drivers send for {@code countDocuments} without a filter. */
    private static final BsonArray COUNT_ALL_PIPELINE =
            BsonArray.parse("[{$match: {}}, {$group: {_id: 1, n: {$sum: 1}}}]");

    private final PrimaryClient primary;
    private final LogHeadCache view;
    private final EventTail tail;
    private final Map<String, SeededDocuments> seededByName;
    private final CursorRegistry cursors;

    ReadCommands(
            PrimaryClient primary,
            LogHeadCache view,
            EventTail tail,
            Map<String, SeededDocuments> seededByName,
            CursorRegistry cursors) {
        this.primary = primary;
        this.view = view;
        this.tail = tail;
        this.seededByName = seededByName;
        this.cursors = cursors;
    }

    Reply executeFind(Client client, Command command) {
        CollectionReader reader = openReader(command);
        BsonDocument query = command.getDocument("filter");
        if (client.isService() && KeyBounds.findSingleKey(query) == null) {
            reader.setMeteredStream(command.getStream());
        }
        var cursor = new QueryCursor(
                command.getNamespace().toString(), runPipeline(reader, translateQuery(command, query)), reader);
        return cursors.openCursor(cursor, command.body());
    }

    Reply executeAggregate(Command command) {
        BsonArray pipeline = command.body().getArray("pipeline");
        List<Stage> stages = Stage.parsePipeline(pipeline);
        if (!stages.isEmpty() && stages.get(0).name().equals("$changeStream")) {
            return cursors.openCursor(openChangeCursor(command, stages), command.getDocument("cursor"));
        }
        if (!command.body().isString(command.getName())) {
            throw CommandException.createUnsupported(
                    "database-level pipeline",
                    stages.stream().map(Stage::name).toList().toString());
        }
        CollectionReader reader = openReader(command);
        if (!stages.isEmpty() && stages.get(stages.size() - 1).name().equals("$out")) {
            return executeOut(command, reader, stages);
        }
        Iterator<Bytes> documents = pipeline.equals(COUNT_ALL_PIPELINE)
                ? LongStream.of(reader.readDocumentCount())
                        .filter(count -> count > 0)
                        .mapToObj(count ->
                                RawDocuments.encodeDocument(new BsonDocument(RawDocuments.ID_FIELD, new BsonInt32(1))
                                        .append("n", Values.createInteger(count))))
                        .iterator()
                : runPipeline(reader, stages);
        return cursors.openCursor(
                new QueryCursor(command.getNamespace().toString(), documents, reader), command.getDocument("cursor"));
    }

    Reply executeCount(Command command) {
        CollectionReader reader = openReader(command);
        List<Stage> stages = translateQuery(command, command.getDocument("query"));
        long count = stages.isEmpty()
                ? reader.readDocumentCount()
                : Streams.stream(runPipeline(reader, stages)).count();
        return Reply.createSuccess(new BsonDocument("n", Values.createInteger(count)));
    }

    Reply executeDistinct(Command command) {
        FieldPath path = FieldPath.parse(command.body().getString("key").getValue());
        Set<BsonValue> values = new TreeSet<>(Values::compareValues);
        openReader(command).scanDocuments(command.getDocument("query")).forEachRemaining(document -> {
            values.addAll(path.findElements(RawDocuments.decodeFields(document, Set.of(path.getRoot()))));
            BlockingStages.checkBufferLimits("distinct", values.size(), 0);
        });
        return Reply.createSuccess(new BsonDocument("values", new BsonArray(List.copyOf(values))));
    }

    /** Replaces the documents of the collection that the last of {@code stages} names with the output of the others. */
    private Reply executeOut(Command command, CollectionReader reader, List<Stage> stages) {
        if (!(stages.get(stages.size() - 1).argument() instanceof BsonString target)) {
            throw CommandException.createUnsupported("form of $out", "{db, coll}");
        }
        view.checkNoFailover();
        List<Bytes> documents =
                BlockingStages.collectDocuments("$out", runPipeline(reader, stages.subList(0, stages.size() - 1)));
        String namespace = new Namespace(command.getDatabase(), target.getValue()).toString();
        Bytes reply = primary.submitMutation(
                        new Mutation(Mutation.Kind.REPLACE_DOCUMENTS, namespace, false, true, documents))
                .join();
        return RawBson.wrapDocument(reply).getNumber("ok").intValue() == 1
                ? cursors.openCursor(new QueryCursor(namespace, Collections.emptyIterator(), null), new BsonDocument())
                : new Reply(List.of(reply), Reply.Delivery.SEND);
    }

    private CollectionReader openReader(Command command) {
        var reader = new CollectionReader(primary, view, seededByName, command.getNamespace());
        reader.setTimeLimit(command.getLong("maxTimeMS", 0));
        return reader;
    }

    private ServerCursor openChangeCursor(Command command, List<Stage> stages) {
        String stream = command.getStream();
        ChangeStreamCursor cursor = countTokenErrors(
                stream, () -> new ChangeStreamCursor(command, stages, view, tail, this::lookUpDocument));
        return new ServerCursor() {
            @Override
            public String getNamespace() {
                return cursor.getNamespace();
            }

            @Override
            public boolean fillBatch(CursorBatch batch, long maxWaitMillis) {
                return countTokenErrors(stream, () -> cursor.fillBatch(batch, maxWaitMillis));
            }
        };
    }

    private <T> T countTokenErrors(String stream, Supplier<T> action) {
        try {
            return action.get();
        } catch (CommandException e) {
            if (e.getCode() == ServerCode.INVALID_OPTIONS.getNumber()
                    || e.getCode() == ServerCode.CAPPED_POSITION_LOST.getNumber()) {
                primary.addToCounter(Counters.TOKEN_ERRORS_PREFIX + stream, 1).join();
            }
            throw e;
        }
    }

    private BsonValue lookUpDocument(Namespace namespace, BsonDocument documentKey) {
        Iterator<Bytes> matches =
                new CollectionReader(primary, view, seededByName, namespace).scanDocuments(documentKey);
        return matches.hasNext() ? RawBson.wrapDocument(matches.next()) : BsonNull.VALUE;
    }

    /** Expresses the options of {@code find} and {@code count} as a pipeline. */
    private static List<Stage> translateQuery(Command command, BsonDocument query) {
        return Stream.of(
                        new Stage("$match", query),
                        new Stage("$sort", command.getDocument("sort")),
                        new Stage("$skip", new BsonInt64(command.getLong("skip", 0))),
                        new Stage("$limit", new BsonInt64(Math.abs(command.getLong("limit", 0)))),
                        new Stage("$project", command.getDocument("projection")))
                .filter(stage ->
                        stage.argument() instanceof BsonDocument document ? !document.isEmpty() : stage.getCount() != 0)
                .toList();
    }

    private static Iterator<Bytes> runPipeline(CollectionReader reader, List<Stage> pipeline) {
        Deque<Stage> stages = new ArrayDeque<>(pipeline);
        String firstName = stages.isEmpty() ? "" : stages.getFirst().name();
        Iterator<Bytes> documents;
        if (firstName.equals("$sample")) {
            documents = reader.sampleDocuments(stages.removeFirst().getSampleSize());
        } else {
            documents = reader.scanDocuments(
                    firstName.equals("$match") ? stages.removeFirst().argument().asDocument() : new BsonDocument());
            if (!stages.isEmpty() && stages.getFirst().sortsByKey()) {
                stages.removeFirst();
            }
        }
        while (!stages.isEmpty()) {
            Stage stage = stages.removeFirst();
            documents = stage.name().equals("$unionWith")
                    ? Iterators.concat(documents, runUnionPipeline(reader, stage.argument()))
                    : stage.applyTo(documents, computeDemand(stages));
        }
        return documents;
    }

    private static Iterator<Bytes> runUnionPipeline(CollectionReader reader, BsonValue argument) {
        BsonDocument union = argument.isString() ? new BsonDocument("coll", argument) : argument.asDocument();
        return runPipeline(
                reader.openCollection(union.getString("coll").getValue()),
                Stage.parsePipeline(union.getArray("pipeline", new BsonArray())));
    }

    /** Returns how many documents {@code stages} can consume, which bounds the memory of a sort before them. */
    private static int computeDemand(Deque<Stage> stages) {
        long skippedCount = 0;
        for (Stage stage : stages) {
            if (!stage.name().equals("$skip")) {
                return stage.name().equals("$limit")
                        ? Ints.saturatedCast(skippedCount + stage.getCount())
                        : Integer.MAX_VALUE;
            }
            skippedCount += stage.getCount();
        }
        return Integer.MAX_VALUE;
    }
}
