package io.sentinelsync.rules.plan;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import io.sentinelsync.rules.plan.Projection.OutputColumn;
import io.sentinelsync.rules.plan.Projection.Wildcard;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Proves that new queries of a bucket prefix lose and hide nothing: for every document, each row of the previous queries is
 * still in its bucket, with the same table, ID and column values. The test compares syntax, so it can refuse equivalent queries.
 *
 * <p>A document that the new rules reject has no rows. That is a fault which a write corrects, and not a loss in this sense.
 */
final class RowPreservation {
    private RowPreservation() {}

    /** Returns a value that is equal for queries which put the same documents into the same buckets and table. */
    static Object getKey(RowQuery query) {
        return List.of(query.collections(), query.selection(), query.keyCount(), query.getTablePattern());
    }

    /** Both lists are in the order of evaluation, and their plans must have the same value encoding. */
    static boolean preservesRows(List<RowQuery> previous, List<RowQuery> next) {
        ListMultimap<Object, Integer> indexesByKey = ArrayListMultimap.create();
        IntStream.range(0, previous.size()).forEach(index -> indexesByKey.put(getKey(previous.get(index)), index));
        List<BitSet> extendedIndexes = next.stream()
                .map(query -> indexesByKey.get(getKey(query)).stream()
                        .filter(index -> extendsProjection(
                                query.projection(), previous.get(index).projection()))
                        .collect(BitSet::new, BitSet::set, BitSet::or))
                .toList();
        return IntStream.range(0, previous.size())
                .allMatch(index -> preservesQuery(previous.get(index), index, next, extendedIndexes));
    }

    /**
     * Of a document's rows with the same bucket, table and ID, the last query's is kept. So {@code query} needs a successor in
     * {@code next}, and no query after that successor may replace its row with one that lacks a value.
     *
     * @param extendedIndexes for each of {@code next}, the indexes of the previous queries whose rows it contains
     */
    private static boolean preservesQuery(
            RowQuery query, int queryIndex, List<RowQuery> next, List<BitSet> extendedIndexes) {
        for (int index = next.size() - 1; index >= 0; index--) {
            if (extendedIndexes.get(index).get(queryIndex)) {
                return true;
            }
            RowQuery later = next.get(index);
            // Wherever the successor of a later query replaces the row, that query has replaced it before.
            boolean succeedsLaterQuery = extendedIndexes.get(index).length() > queryIndex;
            if (!succeedsLaterQuery
                    && later.collections().overlapsPattern(query.collections())
                    && later.getTablePattern().overlapsPattern(query.getTablePattern())
                    && !extendsProjection(later.projection(), query.projection())) {
                return false;
            }
        }
        return false;
    }

    /** An added column must not be {@code id}, which replaces a generated ID, and must not override a field of {@code *}. */
    private static boolean extendsProjection(@Nullable Projection next, @Nullable Projection previous) {
        if (next == null || previous == null) {
            return Objects.equals(next, previous);
        }
        Set<OutputColumn> nextColumns = Set.copyOf(next.columns());
        Set<OutputColumn> previousColumns = Set.copyOf(previous.columns());
        return next.wildcard() == previous.wildcard()
                && nextColumns.containsAll(previousColumns)
                && Sets.difference(nextColumns, previousColumns).stream()
                        .allMatch(added -> previous.wildcard() == Wildcard.NONE
                                && !added.name().equals("id"));
    }
}
