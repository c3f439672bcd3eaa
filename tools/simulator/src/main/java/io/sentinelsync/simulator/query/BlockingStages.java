package io.sentinelsync.simulator.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.sentinelsync.core.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonNull;
import org.bson.BsonNumber;
import org.bson.BsonValue;

/** The stages that read their whole input before they produce output, in bounded memory. */
public final class BlockingStages {
    private static final long MAX_BUFFERED_BYTES = 256 << 20;
    private static final int MAX_RESULT_COUNT = 1_000_000;

    private record SortEntry(List<BsonValue> keys, long inputIndex, Bytes document) {}

    private record Accumulator(String fieldName, Expression input, BinaryOperator<BsonValue> combiner) {}

    private BlockingStages() {}

    /** Returns all of {@code input}, or fails in the name of {@code operation} if that exceeds the buffer limits. */
    public static List<Bytes> collectDocuments(String operation, Iterator<Bytes> input) {
        List<Bytes> documents = new ArrayList<>(1);
        long byteCount = 0;
        while (input.hasNext()) {
            Bytes document = input.next();
            documents.add(document);
            byteCount += document.length();
            checkBufferLimits(operation, documents.size(), byteCount);
        }
        return documents;
    }

    /** Returns the first {@code limit} documents in a stable sort by {@code order}. */
    public static Iterator<Bytes> sortDocuments(Iterator<Bytes> input, BsonDocument order, int limit) {
        List<FieldPath> paths = order.keySet().stream().map(FieldPath::parse).toList();
        Set<String> fieldNames = paths.stream().map(FieldPath::getRoot).collect(Collectors.toSet());
        Comparator<BsonValue> ascending = Values::compareValues;
        List<Comparator<BsonValue>> directions = order.values().stream()
                .map(direction -> direction.asNumber().intValue() < 0 ? ascending.reversed() : ascending)
                .toList();
        Comparator<SortEntry> comparator = (left, right) -> {
            for (int index = 0; index < paths.size(); index++) {
                int result = directions
                        .get(index)
                        .compare(left.keys().get(index), right.keys().get(index));
                if (result != 0) {
                    return result;
                }
            }
            return Long.compare(left.inputIndex(), right.inputIndex());
        };
        var entries = new PriorityQueue<>(comparator.reversed());
        long bufferedBytes = 0;
        for (long inputIndex = 0; input.hasNext(); inputIndex++) {
            Bytes document = input.next();
            BsonDocument fields = RawDocuments.decodeFields(document, fieldNames);
            List<BsonValue> keys = IntStream.range(0, paths.size())
                    .mapToObj(index -> paths.get(index).findElements(fields).stream()
                            .min(directions.get(index))
                            .orElse(BsonNull.VALUE))
                    .toList();
            entries.add(new SortEntry(keys, inputIndex, document));
            bufferedBytes += document.length()
                    - (entries.size() > limit ? entries.remove().document().length() : 0);
            checkBufferLimits("sort", entries.size(), bufferedBytes);
        }
        return entries.stream().sorted(comparator).map(SortEntry::document).iterator();
    }

    /** Returns a uniform sample in random order. */
    public static List<Bytes> sampleDocuments(Iterator<Bytes> input, int sampleSize) {
        List<Bytes> sample = new ArrayList<>();
        long bufferedBytes = 0;
        for (long count = 1; input.hasNext(); count++) {
            Bytes document = input.next();
            long index = ThreadLocalRandom.current().nextLong(count);
            if (sample.size() < sampleSize) {
                sample.add(document);
                bufferedBytes += document.length();
                checkBufferLimits("$sample", sample.size(), bufferedBytes);
            } else if (index < sampleSize) {
                sample.set((int) index, document);
            }
        }
        Collections.shuffle(sample);
        return sample;
    }

    public static void checkBufferLimits(String operation, int resultCount, long bufferedBytes) {
        if (resultCount > MAX_RESULT_COUNT || bufferedBytes > MAX_BUFFERED_BYTES) {
            throw ServerCode.EXCEEDED_MEMORY_LIMIT.createError(
                    "The %s exceeds %d documents or %d bytes. Use a narrower filter.",
                    operation, MAX_RESULT_COUNT, MAX_BUFFERED_BYTES);
        }
    }

    static Iterator<Bytes> groupDocuments(Iterator<Bytes> input, BsonDocument specification) {
        Set<String> fieldNames = new HashSet<>();
        Expression groupKey = Expression.parse(specification.get(RawDocuments.ID_FIELD, BsonNull.VALUE), fieldNames);
        List<Accumulator> accumulators = specification.entrySet().stream()
                .filter(field -> !field.getKey().equals(RawDocuments.ID_FIELD))
                .map(field -> parseAccumulator(field.getKey(), field.getValue().asDocument(), fieldNames))
                .toList();
        Map<BsonValue, BsonDocument> groups = new TreeMap<>(Values::compareValues);
        while (input.hasNext()) {
            BsonDocument fields = RawDocuments.decodeFields(input.next(), fieldNames);
            BsonDocument group = groups.computeIfAbsent(
                    groupKey.evaluateOrNull(fields), key -> new BsonDocument(RawDocuments.ID_FIELD, key));
            for (Accumulator accumulator : accumulators) {
                group.merge(
                        accumulator.fieldName(), accumulator.input().evaluateOrNull(fields), accumulator.combiner());
            }
            checkBufferLimits("$group", groups.size(), 0);
        }
        return groups.values().stream().map(RawDocuments::encodeDocument).iterator();
    }

    private static Accumulator parseAccumulator(String fieldName, BsonDocument specification, Set<String> fieldNames) {
        Expression input =
                Expression.parse(requireNonNull(Iterables.getOnlyElement(specification.values())), fieldNames);
        Comparator<BsonValue> ascending = Values::compareValues;
        Comparator<BsonValue> nullsLast = Comparator.comparing(BsonValue::isNull);
        return switch (specification.getFirstKey()) {
            case "$sum" ->
                new Accumulator(
                        fieldName,
                        fields -> input.evaluate(fields) instanceof BsonNumber number ? number : new BsonInt32(0),
                        Values::addNumbers);
            case "$min" -> new Accumulator(fieldName, input, BinaryOperator.minBy(nullsLast.thenComparing(ascending)));
            case "$max" ->
                new Accumulator(fieldName, input, BinaryOperator.minBy(nullsLast.thenComparing(ascending.reversed())));
            default -> throw CommandException.createUnsupported("accumulator", specification.getFirstKey());
        };
    }
}
