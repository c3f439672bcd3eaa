package io.sentinelsync.rules.compiler;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.CCJSqlParserConstants;
import net.sf.jsqlparser.parser.CCJSqlParserUtil;
import net.sf.jsqlparser.parser.Token;
import net.sf.jsqlparser.parser.TokenMgrException;

/**
 * Restricts JSqlParser, which accepts the union of many dialects, to the rules language by rewriting its tokens.
 *
 * <ul>
 *   <li>Every word that is not a keyword of the language becomes a placeholder. So other dialects' keywords are valid
 *       names, and the parser cannot accept a clause that the compiler would ignore.
 *   <li>{@code -> 'key'} becomes the postfix cast {@code ::placeholder}, because the parser would take all of {@code
 *       'key' || x} as the key.
 *   <li>{@code CAST(x AS t)}, {@code ARRAY[a, b]} and {@code substring(x FROM a FOR b)} become ordinary calls.
 *   <li>An empty select list becomes {@code ?}.
 *   <li>{@code ALL}, {@code DISTINCT} and {@code DISTINCT ON (...)} after {@code SELECT} are dropped. Rows are identified
 *       by their IDs and parameters form sets, so duplicates have no effect.
 * </ul>
 *
 * The output has one token per line, and the placeholder {@code _N} stands for the origin of line N + 1.
 */
final class SqlNormalizer {
    private static final int MAX_TOKEN_COUNT = 50_000;
    private static final int MAX_NESTING_DEPTH = 24;
    /** Bounds the depth of the syntax tree, over which the parser recurses. */
    private static final int MAX_OPERATOR_COUNT = 500;

    private static final Set<String> CHAINABLE_OPERATORS =
            splitWords("AND OR NOT IN BETWEEN JOIN :: + - * / % || & | << >> &&");
    private static final Set<String> KEYWORDS = splitWords(
            "SELECT FROM WHERE AS JOIN INNER CROSS ON AND OR NOT IN IS ISNULL NOTNULL NULL TRUE FALSE BETWEEN CASE WHEN THEN ELSE END");
    private static final Set<String> SYMBOLS =
            splitWords("( ) [ ] , . ; :: = != <> < <= > >= + - * / % || & | << >> &&");
    private static final Set<String> UNSUPPORTED_KEYWORDS = splitWords(
            "ALL ONLY DISTINCT HAVING LIMIT OFFSET UNION INTERSECT EXCEPT LIKE ILIKE USING WITH COLLATE LATERAL LEFT RIGHT FULL "
                    + "OUTER NATURAL CURRENT_DATE CURRENT_TIME CURRENT_TIMESTAMP LOCALTIME LOCALTIMESTAMP");
    private static final Pattern WORD = Pattern.compile("[\\p{L}_][\\p{L}\\p{N}_$]*");
    private static final Pattern NUMBER = Pattern.compile("(\\d++\\.?\\d*+|\\.\\d++)([eE][+-]?\\d++)?");

    /** Matches a literal, quoted name or comment, or else in group 1 a kind of whitespace that the lexer does not know. */
    private static final Pattern OTHER_WHITESPACE = Pattern.compile(
            "'[^']*+'|\"[^\"]*+\"|--[^\\r\\n]*+|/\\*.*?(?:\\*/|\\z)|([\\p{IsWhite_Space}\\uFEFF&&[^ \\t\\r\\n]])",
            Pattern.DOTALL);

    /**
     * The input of the parser.
     *
     * @param origins for each line of {@code text}, the token that it was made from
     * @param distinctOnOffsets where the query has {@code DISTINCT ON}
     */
    record NormalizedSql(String text, List<SqlToken> origins, List<Integer> distinctOnOffsets) {}

    private final List<SqlToken> tokens;
    private final StringBuilder text = new StringBuilder();
    private final List<SqlToken> origins = new ArrayList<>();
    private final List<Integer> distinctOnOffsets = new ArrayList<>();
    /** For each open parenthesis, bracket or CASE, the token before it. */
    private final Deque<SqlToken> enclosingTokens = new ArrayDeque<>();

