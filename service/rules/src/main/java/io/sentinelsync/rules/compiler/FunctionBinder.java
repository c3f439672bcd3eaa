package io.sentinelsync.rules.compiler;

import io.sentinelsync.rules.plan.Expr;
import io.sentinelsync.rules.plan.Expr.Call;
import io.sentinelsync.rules.plan.Expr.Literal;
import io.sentinelsync.rules.plan.Operator;
import io.sentinelsync.rules.value.JsonFunctions;
import java.util.List;
import java.util.Locale;
import net.sf.jsqlparser.expression.CastExpression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.schema.Column;

/** Translates function calls, casts and JSON operators. */
record FunctionBinder(SelectBinder select, ExpressionBinder expressions) {
    static void checkArgumentCount(SqlToken function, List<?> arguments, int minimum, int maximum) {
        if (arguments.size() < minimum || arguments.size() > maximum) {
            String expected = minimum == maximum ? String.valueOf(minimum) : minimum + " to " + maximum;
            throw function.createError(
                    "%s() takes %s arguments, found %d.".formatted(function.image(), expected, arguments.size()));
        }
    }

    /** Returns {@code json ->> path}. A constant path into the request is folded, so the request is parsed once. */
    static Expr createExtraction(Expr json, Expr path, boolean isFixed) {
        if (isFixed
                && json instanceof Expr.Parameter parameter
                && parameter.path().isEmpty()
                && path instanceof Literal literal
                && literal.value() != null) {
            return new Expr.Parameter(parameter.kind(), JsonFunctions.parsePath(literal.value(), true));
        }
        return new Call(isFixed ? Operator.EXTRACT_VALUE : Operator.LEGACY_EXTRACT_VALUE, json, path);
    }

    /** Warns about a constant path that cannot mean what it says. Its value stays the one that PowerSync computes. */
    static void checkPath(QueryOptions options, SqlToken position, Expr path, boolean isFixed) {
        if (path instanceof Literal literal && literal.value() instanceof String text) {
            JsonFunctions.findPathDefect(text, isFixed)
                    .ifPresent(defect -> options.warnings()
                            .accept("In the JSON path %s, %s".formatted(literal, defect), position.offset()));
        }
    }

    Expr bindFunction(Function function) {
        List<SqlToken> nameParts =
                function.getMultipartName().stream().map(select.query::getToken).toList();
        if (nameParts.size() > 2
                || function.getNamedParameters() != null
                || !function.toString().endsWith(formatArguments(function))) {
            throw select.query.createError(function, "This form of function call is not supported");
        }
        SqlToken name = nameParts.get(nameParts.size() - 1);
        if (nameParts.size() == 2) {
            return new ReferenceBinder(select)
                    .bindQualifiedFunction(
                            nameParts.get(0), name, expressions.bindExpressions(function.getParameters()));
        }
        return switch (name.getName()) {
            case "upper", "lower", "length", "hex", "base64", "uuid_blob", "typeof", "json_valid", "json_keys" ->
                bindOperator(function, name, 1, 1);
            case "instr", "ifnull" -> bindOperator(function, name, 2, 2);
            case "substring" -> bindOperator(function, name, 2, 3);
            case "unixepoch", "datetime" -> bindOperator(function, name, 1, 3);
            case "iif" -> new Call(Operator.CASE, bindArguments(function, name, 3, 3));
            case "json_extract" -> applyPath(name, bindArguments(function, name, 2, 2));
            case "json_array_length" ->
                new Call(Operator.JSON_ARRAY_LENGTH, applyPath(name, bindArguments(function, name, 1, 2)));
            case "cast" -> bindCast(function, name);
            default ->
                throw name.createError(
                        "The function %s() is not supported. Sync rules have no aggregate, spatial or nondeterministic functions, and no EXISTS."
                                .formatted(name.image()));
        };
    }

