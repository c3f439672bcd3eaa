package io.sentinelsync.control.migration;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeMultimap;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.rules.OutputTable;
import io.sentinelsync.rules.plan.Plan.BucketSource;
import io.sentinelsync.rules.plan.Plan.Definition;
import io.sentinelsync.rules.plan.PlanDifference;
import io.sentinelsync.rules.runtime.CompiledRules;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The collections and tables that two versions of the rules treat differently. No I/O.
 *
 * @param collections those that either version reads
 */
record ChangeScope(CompiledRules before, CompiledRules after, Set<String> collections) {
    PlanDifference getDifference() {
        return new PlanDifference(before.getPlan(), after.getPlan());
    }

    /** Returns the collections that a change in place scans. */
    List<String> listScannedCollections() {
        return collections.stream()
                .filter(getDifference()::affectsCollection)
                .sorted()
                .toList();
    }

    /** Returns the tables that have rows from a collection which a change in place does not scan. */
    Set<OutputTable> listTablesOutsideScan() {
        return listTables(after, Sets.difference(collections, Set.copyOf(listScannedCollections())));
    }

    /** Returns the data buckets whose names {@code before} lacks, so that clients download all their rows. */
    private List<DeploymentPlan.NewBuckets> listNewBuckets() {
        Set<String> knownPrefixes =
                before.getPlan().sources().stream().map(BucketSource::prefix).collect(Collectors.toSet());
        SetMultimap<String, String> tablesByPrefix = LinkedHashMultimap.create();
        for (String collection : collections) {
            after.streamSources(collection)
                    .filter(source -> !knownPrefixes.contains(source.prefix()) && !Buckets.isLookup(source.prefix()))
                    .forEach(source -> tablesByPrefix.put(
                            source.prefix(), source.query().getTable(collection).name()));
        }
        SetMultimap<String, String> tablesByRule = TreeMultimap.create();
        for (Definition definition : after.getPlan().definitions()) {
            definition
                    .grants()
                    .forEach(grant -> tablesByRule.putAll(definition.name(), tablesByPrefix.get(grant.prefix())));
        }
        return tablesByRule.asMap().entrySet().stream()
                .map(entry -> new DeploymentPlan.NewBuckets(entry.getKey(), List.copyOf(entry.getValue())))
                .toList();
    }

    /** Estimates a change within the stream or, if {@code isNewStream}, one after which all buckets are new. */
    DeploymentPlan.Estimate createEstimate(boolean isNewStream, long scanBytes, long sendBytes) {
        List<DeploymentPlan.NewBuckets> newBuckets = isNewStream ? List.of() : listNewBuckets();
        Set<OutputTable> previous = listTables(before, collections);
        Set<OutputTable> next = listTables(after, collections);
        Set<OutputTable> common = Sets.intersection(previous, next);
        Set<OutputTable> affected = collections.stream()
                .flatMap(collection -> getDifference().listChangedTables(collection).stream())
                .collect(Collectors.toSet());
        Set<OutputTable> unchanged = Sets.difference(common, affected);
        Set<OutputTable> moved = listTablesInFurtherBuckets();
        Set<OutputTable> resent =
                Sets.filter(unchanged, table -> !table.lookup() && (isNewStream || moved.contains(table)));
        return new DeploymentPlan.Estimate(
                formatNames(Sets.difference(unchanged, resent)),
                formatNames(resent),
                formatNames(Sets.difference(next, previous)),
                formatNames(Sets.intersection(common, affected)),
                formatNames(Sets.difference(previous, next)),
                newBuckets,
                scanBytes,
                sendBytes);
    }

    /** Returns the tables of the queries that fill a prefix which they did not fill before, whether that prefix is new or not. */
    private Set<OutputTable> listTablesInFurtherBuckets() {
        Set<List<Object>> known = before.getPlan().sources().stream()
                .map(source -> List.<Object>of(source.prefix(), source.query()))
                .collect(Collectors.toSet());
        return collections.stream()
                .flatMap(collection -> after.streamSources(collection)
                        .filter(source -> !known.contains(List.<Object>of(source.prefix(), source.query())))
                        .map(source -> source.query().getTable(collection)))
                .collect(Collectors.toSet());
    }

    private static Set<OutputTable> listTables(CompiledRules rules, Set<String> collections) {
        return collections.stream()
                .flatMap(collection -> rules.streamSources(collection)
                        .map(source -> source.query().getTable(collection)))
                .collect(Collectors.toSet());
    }

    private static List<String> formatNames(Set<OutputTable> tables) {
        return tables.stream()
                .map(table -> table.lookup() ? table.name() + " (lookup)" : table.name())
                .sorted()
                .toList();
    }
}
