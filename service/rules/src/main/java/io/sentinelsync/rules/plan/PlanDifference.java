package io.sentinelsync.rules.plan;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.sentinelsync.rules.OutputTable;
import io.sentinelsync.rules.plan.Plan.BucketSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Compares the rows that two plans give to documents. Which users receive a bucket is not part of the comparison. */
public record PlanDifference(Plan before, Plan after) {
    private record Target(String prefix, OutputTable table) {}

    /** {@code order} is empty if it does not affect the rows. */
    private record Queries(Set<RowQuery> queries, List<RowQuery> order) {}

    /** Returns false only if every document of {@code collection} has the same rows in the same buckets in both plans, and a client shows the same version of each. */
    public boolean affectsCollection(String collection) {
        Map<Target, Queries> previous = groupQueries(before, collection);
        Map<Target, Queries> next = groupQueries(after, collection);
        return !previous.equals(next)
                || (!next.isEmpty() && !before.transcoder().equals(after.transcoder()))
                || !computePrecedence(before, collection).equals(computePrecedence(after, collection));
    }

    /** Returns the tables and lookups that get other rows from {@code collection}, whatever the names of their buckets. */
    public Set<OutputTable> listChangedTables(String collection) {
        Map<OutputTable, List<Set<RowQuery>>> previous = groupByProjection(before, collection);
        Map<OutputTable, List<Set<RowQuery>>> next = groupByProjection(after, collection);
        return Sets.filter(
                Sets.union(previous.keySet(), next.keySet()),
                table -> !before.transcoder().equals(after.transcoder())
                        || !Objects.equals(previous.get(table), next.get(table)));
    }

    /** Returns the prefixes of {@code after} that have a query which the same prefix lacks in {@code before}. */
    public Set<String> listChangedPrefixes() {
        Set<List<Object>> known =
                before.sources().stream().map(PlanDifference::getIdentity).collect(Collectors.toSet());
        return after.sources().stream()
                .filter(source ->
                        !before.transcoder().equals(after.transcoder()) || !known.contains(getIdentity(source)))
                .map(BucketSource::prefix)
                .collect(Collectors.toSet());
    }

    private static List<Object> getIdentity(BucketSource source) {
        return List.of(source.prefix(), source.query());
    }

    /** Returns each table's row versions in the order of their operations. A client shows the last one that it receives. */
    private static Map<OutputTable, List<Set<List<Object>>>> computePrecedence(Plan plan, String collection) {
        return groupVersions(plan, collection, PlanDifference::getIdentity);
    }

    private static Map<OutputTable, List<Set<RowQuery>>> groupByProjection(Plan plan, String collection) {
        return groupVersions(plan, collection, BucketSource::query);
    }

    /** For each table, collects {@code property} of each run of consecutive queries that have the same projection. */
    private static <T> Map<OutputTable, List<Set<T>>> groupVersions(
            Plan plan, String collection, Function<BucketSource, T> property) {
        Map<OutputTable, List<Set<T>>> versionsByTable = new HashMap<>();
        Map<OutputTable, RowQuery> lastQueries = new HashMap<>();
        for (BucketSource source : plan.sources()) {
            RowQuery query = source.query();
            if (query.collections().matchesCollection(collection)) {
                OutputTable table = query.getTable(collection);
                List<Set<T>> versions = versionsByTable.computeIfAbsent(table, key -> new ArrayList<>());
                RowQuery last = lastQueries.put(table, query);
                if (last == null || !Objects.equals(last.projection(), query.projection())) {
                    versions.add(new HashSet<>());
                }
                versions.get(versions.size() - 1).add(property.apply(source));
            }
        }
        return versionsByTable;
    }

    /**
     * Returns the queries of each prefix and table. Of two rows with the same bucket, table and ID the last one is kept,
     * so the order of the queries counts unless they have the same projection.
     */
    private static Map<Target, Queries> groupQueries(Plan plan, String collection) {
        Map<Target, List<RowQuery>> groups = new HashMap<>();
        for (BucketSource source : plan.sources()) {
            if (source.query().collections().matchesCollection(collection)) {
                groups.computeIfAbsent(
                                new Target(source.prefix(), source.query().getTable(collection)),
                                key -> new ArrayList<>())
                        .add(source.query());
            }
        }
        return ImmutableMap.copyOf(Maps.transformValues(
                groups,
                queries -> new Queries(
                        Set.copyOf(queries),
                        queries.stream().map(RowQuery::projection).distinct().count() == 1 ? List.of() : queries)));
    }
}
