package io.sentinelsync.control.migration;

import com.google.common.collect.Sets;
import io.sentinelsync.rules.OutputTable;
import io.sentinelsync.rules.SyncRules;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the signs of a misspelled name in new rules, from the row counts of two versions. No I/O. */
final class RowLosses {
    /** One version of a rule set. {@code rowCounts} lacks the tables without rows. */
    record Version(SyncRules rules, Map<OutputTable, Long> rowCounts) {
        long getRowCount(OutputTable table) {
            return rowCounts.getOrDefault(table, 0L);
        }
    }

    private RowLosses() {}

    /**
     * Returns a sentence for each table that loses more than half of its rows. A table that the new rules omit was removed
     * on purpose, unless they also start to read a collection that yields nothing, as a misspelling in FROM does.
     */
    static List<String> describeLosses(Version serving, Version candidate) {
        return serving.rowCounts().keySet().stream()
                .filter(table -> 2 * candidate.getRowCount(table) < serving.getRowCount(table))
                .sorted(Comparator.comparing(OutputTable::toString))
                .flatMap(table -> describeLoss(table, serving, candidate).stream())
                .toList();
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
                                .noneMatch(added -> added.name().startsWith(prefix)))
                        .map("the wildcard %s%%"::formatted);
        return Stream.concat(emptyTables, emptyWildcards)
                .findFirst()
                .map(added -> "%s, and %s is new and has none.".formatted(loss, added));
    }
}
