package io.sentinelsync.rules.plan;

import java.util.List;
import java.util.stream.Stream;

/**
 * Computes tuples of parameter values from one document or one request: for each combination of the elements of {@code
 * arrays} that passes all {@code filters}, the values of {@code outputs}. A tuple with a NULL or a blob is dropped.
 *
 * @param arrays arguments of {@code json_each}; the element of the array at index i is the source i + 1
 */
public record Selection(List<Expr> arrays, List<Expr> filters, List<Expr> outputs) {
    public Stream<Expr> streamNodes() {
        return Stream.of(arrays, filters, outputs).flatMap(List::stream).flatMap(Expr::streamNodes);
    }

    /** Returns the filters that read an array element if {@code readsElement}, otherwise the remaining filters. */
    public List<Expr> getFilters(boolean readsElement) {
        return filters.stream()
                .filter(filter -> readsElement
                        == filter.streamNodes()
                                .anyMatch(node ->
                                        node instanceof Expr.Field field && field.source() != Expr.DOCUMENT_SOURCE))
                .toList();
    }
}
