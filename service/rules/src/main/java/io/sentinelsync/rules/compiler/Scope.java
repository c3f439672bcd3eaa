package io.sentinelsync.rules.compiler;

import io.sentinelsync.rules.compiler.BoundSelect.Output;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The tables that the expressions of one SELECT can name. Table names are case-insensitive. */
final class Scope {
    sealed interface Relation {}

    /** A collection or a {@code json_each} call. */
    record SourceRelation(int source) implements Relation {}

    record SubqueryRelation(List<Output> outputs) implements Relation {}

    private final @Nullable Scope parent;
    private final Map<String, Relation> relations = new LinkedHashMap<>();

    Scope(@Nullable Scope parent) {
        this.parent = parent;
    }

    void addRelation(SqlToken name, Relation relation) {
        if (relations.put(name.getName().toLowerCase(Locale.ROOT), relation) != null) {
            throw name.createError(
                    "The table name %s is used twice. Give each use its own alias.".formatted(name.image()));
        }
    }

    Relation getRelation(SqlToken name) {
        Relation relation = relations.get(name.getName().toLowerCase(Locale.ROOT));
        if (relation != null) {
            return relation;
        }
        if (parent == null) {
            throw name.createError("The table %s is not in a FROM clause of this query.".formatted(name.image()));
        }
        return parent.getRelation(name);
    }

    /** Returns the table of the unqualified {@code column}. */
    Relation getDefaultRelation(SqlToken column) {
        if (relations.isEmpty() && parent != null) {
            return parent.getDefaultRelation(column);
        }
        if (relations.size() != 1) {
            throw column.createError("The column %s needs a table name, because %d tables are in scope."
                    .formatted(column.image(), relations.size()));
        }
        return relations.values().iterator().next();
    }
}
