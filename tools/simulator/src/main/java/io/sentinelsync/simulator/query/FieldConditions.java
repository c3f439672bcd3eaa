package io.sentinelsync.simulator.query;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CaseFormat;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonNumber;
import org.bson.BsonRegularExpression;
import org.bson.BsonString;
import org.bson.BsonType;
import org.bson.BsonValue;

/** Compiles the condition on one field into a test of the values found at its path. */
final class FieldConditions {
    private static final ImmutableMap<BsonType, String> TYPE_ALIASES =
            Maps.toMap(EnumSet.allOf(BsonType.class), type -> switch (type) {
                case DOCUMENT -> "object";
                case BINARY -> "binData";
                case BOOLEAN -> "bool";
                case DATE_TIME -> "date";
                case REGULAR_EXPRESSION -> "regex";
                case INT32 -> "int";
                case INT64 -> "long";
                case DECIMAL128 -> "decimal";
                default -> CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_CAMEL, type.name());
            });

    private FieldConditions() {}

    static String getTypeAlias(BsonType type) {
        return requireNonNull(TYPE_ALIASES.get(type));
    }

    static Predicate<List<BsonValue>> parseCondition(BsonValue condition) {
        if (!Values.isOperatorDocument(condition)) {
            return parseAlternatives(List.of(condition));
        }
        BsonDocument operators = condition.asDocument();
        return operators.entrySet().stream()
                .map(entry -> parseOperator(entry.getKey(), entry.getValue(), operators))
                .reduce(Predicate::and)
                .orElseThrow();
    }

    /** Compiles a condition on one array element, as in {@code $elemMatch} and {@code $pull}. */
    static Predicate<BsonValue> parseElementCondition(BsonValue condition) {
        if (condition instanceof BsonDocument query
                && (!Values.isOperatorDocument(query) || Filter.LOGICAL_OPERATORS.contains(query.getFirstKey()))) {
            Filter filter = Filter.parse(query);
            return element -> element.isDocument() && filter.matchesFields(element.asDocument());
        }
        Predicate<List<BsonValue>> test = parseCondition(condition);
        return element -> test.test(List.of(element));
    }

    private static Predicate<List<BsonValue>> parseOperator(String operator, BsonValue operand, BsonDocument siblings) {
        return switch (operator) {
            case "$eq" -> parseEquality(List.of(operand));
            case "$ne" -> parseEquality(List.of(operand)).negate();
            case "$in" -> parseAlternatives(operand.asArray());
            case "$nin" -> parseAlternatives(operand.asArray()).negate();
            case "$not" -> parseCondition(operand).negate();
            case "$all" ->
                operand.asArray().stream()
                        .map(FieldConditions::parseCondition)
                        .reduce(Predicate::and)
                        .orElse(values -> false);
            case "$exists" -> values -> values.isEmpty() != Values.isTruthy(operand);
            case "$type" -> matchAny(parseType(operand));
            case "$size" ->
                matchAnyArray(array -> array.size() == operand.asNumber().intValue());
            case "$elemMatch" -> {
                Predicate<BsonValue> test = parseElementCondition(operand.asDocument());
                yield matchAnyArray(array -> array.stream().anyMatch(test));
            }
            case "$regex" ->
                parsePattern(
                        operand instanceof BsonRegularExpression pattern
                                ? pattern
                                : new BsonRegularExpression(
                                        operand.asString().getValue(),
                                        siblings.getString("$options", new BsonString(""))
                                                .getValue()));
            case "$options" -> values -> true;
            default -> {
                IntPredicate comparison = Expression.parseComparison(operator);
                yield operand.isNull() && comparison.test(0)
                        ? parseEquality(List.of(operand))
                        : matchAny(value -> Values.areComparable(value, operand)
                                && comparison.test(Values.compareValues(value, operand)));
            }
        };
    }

    private static Predicate<List<BsonValue>> parseAlternatives(List<BsonValue> alternatives) {
        Predicate<List<BsonValue>> test = parseEquality(alternatives);
        for (BsonValue alternative : alternatives) {
            if (alternative instanceof BsonRegularExpression pattern) {
                test = test.or(parsePattern(pattern));
            }
        }
        return test;
    }

    private static Predicate<List<BsonValue>> parseEquality(List<BsonValue> alternatives) {
        Set<BsonValue> expectedValues = new TreeSet<>(Values::compareValues);
        expectedValues.addAll(alternatives);
        Predicate<List<BsonValue>> test = matchAny(expectedValues::contains);
        return alternatives.contains(BsonNull.VALUE) ? test.or(List::isEmpty) : test;
    }

    private static Predicate<List<BsonValue>> parsePattern(BsonRegularExpression expression) {
        String flags = expression.getOptions().isEmpty() ? "" : "(?" + expression.getOptions() + ")";
        Pattern pattern = Pattern.compile(flags + expression.getPattern());
        return matchAny(value -> {
            try {
                return value instanceof BsonString text
                        && pattern.matcher(text.getValue()).find();
            } catch (StackOverflowError e) {
                throw ServerCode.OVERFLOW.createError("The pattern %s exceeds the recursion limit.", pattern);
            }
        });
    }

    private static Predicate<BsonValue> parseType(BsonValue operand) {
        if (operand instanceof BsonArray types) {
            return types.stream().map(FieldConditions::parseType).reduce(value -> false, Predicate::or);
        }
        if (operand instanceof BsonNumber number) {
            return value -> (byte) value.getBsonType().getValue() == (byte) number.intValue();
        }
        String alias = operand.asString().getValue();
        if (alias.equals("number")) {
            return BsonNumber.class::isInstance;
        }
        checkArgument(TYPE_ALIASES.containsValue(alias), "Unknown type alias=%s.", alias);
        return value -> getTypeAlias(value.getBsonType()).equals(alias);
    }

    /** Applies {@code test} to each value and to the elements of each array. */
    private static Predicate<List<BsonValue>> matchAny(Predicate<BsonValue> test) {
        return values -> {
            for (BsonValue value : values) {
                if (test.test(value)
                        || (value instanceof BsonArray array && array.stream().anyMatch(test))) {
                    return true;
                }
            }
            return false;
        };
    }

    private static Predicate<List<BsonValue>> matchAnyArray(Predicate<BsonArray> test) {
        return values -> values.stream().anyMatch(value -> value instanceof BsonArray array && test.test(array));
    }
}
