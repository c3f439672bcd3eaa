package io.sentinelsync.rules.compiler;

import io.sentinelsync.rules.plan.CollectionPattern;
import io.sentinelsync.rules.plan.Expr;
import io.sentinelsync.rules.plan.Selection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The collections and {@code json_each} calls of one query, including those of its subqueries, by number.
 *
 * <p>A <em>group</em> is a set of sources that is evaluated in one place, and has the number of its first source: a
 * collection with the arrays of its document, an array of the request, or {@link #REQUEST} itself.
 */
final class Sources {
    /** The first table of the outermost FROM clause. */
    static final int FIRST_SOURCE = 0;

    static final int REQUEST = -1;
    /** The source of {@code bucket.name} in bucket definitions. */
    static final int BUCKET = -2;

    private static final int MAX_SOURCE_COUNT = 256;
    private static final int MAX_NODE_COUNT = 100_000;

    private final List<Integer> groupsBySource = new ArrayList<>();
    private final Map<Integer, CollectionPattern> collections = new HashMap<>();
    private final Map<Integer, Expr> arrays = new HashMap<>();
    private long nodeCount;

    int addCollection(CollectionPattern pattern) {
        int source = addSource(groupsBySource.size());
        collections.put(source, pattern);
        return source;
    }

    int addArray(Expr array) {
        Conditions.checkScalar(array);
        int group = getGroup(array);
        if (group == BUCKET) {
            throw new QueryException("A bucket parameter cannot be the right operand of IN or an operand of &&.");
        }
        int source = addSource(group == REQUEST ? groupsBySource.size() : group);
        arrays.put(source, array);
        return source;
    }

    /** Bounds the size of the query after subquery columns and common table expressions are substituted. */
    void countNodes(long addedCount) {
        nodeCount += addedCount;
        if (nodeCount > MAX_NODE_COUNT) {
            throw new QueryException("The query expands past the limit of " + MAX_NODE_COUNT + " expression nodes.");
        }
    }

    boolean isCollection(int source) {
        return collections.containsKey(source);
    }

    CollectionPattern getCollection(int source) {
        return Objects.requireNonNull(collections.get(source));
    }

    /** Returns the groups that {@code expression} reads. An array of the request can also read the request. */
    SortedSet<Integer> findGroups(Expr expression) {
        SortedSet<Integer> groups = new TreeSet<>();
        streamSources(expression).forEach(source -> groups.add(source < 0 ? source : groupsBySource.get(source)));
        if (groups.size() == 2 && arrays.containsKey(groups.last())) {
            groups.remove(REQUEST);
        }
        return groups;
    }

    /** Returns the only group of {@code expression}, which is {@link #REQUEST} for a constant. */
    int getGroup(Expr expression) {
        SortedSet<Integer> groups = findGroups(expression);
        if (groups.size() > 1) {
            throw new QueryException("An expression combines a row with parameters or with another table. "
                    + "Such values can only be compared with =, IN or &&, and the comparison cannot be negated.");
        }
        return groups.isEmpty() ? REQUEST : groups.first();
    }

    /** Renumbers expressions of one group, so that equal logic in different queries yields equal selections. */
    Selection createSelection(Collection<Expr> filters, List<Expr> outputs) {
        SortedSet<Integer> usedArrays = new TreeSet<>();
        Stream.concat(filters.stream(), outputs.stream()).forEach(expression -> collectArrays(expression, usedArrays));
        UnaryOperator<Expr> renumber = expression -> renumberSources(expression, List.copyOf(usedArrays));
        return new Selection(
                usedArrays.stream().map(arrays::get).map(renumber).toList(),
                filters.stream().map(renumber).distinct().toList(),
                outputs.stream().map(renumber).toList());
    }

    /** Numbers {@code arraySources} from 1, and makes any other source the document. */
    static Expr renumberSources(Expr expression, List<Integer> arraySources) {
        return expression.replaceLeaves(leaf -> {
            if (leaf instanceof Expr.Field field) {
                return new Expr.Field(arraySources.indexOf(field.source()) + 1, field.name());
            }
            return leaf instanceof Expr.CollectionName ? new Expr.CollectionName(Expr.DOCUMENT_SOURCE) : leaf;
        });
    }

    static Stream<Integer> streamSources(Expr expression) {
        return expression.streamNodes().mapMulti((node, sources) -> {
            if (node instanceof Expr.Field field) {
                sources.accept(field.source());
            } else if (node instanceof Expr.CollectionName name) {
                sources.accept(name.source());
            } else if (node instanceof Expr.Parameter) {
                sources.accept(REQUEST);
            }
        });
    }

    private void collectArrays(Expr expression, SortedSet<Integer> usedArrays) {
        streamSources(expression).forEach(source -> {
            Expr array = arrays.get(source);
            if (array != null && usedArrays.add(source)) {
                collectArrays(array, usedArrays);
            }
        });
    }

    private int addSource(int group) {
        if (groupsBySource.size() == MAX_SOURCE_COUNT) {
            throw new QueryException("The query exceeds the limit of " + MAX_SOURCE_COUNT + " tables and arrays.");
        }
        groupsBySource.add(group);
        return groupsBySource.size() - 1;
    }
}
