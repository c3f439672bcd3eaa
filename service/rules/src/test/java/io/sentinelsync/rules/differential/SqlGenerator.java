package io.sentinelsync.rules.differential;

import java.util.SplittableRandom;
import java.util.function.Supplier;

/** Generates random queries. It avoids the constructs that docs/sync-rules.md lists as differences from PowerSync. */
final class SqlGenerator {
    private final SplittableRandom random;
    private final int edition;
    private int aliasCount;

    SqlGenerator(SplittableRandom random, int edition) {
        this.random = random;
        this.edition = edition;
    }

    String generateStreamQuery(boolean hasCommonTable) {
        if (edition == 3 && random.nextInt(4) == 0) {
            return generateJoin();
        }
        String condition = generateCondition(
                2,
                () -> hasCommonTable && random.nextInt(6) == 0
                        ? generateKey("") + chooseRandomly(" IN shared", " IN (SELECT k FROM shared)")
                        : generateStreamTerm("", edition == 3 ? 2 : 1));
        return generateSelect() + (random.nextInt(4) == 0 ? "" : " WHERE " + condition);
    }

    String generateCommonTable() {
        return "SELECT " + generateKey("") + " AS k FROM members WHERE " + generateStreamTerm("", 1);
    }

    String generateParameterQuery(int parameterCount) {
        Supplier<String> value = () -> chooseRandomly(
                "request.user_id()",
                "request.jwt() ->> 'k'",
                "request.parameters() ->> 'k'",
                "token_parameters.user_id",
                "token_parameters.k",
                "user_parameters.k",
                "json_extract(request.jwt(), '$.parameters.k')",
                "lower(request.user_id())");
        Supplier<String> gate = () -> generateExpression(1, value);
        Supplier<String> term = () -> switch (random.nextInt(5)) {
            case 0 -> generateRowExpression("", 2);
            case 1 -> gate.get();
            case 2 -> "request.user_id() IN tags";
            case 3 ->
                generateKey("")
                        + chooseRandomly(" IN request.jwt() -> 'list'", " IN (request.parameters() ->> 'list')");
            default -> generateKey("") + " = " + value.get();
        };
        return switch (random.nextInt(4)) {
            case 0 -> generateParameterColumns(parameterCount, value) + " WHERE " + chooseRandomly("true", gate.get());
            case 1 ->
                generateParameterColumns(parameterCount, () -> chooseRandomly("j.value", value.get()))
                        + " FROM json_each(request.jwt() -> 'list') AS j"
                        + chooseRandomly("", " WHERE j.value != " + value.get());
            default ->
                generateParameterColumns(parameterCount, () -> chooseRandomly("a", "b", "members.a", value.get()))
                        + " FROM members WHERE " + term.get()
                        + chooseRandomly("", " AND " + generateRowExpression("", 1));
        };
    }

    String generateDataQuery(int parameterCount) {
        var condition = new StringBuilder(chooseRandomly("true", generateRowExpression("", 2)));
        for (int i = 0; i < parameterCount; i++) {
            String term = chooseRandomly(
                    generateKey("") + " = bucket.p",
                    "(a = bucket.p OR bucket.p = b)",
                    "(bucket.p OR bucket.p = 'p')",
                    i == 0 ? "bucket.p IN tags" : "a = bucket.p");
            condition.append(" AND ").append(term.replace("bucket.p", "bucket.p" + i));
        }
        return generateSelect() + " WHERE " + condition;
    }

    private String generateParameterColumns(int parameterCount, Supplier<String> value) {
        var sql = new StringBuilder("SELECT");
        for (int i = 0; i < parameterCount; i++) {
            sql.append(i == 0 ? " " : ", ").append(value.get()).append(" AS p").append(i);
        }
        return sql.toString();
    }

    private String generateSelect() {
        String columns = chooseRandomly(
                        "*", "id", "x AS id", "_id AS id", "_id AS id, x, doc", "*, _id AS id", "_id AS id, y AS x, *")
                + ", " + generateRowExpression("", 3) + " AS " + chooseRandomly("v", "v", "y");
        if (edition != 2 && random.nextInt(8) == 0) {
            return "SELECT " + columns
                    + (edition == 3 ? ", t.table_suffix() AS s FROM \"jo%\" t" : ", _table_suffix AS s FROM \"jo%\"");
        }
        return "SELECT " + columns + " FROM " + chooseRandomly("jobs", "jobs", "app.jobs", "members AS people");
    }

