package io.sentinelsync.rules.compiler;

import io.sentinelsync.core.CollectionNames;
import io.sentinelsync.rules.compiler.BoundSelect.Item;
import io.sentinelsync.rules.compiler.BoundSelect.Output;
import io.sentinelsync.rules.compiler.Scope.Relation;
import io.sentinelsync.rules.compiler.Scope.SourceRelation;
import io.sentinelsync.rules.compiler.Scope.SubqueryRelation;
import io.sentinelsync.rules.plan.CollectionPattern;
import io.sentinelsync.rules.plan.Expr;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import net.sf.jsqlparser.expression.Alias;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.JdbcParameter;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.schema.Table;
import net.sf.jsqlparser.statement.select.AllColumns;
import net.sf.jsqlparser.statement.select.AllTableColumns;
import net.sf.jsqlparser.statement.select.FromItem;
import net.sf.jsqlparser.statement.select.Join;
import net.sf.jsqlparser.statement.select.ParenthesedSelect;
import net.sf.jsqlparser.statement.select.PlainSelect;
import net.sf.jsqlparser.statement.select.Select;
import net.sf.jsqlparser.statement.select.SelectItem;
import net.sf.jsqlparser.statement.select.TableFunction;
import org.jspecify.annotations.Nullable;

/** Resolves the FROM clause and the select list of one SELECT. Subqueries are flattened into joins. */
final class SelectBinder {
    final ParsedQuery query;
    final QueryOptions options;
    final Sources sources;
    final Scope scope;
    private final List<Expr> conditions = new ArrayList<>();
    private final Map<Integer, SqlToken> aliases = new HashMap<>();

    private SelectBinder(ParsedQuery query, QueryOptions options, Sources sources, @Nullable Scope parentScope) {
        this.query = query;
        this.options = options;
        this.sources = sources;
        scope = new Scope(parentScope);
    }

    /** Binds {@code query} and adds its tables to {@code sources}. */
    static BoundSelect bindQuery(ParsedQuery query, QueryOptions options, Sources sources) {
        return new SelectBinder(query, options, sources, null).bindSelect(query.select());
    }

    BoundSelect bindSubquery(Select subquery, @Nullable Scope parentScope) {
        if (subquery instanceof ParenthesedSelect parenthesized) {
            return bindSubquery(parenthesized.getSelect(), parentScope);
        }
        if (!options.dialect().isStream() || !(subquery instanceof PlainSelect select)) {
            throw query.createError(subquery, "Subqueries are supported in streams only");
        }
        return new SelectBinder(query, options, sources, parentScope).bindSelect(select);
    }

    /** Binds a new instance of the common table expression {@code name}, or returns null if there is none. */
    @Nullable
    BoundSelect bindCommonTable(SqlToken name) {
        ParsedQuery commonTable = options.commonTables().get(name.getName().toLowerCase(Locale.ROOT));
        if (commonTable == null || commonTable.equals(query)) {
            return null;
        }
        // Its warnings were reported, and its references checked, where it is defined.
        var isolatedOptions = new QueryOptions(
                options.dialect(),
                options.qualifiers(),
                options.hasFixedJsonExtract(),
                Map.of(),
                (message, offset) -> {});
        if (options.commonTables().containsValue(query)) {
            throw name.createError(
                    "A common table expression cannot reference another one: %s. Repeat its query as a subquery."
                            .formatted(name.image()));
        }
        return bindQuery(commonTable, isolatedOptions, sources);
    }

    private BoundSelect bindSelect(PlainSelect select) {
        var expressions = new ExpressionBinder(this);
        if (select.getFromItem() != null) {
            bindFromItem(select.getFromItem(), expressions);
        }
        for (Join join : select.getJoins() == null ? List.<Join>of() : select.getJoins()) {
            if (!options.dialect().isStream()) {
                throw query.createError(join, "Joins are supported in streams only");
            }
            bindFromItem(join.getFromItem(), expressions);
            join.getOnExpressions().forEach(condition -> conditions.add(expressions.bindExpression(condition)));
        }
        if (select.getWhere() != null) {
            conditions.add(expressions.bindExpression(select.getWhere()));
        }
        List<Item> items = new ArrayList<>();
        select.getSelectItems().forEach(item -> items.addAll(bindItem(item, expressions)));
        return new BoundSelect(items, Conditions.createConjunction(conditions), aliases);
    }

