package io.sentinelsync.rules.plan;

import static java.util.stream.Collectors.joining;

import io.sentinelsync.rules.value.JsonOutput;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A scalar expression. Equality is structural, and {@code toString} is an unambiguous SQL-like form. */
public sealed interface Expr {
    /** The source of the document's own columns in a {@link Selection}. */
    int DOCUMENT_SOURCE = 0;

    /** Returns this node and all its descendants, in prefix order. */
    default Stream<Expr> streamNodes() {
        Stream.Builder<Expr> nodes = Stream.builder();
        visitNodes(this, nodes);
        return nodes.build();
    }

    default Expr replaceLeaves(UnaryOperator<Expr> replacement) {
        if (this instanceof Call call) {
            return new Call(
                    call.operator(),
                    call.arguments().stream()
                            .map(argument -> argument.replaceLeaves(replacement))
                            .toList());
        }
        return replacement.apply(this);
    }

    private static void visitNodes(Expr node, Consumer<Expr> visitor) {
        visitor.accept(node);
        if (node instanceof Call call) {
            for (Expr argument : call.arguments()) {
                visitNodes(argument, visitor);
            }
        }
    }

    /** A constant SQL value other than a blob. */
    record Literal(@Nullable Object value) implements Expr {
        @Override
        public String toString() {
            return value instanceof String text ? "'" + text.replace("'", "''") + "'" : JsonOutput.formatValue(value);
        }
    }

    /** A field of a document, or the {@code key} or {@code value} of a {@code json_each} row. */
    record Field(int source, String name) implements Expr {
        @Override
        public String toString() {
            return source == DOCUMENT_SOURCE ? JsonOutput.formatValue(name) : "json_each" + source + "." + name;
        }
    }

    /** The name of the collection that contains the document. */
    record CollectionName(int source) implements Expr {
        @Override
        public String toString() {
            return "table_name()";
        }
    }

    /** The JSON objects of a request. Only {@code AUTH} is authenticated. */
    enum ParameterKind {
        AUTH,
        CONNECTION,
        SUBSCRIPTION
    }

    /** The SQL value at {@code path} in a request object. The empty path yields the object's JSON text. */
    record Parameter(ParameterKind kind, List<String> path) implements Expr {
        @Override
        public String toString() {
            return kind.name().toLowerCase(Locale.ROOT) + ".parameter"
                    + formatList(path.stream().map(Literal::new).toList(), ", ");
        }
    }

    /** An operator or function applied to at least one argument. */
    record Call(Operator operator, List<Expr> arguments) implements Expr {
        public Call(Operator operator, Expr... arguments) {
            this(operator, List.of(arguments));
        }

        @Override
        public String toString() {
            if (operator == Operator.IN_LIST) {
                return "(" + arguments.get(0) + " IN ROW" + formatList(arguments.subList(1, arguments.size()), ", ")
                        + ")";
            }
            String symbol = operator.getInfixSymbol();
            return symbol == null
                    ? operator.name().toLowerCase(Locale.ROOT) + formatList(arguments, ", ")
                    : formatList(arguments, " " + symbol + " ");
        }
    }

    private static String formatList(List<? extends Expr> expressions, String separator) {
        return expressions.stream().map(Expr::toString).collect(joining(separator, "(", ")"));
    }
}
