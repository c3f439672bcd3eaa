package io.sentinelsync.rules.plan;

import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Computes the bucket parameters of a request as a join over numbered variables. Each step extends every assignment of
 * the variables with its own tuples; an output for a variable that is already assigned must equal it.
 *
 * @param bucketVariables the variables whose values are the bucket's parameters
 */
public record Resolver(List<Step> steps, List<Integer> bucketVariables, int variableCount) {
    Resolver renameLookups(UnaryOperator<String> rename) {
        return new Resolver(
                steps.stream()
                        .map(step -> step instanceof LookupStep lookup
                                ? new LookupStep(
                                        rename.apply(lookup.prefix()), lookup.keyVariables(), lookup.outputVariables())
                                : step)
                        .toList(),
                bucketVariables,
                variableCount);
    }

    /** A relation in the join. All request steps precede all lookup steps. */
    public sealed interface Step {
        List<Integer> outputVariables();
    }

    /** Yields tuples that are computed from the request. */
    public record RequestStep(Selection selection, List<Integer> outputVariables) implements Step {}

    /** Yields the rows of the lookup bucket whose parameters are the values of {@code keyVariables}. */
    public record LookupStep(String prefix, List<Integer> keyVariables, List<Integer> outputVariables)
            implements Step {}
}