    private String generateJoin() {
        String join = chooseRandomly(
                "JOIN members m ON m.a = jobs.a WHERE ",
                "JOIN (SELECT b, a FROM crews) q(k, n) ON q.k = jobs.a JOIN members m ON m.a = q.n WHERE ",
                "INNER JOIN members m ON m.a = jobs.a AND jobs.b = m.b WHERE ",
                ", members m WHERE m.b = jobs.a AND ",
                "JOIN json_each(jobs.tags) e ON true JOIN members m ON m.a = e.value WHERE ",
                "JOIN crews c ON c.a = jobs.b JOIN members m ON m.a = c.b WHERE ",
                "JOIN crews c ON c.a = jobs.b JOIN members m ON m.a = c.b AND m.b = jobs.a WHERE ",
                "JOIN (SELECT a AS k, b FROM crews WHERE x IS NOT NULL) q ON q.k = jobs.a JOIN members m ON m.a = q.b WHERE ");
        // PowerSync can pair columns of different rows if a two-column join has further conditions on a join column.
        boolean joinsTwoColumns = join.contains("= m.b WHERE") || join.contains("AND m.b");
        String condition = joinsTwoColumns
                ? "m.x = auth.user_id()"
                : generateCondition(1, () -> generateStreamTerm(chooseRandomly("m.", "m.", "jobs."), 1));
        return "SELECT jobs._id AS id, " + chooseRandomly("jobs.*", "jobs.x") + " FROM jobs " + join + condition;
    }

    private String generateStreamTerm(String qualifier, int subqueryDepth) {
        return switch (random.nextInt(subqueryDepth > 0 ? 12 : 8)) {
            case 0, 1 -> generateRowExpression(qualifier, 2);
            case 2 -> generateExpression(1, this::generateRequestValue);
            case 3 -> generateKey(qualifier) + " IN " + generateRequestArray();
            case 4 -> generateRequestValue() + " IN " + qualifier + "tags";
            case 5 -> qualifier + "tags && " + generateRequestArray();
            case 6, 7 -> generateKey(qualifier) + " = " + generateRequestValue();
            default ->
                chooseRandomly(
                                generateKey(qualifier) + " IN ",
                                qualifier + "a IN ",
                                generateRequestValue() + " IN ",
                                qualifier + "tags && ")
                        + generateSubquery(subqueryDepth - 1);
        };
    }

    private String generateSubquery(int subqueryDepth) {
        if (edition == 2) {
            // PowerSync matches NULL with NULL in these subqueries.

            return "(SELECT ifnull(%s, 0) FROM members WHERE ifnull(%s, 0) = %s AND %s)"
                    .formatted(
                            generateKey(""),
                            generateKey(""),
                            generateRequestValue(),
                            chooseRandomly("true", generateRowExpression("", 1)));
        }
        String alias = random.nextBoolean() ? "s" + aliasCount++ : "";
        String qualifier = alias.isEmpty() ? "" : alias + ".";
        return "(SELECT %s FROM %s %s WHERE %s)"
                .formatted(
                        generateKey(qualifier),
                        chooseRandomly("members", "crews"),
                        alias,
                        generateCondition(1, () -> generateStreamTerm(qualifier, subqueryDepth)));
    }

    private String generateCondition(int depth, Supplier<String> term) {
        if (depth == 0 || random.nextBoolean()) {
            return term.get();
        }
        String condition = generateCondition(depth - 1, term)
                + chooseRandomly(" AND ", " OR ")
                + generateCondition(depth - 1, term);
        return "(" + condition + ")";
    }

    private String generateKey(String qualifier) {
        return chooseRandomly("#a", "#b", "#a", "#b", "lower(#a)", "ifnull(#b, 1)", "#doc ->> 'k'", "CAST(#a AS text)")
                .replace("#", qualifier);
    }

