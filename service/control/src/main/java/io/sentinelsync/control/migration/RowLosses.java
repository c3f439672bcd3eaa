package io.sentinelsync.control.migration;

import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.sentinelsync.core.CollectionNames;
import io.sentinelsync.rules.OutputTable;
import io.sentinelsync.rules.plan.CollectionPattern;
import io.sentinelsync.rules.plan.Plan.BucketSource;
import io.sentinelsync.rules.plan.Plan.Grant;
import io.sentinelsync.rules.plan.Resolver.LookupStep;
import io.sentinelsync.rules.plan.RowQuery;
import io.sentinelsync.rules.runtime.CompiledRules;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the signs of a misspelled name in new rules, from the row counts of two versions. No I/O. */
final class RowLosses {
    /** One version of a rule set. {@code rowCounts} lacks the tables without rows. */
    record Version(CompiledRules rules, Map<OutputTable, Long> rowCounts) {
        long getRowCount(OutputTable table) {
            return rowCounts.getOrDefault(table, 0L);
        }

        long getRowCount(BucketSource lookup) {
            return getRowCount(new OutputTable(lookup.prefix(), true));
        }

        /** Returns false if a release before 0.5.0 has counted, which counts all lookups of a collection together. */
        boolean hasCountsByPrefix() {
            return rowCounts.keySet().stream().noneMatch(OutputTable::lookup)
                    || rules.getPlan().sources().stream().anyMatch(source -> getRowCount(source) > 0);
        }

        /** Returns the client tables whose buckets {@code lookup} selects. */
        Stream<CollectionPattern> streamDependentTables(BucketSource lookup) {
            Set<String> prefixes = rules.getPlan().definitions().stream()
                    .flatMap(definition -> definition.grants().stream())
                    .filter(grant -> grant.resolver().steps().stream()
                            .anyMatch(step -> step instanceof LookupStep lookupStep
                                    && lookupStep.prefix().equals(lookup.prefix())))
                    .map(Grant::prefix)
                    .collect(Collectors.toSet());
            return rules.getPlan().sources().stream()
                    .filter(source -> prefixes.contains(source.prefix()))
                    .map(source -> source.query().getTablePattern());
        }

        /** Returns false if this version still has the client table {@code table} and selects it without {@code lookup}. */
        boolean mayReplaceLookupOf(CollectionPattern table, BucketSource lookup) {
            return streamDependentTables(lookup).anyMatch(table::equals)
                    || rules.getPlan().sources().stream()
                            .map(BucketSource::query)
                            .noneMatch(query -> query.projection() != null
                                    && query.getTablePattern().equals(table));
        }

        /** Returns the lookups that {@code other} lacks, in rising order of their rows. */
        List<BucketSource> listLookupsMissingIn(Version other) {
            Set<RowQuery> otherQueries = other.rules.getPlan().sources().stream()
                    .map(BucketSource::query)
                    .collect(Collectors.toSet());
            return rules.getPlan().sources().stream()
                    .filter(source -> source.query().projection() == null && !otherQueries.contains(source.query()))
                    .sorted(Comparator.comparingLong(this::getRowCount))
                    .toList();
        }
    }

    private RowLosses() {}

    /**
     * Returns a sentence for each table that loses more than half of its rows. A lookup that the new rules omit was removed
     * on purpose, unless they also start to read a collection that yields nothing, as a misspelling in FROM does.
     */
    static List<String> describeLosses(Version serving, Version candidate) {
        List<String> tableLosses = serving.rowCounts().keySet().stream()
                .filter(serving.rules()::namesTable)
                .filter(table -> 2 * candidate.getRowCount(table) < serving.getRowCount(table))
                .sorted(Comparator.comparing(OutputTable::toString))
                .flatMap(table -> describeLoss(table, serving, candidate).stream())
                .toList();
        return tableLosses.isEmpty() && candidate.hasCountsByPrefix()
                ? describeLookupLosses(serving, candidate)
                : tableLosses;
    }

    /** Finds a changed lookup whose loss another lookup of its collection hides. */
    private static List<String> describeLookupLosses(Version serving, Version candidate) {
        List<BucketSource> added = candidate.listLookupsMissingIn(serving);
        return Multimaps.index(
                        serving.listLookupsMissingIn(candidate),
                        lookup -> lookup.query().collections())
                .asMap()
                .entrySet()
                .stream()
                .flatMap(removed -> describeLookupLoss(
                        removed.getKey().name(),
                        removed.getValue().stream().map(serving::getRowCount).toList(),
                        added.stream()
                                .filter(lookup -> lookup.query().collections().equals(removed.getKey())
                                        || (candidate.getRowCount(lookup) == 0
                                                && removed.getValue().stream()
                                                        .flatMap(serving::streamDependentTables)
                                                        .anyMatch(
                                                                table -> candidate.mayReplaceLookupOf(table, lookup))))
                                .map(candidate::getRowCount)
                                .toList())
                        .stream())
                .toList();
    }

    /**
     * Lookups have no names, so it reports a further empty lookup, or a loss that remains if the largest new lookups replace
     * the smallest removed ones. Both lists of counts are in rising order.
     */
    private static Optional<String> describeLookupLoss(String collection, List<Long> removed, List<Long> added) {
        List<Long> before = removed.stream().filter(count -> count > 0).toList();
        boolean addsEmptyLookup = Collections.frequency(added, 0L) > Collections.frequency(removed, 0L);
        int pairCount = Math.min(before.size(), added.size());
        for (int index = 0; index < pairCount; index++) {
            long count = added.get(addsEmptyLookup ? index : added.size() - pairCount + index);
            if (2 * count < before.get(index)) {
                return Optional.of("The rows of a lookup of %s would fall from %d to %d."
                        .formatted(collection, before.get(index), count));
            }
        }
        return Optional.empty();
    }

    private static Optional<String> describeLoss(OutputTable table, Version serving, Version candidate) {
        String loss = "The rows of %s would fall from %d to %d"
                .formatted(table, serving.getRowCount(table), candidate.getRowCount(table));
        if (candidate.rules().namesTable(table)) {
            return Optional.of(loss + ".");
        }
        Stream<String> emptyTables = candidate.rules().getOutputTables().stream()
                .filter(added -> added.lookup() == table.lookup()
                        && !serving.rules().namesTable(added)
                        && candidate.getRowCount(added) == 0)
                .map(OutputTable::toString);
        Stream<String> emptyWildcards =
                Sets.difference(
                                candidate.rules().getCollectionPrefixes(),
                                serving.rules().getCollectionPrefixes())
                        .stream()
                        .filter(prefix -> candidate.rowCounts().keySet().stream()
                                .noneMatch(added -> added.name().startsWith(CollectionNames.getLocalName(prefix))))
                        .map("the wildcard %s%%"::formatted);
        return Stream.concat(emptyTables, emptyWildcards)
                .findFirst()
                .map(added -> "%s, and %s is new and has none.".formatted(loss, added))
                .or(() -> table.lookup() ? Optional.empty() : Optional.of(loss + ", because the new rules omit it."));
    }
}
