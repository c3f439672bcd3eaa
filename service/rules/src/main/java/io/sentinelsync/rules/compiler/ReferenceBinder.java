package io.sentinelsync.rules.compiler;

import io.sentinelsync.core.CollectionNames;
import io.sentinelsync.rules.compiler.BoundSelect.Output;
import io.sentinelsync.rules.compiler.Scope.Relation;
import io.sentinelsync.rules.compiler.Scope.SourceRelation;
import io.sentinelsync.rules.compiler.Scope.SubqueryRelation;
import io.sentinelsync.rules.plan.Expr;
import io.sentinelsync.rules.plan.Expr.Parameter;
import io.sentinelsync.rules.plan.Expr.ParameterKind;
import io.sentinelsync.rules.plan.Operator;
import java.util.List;
import java.util.Set;
import net.sf.jsqlparser.schema.Column;

/** Resolves references to inputs: columns, request parameters, bucket parameters and collection metadata. */
record ReferenceBinder(SelectBinder select) {
    private static final Expr USER_ID = new Parameter(ParameterKind.AUTH, List.of("sub"));
    private static final Set<String> REQUEST_QUALIFIERS = Set.of("auth", "connection", "subscription", "request");

    Expr bindColumn(Column column) {
        SqlToken name = select.query.getToken(column.getColumnName());
        if (column.getTable() == null) {
            return bindRelationColumn(select.scope.getDefaultRelation(name), name);
        }
        SqlToken table = select.query.getToken(column.getTable().getFullyQualifiedName());
        QueryDialect dialect = select.options.dialect();
        if (dialect == QueryDialect.LEGACY_DATA && table.getName().equals("bucket")) {
            return new Expr.Field(Sources.BUCKET, name.getName());
        }
        if (dialect == QueryDialect.LEGACY_PARAMETERS && table.getName().equals("token_parameters")) {
            return name.getName().equals("user_id")
                    ? USER_ID
                    : new Parameter(ParameterKind.AUTH, List.of("parameters", name.getExactName()));
        }
        if (dialect == QueryDialect.LEGACY_PARAMETERS && table.getName().equals("user_parameters")) {
            return new Parameter(ParameterKind.CONNECTION, List.of(name.getExactName()));
        }
        return bindRelationColumn(select.scope.getRelation(table), name);
    }

    /** Binds {@code qualifier.name(arguments)}. */
    Expr bindQualifiedFunction(SqlToken qualifier, SqlToken name, List<Expr> arguments) {
        int argumentCount = name.getName().equals("parameter") ? 1 : 0;
        FunctionBinder.checkArgumentCount(name, arguments, argumentCount, argumentCount);
        if (!REQUEST_QUALIFIERS.contains(qualifier.getName())) {
            return bindMetadataFunction(qualifier, name);
        }
        String function = qualifier.getName() + "." + name.getName();
        QueryDialect dialect = select.options.dialect();
        if (dialect == QueryDialect.LEGACY_DATA
                || dialect.isStream() == qualifier.getName().equals("request")) {
            throw name.createError(
                    function + "() is not available here. Streams use auth, connection and subscription; "
                            + "parameter queries use request; data queries use bucket parameters.");
        }
        ParameterKind kind = switch (qualifier.getName()) {
            case "auth" -> ParameterKind.AUTH;
            case "subscription" -> ParameterKind.SUBSCRIPTION;
            default -> ParameterKind.CONNECTION;
        };
        if (function.equals("auth.user_id") || function.equals("request.user_id")) {
            return USER_ID;
        } else if (function.equals("request.jwt")) {
            return new Parameter(ParameterKind.AUTH, List.of());
        } else if (name.getName().equals("parameters")) {
            return new Parameter(kind, List.of());
        } else if (name.getName().equals("parameter")) {
            FunctionBinder.checkPath(select.options, name, arguments.get(0), true);
            return FunctionBinder.createExtraction(new Parameter(kind, List.of()), arguments.get(0), true);
        }
        throw name.createError("The function %s() does not exist.".formatted(function));
    }

    private Expr bindMetadataFunction(SqlToken table, SqlToken name) {
        if (!(select.scope.getRelation(table) instanceof SourceRelation relation)
                || !select.sources.isCollection(relation.source())) {
            throw name.createError(
                    "%s() needs a collection, but %s is not one.".formatted(name.image(), table.image()));
        }
        return switch (name.getName()) {
            case "schema" ->
                new Expr.Literal(CollectionNames.getDatabase(
                        select.sources.getCollection(relation.source()).name(),
                        select.options.qualifiers().getSourceDatabase()));
            case "table_name" -> new Expr.CollectionName(relation.source());
            case "table_suffix" -> createSuffix(relation.source());
            default ->
                throw name.createError("The function %s.%s() does not exist.".formatted(table.image(), name.image()));
        };
    }

    private Expr bindRelationColumn(Relation relation, SqlToken name) {
        if (relation instanceof SubqueryRelation subquery) {
            List<Output> matches = subquery.outputs().stream()
                    .filter(output -> output.name().equals(name.getName()))
                    .toList();
            if (matches.size() != 1) {
                throw name.createError("The subquery has %d columns named %s.".formatted(matches.size(), name.image()));
            }
            select.sources.countNodes(matches.get(0).value().streamNodes().count());
            return matches.get(0).value();
        }
        int source = ((SourceRelation) relation).source();
        if (!select.sources.isCollection(source)) {
            if (!name.getName().equals("key") && !name.getName().equals("value")) {
                throw name.createError("json_each has the columns key and value, but not %s.".formatted(name.image()));
            }
            return new Expr.Field(source, name.getName());
        }
        boolean isSuffix = name.getName().equals("_table_suffix")
                && select.options.dialect() != QueryDialect.EDITION_3_STREAM
                && select.sources.getCollection(source).isPrefix();
        return isSuffix ? createSuffix(source) : new Expr.Field(source, name.getExactName());
    }

    private Expr createSuffix(int source) {
        long start =
                select.sources.getCollection(source).getLocalPattern().name().length() + 1L;
        return new Expr.Call(Operator.SUBSTRING, new Expr.CollectionName(source), new Expr.Literal(start));
    }
}
