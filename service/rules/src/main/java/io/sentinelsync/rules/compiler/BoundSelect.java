package io.sentinelsync.rules.compiler;

import io.sentinelsync.rules.plan.Expr;
import java.util.List;
import java.util.Map;

/**
 * A SELECT whose names are resolved to {@link Sources}.
 *
 * @param condition the conjunction of WHERE, the ON clauses and the conditions of subqueries in FROM
 * @param aliases the aliases of collections, by source
 */
record BoundSelect(List<Item> items, Expr condition, Map<Integer, SqlToken> aliases) {
    sealed interface Item {}

    record Star(int source) implements Item {}

    /** {@code name} is empty for an expression without an alias. */
    record Output(String name, Expr value) implements Item {
        String requireName() {
            if (name.isEmpty()) {
                throw new QueryException("A selected expression needs an alias. Add AS and a column name.");
            }
            return name;
        }
    }

    /** Returns the items of a query that cannot select {@code *}. */
    List<Output> getOutputs() {
        if (items.stream().anyMatch(Star.class::isInstance)) {
            throw new QueryException(
                    "A subquery, common table expression or parameter query cannot select *. List its columns.");
        }
        return items.stream().map(Output.class::cast).toList();
    }
}
