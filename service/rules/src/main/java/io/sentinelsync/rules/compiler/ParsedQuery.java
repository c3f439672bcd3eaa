package io.sentinelsync.rules.compiler;

import io.sentinelsync.core.Texts;
import io.sentinelsync.rules.compiler.SqlNormalizer.NormalizedSql;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.sf.jsqlparser.parser.CCJSqlParserUtil;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.parser.TokenMgrException;
import net.sf.jsqlparser.statement.Statements;
import net.sf.jsqlparser.statement.select.PlainSelect;

/** The syntax tree of a query, in which every name is a placeholder of {@link SqlNormalizer}. */
record ParsedQuery(PlainSelect select, List<SqlToken> tokens, List<Integer> distinctOnOffsets) {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\b_(\\d{1,6})\\b");

    static ParsedQuery parseSql(String sql) {
        NormalizedSql normalized = SqlNormalizer.normalizeSql(sql);
        List<SqlToken> tokens = normalized.origins();
        Statements statements;
        try {
            statements = CCJSqlParserUtil.newParser(normalized.text())
                    .withAllowComplexParsing(true)
                    .Statements();
        } catch (ParseException e) {
            int index = e.currentToken == null || e.currentToken.next == null ? 0 : e.currentToken.next.beginLine - 1;
            SqlToken token = tokens.get(Math.min(index, tokens.size() - 1));
            throw token.createError("SQL syntax error at or after '%s'.".formatted(token.image()));
        } catch (TokenMgrException e) {
            throw new QueryException("SQL syntax error: a string literal is malformed.");
        }
        if (statements.size() != 1 || !(statements.get(0) instanceof PlainSelect select)) {
            throw new QueryException("A query must be a single SELECT statement.");
        }
        return new ParsedQuery(select, tokens, normalized.distinctOnOffsets());
    }

    SqlToken getToken(String placeholder) {
        return tokens.get(parseIndex(placeholder));
    }

    SqlToken getPrecedingToken(String placeholder) {
        return tokens.get(parseIndex(placeholder) - 1);
    }

    /** Returns an error that quotes {@code node} with its original names, located at the first of them. */
    QueryException createError(Object node, String message) {
        Matcher names = PLACEHOLDER.matcher(node.toString());
        int offset = names.find() && isPlaceholder(names.group())
                ? getToken(names.group()).offset()
                : 0;
        String sql = names.replaceAll(name -> Matcher.quoteReplacement(
                isPlaceholder(name.group()) ? getToken(name.group()).image() : name.group()));
        return new QueryException(offset, message + ": " + Texts.truncateText(sql, 120));
    }

    private boolean isPlaceholder(String text) {
        return PLACEHOLDER.matcher(text).matches() && Integer.parseInt(text.substring(1)) < tokens.size();
    }

    private int parseIndex(String placeholder) {
        if (!isPlaceholder(String.valueOf(placeholder))) {
            throw createError(String.valueOf(placeholder), "SQL syntax error: expected a simple name");
        }
        return Integer.parseInt(placeholder.substring(1));
    }
}
