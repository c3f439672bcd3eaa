package io.sentinelsync.simulation;

import io.sentinelsync.rules.bson.BsonTranscoder;
import io.sentinelsync.rules.plan.CollectionPattern;
import io.sentinelsync.rules.plan.Expr;
import io.sentinelsync.rules.plan.Plan;
import io.sentinelsync.rules.plan.PrefixMatcher;
import io.sentinelsync.rules.plan.Projection;
import io.sentinelsync.rules.plan.RowQuery;
import io.sentinelsync.rules.plan.Selection;
import io.sentinelsync.rules.value.TimestampFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Names the owners' buckets in a change of {@link ModelRules} with the production {@link PrefixMatcher}. */
final class ModelBucketNames {
    static final List<String> INITIAL = IntStream.range(0, ModelDocument.OWNER_COUNT)
            .mapToObj(owner -> "owner" + owner)
            .toList();

    /** Stands for the collections that only a wildcard matches. */
    private static final String UNNAMED_COLLECTION = "unnamed";

    private ModelBucketNames() {}

    /** Returns the bucket names of {@code next}, by owner. */
    static List<String> matchNames(ModelRules previous, ModelRules next) {
        return matchNames(
                previous, next, (before, after) -> PrefixMatcher.matchPrefixes(before, after, next.revision(), true));
    }

    /** The names contain the number of the revision that stages {@code next}, because a cancellation can take the next number. */
    static List<String> matchStagedNames(ModelRules previous, ModelRules next) {
        return matchNames(
                previous,
                next,
                (before, after) -> PrefixMatcher.matchIdenticalPrefixes(before, after, next.revision() - 1));
    }

    private static List<String> matchNames(
            ModelRules previous, ModelRules next, BiFunction<Plan, Plan, Map<String, String>> matcher) {
        Set<String> collections = new TreeSet<>(Set.of(UNNAMED_COLLECTION));
        for (ModelRules rules : List.of(previous, next)) {
            collections.addAll(rules.collections().names());
            collections.addAll(rules.masksByCollection().keySet());
        }
        Map<String, String> renames = matcher.apply(
                createPlan(previous, previous.bucketNames(), collections), createPlan(next, INITIAL, collections));
        return INITIAL.stream().map(name -> renames.getOrDefault(name, name)).toList();
    }

    /** Each bucket has one query for each of its collections, and one more so that no bucket is without a query. */
    private static Plan createPlan(ModelRules rules, List<String> bucketNames, Set<String> collections) {
        List<Plan.BucketSource> sources = new ArrayList<>();
        for (int owner = 0; owner < bucketNames.size(); owner++) {
            sources.add(createSource(bucketNames, owner, "", rules.failingOwnerMask()));
            for (String collection : collections) {
                if (rules.selectsRows(collection, owner)) {
                    sources.add(createSource(bucketNames, owner, collection, rules.failingOwnerMask()));
                }
            }
        }
        return new Plan(sources, List.of(), new BsonTranscoder(new TimestampFormat('T', true), false));
    }

    private static Plan.BucketSource createSource(
            List<String> bucketNames, int owner, String collection, int failingOwnerMask) {
        var query = new RowQuery(
                new CollectionPattern(collection, false),
                new Selection(List.of(), List.of(), List.of(new Expr.Literal((long) owner), new Expr.Literal((long)
                        (failingOwnerMask >> owner & 1)))),
                1,
                new Projection(null, List.of(), Projection.Wildcard.ALL_FIELDS));
        return new Plan.BucketSource(bucketNames.get(owner), query, "model", 0);
    }
}
