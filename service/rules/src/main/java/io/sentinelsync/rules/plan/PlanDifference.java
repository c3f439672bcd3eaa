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
import java.util.stream.Collectors;

/** Compares the rows that two plans give to documents. Which users receive a bucket is not part of the comparison. */
public record PlanDifference(Plan before, Plan after) {
    private record Target(String prefix, OutputTable table) {}

    /** {@code order} is empty if it does not affect the rows. */
    private record Queries(Set<RowQuery> queries, List<RowQuery> order) {}

    /** The bucket prefixes of consecutive queries of one table that have the same {@code projection}. */
    private record RowVersion(Projection projection, Set<String> prefixes) {}

    /** Returns false only if every document of {@code collection} has the same rows in the same buckets in both plans, and a client shows the same version of each. */
    public boolean affectsCollection(String collection) {
        return !listAffectedTables(collection).isEmpty();
    }

    /** Returns the tables and lookups in which a document of {@code collection} can have other rows or buckets. */
    public Set<OutputTable> listAffectedTables(String collection) {
        Map<Target, Queries> previous = groupQueries(before, collection);
        Map<Target, Queries> next = groupQueries(after, collection);
        Map<OutputTable, List<RowVersion>> previousPrecedence = computePrecedence(before, collection);
        Map<OutputTable, List<RowVersion>> nextPrecedence = computePrecedence(after, collection);
        return Sets.union(previous.keySet(), next.keySet()).stream()
                .filter(target -> !before.transcoder().equals(after.transcoder())
                        || !Objects.equals(previous.get(target), next.get(target))
                        || !Objects.equals(previousPrecedence.get(target.table()), nextPrecedence.get(target.table())))
                .map(Target::table)
                .collect(Collectors.toSet());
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

    /** Returns each table's versions in the order of their operations. A client shows the last one that it receives. */
    private static Map<OutputTable, List<RowVersion>> computePrecedence(Plan plan, String collection) {
        Map<OutputTable, List<RowVersion>> versionsByTable = new HashMap<>();
        for (BucketSource source : plan.sources()) {
            Projection projection = source.query().projection();
            if (projection != null && source.query().collections().matchesCollection(collection)) {
                List<RowVersion> versions = versionsByTable.computeIfAbsent(
                        source.query().getTable(collection), table -> new ArrayList<>());
                if (versions.isEmpty()
                        || !versions.get(versions.size() - 1).projection().equals(projection)) {
                    versions.add(new RowVersion(projection, new HashSet<>()));
                }
                versions.get(versions.size() - 1).prefixes().add(source.prefix());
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
