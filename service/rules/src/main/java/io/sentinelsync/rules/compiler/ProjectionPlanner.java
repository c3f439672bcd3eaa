package io.sentinelsync.rules.compiler;

import io.sentinelsync.rules.compiler.BoundSelect.Item;
import io.sentinelsync.rules.compiler.BoundSelect.Output;
import io.sentinelsync.rules.compiler.BoundSelect.Star;
import io.sentinelsync.rules.plan.Expr;
import io.sentinelsync.rules.plan.Operator;
import io.sentinelsync.rules.plan.Projection;
import io.sentinelsync.rules.plan.Projection.Candidate;
import io.sentinelsync.rules.plan.Projection.OutputColumn;
import io.sentinelsync.rules.plan.Projection.Wildcard;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Translates the select list of a query that yields client rows. */
final class ProjectionPlanner {
    private static final int MAX_COLUMN_COUNT = 2000;

    private ProjectionPlanner() {}

    /** Returns the collection from which all selected columns come. */
    static int findPrimarySource(BoundSelect select, Sources sources) {
        List<Integer> selectedSources = select.items().stream()
                .flatMap(item -> item instanceof Output output
                        ? Sources.streamSources(output.value())
                        : Stream.of(((Star) item).source()))
                .distinct()
                .toList();
        int source = selectedSources.isEmpty() ? Sources.FIRST_SOURCE : selectedSources.get(0);
        if (select.items().isEmpty() || selectedSources.size() > 1 || !sources.isCollection(source)) {
            throw new QueryException(
                    "A query must select columns of exactly one collection, and cannot select parameters or json_each columns.");
        }
        return source;
    }

    static Projection planProjection(BoundSelect select, int primarySource, QueryOptions options) {
        List<Item> items = select.items();
        if (items.size() > MAX_COLUMN_COUNT) {
            throw new QueryException("The query exceeds the limit of " + MAX_COLUMN_COUNT + " columns.");
        }
        boolean isEdition3 = options.dialect() == QueryDialect.EDITION_3_STREAM;
        List<String> names = items.stream()
                .filter(Output.class::isInstance)
                .map(item -> ((Output) item).requireName())
                .distinct()
                .toList();
        Wildcard wildcard = Wildcard.NONE;
        if (items.stream().anyMatch(Star.class::isInstance)) {
            wildcard = isEdition3 ? Wildcard.ALL_FIELDS : Wildcard.WITHOUT_UNDERSCORE_FIELDS;
        }
        if (!names.contains("id")) {
            if (wildcard == Wildcard.NONE && !isEdition3) {
                throw new QueryException("The query must select an id column. Add _id AS id.");
            }
            options.warnings()
                    .accept(
                            "The query does not name an id column, and rows without one get a generated ID. Add _id AS id.",
                            0);
        }
        // The row's ID can come from * alone.
        Stream<String> implicitNames = wildcard == Wildcard.NONE ? Stream.empty() : Stream.of("id");
        List<OutputColumn> columns = Stream.concat(names.stream(), implicitNames)
                .distinct()
                .map(name -> new OutputColumn(
                        name, isEdition3 ? listCandidates(name, items) : List.of(mergeLegacyItems(name, items))))
                .toList();
        SqlToken alias = select.aliases().get(primarySource);
        return new Projection(alias == null ? null : alias.getName(), columns, wildcard);
    }

    /** In edition 3 the last item that provides the column wins. */
    private static List<Candidate> listCandidates(String name, List<Item> items) {
        List<Candidate> candidates = new ArrayList<>();
        for (Item item : items) {
            if (item instanceof Star) {
                candidates.add(0, new Candidate(new Expr.Field(Expr.DOCUMENT_SOURCE, name), true));
            } else if (item instanceof Output output && output.name().equals(name)) {
                candidates.add(0, new Candidate(toDocumentExpression(output), false));
            }
        }
        return candidates.stream().distinct().toList();
    }

    /** Before edition 3 the last named item wins, and a later {@code *} replaces only NULL. */
    private static Candidate mergeLegacyItems(String name, List<Item> items) {
        List<Candidate> candidates = listCandidates(name, items);
        Candidate last = candidates.get(0);
        if (!last.isOptional() || candidates.size() == 1) {
            return last;
        }
        Candidate named = candidates.get(1);
        return name.startsWith("_")
                ? named
                : new Candidate(new Expr.Call(Operator.IFNULL, named.value(), last.value()), false);
    }

    private static Expr toDocumentExpression(Output output) {
        Conditions.checkScalar(output.value());
        return Sources.renumberSources(output.value(), List.of());
    }
}
