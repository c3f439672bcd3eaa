package io.sentinelsync.rules.plan;

import io.sentinelsync.rules.OutputTable;
import org.jspecify.annotations.Nullable;

/**
 * Assigns documents to buckets. The first {@code keyCount} outputs of {@code selection} are the bucket's parameters.
 *
 * @param projection null for a lookup, whose rows consist of the remaining outputs
 */
public record RowQuery(
        CollectionPattern collections,
        Selection selection,
        int keyCount,
        @Nullable Projection projection) {
    /** Returns the table or the lookup that receives the rows of {@code collection}. */
    public OutputTable getTable(String collection) {
        CollectionPattern pattern = getTablePattern();
        return new OutputTable(pattern.isPrefix() ? collection : pattern.name(), projection == null);
    }

    /** Returns the names that the table of a row can have: the alias, or else the collection. */
    public CollectionPattern getTablePattern() {
        return projection == null || projection.table() == null
                ? collections
                : new CollectionPattern(projection.table(), false);
    }
}
