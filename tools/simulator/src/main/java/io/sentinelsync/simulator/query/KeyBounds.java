package io.sentinelsync.simulator.query;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** Derives the keys that a query can match. All ranges are closed below and open above. */
public final class KeyBounds {
    public static final ImmutableRangeSet<DocumentKey> ALL_KEYS =
            createRange(DocumentKey.BEFORE_ALL, DocumentKey.AFTER_ALL);
    private static final BsonString ID_REFERENCE = new BsonString("$_id");

    private KeyBounds() {}

    public static ImmutableRangeSet<DocumentKey> createRange(DocumentKey startKey, DocumentKey endKey) {
        return ImmutableRangeSet.of(Range.closedOpen(startKey, endKey));
    }

    public static ImmutableRangeSet<DocumentKey> createPoints(Stream<DocumentKey> keys) {
        return ImmutableRangeSet.unionOf(
                keys.map(key -> Range.closedOpen(key, key.getSuccessor())).toList());
    }

    /** Returns the only key that {@code query} can match, or null if it has no top-level equality on {@code _id}. */
    public static @Nullable DocumentKey findSingleKey(BsonDocument query) {
        BsonValue id = Filter.findRequiredValue(query.get(RawDocuments.ID_FIELD));
        return id == null ? null : DocumentKey.fromBsonValue(id);
    }

    /** Returns whether {@code query}, which has a single key, requires nothing else. */
    public static boolean isKeyOnly(BsonDocument query) {
        return query.size() == 1 && !query.isDocument(RawDocuments.ID_FIELD);
    }

    /**
     * Returns the keys that DocumentDB examines for {@code filter}. The {@code _id} index never serves {@code $expr}. An
     * index on another field and {@code _id} does, but only within the operand's type, so it omits keys that match. Such
     * an index is assumed whenever {@code filter} reads another field.
     */
    public static ImmutableRangeSet<DocumentKey> computeRanges(Filter filter) {
        List<ImmutableRangeSet<DocumentKey>> bounds = new ArrayList<>();
        Filter.visitConjuncts(filter.getQuery(), (name, condition) -> {
            if (name.equals("$expr")) {
                if (filter.readsOtherField(RawDocuments.ID_FIELD)) {
                    collectExpressionBounds(condition, bounds);
                }
            } else if (name.equals(RawDocuments.ID_FIELD) && Values.isOperatorDocument(condition)) {
                condition.asDocument().forEach((operator, operand) -> bounds.add(computeBound(operator, operand)));
            } else if (name.equals(RawDocuments.ID_FIELD)) {
                bounds.add(computeBound("$in", new BsonArray(List.of(condition))));
            }
        });
        return bounds.stream().reduce(ALL_KEYS, ImmutableRangeSet::intersection);
    }

    private static void collectExpressionBounds(BsonValue expression, List<ImmutableRangeSet<DocumentKey>> bounds) {
        if (!Values.isOperatorDocument(expression)) {
            return;
        }
        String operator = expression.asDocument().getFirstKey();
        if (!(expression.asDocument().get(operator) instanceof BsonArray arguments)) {
            return;
        }
        if (operator.equals("$and")) {
            arguments.forEach(argument -> collectExpressionBounds(argument, bounds));
        } else if (arguments.size() == 2 && arguments.get(0).equals(ID_REFERENCE)) {
            Set<String> inputs = new HashSet<>();
            Expression operand = Expression.parse(arguments.get(1), inputs);
            if (inputs.isEmpty()) {
                bounds.add(computeBound(operator, operand.evaluateOrNull(new BsonDocument())));
            }
        }
    }

    private static ImmutableRangeSet<DocumentKey> computeBound(String operator, BsonValue operand) {
        if (operator.equals("$in") && operand.asArray().stream().noneMatch(BsonValue::isRegularExpression)) {
            return createPoints(operand.asArray().stream().map(DocumentKey::fromBsonValue));
        }
        DocumentKey key = DocumentKey.fromBsonValue(operand);
        boolean spansTypes = operand.getBsonType() == BsonType.MIN_KEY || operand.getBsonType() == BsonType.MAX_KEY;
        KeyRange type = spansTypes ? KeyRange.ALL : key.getTypeRange();
        return switch (operator) {
            case "$eq" -> createRange(key, key.getSuccessor());
            case "$gt" -> createRange(key.getSuccessor(), type.end());
            case "$gte" -> createRange(key, type.end());
            case "$lt" -> createRange(type.start(), key);
            case "$lte" -> createRange(type.start(), key.getSuccessor());
            default -> ALL_KEYS;
        };
    }
}