    private int index;
    private int operatorCount;

    private SqlNormalizer(List<SqlToken> tokens) {
        this.tokens = tokens;
    }

    static NormalizedSql normalizeSql(String sql) {
        var normalizer = new SqlNormalizer(readTokens(normalizeWhitespace(sql)));
        if (!normalizer.peekToken(0).hasImage("SELECT")) {
            throw new QueryException("A query must start with SELECT, found '%s'."
                    .formatted(normalizer.peekToken(0).image()));
        }
        for (; normalizer.index < normalizer.tokens.size(); normalizer.index++) {
            normalizer.rewriteToken(normalizer.peekToken(0));
        }
        return new NormalizedSql(normalizer.text.toString(), normalizer.origins, normalizer.distinctOnOffsets);
    }

    /** Replaces non-breaking and other Unicode spaces between tokens, and keeps every offset. */
    private static String normalizeWhitespace(String sql) {
        return OTHER_WHITESPACE.matcher(sql).replaceAll(match -> match.group(1) == null ? "$0" : " ");
    }

    private static List<SqlToken> readTokens(String sql) {
        List<SqlToken> tokens = new ArrayList<>();
        CCJSqlParser lexer = CCJSqlParserUtil.newParser(sql + "\n");
        int offset = 0;
        try {
            for (Token token = readToken(lexer); token.kind != CCJSqlParserConstants.EOF; token = readToken(lexer)) {
                offset = token.absoluteBegin - 1;
                // The lexer reports blank lines, and a line with only a slash, as statement separators.
                if (!token.image.isBlank()) {
                    tokens.add(new SqlToken(token.image.strip(), offset));
                }
                if (tokens.size() > MAX_TOKEN_COUNT) {
                    throw new QueryException("The query exceeds the limit of " + MAX_TOKEN_COUNT + " tokens.");
                }
            }
        } catch (TokenMgrException e) {
            throw new QueryException(
                    offset,
                    "SQL syntax error: an invalid character such as a zero-width space, or an unterminated quote or comment.");
        }
        return tokens;
    }

    private static Token readToken(CCJSqlParser lexer) {
        Token token = lexer.getNextToken();
        for (Token comment = token.specialToken; comment != null; comment = comment.specialToken) {
            if (!comment.image.startsWith("--") && !comment.image.startsWith("/*")) {
                throw new QueryException(token.absoluteBegin - 1, "A SQL comment must start with -- or /*.");
            }
        }
        return token;
    }

    private void rewriteToken(SqlToken token) {
        String image = token.image();
        if (token.isQuotedIdentifier()) {
            if (image.length() <= 2 || image.indexOf('\0') >= 0) {
                throw token.createError("A quoted name must not be empty or contain a zero character.");
            }
            emitPlaceholder(token);
        } else if (WORD.matcher(image).matches()) {
            rewriteWord(token, image.toUpperCase(Locale.ROOT));
        } else if (image.equals("->") || image.equals("->>")) {
            rewriteJsonOperator(token);
        } else if (SYMBOLS.contains(image)
                || token.isStringLiteral()
                || NUMBER.matcher(image).matches()) {
            emitToken(image, token);
        } else {
            throw token.createError("'%s' is not supported in sync rules.".formatted(image));
        }
    }

    private void rewriteWord(SqlToken token, String word) {
        SqlToken next = peekToken(1);
        if (peekToken(-1).hasImage(".") || peekToken(-1).hasImage("AS")) {
            emitPlaceholder(token);
        } else if (UNSUPPORTED_KEYWORDS.contains(word) || next.hasImage("BY")) {
            throw token.createError("%s%s is not supported in sync rules. If it is a name, write it in double quotes."
                    .formatted(word, next.hasImage("BY") ? " BY" : next.hasImage("JOIN") ? " JOIN" : ""));
        } else if (isArgumentSeparator(word)) {
            emitToken(",", token);
        } else if (KEYWORDS.contains(word)) {
            emitToken(word, token);
            if (word.equals("SELECT")) {
                skipSetQuantifier();
                if (Stream.of("FROM", "WHERE", "").anyMatch(peekToken(1)::hasImage)) {
                    emitToken("?", token);
                }
            }
        } else {
            emitPlaceholder(token);
        }
    }

