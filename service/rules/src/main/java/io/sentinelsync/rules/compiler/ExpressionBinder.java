package io.sentinelsync.rules.compiler;

import io.sentinelsync.rules.plan.Expr;
import io.sentinelsync.rules.plan.Expr.Call;
import io.sentinelsync.rules.plan.Expr.Literal;
import io.sentinelsync.rules.plan.Operator;
import io.sentinelsync.rules.value.Numbers;
import io.sentinelsync.rules.value.SqlValues;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.BooleanValue;
import net.sf.jsqlparser.expression.CaseExpression;
import net.sf.jsqlparser.expression.CastExpression;
import net.sf.jsqlparser.expression.DoubleValue;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.NullValue;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.StringValue;
import net.sf.jsqlparser.expression.WhenClause;
import net.sf.jsqlparser.expression.operators.relational.Between;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.IsBooleanExpression;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.schema.Column;
import org.jspecify.annotations.Nullable;

/** Translates the literals and operators of one SELECT to the internal form, and rejects every other syntax node. */
final class ExpressionBinder {
    private static final int MAX_DEPTH = 100;
    private static final Set<String> BITWISE_SYMBOLS = Set.of("&", "|", "<<", ">>");
    private static final Set<String> ADDITIVE_SYMBOLS = Set.of("+", "-", "||");

    private final SelectBinder select;
    private final boolean isEdition3;
    private int depth;

    ExpressionBinder(SelectBinder select) {
        this.select = select;
        isEdition3 = select.options.dialect() == QueryDialect.EDITION_3_STREAM;
    }

    static Expression removeParentheses(Expression expression) {
        return expression instanceof ParenthesedExpressionList<?> list && list.size() == 1
                ? removeParentheses(list.get(0))
                : expression;
    }

    List<Expr> bindExpressions(@Nullable List<? extends Expression> expressions) {
        return expressions == null
                ? List.of()
                : expressions.stream().map(this::bindExpression).toList();
    }

    Expr bindExpression(Expression expression) {
        if (++depth > MAX_DEPTH) {
            throw new QueryException("An expression exceeds the nesting limit of " + MAX_DEPTH + " operators.");
        }
        select.sources.countNodes(1);
        Expr bound = bindNode(removeParentheses(expression));
        depth--;
        return bound;
    }

    private Expr bindNode(Expression node) {
        if (node instanceof Column column) {
            return new ReferenceBinder(select).bindColumn(column);
        } else if (node instanceof Function function) {
            return new FunctionBinder(select, this).bindFunction(function);
        } else if (node instanceof CastExpression cast) {
            return new FunctionBinder(select, this).bindPostfixOperator(cast);
        } else if (node instanceof BinaryExpression binary) {
            return bindBinary(binary);
        } else if (node instanceof InExpression in) {
            checkNotBitwise(in.getLeftExpression());
            return negateIf(in.isNot(), new MembershipBinder(select, this).bindMembership(in));
        } else if (node instanceof NotExpression not) {
            return new Call(Operator.NOT, bindExpression(not.getExpression()));
        } else if (node instanceof IsNullExpression test) {
            return negateIf(
                    test.isNot() || test.isUseNotNull(),
                    new Call(Operator.IS, bindExpression(test.getLeftExpression()), new Literal(null)));
        } else if (node instanceof IsBooleanExpression test) {
            var expected = new Literal(SqlValues.fromBoolean(test.isTrue()));
            return negateIf(test.isNot(), new Call(Operator.IS, bindExpression(test.getLeftExpression()), expected));
        } else if (node instanceof Between between) {
            return negateIf(
                    between.isNot(),
                    new Call(
                            Operator.BETWEEN,
                            bindExpressions(List.of(
                                    between.getLeftExpression(),
                                    between.getBetweenExpressionStart(),
                                    between.getBetweenExpressionEnd()))));
        } else if (node instanceof CaseExpression caseExpression) {
            return bindCase(caseExpression);
        } else if (node instanceof SignedExpression signed) {
            return bindSigned(signed);
        }
        return bindLiteral(node);
    }

