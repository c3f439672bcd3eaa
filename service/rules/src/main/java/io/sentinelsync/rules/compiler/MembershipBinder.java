package io.sentinelsync.rules.compiler;

import io.sentinelsync.rules.compiler.BoundSelect.Output;
import io.sentinelsync.rules.plan.Expr;
import io.sentinelsync.rules.plan.Expr.Call;
import io.sentinelsync.rules.plan.Expr.Literal;
import io.sentinelsync.rules.plan.Operator;
import io.sentinelsync.rules.value.JsonFunctions;
import java.util.List;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.statement.select.Select;

/**
 * Translates {@code IN} and {@code &&}. Within one group of {@link Sources} they are scalar operators; across groups
 * they become an equality join with a subquery or with the elements of an array.
 */
record MembershipBinder(SelectBinder select, ExpressionBinder expressions) {
    private sealed interface Operand {}

    private record JsonArray(Expr json) implements Operand {}

    /** The values of {@code element} in the rows that satisfy {@code condition}. */
    private record Rows(Expr element, Expr condition) implements Operand {}

    /** Returns the condition without the negation of NOT IN. */
    Expr bindMembership(InExpression in) {
        Expr value = expressions.bindExpression(in.getLeftExpression());
        Expression right = ExpressionBinder.removeParentheses(in.getRightExpression());
        if (right instanceof ParenthesedExpressionList<?> list) {
            return createListTest(value, expressions.bindExpressions(list));

        } else if (right instanceof Function row
                && row.getMultipartName().size() == 1
                && select.query.getToken(row.getName()).getName().matches("row|array")) {
            return createListTest(value, expressions.bindExpressions(row.getParameters()));
        }
        Operand operand = bindOperand(right);
        if (operand instanceof JsonArray array) {
            if (array.json() instanceof Literal literal) {
                return createListTest(
                        value, expandLiteral(literal, in.getRightExpression() instanceof ParenthesedExpressionList));
            }
            var test = new Call(Operator.IN_JSON, value, array.json());
            if (isScalar(test)) {
                warnIfBareName(right);
                return test;
            }
        }
        return createJoin(new Rows(value, Conditions.TRUE), toRows(operand));
    }

    Expr bindOverlap(BinaryExpression overlap) {
        Operand left = bindOperand(ExpressionBinder.removeParentheses(overlap.getLeftExpression()));
        Operand right = bindOperand(ExpressionBinder.removeParentheses(overlap.getRightExpression()));
        if (left instanceof JsonArray leftArray && right instanceof JsonArray rightArray) {
            var test = new Call(Operator.OVERLAP, leftArray.json(), rightArray.json());
            if (isScalar(test)) {
                return test;
            }
        }
        return createJoin(toRows(left), toRows(right));
    }

    /** A misspelled common table expression is a valid reference to a missing field, which matches nothing. */
    private void warnIfBareName(Expression operand) {
        if (select.options.dialect() == QueryDialect.EDITION_3_STREAM
                && operand instanceof Column column
                && column.getTable() == null) {
            SqlToken name = select.query.getToken(column.getColumnName());
            select.options
                    .warnings()
                    .accept(
                            "%s is not a common table expression, so it is read as an array field. Qualify it with its table to confirm."
                                    .formatted(name.image()),
                            name.offset());
        }
    }

    private Operand bindOperand(Expression operand) {
        BoundSelect subquery = null;
        if (operand instanceof Select nested) {
            subquery = select.bindSubquery(nested, select.scope);
        } else if (operand instanceof Column column && column.getTable() == null) {
            subquery = select.bindCommonTable(select.query.getToken(column.getColumnName()));
        }
        if (subquery == null) {
            return new JsonArray(expressions.bindExpression(operand));
        }
        List<Output> outputs = subquery.getOutputs();
        if (outputs.size() != 1) {
            throw select.query.createError(
                    operand, "An operand of IN or && must select one column, found " + outputs.size());
        }
        return new Rows(outputs.get(0).value(), subquery.condition());
    }

    private Rows toRows(Operand operand) {
        if (!(operand instanceof JsonArray array)) {
            return (Rows) operand;
        }
        // Only edition 3 also iterates over an object or a scalar.
        Expr json = select.options.dialect() == QueryDialect.EDITION_3_STREAM
                ? array.json()
                : new Call(Operator.ARRAY_OR_NULL, array.json());
        return new Rows(new Expr.Field(select.sources.addArray(json), "value"), Conditions.TRUE);
    }

    private Expr createListTest(Expr value, List<Expr> candidates) {
        var test = new Call(
                Operator.IN_LIST,
                Stream.concat(Stream.of(value), candidates.stream()).toList());
        if (candidates.isEmpty() || isScalar(test)) {
            return test;
        }
        select.sources.countNodes(value.streamNodes().count() * candidates.size());
        return new Call(
                Operator.OR,
                candidates.stream()
                        .<Expr>map(candidate -> new Call(Operator.EQUAL, value, candidate))
                        .toList());
    }

    private boolean isScalar(Expr test) {
        return select.sources.findGroups(test).size() <= 1;
    }

    /** Returns the elements of a JSON array literal. Any other literal in parentheses is a list of one value. */
    private static List<Expr> expandLiteral(Literal literal, boolean isParenthesized) {
        if (literal.value() instanceof String text
                && JsonFunctions.tryParseJson(text).isArray()) {
            return JsonFunctions.listElements(text).stream()
                    .filter(element -> element.value() != null)
                    .<Expr>map(element -> new Literal(element.value()))
                    .toList();
        }
        if (!isParenthesized) {
            throw new QueryException("The right operand of IN is not a JSON array: " + literal);
        }
        return List.of(literal);
    }

    private static Expr createJoin(Rows left, Rows right) {
        var equality = new Call(Operator.EQUAL, left.element(), right.element());
        return new Call(
                Operator.EXISTS, Conditions.createConjunction(List.of(equality, left.condition(), right.condition())));
    }
}
