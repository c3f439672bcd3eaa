package io.sentinelsync.simulator.query;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import io.sentinelsync.core.Bytes;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonNumber;
import org.bson.BsonValue;

/** One stage of an aggregation pipeline. */
public record Stage(String name, BsonValue argument) {
    public static List<Stage> parsePipeline(BsonArray pipeline) {
        return pipeline.stream()
                .map(stage -> Iterables.getOnlyElement(stage.asDocument().entrySet()))
                .map(stage -> new Stage(stage.getKey(), stage.getValue()))
                .toList();
    }

    /** Returns whether this stage sorts by ascending {@code _id}, the order in which scans return documents. */
    public boolean sortsByKey() {
        return name.equals("$sort")
                && argument.asDocument().size() == 1
                && argument.asDocument().get(RawDocuments.ID_FIELD) instanceof BsonNumber direction
                && direction.intValue() == 1;
    }

    /** Returns the output of this stage, of which at most {@code demandCount} documents may be read. Stages that need all of {@code input} consume it before they return. */
    public Iterator<Bytes> applyTo(Iterator<Bytes> input, int demandCount) {
        return switch (name) {
            case "$sort" -> BlockingStages.sortDocuments(input, argument.asDocument(), demandCount);
            case "$limit" -> Iterators.limit(input, getCount());
            case "$skip" -> {
                Iterators.advance(input, getCount());
                yield input;
            }
            case "$count" -> {
                long count = Streams.stream(input).count();
                var result = new BsonDocument(argument.asString().getValue(), Values.createInteger(count));
                yield count == 0
                        ? Collections.emptyIterator()
                        : List.of(RawDocuments.encodeDocument(result)).iterator();
            }
            case "$group" -> BlockingStages.groupDocuments(input, argument.asDocument());
            case "$sample" ->
                BlockingStages.sampleDocuments(input, getSampleSize()).iterator();
            default -> {
                DocumentStage stage = DocumentStage.parse(this);
                yield Streams.stream(input)
                        .flatMap(document -> Stream.ofNullable(stage.applyTo(document)))
                        .iterator();
            }
        };
    }

    /** Returns the argument of {@code $limit} or {@code $skip}. */
    public int getCount() {
        return Ints.saturatedCast(argument.asNumber().longValue());
    }

    public int getSampleSize() {
        return argument.asDocument().getNumber("size").intValue();
    }
}
