package io.sentinelsync.rules.compiler;

import io.sentinelsync.rules.compiler.BoundSelect.Output;
import io.sentinelsync.rules.plan.Expr;
import io.sentinelsync.rules.plan.Operator;
import io.sentinelsync.rules.plan.Projection;
import io.sentinelsync.rules.plan.Resolver;
import io.sentinelsync.rules.plan.RowQuery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles one query. A stream query yields both row queries and resolvers; a bucket definition has separate data and
 * parameter queries for them.
 */
final class QueryPlanner {
    static final int LOWEST_PRIORITY = 3;

    /** One alternative of a stream query. */
    record Branch(RowQuery rows, Resolver resolver) {}

    /** {@code names} are the bucket parameters in alphabetical order. */
    record ParameterQuery(List<String> names, @Nullable Integer priority, List<Resolver> resolvers) {}

    private final ParsedQuery query;
    private final QueryOptions options;
    private final Sources sources = new Sources();
    private final BoundSelect select;
    private final List<JoinGraph> graphs;

    QueryPlanner(ParsedQuery query, QueryOptions options) {
        this.query = query;
        this.options = options;
        select = SelectBinder.bindQuery(query, options, sources);
        graphs = Conditions.splitBranches(select.condition()).stream()
                .map(terms -> new JoinGraph(sources, terms))
                .toList();
    }

    void checkCommonTable() {
        if (select.getOutputs().isEmpty()) {
            throw new QueryException("A common table expression must select at least one column.");
        }
    }

    List<Branch> planStreamQuery(Function<RowQuery, String> lookupRegistry) {
        int primary = ProjectionPlanner.findPrimarySource(select, sources);
        Projection projection = ProjectionPlanner.planProjection(select, primary, options);
        SqlToken alias = select.aliases().get(primary);
        if (alias != null && !alias.isQuotedIdentifier() && query.select().getJoins() != null) {
            options.warnings()
                    .accept(
                            "Rows sync to the client table '%s', the alias in this join. Remove the alias, or quote it to confirm."
                                    .formatted(alias.getName()),
                            0);
        }
        List<Branch> branches = new ArrayList<>();
        for (JoinGraph graph : graphs) {
            var planner = new JoinPlanner(sources, graph, primary, lookupRegistry);
            List<Expr> keys = graph.getOperands(primary).stream()
                    .sorted(Comparator.comparing(planner::getVariable))
                    .toList();
            branches.add(new Branch(
                    createRowQuery(primary, graph.getFilters(primary), keys, projection),
                    planner.createResolver(keys)));
        }
        return branches;
    }

    ParameterQuery planParameterQuery(Function<RowQuery, String> lookupRegistry) {
        Map<String, Expr> valuesByName = new TreeMap<>();
        for (Output output : select.getOutputs()) {
            Conditions.checkScalar(output.value());
            if (valuesByName.put(output.requireName(), output.value()) != null) {
                throw new QueryException("The bucket parameter %s is selected twice.".formatted(output.name()));
            }
        }
        Expr priority = valuesByName.remove("_priority");
        List<String> names = List.copyOf(valuesByName.keySet());
        List<Resolver> resolvers = new ArrayList<>();
        for (JoinGraph graph : graphs) {
            valuesByName.forEach((name, value) -> graph.addEquality(new Expr.Field(Sources.BUCKET, name), value));
            if (query.select().getFromItem() != null) {
                graph.requireRow(Sources.FIRST_SOURCE);
            }
            resolvers.add(new JoinPlanner(sources, graph, Sources.BUCKET, lookupRegistry)
                    .createResolver(toBucketFields(names)));
        }
        return new ParameterQuery(names, priority == null ? null : parsePriority(priority), resolvers);
    }

    List<RowQuery> planDataQuery(List<String> parameterNames) {
        int primary = ProjectionPlanner.findPrimarySource(select, sources);
        Projection projection = ProjectionPlanner.planProjection(select, primary, options);
        List<Expr> parameters = toBucketFields(parameterNames);
        List<RowQuery> queries = new ArrayList<>();
        for (JoinGraph graph : graphs) {
            if (!graph.getFilters(Sources.BUCKET).isEmpty()
                    || !Set.copyOf(graph.getOperands(Sources.BUCKET)).equals(Set.copyOf(parameters))) {
                throw new QueryException(
                        ("Every alternative of a data query must constrain exactly the bucket parameters %s, "
                                        + "each as 'expression = bucket.name' or 'bucket.name IN array_field'.")
                                .formatted(parameterNames));
            }
            List<Expr> filters = new ArrayList<>(graph.getFilters(primary));
            // A data query cannot read the request, so the filters and operands of that group are constants.
            filters.addAll(graph.getFilters(Sources.REQUEST));
            List<Expr> keys = new ArrayList<>();
            for (Expr parameter : parameters) {
                List<Expr> operands = Stream.of(primary, Sources.REQUEST)
                        .flatMap(group -> graph.getOperands(group).stream())
                        .filter(graph.getEquivalenceClass(parameter)::contains)
                        .toList();
                keys.add(operands.get(0));
                operands.stream()
                        .skip(1)
                        .forEach(operand -> filters.add(new Expr.Call(Operator.EQUAL, operands.get(0), operand)));
            }
            queries.add(createRowQuery(primary, filters, keys, projection));
        }
        return queries;
    }

    private RowQuery createRowQuery(int primary, List<Expr> filters, List<Expr> keys, Projection projection) {
        return new RowQuery(
                sources.getCollection(primary), sources.createSelection(filters, keys), keys.size(), projection);
    }

    private static List<Expr> toBucketFields(List<String> names) {
        return names.stream()
                .<Expr>map(name -> new Expr.Field(Sources.BUCKET, name))
                .toList();
    }

    private static Integer parsePriority(Expr priority) {
        if (priority instanceof Expr.Literal literal
                && literal.value() instanceof Long value
                && value >= 0
                && value <= LOWEST_PRIORITY) {
            return value.intValue();
        }
        throw new QueryException("_priority must be an integer literal from 0 to %d.".formatted(LOWEST_PRIORITY));
    }
}
