package io.sentinelsync.rules.compiler;

import com.google.common.collect.Lists;
import io.sentinelsync.rules.plan.Expr;
import io.sentinelsync.rules.plan.Expr.Call;
import io.sentinelsync.rules.plan.Operator;
import io.sentinelsync.rules.value.SqlValues;
import java.util.ArrayList;
import java.util.List;

/** Converts conditions to disjunctive normal form. AND, OR and NOT never yield NULL, so Boolean algebra applies. */
final class Conditions {
    static final Expr TRUE = new Expr.Literal(SqlValues.TRUE);
    private static final int MAX_BRANCH_COUNT = 128;

    private Conditions() {}

    static Expr createConjunction(List<Expr> conditions) {
        return conditions.isEmpty() ? TRUE : new Call(Operator.AND, List.copyOf(conditions));
    }

    private static boolean containsJoin(Expr expression) {
        return expression
                .streamNodes()
                .anyMatch(node -> node instanceof Call call && call.operator() == Operator.EXISTS);
    }

    /** Returns alternatives, each a list of terms that must all hold. A disjunction over one source stays one term. */
    static List<List<Expr>> splitBranches(Expr condition) {
        return splitBranches(condition, false);
    }

    private static List<List<Expr>> splitBranches(Expr condition, boolean isNegated) {
        if (condition.equals(TRUE) && !isNegated) {
            return List.of(List.of());
        }

        if (condition instanceof Call call) {
            Operator operator = call.operator();
            List<Integer> sources = Sources.streamSources(call).distinct().toList();
            boolean mustSplit = containsJoin(call) || sources.size() > 1 || sources.contains(Sources.BUCKET);
            if (operator == (isNegated ? Operator.OR : Operator.AND)) {
                return splitConjunction(call.arguments(), isNegated);
            } else if (mustSplit && operator == (isNegated ? Operator.AND : Operator.OR)) {
                return splitDisjunction(call.arguments(), isNegated);
            } else if (mustSplit && operator == Operator.NOT) {
                return splitBranches(call.arguments().get(0), !isNegated);
            } else if (operator == Operator.EXISTS && !isNegated) {
                return splitBranches(call.arguments().get(0), false);
            }
        }
        checkScalar(condition);
        return List.of(List.of(isNegated ? new Call(Operator.NOT, condition) : condition));
    }

    /** Rejects a join in an expression that must yield a single value. */
    static void checkScalar(Expr expression) {
        if (containsJoin(expression)) {
            throw new QueryException(
                    "IN or && with a subquery, or between a row and parameters, is supported only as a "
                            + "condition under AND and OR. NOT IN and use as a value are not supported.");
        }
    }

    private static List<List<Expr>> splitConjunction(List<Expr> operands, boolean isNegated) {
        List<List<List<Expr>>> factors = new ArrayList<>();
        int branchCount = 1;
        for (Expr operand : operands) {
            List<List<Expr>> branches = splitBranches(operand, isNegated);
            branchCount *= branches.size();
            checkBranchCount(branchCount);
            factors.add(branches);
        }
        return Lists.cartesianProduct(factors).stream()
                .map(combination -> combination.stream().flatMap(List::stream).toList())
                .toList();
    }

    private static List<List<Expr>> splitDisjunction(List<Expr> operands, boolean isNegated) {
        List<List<Expr>> branches = new ArrayList<>();
        for (Expr operand : operands) {
            branches.addAll(splitBranches(operand, isNegated));
            checkBranchCount(branches.size());
        }
        return branches;
    }

    private static void checkBranchCount(int branchCount) {
        if (branchCount > MAX_BRANCH_COUNT) {
            throw new QueryException("The OR conditions of the query expand past the limit of %d alternatives."
                    .formatted(MAX_BRANCH_COUNT));
        }
    }
}
