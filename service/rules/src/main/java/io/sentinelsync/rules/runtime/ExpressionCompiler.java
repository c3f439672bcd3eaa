package io.sentinelsync.rules.runtime;

import io.sentinelsync.rules.plan.Expr;
import io.sentinelsync.rules.plan.Operator;
import io.sentinelsync.rules.value.JsonFunctions.Element;
import io.sentinelsync.rules.value.SqlValues;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns expressions into closures.
 *
 * @param <I> the input of evaluation: a document or the parameters of a request
 */
final class ExpressionCompiler<I> {
    static final Element[] NO_ELEMENTS = {};

    /** A compiled expression. {@code elements} holds the current element of each array of the selection. */
    @FunctionalInterface
    interface Evaluator<I> {
        @Nullable
        Object evaluate(I input, Element[] elements);
    }

    private final Function<Expr, Evaluator<I>> inputCompiler;

    /** {@code inputCompiler} compiles the leaves that read the input. */
    ExpressionCompiler(Function<Expr, Evaluator<I>> inputCompiler) {
        this.inputCompiler = inputCompiler;
    }

    List<Evaluator<I>> compileExpressions(List<Expr> expressions) {
        return expressions.stream().map(this::compileExpression).toList();
    }

    Evaluator<I> compileExpression(Expr expression) {
        if (expression instanceof Expr.Literal literal) {
            Object value = literal.value();
            return (input, elements) -> value;
        }
        if (expression instanceof Expr.Field field && field.source() != Expr.DOCUMENT_SOURCE) {
            int index = field.source() - 1;
            return field.name().equals("key")
                    ? (input, elements) -> elements[index].key()
                    : (input, elements) -> elements[index].value();
        }
        if (!(expression instanceof Expr.Call call)) {
            return inputCompiler.apply(expression);
        }
        Operator operator = call.operator();
        List<Evaluator<I>> arguments = compileExpressions(call.arguments());
        return switch (operator) {
            case AND, OR -> compileConnective(arguments, operator == Operator.OR);
            case IN_LIST -> compileMembership(arguments);
            case CASE -> compileCase(arguments);
            default ->
                operator.isComparison()
                        ? compileComparison(operator, arguments.get(0), arguments.get(1))
                        : compileFunction(operator, arguments);
        };
    }

    private Evaluator<I> compileConnective(List<Evaluator<I>> operands, boolean shortCircuitValue) {
        return (input, elements) -> {
            for (Evaluator<I> operand : operands) {
                if (SqlValues.isTrue(operand.evaluate(input, elements)) == shortCircuitValue) {
                    return SqlValues.fromBoolean(shortCircuitValue);
                }
            }
            return SqlValues.fromBoolean(!shortCircuitValue);
        };
    }

    private Evaluator<I> compileCase(List<Evaluator<I>> arguments) {
        int defaultIndex = arguments.size() - 1;
        return (input, elements) -> {
            for (int i = 0; i < defaultIndex; i += 2) {
                if (SqlValues.isTrue(arguments.get(i).evaluate(input, elements))) {
                    return arguments.get(i + 1).evaluate(input, elements);
                }
            }
            return arguments.get(defaultIndex).evaluate(input, elements);
        };
    }

    private Evaluator<I> compileMembership(List<Evaluator<I>> arguments) {
        return (input, elements) -> {
            Object value = arguments.get(0).evaluate(input, elements);
            if (value == null) {
                return null;
            }
            boolean hasNull = false;
            for (int i = 1; i < arguments.size(); i++) {
                Object candidate = arguments.get(i).evaluate(input, elements);
                if (candidate == null) {
                    hasNull = true;
                } else if (SqlValues.compare(value, candidate) == 0) {
                    return SqlValues.TRUE;
                }
            }
            return hasNull ? null : SqlValues.FALSE;
        };
    }

    private Evaluator<I> compileComparison(Operator operator, Evaluator<I> left, Evaluator<I> right) {
        return (input, elements) -> {
            Object leftValue = left.evaluate(input, elements);
            Object rightValue = right.evaluate(input, elements);
            return leftValue == null || rightValue == null
                    ? null
                    : SqlValues.fromBoolean(operator.acceptsOrder(SqlValues.compare(leftValue, rightValue)));
        };
    }

    private Evaluator<I> compileFunction(Operator operator, List<Evaluator<I>> arguments) {
        boolean propagatesNull = operator.propagatesNull();
        return (input, elements) -> {
            var values = new Object[arguments.size()];
            for (int i = 0; i < values.length; i++) {
                values[i] = arguments.get(i).evaluate(input, elements);
                if (propagatesNull && values[i] == null) {
                    return null;
                }
            }
            return operator.computeResult(values);
        };
    }
}
