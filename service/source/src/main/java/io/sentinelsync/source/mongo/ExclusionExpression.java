package io.sentinelsync.source.mongo;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;

/**
 * Builds an aggregation expression that is true only for change events whose post-image fails its collection's filter.
 *
 * <p>Queries and expressions disagree on arrays, NaN and comparisons across types. The expression is therefore false
 * unless every field that the filter reads has a type on which they agree, which a missing post-image never has.
 */
final class ExclusionExpression {
    private static final BsonArray ORDERED_TYPES = BsonArray.parse("['int', 'long']");
    private static final BsonArray SCALAR_TYPES = BsonArray.parse("['int', 'long', 'double', 'string', 'bool']");

    private final Map<BsonString, BsonArray> requiredTypes = new LinkedHashMap<>();

    private ExclusionExpression() {}

    /** {@code name} is the expression for the name of an event's collection. */
    static BsonValue translateFilters(Map<String, BsonDocument> filtersByCollection, BsonValue name) {
        Map<BsonDocument, BsonArray> collectionsByFilter = new LinkedHashMap<>();
        filtersByCollection.forEach((collection, filter) -> collectionsByFilter
                .computeIfAbsent(filter, unused -> new BsonArray())
                .add(new BsonString(collection)));
        List<BsonValue> alternatives = new ArrayList<>();
        collectionsByFilter.forEach((filter, collections) ->
                alternatives.add(new ExclusionExpression().translateExclusion(name, collections, filter)));
        return combineTerms("$or", alternatives);
    }

    private BsonValue translateExclusion(BsonValue name, BsonArray collections, BsonDocument filter) {
        BsonValue matches = translateFilter(filter);
        List<BsonValue> terms = new ArrayList<>();
        terms.add(createComparison("$in", name, collections));
        terms.add(createCall("$not", matches));
        requiredTypes.forEach((field, types) -> terms.add(createComparison("$in", createCall("$type", field), types)));
        return combineTerms("$and", terms);
    }

    private BsonValue translateFilter(BsonDocument filter) {
        List<BsonValue> terms = new ArrayList<>();
        filter.forEach((name, operand) -> terms.add(
                name.equals("$and") || name.equals("$or")
                        ? combineTerms(
                                name,
                                operand.asArray().stream()
                                        .map(term -> translateFilter(term.asDocument()))
                                        .toList())
                        : translateCondition(new BsonString("$fullDocument." + name), operand.asDocument())));
        return combineTerms("$and", terms);
    }

    private BsonValue translateCondition(BsonString field, BsonDocument condition) {
        String operator = requireNonNull(Iterables.getOnlyElement(condition.keySet()));
        BsonValue operand = requireNonNull(condition.get(operator));
        requiredTypes.putIfAbsent(field, SCALAR_TYPES);
        return switch (operator) {
            case "$type" -> createComparison("$in", createCall("$type", field), operand.asArray());
            case "$eq", "$in" -> createComparison(operator, field, operand);
            case "$lt", "$lte", "$gt", "$gte" -> {
                checkArgument(operand.isNumber(), "%s needs a number, found %s.", operator, operand);
                requiredTypes.put(field, ORDERED_TYPES);
                yield createComparison(operator, field, operand);
            }
            default -> throw new IllegalArgumentException("A document filter cannot use operator=" + operator);
        };
    }

    private static BsonValue combineTerms(String operator, List<BsonValue> terms) {
        BsonValue identity = BsonBoolean.valueOf(operator.equals("$and"));
        List<BsonValue> operands =
                terms.stream().filter(term -> !term.equals(identity)).toList();
        return switch (operands.size()) {
            case 0 -> identity;
            case 1 -> operands.get(0);
            default -> new BsonDocument(operator, new BsonArray(operands));
        };
    }

    private static BsonValue createComparison(String operator, BsonValue expression, BsonValue literal) {
        return createCall(operator, expression, new BsonDocument("$literal", literal));
    }

    static BsonDocument createCall(String operator, BsonValue... arguments) {
        return new BsonDocument(operator, new BsonArray(List.of(arguments)));
    }
}
