package io.sentinelsync.simulator.query;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSet;
import io.sentinelsync.core.Bytes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** A compiled query filter. Immutable. */
public final class Filter {
    static final ImmutableSet<String> LOGICAL_OPERATORS = ImmutableSet.of("$and", "$or", "$nor");

    /** A result in three-valued logic. */
    public enum Match {
        YES,
        NO,
        UNKNOWN;

        private static Match of(boolean matches) {
            return matches ? YES : NO;
        }
    }

    private interface Condition {
        Match evaluate(BsonDocument fields, boolean isPartial);
    }

    private final BsonDocument query;
    private final Set<String> fieldNames = new HashSet<>();
    private final Condition condition;

    private Filter(BsonDocument query) {
        this.query = query;
        condition = parseQuery(query);
    }

    public static Filter parse(BsonDocument query) {
        return new Filter(query);
    }

    public BsonDocument getQuery() {
        return query;
    }

    public boolean readsField(String name) {
        return fieldNames.contains(name);
    }

    boolean readsOtherField(String name) {
        return fieldNames.stream().anyMatch(field -> !field.equals(name));
    }

    public boolean matchesDocument(Bytes document) {
        return matchesFields(RawDocuments.decodeFields(document, fieldNames));
    }

    /** Evaluates the filter for all documents that have the top-level {@code knownFields}. */
    public Match evaluatePartially(BsonDocument knownFields) {
        return condition.evaluate(knownFields, true);
    }

    boolean matchesFields(BsonDocument fields) {
        return condition.evaluate(fields, false) == Match.YES;
    }

    /** Visits the terms that every match satisfies: the top-level ones and those under {@code $and}. */
    static void visitConjuncts(BsonDocument query, BiConsumer<String, BsonValue> visitor) {
        query.forEach((name, operand) -> {
            if (name.equals("$and")) {
                operand.asArray().forEach(term -> visitConjuncts(term.asDocument(), visitor));
            } else {
                visitor.accept(name, operand);
            }
        });
    }

    /** Returns the value that {@code condition} requires its field to equal, or null. */
    static @Nullable BsonValue findRequiredValue(@Nullable BsonValue condition) {
        if (condition == null || condition.isRegularExpression()) {
            return null;
        }
        return Values.isOperatorDocument(condition) ? condition.asDocument().get("$eq") : condition;
    }

    private Condition parseQuery(BsonDocument terms) {
        return combineTerms(
                terms.entrySet().stream()
                        .map(term -> parseTerm(term.getKey(), term.getValue()))
                        .toList(),
                Match.NO,
                false);
    }

    private Condition parseTerm(String name, BsonValue operand) {
        if (LOGICAL_OPERATORS.contains(name)) {
            List<Condition> terms = operand.asArray().stream()
                    .map(term -> parseQuery(term.asDocument()))
                    .toList();
            checkArgument(!terms.isEmpty(), "%s needs at least one term.", name);
            return combineTerms(terms, Match.of(!name.equals("$and")), name.equals("$or"));
        }
        if (name.equals("$expr")) {
            Set<String> inputs = new HashSet<>();
            Expression expression = Expression.parse(operand, inputs);
            return createLeaf(inputs, fields -> Values.isTruthy(expression.evaluate(fields)));
        }
        if (name.startsWith("$")) {
            throw CommandException.createUnsupported("operator", name);
        }
        FieldPath path = FieldPath.parse(name);
        Predicate<List<BsonValue>> test = FieldConditions.parseCondition(operand);
        return createLeaf(Set.of(path.getRoot()), fields -> test.test(path.findValues(fields)));
    }

    private Condition createLeaf(Set<String> inputs, Predicate<BsonDocument> test) {
        fieldNames.addAll(inputs);
        return (fields, isPartial) ->
                isPartial && !fields.keySet().containsAll(inputs) ? Match.UNKNOWN : Match.of(test.test(fields));
    }

    /** Yields {@code decisiveResult} if any term yields {@code decisiveMatch}, and the opposite if none can. */
    private static Condition combineTerms(List<Condition> terms, Match decisiveMatch, boolean decisiveResult) {
        return (fields, isPartial) -> {
            Match result = Match.of(!decisiveResult);
            for (Condition term : terms) {
                Match match = term.evaluate(fields, isPartial);
                if (match == decisiveMatch) {
                    return Match.of(decisiveResult);
                }
                if (match == Match.UNKNOWN) {
                    result = match;
                }
            }
            return result;
        };
    }
}
