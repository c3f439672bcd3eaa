package io.sentinelsync.rules.runtime;

import io.sentinelsync.rules.plan.Expr;
import io.sentinelsync.rules.plan.Operator;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * Translates a condition to a source query filter that matches a superset of its documents. The empty filter matches
 * all documents, and stands for any condition that has no translation.
 *
 * <p>The source compares within one BSON type and matches an array by its elements. The rules compare converted values:
 * booleans and timestamps are numbers, while arrays, decimals, dates and ObjectIds are text, which is above every
 * number. So each translation lists every value or type that the condition can select.
 *
 * <p>A filter never contains a negation. A source derives the index bounds of a negation by rules of its own, with which
 * DocumentDB omits NaN.
 */
public final class ScanFilters {
    private static final BsonArray OTHER_NUMBER_TYPES = BsonArray.parse("['bool', 'timestamp']");
    private static final BsonArray TEXT_AND_BLOB_TYPES = BsonArray.parse("""
            ['string', 'symbol', 'objectId', 'date', 'decimal', 'binData', 'object', 'array', 'regex', 'dbPointer',
             'javascript', 'javascriptWithScope']
            """);

    private ScanFilters() {}

    public static BsonDocument translateConjunction(List<Expr> conditions) {
        return combineFilters(
                "$and",
                conditions.stream()
                        .map(ScanFilters::translateCondition)
                        .filter(filter -> !filter.isEmpty())
                        .toList());
    }

    /** Merges the memberships of each field into one, which an index can serve in key order. */
    public static BsonDocument uniteFilters(List<BsonDocument> filters) {
        if (filters.stream().anyMatch(BsonDocument::isEmpty)) {
            return new BsonDocument();
        }
        List<BsonDocument> alternatives = new ArrayList<>();
        Map<String, Set<BsonValue>> valuesByField = new LinkedHashMap<>();
        for (BsonDocument filter : filters) {
            String field = filter.getFirstKey();
            if (filter.get(field) instanceof BsonDocument condition && condition.containsKey("$in")) {
                valuesByField
                        .computeIfAbsent(field, unused -> new LinkedHashSet<>())
                        .addAll(condition.getArray("$in"));
            } else {
                alternatives.add(filter);
            }
        }
        valuesByField.forEach(
                (field, values) -> alternatives.add(createFilter(field, "$in", new BsonArray(List.copyOf(values)))));
        return combineFilters("$or", alternatives);
    }

    private static BsonDocument translateCondition(Expr condition) {
        if (!(condition instanceof Expr.Call call)) {
            return new BsonDocument();
        }
        List<Expr> arguments = call.arguments();
        Expr first = arguments.get(0);
        Expr last = arguments.get(arguments.size() - 1);
        return switch (call.operator()) {
            case AND -> translateConjunction(arguments);
            case OR ->
                uniteFilters(
                        arguments.stream().map(ScanFilters::translateCondition).toList());
            case BETWEEN ->
                translateConjunction(List.of(
                        new Expr.Call(Operator.GREATER_OR_EQUAL, first, arguments.get(1)),
                        new Expr.Call(Operator.LESS_OR_EQUAL, first, last)));
            case IN_LIST -> translateMembership(first, arguments.subList(1, arguments.size()));
            case EQUAL, IS ->
                first instanceof Expr.Literal
                        ? translateMembership(last, List.of(first))
                        : translateMembership(first, List.of(last));
            case LESS, LESS_OR_EQUAL -> translateOrder(first, last, call.operator() == Operator.LESS_OR_EQUAL);
            case GREATER, GREATER_OR_EQUAL -> translateOrder(last, first, call.operator() == Operator.GREATER_OR_EQUAL);
            default -> new BsonDocument();
        };
    }

    private static BsonDocument translateOrder(Expr lower, Expr upper, boolean isInclusive) {
        boolean isUpperBound = upper instanceof Expr.Literal;
        String field = getFieldName(isUpperBound ? lower : upper);
        BsonValue bound = toBsonValue(isUpperBound ? upper : lower);
        // The order of text depends on the collection's collation.
        if (field == null || bound == null || !bound.isNumber()) {
            return new BsonDocument();
        }
        String operator = (isUpperBound ? "$lt" : "$gt") + (isInclusive ? "e" : "");
        List<BsonDocument> alternatives = new ArrayList<>();
        alternatives.add(createFilter(field, operator, bound));
        alternatives.add(createFilter(field, "$type", OTHER_NUMBER_TYPES.clone()));
        // The rules put NaN below every number, and the source orders it against none.
        alternatives.add(
                isUpperBound
                        ? createFilter(field, "$eq", new BsonDouble(Double.NaN))
                        : createFilter(field, "$type", TEXT_AND_BLOB_TYPES.clone()));
        return uniteFilters(alternatives);
    }

    /** Returns a single {@code $in}, because only then can an index on the field and {@code _id} deliver key order. */
    private static BsonDocument translateMembership(Expr operand, List<Expr> candidates) {
        String field = getFieldName(operand);
        if (field == null) {
            return new BsonDocument();
        }
        var values = new BsonArray();
        for (Expr candidate : candidates) {
            BsonValue value = toBsonValue(candidate);
            List<BsonValue> equalValues = value == null ? null : EqualValues.listValues(value);
            if (equalValues == null) {
                return new BsonDocument();
            }
            values.addAll(equalValues);
        }
        return createFilter(field, "$in", values);
    }

    /** Returns null unless {@code expression} is a document field that a query filter can name. */
    private static @Nullable String getFieldName(Expr expression) {
        return expression instanceof Expr.Field field
                        && field.source() == Expr.DOCUMENT_SOURCE
                        && !field.name().startsWith("$")
                        && !field.name().contains(".")
                ? field.name()
                : null;
    }

    private static @Nullable BsonValue toBsonValue(Expr expression) {
        Object value = expression instanceof Expr.Literal literal ? literal.value() : null;
        if (value instanceof String text && StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
            return new BsonString(text);
        }
        if (value instanceof Long integer) {
            return new BsonInt64(integer);
        }
        return value instanceof Double real && Double.isFinite(real) ? new BsonDouble(real) : null;
    }

    private static BsonDocument combineFilters(String operator, List<BsonDocument> filters) {
        List<BsonDocument> distinctFilters = filters.stream().distinct().toList();
        return switch (distinctFilters.size()) {
            case 0 -> new BsonDocument();
            case 1 -> distinctFilters.get(0);
            default -> new BsonDocument(operator, new BsonArray(distinctFilters));
        };
    }

    private static BsonDocument createFilter(String field, String operator, BsonValue operand) {
        return new BsonDocument(field, new BsonDocument(operator, operand));
    }
}