    private List<? extends Item> bindItem(SelectItem<?> item, ExpressionBinder expressions) {
        Expression expression = item.getExpression();
        SqlToken alias = getAliasToken(item.getAlias());
        if (expression instanceof JdbcParameter) {
            return List.of();
        }
        if (expression instanceof AllColumns && alias == null) {
            Relation relation = expression instanceof AllTableColumns qualified
                    ? scope.getRelation(query.getToken(qualified.getTable().getFullyQualifiedName()))
                    : scope.getDefaultRelation(new SqlToken("*", 0));
            return relation instanceof SourceRelation table
                    ? List.of(new BoundSelect.Star(table.source()))
                    : ((SubqueryRelation) relation).outputs();
        }
        Expr value = expressions.bindExpression(expression);
        if (alias == null) {
            return List.of(new Output(
                    ExpressionBinder.removeParentheses(expression) instanceof Column column
                            ? query.getToken(column.getColumnName()).getName()
                            : "",
                    value));
        }
        if (alias.isCaseFolded()) {
            options.warnings()
                    .accept(
                            "The unquoted alias %s becomes %s. Write it in double quotes to keep its case."
                                    .formatted(alias.image(), alias.getName()),
                            alias.offset());
        }
        return List.of(new Output(alias.getName(), value));
    }

    private void bindFromItem(FromItem item, ExpressionBinder expressions) {
        if (item instanceof ParenthesedSelect subquery && subquery.getAlias() != null) {
            addSubquery(
                    query.getToken(subquery.getAlias().getName()),
                    renameColumns(bindSubquery(subquery, null), subquery.getAlias()));
            return;
        }
        SqlToken alias = getAliasToken(item.getAlias());
        if (item instanceof Table table && table.getNameParts().size() <= 2) {
            bindTable(table, alias);

        } else if (item instanceof TableFunction tableFunction) {
            Function function = tableFunction.getFunction();
            SqlToken name = query.getToken(function.getName());
            List<Expr> arguments = expressions.bindExpressions(function.getParameters());
            if (!name.getName().equals("json_each") || arguments.size() != 1) {
                throw query.createError(function, "The only table-valued function is json_each with one argument");
            }
            scope.addRelation(alias == null ? name : alias, new SourceRelation(sources.addArray(arguments.get(0))));
        } else {
            throw query.createError(item, "FROM supports a collection, json_each, or a subquery with an alias");
        }
    }

    private void bindTable(Table table, @Nullable SqlToken alias) {
        SqlToken name = query.getToken(table.getName());
        String otherDatabase = null;
        if (table.getSchemaName() != null) {
            SqlToken qualifier = query.getToken(table.getSchemaName());
            otherDatabase = options.qualifiers().resolveQualifier(parsePattern(qualifier), qualifier);
        } else {
            BoundSelect commonTable = bindCommonTable(name);
            if (commonTable != null) {
                addSubquery(alias == null ? name : alias, commonTable);
                return;
            }
        }
        CollectionPattern pattern = parsePattern(name);
        int source = sources.addCollection(
                new CollectionPattern(CollectionNames.createName(otherDatabase, pattern.name()), pattern.isPrefix()));
        scope.addRelation(alias == null ? name : alias, new SourceRelation(source));
        if (alias != null) {
            aliases.put(source, alias);
        }
    }

    /** Applies the optional column list of {@code AS name(a, b)}. */
    private BoundSelect renameColumns(BoundSelect subquery, Alias alias) {
        List<Alias.AliasColumn> columns = alias.getAliasColumns();
        if (columns == null) {
            return subquery;
        }
        List<Output> outputs = subquery.getOutputs();
        if (columns.size() != outputs.size() || columns.stream().anyMatch(column -> column.colDataType != null)) {
            throw query.createError(alias, "The alias must list exactly %d column names".formatted(outputs.size()));
        }
        List<Item> items = new ArrayList<>();
        for (int i = 0; i < columns.size(); i++) {
            items.add(new Output(
                    query.getToken(columns.get(i).name).getName(),
                    outputs.get(i).value()));
        }
        return new BoundSelect(items, subquery.condition(), subquery.aliases());
    }

    private void addSubquery(SqlToken name, BoundSelect subquery) {
        scope.addRelation(name, new SubqueryRelation(subquery.getOutputs()));
        conditions.add(subquery.condition());
        aliases.putAll(subquery.aliases());
    }

    private @Nullable SqlToken getAliasToken(@Nullable Alias alias) {
        if (alias != null && alias.getAliasColumns() != null) {
            throw query.createError(alias, "Only the alias of a subquery can have a column list");
        }
        return alias == null ? null : query.getToken(alias.getName());
    }

    private static CollectionPattern parsePattern(SqlToken token) {
        String name = token.getExactName();
        boolean isPrefix = name.endsWith("%");
        return new CollectionPattern(isPrefix ? name.substring(0, name.length() - 1) : name, isPrefix);
    }
}
