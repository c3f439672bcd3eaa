package io.sentinelsync.rules.plan;

import io.sentinelsync.core.CollectionNames;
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
        return new OutputTable(
                pattern.isPrefix() ? CollectionNames.getLocalName(collection) : pattern.name(), projection == null);
    }

    public boolean canFillTable(OutputTable table) {
        return (projection == null) == table.lookup() && getTablePattern().matchesCollection(table.name());
    }

    /** Returns the names that the table of a row can have: the alias, or else the collection without its database. */
    public CollectionPattern getTablePattern() {
        return projection == null || projection.table() == null
                ? collections.getLocalPattern()
                : new CollectionPattern(projection.table(), false);
    }
}
