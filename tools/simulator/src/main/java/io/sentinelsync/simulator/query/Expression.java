package io.sentinelsync.simulator.query;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import io.sentinelsync.source.RawBson;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/** An aggregation expression. */
interface Expression {
    /** Returns the value for {@code document}, or null for a missing field. */
    @Nullable
    BsonValue evaluate(BsonDocument document);

    /** Parses {@code specification} and adds the top-level fields that it reads to {@code fieldNames}. */
    static Expression parse(BsonValue specification, Set<String> fieldNames) {
        if (specification instanceof BsonString text && text.getValue().startsWith("$")) {
            FieldPath path = FieldPath.parse(text.getValue().substring(1));
            fieldNames.add(path.getRoot());
            return document -> document instanceof RawBsonDocument raw
                    ? RawDocuments.findValue(RawBson.encodeDocument(raw), path.segments())
                    : path.getValue(document);
        }
        if (specification instanceof BsonArray array) {
            List<Expression> elements = parseAll(array, fieldNames);
            return document -> new BsonArray(elements.stream()
                    .map(element -> element.evaluateOrNull(document))
                    .toList());
        }
        if (!(specification instanceof BsonDocument fields)) {
            return document -> specification;
        }
        if (Values.isOperatorDocument(fields)) {
            return parseOperator(
                    fields.getFirstKey(), requireNonNull(Iterables.getOnlyElement(fields.values())), fieldNames);
        }
        Map<FieldPath, Expression> members = new LinkedHashMap<>();
        fields.forEach((name, member) -> members.put(FieldPath.parse(name), parse(member, fieldNames)));
        return document -> {
            var result = new BsonDocument();
            members.forEach((path, member) -> path.setValue(result, member.evaluate(document)));
            return result;
        };
    }

    /** Returns BSON null for a missing field. */
    default BsonValue evaluateOrNull(BsonDocument document) {
        return requireNonNullElse(evaluate(document), BsonNull.VALUE);
    }

    /** Returns the test that a comparison operator applies to the result of a comparator. */
    static IntPredicate parseComparison(String operator) {
        return switch (operator) {
            case "$eq" -> order -> order == 0;
            case "$ne" -> order -> order != 0;
            case "$gt" -> order -> order > 0;
            case "$gte" -> order -> order >= 0;
            case "$lt" -> order -> order < 0;
            case "$lte" -> order -> order <= 0;
            default -> throw CommandException.createUnsupported("operator", operator);
        };
    }

    private static Expression parseOperator(String operator, BsonValue operand, Set<String> fieldNames) {
        if (operator.equals("$literal")) {
            return document -> operand;
        }
        List<Expression> arguments =
                parseAll(operand instanceof BsonArray array ? array : List.of(operand), fieldNames);
        if (operator.equals("$and") || operator.equals("$or")) {
            return combineTerms(arguments, operator.equals("$or"));
        }
        Expression call = createCall(operator, arguments);
        int expectedCount = switch (operator) {
            case "$not", "$type" -> 1;
            case "$cond" -> 3;
            default -> 2;
        };
        checkArgument(
                arguments.size() == expectedCount,
                "%s takes an array of %s arguments, found %s.",
                operator,
                expectedCount,
                arguments.size());
        return call;
    }

    private static Expression createCall(String operator, List<Expression> arguments) {
        return switch (operator) {
            case "$not" ->
                document ->
                        BsonBoolean.valueOf(!Values.isTruthy(arguments.get(0).evaluate(document)));
            case "$cond" ->
                document -> arguments
                        .get(Values.isTruthy(arguments.get(0).evaluate(document)) ? 1 : 2)
                        .evaluate(document);
            case "$type" ->
                document -> {
                    BsonValue value = arguments.get(0).evaluate(document);
                    return new BsonString(
                            value == null ? "missing" : FieldConditions.getTypeAlias(value.getBsonType()));
                };
            case "$in" ->
                document -> {
                    BsonValue value = arguments.get(0).evaluateOrNull(document);
                    return BsonBoolean.valueOf(Iterables.any(
                            arguments.get(1).evaluateOrNull(document).asArray(),
                            element -> (value.isString() && element.isString())
                                    ? value.equals(element)
                                    : Values.compareValues(value, element) == 0));
                };
            default -> {
                IntPredicate comparison = parseComparison(operator);
                yield document -> BsonBoolean.valueOf(comparison.test(Values.compareValues(
                        arguments.get(0).evaluateOrNull(document),
                        arguments.get(1).evaluateOrNull(document))));
            }
        };
    }

    /** Yields {@code decisiveResult} as soon as one term does, and otherwise the opposite. */
    private static Expression combineTerms(List<Expression> terms, boolean decisiveResult) {
        return document -> {
            for (Expression term : terms) {
                if (Values.isTruthy(term.evaluate(document)) == decisiveResult) {
                    return BsonBoolean.valueOf(decisiveResult);
                }
            }
            return BsonBoolean.valueOf(!decisiveResult);
        };
    }

    private static List<Expression> parseAll(List<BsonValue> specifications, Set<String> fieldNames) {
        return specifications.stream()
                .map(element -> parse(element, fieldNames))
                .toList();
    }
}
