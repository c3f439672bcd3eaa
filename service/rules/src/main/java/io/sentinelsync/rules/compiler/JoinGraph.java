package io.sentinelsync.rules.compiler;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.ElementOrder;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import io.sentinelsync.rules.plan.Expr;
import io.sentinelsync.rules.plan.Operator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** One conjunction of terms, divided into filters within a group of {@link Sources} and equalities between groups. */
final class JoinGraph {
    private static final int MAX_EQUALITY_COUNT = 64;

    private final Sources sources;
    private final SetMultimap<Integer, Expr> filtersByGroup = LinkedHashMultimap.create();
    private final SetMultimap<Integer, Expr> operandsByGroup = LinkedHashMultimap.create();
    private final MutableGraph<Expr> equalities =
            GraphBuilder.undirected().incidentEdgeOrder(ElementOrder.stable()).build();
    private final Map<Expr, Set<Expr>> equivalenceClasses = new HashMap<>();

    JoinGraph(Sources sources, List<Expr> terms) {
        this.sources = sources;
        for (Expr term : terms) {
            sources.countNodes(term.streamNodes().count());
            if (term instanceof Expr.Call call
                    && call.operator() == Operator.EQUAL
                    && sources.findGroups(term).size() > 1) {
                addEquality(call.arguments().get(0), call.arguments().get(1));
            } else if (!addBucketCondition(term)) {
                filtersByGroup.put(sources.getGroup(term), term);
            }
        }
    }

    /** Adds {@code bucket.name = constant} as an equality. A bare {@code bucket.name} is compared with 1. */
    private boolean addBucketCondition(Expr term) {
        List<Expr> operands = term instanceof Expr.Call call && call.operator() == Operator.EQUAL
                ? call.arguments()
                : List.of(term, Conditions.TRUE);
        if (operands.stream()
                        .filter(operand -> sources.getGroup(operand) == Sources.BUCKET)
                        .count()
                != 1) {
            return false;
        }
        addEquality(operands.get(0), operands.get(1));
        return true;
    }

    /** Adds an equality between expressions of two different groups. */
    void addEquality(Expr left, Expr right) {
        operandsByGroup.put(sources.getGroup(left), left);
        operandsByGroup.put(sources.getGroup(right), right);
        equalities.putEdge(left, right);
        equivalenceClasses.clear();
        if (equalities.edges().size() > MAX_EQUALITY_COUNT) {
            throw new QueryException(
                    "The query exceeds the limit of %d join and parameter conditions.".formatted(MAX_EQUALITY_COUNT));
        }
    }

    /** Makes the conjunction false if {@code source} has no rows, even if no term reads it. */
    void requireRow(int source) {
        if (!getGroups().contains(source)) {
            Expr rowValue =
                    sources.isCollection(source) ? new Expr.CollectionName(source) : new Expr.Field(source, "key");
            filtersByGroup.put(source, new Expr.Call(Operator.IS, rowValue, rowValue));
        }
    }

    SortedSet<Integer> getGroups() {
        SortedSet<Integer> groups = new TreeSet<>(filtersByGroup.keySet());
        groups.addAll(operandsByGroup.keySet());
        return groups;
    }

    List<Expr> getFilters(int group) {
        return List.copyOf(filtersByGroup.get(group));
    }

    /** Returns the expressions of {@code group} that must equal an expression of another group. */
    List<Expr> getOperands(int group) {
        return List.copyOf(operandsByGroup.get(group));
    }

    /** Returns all operands that must equal {@code operand}, directly or transitively, including itself. */
    Set<Expr> getEquivalenceClass(Expr operand) {
        return equivalenceClasses.computeIfAbsent(operand, key -> Graphs.reachableNodes(equalities, key));
    }
}
