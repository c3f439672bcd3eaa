package io.sentinelsync.simulator.query;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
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
            return path::getValue;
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
        if (operator.equals("$and")) {
            return document -> BsonBoolean.valueOf(
                    arguments.stream().allMatch(argument -> Values.isTruthy(argument.evaluate(document))));
        }
        if (operator.equals("$or")) {
            return document -> BsonBoolean.valueOf(
                    arguments.stream().anyMatch(argument -> Values.isTruthy(argument.evaluate(document))));
        }
        IntPredicate comparison = parseComparison(operator);
        checkArgument(arguments.size() == 2, "%s takes 2 arguments, found %s.", operator, arguments.size());
        return document -> BsonBoolean.valueOf(comparison.test(Values.compareValues(
                arguments.get(0).evaluateOrNull(document), arguments.get(1).evaluateOrNull(document))));
    }

    private static List<Expression> parseAll(List<BsonValue> specifications, Set<String> fieldNames) {
        return specifications.stream()
                .map(element -> parse(element, fieldNames))
                .toList();
    }
}