    private void skipSetQuantifier() {
        SqlToken quantifier = peekToken(1);
        if (quantifier.hasImage("ALL") || quantifier.hasImage("DISTINCT")) {
            index++;
        }
        if (quantifier.hasImage("DISTINCT")
                && peekToken(1).hasImage("ON")
                && peekToken(2).hasImage("(")) {
            distinctOnOffsets.add(quantifier.offset());
            index += 2;
            for (int depth = 1; depth > 0; index++) {
                if (peekToken(1).hasImage("")) {
                    throw quantifier.createError("SQL syntax error: DISTINCT ON lacks its closing parenthesis.");
                }
                depth += peekToken(1).hasImage("(") ? 1 : peekToken(1).hasImage(")") ? -1 : 0;
            }
        }
    }

    private boolean isArgumentSeparator(String word) {
        SqlToken enclosing = enclosingTokens.peek();
        if (enclosing != null && enclosing.hasImage("substring") && word.equals("FROM")) {
            // FOR separates arguments only after FROM.
            enclosingTokens.pop();
            enclosingTokens.push(new SqlToken("substring FROM", enclosing.offset()));
            return true;
        }
        return enclosing != null
                && ((enclosing.hasImage("CAST") && word.equals("AS"))
                        || (enclosing.hasImage("substring FROM") && word.equals("FOR")));
    }

    /** The origin of {@code ::} is the operator, and the origin of the placeholder is the key. */
    private void rewriteJsonOperator(SqlToken operator) {
        SqlToken key = peekToken(1);
        if (!key.isStringLiteral() && !key.image().matches("\\d+")) {
            throw operator.createError(
                    "The right operand of %s must be a string literal or an array index.".formatted(operator.image()));
        }
        emitToken("::", operator);
        emitPlaceholder(key);
        index++;
    }

    private void emitPlaceholder(SqlToken origin) {
        emitToken("_" + origins.size(), origin);
    }

    private void emitToken(String image, SqlToken origin) {
        switch (image) {
            case "(", "[", "CASE" -> enclosingTokens.push(peekToken(-1));
            case ")", "]", "END" -> enclosingTokens.poll();
            default -> {}
        }
        if (CHAINABLE_OPERATORS.contains(image) && ++operatorCount > MAX_OPERATOR_COUNT) {
            throw origin.createError(
                    "The query exceeds the limit of " + MAX_OPERATOR_COUNT + " operators. Use IN for long lists.");
        }
        if (enclosingTokens.size() > MAX_NESTING_DEPTH) {
            throw origin.createError("The query exceeds the nesting limit of " + MAX_NESTING_DEPTH + " levels.");
        }
        if (image.equals("[") && !peekToken(-1).hasImage("ARRAY")) {
            throw origin.createError("Subscripts are not supported. Use the ->> operator, or ARRAY[...] for a list.");
        }
        // The parser accepts f(x).y and the outer join marker (+).
        if ((image.equals(".") && peekToken(-1).hasImage(")"))
                || (image.equals(")") && peekToken(-1).hasImage("+"))) {
            throw origin.createError("SQL syntax error at '%s'.".formatted(image));
        }
        text.append(image.equals("[") ? "(" : image.equals("]") ? ")" : image).append(" \n");
        origins.add(origin);
    }

    /** Returns the token at {@code distance} from the current one, or an empty token outside the query. */
    private SqlToken peekToken(int distance) {
        int position = index + distance;
        return position >= 0 && position < tokens.size() ? tokens.get(position) : new SqlToken("", 0);
    }

    private static Set<String> splitWords(String words) {
        return Set.of(words.split(" ", -1));
    }
}
