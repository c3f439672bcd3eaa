package io.sentinelsync.rules.runtime;

import com.google.common.collect.Lists;
import io.sentinelsync.rules.plan.Expr;
import io.sentinelsync.rules.plan.Plan.Grant;
import io.sentinelsync.rules.plan.Resolver;
import io.sentinelsync.rules.plan.Resolver.LookupStep;
import io.sentinelsync.rules.plan.Resolver.RequestStep;
import io.sentinelsync.rules.value.EvaluationException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the join of one {@link Resolver}. An assignment lists the value of each variable. Immutable. */
final class GrantEvaluator {
    /** Distinct from every encoded value, because JSON text is never empty. */
    private static final String UNASSIGNED = "";

    /** {@code liveVariables} are those that a later step or the bucket name reads. */
    private record CompiledStep(
            Resolver.Step step, @Nullable SelectionEvaluator<RequestParameters> selection, BitSet liveVariables) {}

    private final String ruleName;
    private final Grant grant;
    private final List<CompiledStep> steps = new ArrayList<>();

    GrantEvaluator(String ruleName, Grant grant) {
        this.ruleName = ruleName;
        this.grant = grant;
        var compiler = new ExpressionCompiler<RequestParameters>(
                leaf -> (parameters, elements) -> parameters.getValue((Expr.Parameter) leaf));
        var liveVariables = new BitSet();
        grant.resolver().bucketVariables().forEach(liveVariables::set);
        for (int i = grant.resolver().steps().size() - 1; i >= 0; i--) {
            Resolver.Step step = grant.resolver().steps().get(i);
            var selection = step instanceof RequestStep request
                    ? new SelectionEvaluator<>(request.selection(), compiler)
                    : null;
            steps.add(0, new CompiledStep(step, selection, (BitSet) liveVariables.clone()));
            step.outputVariables().forEach(liveVariables::set);
            if (step instanceof LookupStep lookup) {
                lookup.keyVariables().forEach(liveVariables::set);
            }
        }
    }

    int getPriority() {
        return grant.priority();
    }

    List<String> resolveBucketNames(RequestParameters parameters, LookupSession session) {
        Collection<List<String>> assignments =
                List.of(Collections.nCopies(grant.resolver().variableCount(), UNASSIGNED));
        for (int i = 0; i < steps.size() && !assignments.isEmpty(); i++) {
            assignments = joinStep(steps.get(i), assignments, parameters, session);
        }
        List<String> names = new ArrayList<>(assignments.size());
        for (List<String> assignment : assignments) {
            names.add(formatName(grant.prefix(), grant.resolver().bucketVariables(), assignment, session));
        }
        return names;
    }

    private Collection<List<String>> joinStep(
            CompiledStep compiled,
            Collection<List<String>> assignments,
            RequestParameters parameters,
            LookupSession session) {
        List<List<String>> tuples = compiled.selection() == null
                ? List.of()
                : compiled.selection().selectTuples(parameters, parameters.valueCounter());
        for (List<String> tuple : tuples) {
            // A function can decode a marker from a parameter that is JSON text, which RequestParameters does not
            // examine.
            if (tuple.stream().anyMatch(ParameterEncoding::hasMarker)) {
                throw new EvaluationException("a value that is derived from a parameter has an unpaired surrogate");
            }
        }
        List<List<String>> joined = new ArrayList<>();
        for (List<String> assignment : assignments) {
            if (compiled.step() instanceof LookupStep lookup) {
                tuples = session.readRows(
                        formatName(lookup.prefix(), lookup.keyVariables(), assignment, session), ruleName);
            }
            session.countJoinedRows(tuples.size(), ruleName);
            for (List<String> tuple : tuples) {
                extendAssignment(compiled, assignment, tuple, joined);
            }
        }
        return joined.size() < 2 ? joined : new HashSet<>(joined);
    }

    private static void extendAssignment(
            CompiledStep compiled, List<String> assignment, List<String> tuple, List<List<String>> joined) {
        String[] values = assignment.toArray(new String[0]);
        for (int i = 0; i < tuple.size(); i++) {
            int variable = compiled.step().outputVariables().get(i);
            if (!values[variable].equals(UNASSIGNED) && !values[variable].equals(tuple.get(i))) {
                return;
            }
            values[variable] = tuple.get(i);
        }
        // Clearing dead variables merges assignments that differ only in them.
        for (int variable = 0; variable < values.length; variable++) {
            if (!compiled.liveVariables().get(variable)) {
                values[variable] = UNASSIGNED;
            }
        }
        joined.add(Arrays.asList(values));
    }

    private String formatName(String prefix, List<Integer> variables, List<String> assignment, LookupSession session) {
        String name = ParameterEncoding.formatBucketName(prefix, Lists.transform(variables, assignment::get));
        session.countValue(name.length(), ruleName);
        return name;
    }
}