    /** Binds {@code x::type}, and {@code x -> key} and {@code x ->> key}, which {@link SqlNormalizer} writes as casts. */
    Expr bindPostfixOperator(CastExpression cast) {
        String placeholder = cast.getColDataType().toString();
        SqlToken operator = select.query.getPrecedingToken(placeholder);
        SqlToken right = select.query.getToken(placeholder);
        Expr left = expressions.bindExpression(cast.getLeftExpression());
        if (operator.hasImage("::")) {
            return createCast(left, right);
        }
        var key = new Literal(right.isStringLiteral() ? right.removeQuotes() : right.image());
        boolean isFixed = select.options.hasFixedJsonExtract();
        checkPath(select.options, right, key, isFixed);
        return operator.hasImage("->>")
                ? createExtraction(left, key, isFixed)
                : new Call(isFixed ? Operator.EXTRACT_JSON : Operator.LEGACY_EXTRACT_JSON, left, key);
    }

    private Expr bindOperator(Function function, SqlToken name, int minimum, int maximum) {
        Operator operator = Operator.valueOf(name.getName().toUpperCase(Locale.ROOT));
        List<Expr> arguments = bindArguments(function, name, minimum, maximum);
        if (operator == Operator.UNIXEPOCH || operator == Operator.DATETIME) {
            checkTimeArguments(name, arguments);
        }
        return new Call(operator, arguments);
    }

    /** Rejects constant arguments for which the function would always return NULL. */
    private static void checkTimeArguments(SqlToken name, List<Expr> arguments) {
        for (int i = 0; i < arguments.size(); i++) {
            if (arguments.get(i) instanceof Literal literal
                    && literal.value() instanceof String text
                    && (i == 0 ? text.equalsIgnoreCase("now") : !text.matches("unixepoch|subsec|subsecond"))) {
                throw name.createError(
                        "%s() does not support %s. Rules cannot read the current time, and the only modifiers are 'unixepoch' and 'subsec'."
                                .formatted(name.image(), literal));
            }
        }
    }

    private List<Expr> bindArguments(Function function, SqlToken name, int minimum, int maximum) {
        List<Expr> arguments = expressions.bindExpressions(function.getParameters());
        checkArgumentCount(name, arguments, minimum, maximum);
        return arguments;
    }

    private Expr bindCast(Function function, SqlToken name) {
        var arguments = function.getParameters();
        if (arguments == null || arguments.size() != 2 || !(arguments.get(1) instanceof Column type)) {
            throw name.createError("A cast has the form CAST(value AS type).");
        }
        return createCast(expressions.bindExpression(arguments.get(0)), select.query.getToken(type.toString()));
    }

    /** Applies the optional second argument, a path that starts with {@code $}, to the first. */
    private Expr applyPath(SqlToken function, List<Expr> arguments) {
        if (arguments.size() == 1) {
            return arguments.get(0);
        }
        Expr path = arguments.get(1) instanceof Literal literal && literal.value() != null
                ? new Literal(JsonFunctions.checkAbsolutePath(literal.value()))
                : new Call(Operator.ABSOLUTE_PATH, arguments.get(1));
        checkPath(select.options, function, path, select.options.hasFixedJsonExtract());
        return createExtraction(arguments.get(0), path, select.options.hasFixedJsonExtract());
    }

    /** Returns the text of a call that has nothing but positional arguments. */
    private static String formatArguments(Function function) {
        return function.getName() + "(" + (function.getParameters() == null ? "" : function.getParameters()) + ")";
    }

    private static Expr createCast(Expr value, SqlToken type) {
        Operator operator = switch (type.getName()) {
            case "text" -> Operator.CAST_TEXT;
            case "integer" -> Operator.CAST_INTEGER;
            case "real" -> Operator.CAST_REAL;
            case "numeric" -> Operator.CAST_NUMERIC;
            case "blob" -> Operator.CAST_BLOB;
            default ->
                throw type.createError(
                        "A cast to %s is not supported. The types are text, integer, real, numeric and blob."
                                .formatted(type.image()));
        };
        return new Call(operator, value);
    }
}
