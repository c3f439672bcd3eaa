package io.sentinelsync.rules.compiler;

import io.sentinelsync.rules.plan.Expr;
import io.sentinelsync.rules.plan.Operator;
import io.sentinelsync.rules.plan.Resolver;
import io.sentinelsync.rules.plan.RowQuery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Orders the groups of a {@link JoinGraph}, other than the target whose buckets are resolved, into the steps of a
 * {@link Resolver}. Each equivalence class of operands becomes one variable.
 *
 * <p>The request comes first. Each collection then becomes a lookup, keyed by all of its variables that earlier steps
 * assign. A collection with such a key goes before one without, which would put all its documents into one lookup
 * bucket. Among those, the farthest from the target goes first, so that an inner subquery narrows the outer one.
 */
final class JoinPlanner {
    private final Sources sources;
    private final JoinGraph graph;
    private final Map<Set<Expr>, Integer> variables = new HashMap<>();
    private final List<Resolver.Step> steps = new ArrayList<>();

    /** {@code lookupRegistry} records a lookup query and returns the prefix of its buckets. */
    JoinPlanner(Sources sources, JoinGraph graph, int targetGroup, Function<RowQuery, String> lookupRegistry) {
        this.sources = sources;
        this.graph = graph;
        List<Integer> lookupGroups = new ArrayList<>();
        for (int group : graph.getGroups()) {
            if (group != targetGroup && sources.isCollection(group)) {
                lookupGroups.add(group);
            } else if (group != targetGroup) {
                addRequestStep(group);
            }
        }
        Map<Integer, Integer> distances = measureDistances(targetGroup);
        Comparator<Integer> preference = Comparator.<Integer, Boolean>comparing(
                        group -> graph.getOperands(group).stream().anyMatch(this::isAssigned))
                .thenComparing(group -> distances.getOrDefault(group, Integer.MAX_VALUE))
                .thenComparing(Comparator.naturalOrder());
        while (!lookupGroups.isEmpty()) {
            Integer group = Collections.max(lookupGroups, preference);
            lookupGroups.remove(group);
            addLookupStep(group, lookupRegistry);
        }
    }

    /** Returns the variable of {@code operand}. Variables are numbered in the order in which steps assign them. */
    int getVariable(Expr operand) {
        return variables.computeIfAbsent(graph.getEquivalenceClass(operand), key -> variables.size());
    }

    /** Returns the resolver whose bucket parameters are the values of {@code targetOperands}. */
    Resolver createResolver(List<Expr> targetOperands) {
        return new Resolver(
                List.copyOf(steps),
                targetOperands.stream().map(this::getVariable).toList(),
                variables.size());
    }

    private boolean isAssigned(Expr operand) {
        return variables.containsKey(graph.getEquivalenceClass(operand));
    }

    private void addRequestStep(int group) {
        // Sorting lets queries that list the same parameters in another order share buckets.
        List<Expr> outputs = graph.getOperands(group).stream()
                .sorted(Comparator.comparing(Expr::toString))
                .toList();
        steps.add(new Resolver.RequestStep(
                sources.createSelection(graph.getFilters(group), outputs),
                outputs.stream().map(this::getVariable).toList()));
    }

    private void addLookupStep(int group, Function<RowQuery, String> lookupRegistry) {
        int firstNewVariable = variables.size();
        List<Expr> filters = new ArrayList<>(graph.getFilters(group));
        SortedMap<Integer, Expr> operandsByVariable = new TreeMap<>();
        for (Expr operand : graph.getOperands(group)) {
            Expr equalOperand = operandsByVariable.putIfAbsent(getVariable(operand), operand);
            if (equalOperand != null) {
                filters.add(new Expr.Call(Operator.EQUAL, equalOperand, operand));
            }
        }
        List<Integer> keyVariables =
                List.copyOf(operandsByVariable.headMap(firstNewVariable).keySet());
        List<Integer> outputVariables =
                List.copyOf(operandsByVariable.tailMap(firstNewVariable).keySet());
        var lookup = new RowQuery(
                sources.getCollection(group),
                sources.createSelection(filters, List.copyOf(operandsByVariable.values())),
                keyVariables.size(),
                null);
        steps.add(new Resolver.LookupStep(lookupRegistry.apply(lookup), keyVariables, outputVariables));
    }

    /** Searches breadth-first from {@code targetGroup}, along the variables that the request does not assign. */
    private Map<Integer, Integer> measureDistances(int targetGroup) {
        Map<Integer, Integer> distances = new HashMap<>(Map.of(targetGroup, 0));
        Deque<Integer> queue = new ArrayDeque<>(List.of(targetGroup));
        while (!queue.isEmpty()) {
            int group = queue.remove();
            int neighborDistance = distances.getOrDefault(group, 0) + 1;
            graph.getOperands(group).stream()
                    .filter(operand -> !isAssigned(operand))
                    .flatMap(operand -> graph.getEquivalenceClass(operand).stream())
                    .map(sources::getGroup)
                    .forEach(neighbor -> {
                        if (distances.putIfAbsent(neighbor, neighborDistance) == null) {
                            queue.add(neighbor);
                        }
                    });
        }
        return distances;
    }
}