    private String generateRequestValue() {
        return chooseRandomly(
                "auth.user_id()",
                "auth.parameter('k')",
                "connection.parameter('k')",
                "subscription.parameter('k')",
                "auth.parameter('$.parameters.k')",
                "subscription.parameters() ->> 'k'",
                "lower(auth.user_id())");
    }

    private String generateRequestArray() {
        return chooseRandomly(
                "auth.parameter('list')", "connection.parameters() -> 'list'", "subscription.parameter('list')");
    }

    private String generateRowExpression(String qualifier, int depth) {
        return generateExpression(
                depth,
                () -> chooseRandomly(
                                "#x",
                                "#y",
                                "#x",
                                "#y",
                                "#x",
                                "#a",
                                "#b",
                                "#\"mixedCase\"",
                                "#doc -> 'k'",
                                "#doc ->> 'n.k'",
                                "#doc -> 'n' ->> 'k'",
                                "json_extract(#doc, '$.n.k')",
                                "#doc ->> '$.list.0'",
                                "json_array_length(#tags)",
                                "json_array_length(#doc, '$.list')",
                                "json_keys(#doc)",
                                "#stamp",
                                "unixepoch(#stamp)",
                                "datetime(#stamp, 'subsec')",
                                "unixepoch(#stamp, 'unixepoch', 'subsec')",
                                "datetime(#stamp, 'unixepoch')",
                                "hex(uuid_blob(#uuid))")
                        .replace("#", qualifier));
    }

    private String generateExpression(int depth, Supplier<String> input) {
        if (depth == 0 || random.nextInt(5) == 0) {
            return random.nextInt(4) == 0
                    ? chooseRandomly(
                            "0",
                            "1",
                            "2",
                            "(-3)",
                            "2.5",
                            "3.0",
                            "'p'",
                            "'1'",
                            "''",
                            "'it''s'",
                            "NULL",
                            "true",
                            "false",
                            "9007199254740993")
                    : input.get();
        }
        String template = switch (random.nextInt(edition == 3 ? 7 : 5)) {
            case 0 -> "(? " + chooseRandomly("=", "!=", "<>", "<", "<=", ">", ">=") + " ?)";
            case 1 ->
                "(? " + chooseRandomly("+", "-", "*", "/", "||")
                        + chooseRandomly(" ?)", " ? * ?)", " ? || ?)", " ? - ?)");
            case 2 ->
                chooseRandomly(
                        "(? AND ?)", "(? OR ? AND ?)", "(NOT ?)", "(NOT ? = ?)", "(? IS NULL)", "(? IS NOT NULL)");
            case 3 ->
                chooseRandomly("CAST(? AS type)", "(?::type)")
                        .replace("type", chooseRandomly("text", "integer", "real", "numeric", "blob"));
            case 4 ->
                chooseRandomly(
                        "upper(?)",
                        "lower(?)",
                        "length(?)",
                        "hex(?)",
                        "base64(?)",
                        "typeof(?)",
                        edition == 3 ? "length(?)" : "json_valid(?)",
                        "instr(?, ?)",
                        "ifnull(?, ?)",
                        "iif(?, ?, ?)",
                        "substring(?, ?)",
                        "substring(?, ?, ? + 0)");
            case 5 -> "(? " + chooseRandomly("%", "&", "|", "<<", ">>") + " ?)";
            default ->
                chooseRandomly(
                        "(? BETWEEN ? AND ?)",
                        "(? NOT BETWEEN ? AND ?)",
                        "(? IS TRUE)",
                        "(? IS NOT FALSE)",
                        "(CASE WHEN ? THEN ? ELSE ? END)",
                        "(CASE ? WHEN ? THEN ? END)",
                        "(? IN ARRAY[?, ?])",
                        "(? NOT IN ROW(?, ?))",
                        "(? NOT IN '[1,\"p\",null]')");
        };
        var sql = new StringBuilder();
        template.chars()
                .forEach(character -> sql.append(
                        character == '?' ? generateExpression(depth - 1, input) : Character.toString(character)));
        return sql.toString();
    }

    private String chooseRandomly(String... options) {
        return options[random.nextInt(options.length)];
    }
}