    private Expr bindLiteral(Expression node) {
        if (node instanceof StringValue text) {
            return new Literal(text.getValue().replace("''", "'"));
        } else if (node instanceof LongValue || node instanceof DoubleValue) {
            return parseNumber(node.toString());
        } else if (node instanceof BooleanValue bool) {
            return new Literal(SqlValues.fromBoolean(bool.getValue()));
        } else if (node instanceof NullValue) {
            return new Literal(null);
        }
        throw select.query.createError(node, "This expression is not supported here");
    }

    private Expr parseNumber(String text) {
        double real = Double.parseDouble(text);
        if (!Double.isFinite(real)) {
            throw new QueryException("A numeric literal is outside the range of a 64-bit real.");
        }
        Number number = Numbers.toNumeric(text);
        if (isEdition3 || number instanceof Double) {
            return new Literal(number instanceof Long ? number : Double.valueOf(real));
        }
        return new Literal(Numbers.narrowReal(real));
    }

    private Expr bindSigned(SignedExpression signed) {
        Expression operand = signed.getExpression();
        if (signed.getSign() == '+') {
            return bindExpression(operand);
        }
        return operand instanceof LongValue || operand instanceof DoubleValue
                ? parseNumber("-" + operand)
                : new Call(Operator.SUBTRACT, new Literal(0L), bindExpression(operand));
    }

    private Expr bindBinary(BinaryExpression binary) {
        String symbol = binary.getStringExpression().replace("<>", "!=");
        Operator operator = Arrays.stream(Operator.values())
                .filter(candidate -> symbol.equals(candidate.getInfixSymbol()))
                .findFirst()
                .orElseThrow(() -> new QueryException("The operator %s is not supported.".formatted(symbol)));
        if (operator == Operator.AND || operator == Operator.OR) {
            return new Call(operator, bindExpressions(flattenChain(binary)));
        }
        if (operator == Operator.OVERLAP) {
            return new MembershipBinder(select, this).bindOverlap(binary);
        }
        if (ADDITIVE_SYMBOLS.contains(symbol)) {
            checkNotBitwise(binary.getLeftExpression());
        }
        Expr left = bindExpression(binary.getLeftExpression());
        Expr right = bindExpression(binary.getRightExpression());
        // In edition 3, NULL != 1 is true.
        return operator == Operator.NOT_EQUAL && isEdition3
                ? new Call(Operator.NOT, new Call(Operator.EQUAL, left, right))
                : new Call(operator, left, right);
    }

    private Expr bindCase(CaseExpression node) {
        List<Expr> arguments = new ArrayList<>();
        for (WhenClause clause : node.getWhenClauses()) {
            Expr when = bindExpression(clause.getWhenExpression());
            arguments.add(
                    node.getSwitchExpression() == null
                            ? when
                            : new Call(Operator.EQUAL, bindExpression(node.getSwitchExpression()), when));
            arguments.add(bindExpression(clause.getThenExpression()));
        }
        arguments.add(node.getElseExpression() == null ? new Literal(null) : bindExpression(node.getElseExpression()));
        return new Call(Operator.CASE, arguments);
    }

    /** SQL dialects disagree on the precedence of bitwise operators. */
    private static void checkNotBitwise(Expression leftOperand) {
        if (leftOperand instanceof BinaryExpression binary && BITWISE_SYMBOLS.contains(binary.getStringExpression())) {
            throw new QueryException("The precedence of %s before +, -, || or IN is ambiguous. Add parentheses."
                    .formatted(binary.getStringExpression()));
        }
    }

    /** Returns the operands of a left-associative chain of one operator, without recursion. */
    private static List<Expression> flattenChain(BinaryExpression chain) {
        Deque<Expression> operands = new ArrayDeque<>();
        Expression remainder = chain;
        while (remainder instanceof BinaryExpression link && link.getClass() == chain.getClass()) {
            operands.push(link.getRightExpression());
            remainder = link.getLeftExpression();
        }
        operands.push(remainder);
        return List.copyOf(operands);
    }

    private static Expr negateIf(boolean isNegated, Expr condition) {
        return isNegated ? new Call(Operator.NOT, condition) : condition;
    }
}
