package io.sentinelsync.rules.runtime;

import io.sentinelsync.rules.plan.Expr;
import io.sentinelsync.rules.plan.Operator;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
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
 * number. So each translation excludes only values of the types on which both agree.
 */
public final class ScanFilters {
    private ScanFilters() {}

    public static BsonDocument translateConjunction(List<Expr> conditions) {
        return combineFilters(
                "$and",
                conditions.stream()
                        .map(ScanFilters::translateCondition)
                        .filter(filter -> !filter.isEmpty())
                        .toList());
    }

    static BsonDocument uniteFilters(List<BsonDocument> filters) {
        return filters.stream().anyMatch(BsonDocument::isEmpty) ? new BsonDocument() : combineFilters("$or", filters);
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
        if (isUpperBound) {
            BsonDocument below = createFilter(field, "$not", new BsonDocument("$gte", bound));
            return isInclusive ? uniteFilters(List.of(below, createFilter(field, "$eq", bound))) : below;
        }
        return uniteFilters(List.of(
                createFilter(field, "$not", new BsonDocument("$lt", bound)),
                createTypeFilter(field, "array"),
                createTypeFilter(field, "decimal")));
    }

    private static BsonDocument translateMembership(Expr operand, List<Expr> candidates) {
        String field = getFieldName(operand);
        if (field == null) {
            return new BsonDocument();
        }
        var values = new BsonArray();
        List<BsonDocument> alternatives = new ArrayList<>();
        for (Expr candidate : candidates) {
            BsonValue value = toBsonValue(candidate);
            if (value == null) {
                return new BsonDocument();
            }
            values.add(value);
            if (value.isString()) {
                alternatives.add(createFilter(field, "$not", new BsonDocument("$type", new BsonString("string"))));
                alternatives.add(createTypeFilter(field, "array"));
            } else {
                double number = value.asNumber().doubleValue();
                if (number == 0 || number == 1) {
                    values.add(BsonBoolean.valueOf(number == 1));
                }
                alternatives.add(createTypeFilter(field, "timestamp"));
            }
        }
        alternatives.add(0, createFilter(field, "$in", values));
        return uniteFilters(alternatives);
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
        return value instanceof Double real ? new BsonDouble(real) : null;
    }

    private static BsonDocument combineFilters(String operator, List<BsonDocument> filters) {
        List<BsonDocument> distinctFilters = filters.stream().distinct().toList();
        return switch (distinctFilters.size()) {
            case 0 -> new BsonDocument();
            case 1 -> distinctFilters.get(0);
            default -> new BsonDocument(operator, new BsonArray(distinctFilters));
        };
    }

    private static BsonDocument createTypeFilter(String field, String typeAlias) {
        return createFilter(field, "$type", new BsonString(typeAlias));
    }

    private static BsonDocument createFilter(String field, String operator, BsonValue operand) {
        return new BsonDocument(field, new BsonDocument(operator, operand));
    }
}
