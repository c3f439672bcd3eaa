package io.sentinelsync.rules.compiler;

import com.google.common.base.Suppliers;
import io.sentinelsync.rules.Diagnostic;
import io.sentinelsync.rules.RulesException;
import io.sentinelsync.rules.StatedTokenPolicy;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.compiler.QueryPlanner.Branch;
import io.sentinelsync.rules.compiler.QueryPlanner.ParameterQuery;
import io.sentinelsync.rules.plan.Expr;
import io.sentinelsync.rules.plan.Expr.ParameterKind;
import io.sentinelsync.rules.plan.Plan.Grant;
import io.sentinelsync.rules.plan.Resolver;
import io.sentinelsync.rules.plan.RowQuery;
import io.sentinelsync.rules.runtime.CompiledRules;
import io.sentinelsync.rules.value.EvaluationException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.SequenceNode;

/** Compiles a rules file. It reports the first error of every query and rule, not only the first of the file. */
public final class RulesCompiler {
    private static final String ACCEPT_DANGEROUS = "accept_potentially_dangerous_queries";
    private static final int MAX_ERROR_COUNT = 100;

    private final RulesFile file;
    private final DatabaseQualifiers qualifiers;
    private final Node root;
    private final Map<String, Node> sections;
    private final RulesConfig config;
    private final PlanBuilder plan = new PlanBuilder();
    private final List<Diagnostic> errors = new ArrayList<>();
    private final Set<Diagnostic> warnings = new LinkedHashSet<>();
    private long totalSqlLength;

    private RulesCompiler(RulesFile file, DatabaseQualifiers qualifiers) {
        this.file = file;
        this.qualifiers = qualifiers;
        root = file.parseRoot();
        sections = file.readMapping(root, "the rules file", "config", "streams", "with", "bucket_definitions");
        config = RulesConfig.readConfig(file, sections.get("config"), this::addWarning);
    }

    /**
     * Compiles {@code text} for the source database {@code database}. A text that names other databases must be a result of {@link #resolveDatabases}.
     *
     * @param fileName appears in diagnostics only
     * @throws RulesException if the text has any error
     */
    public static CompiledRules compileRules(String text, String fileName, String database) {
        return createCompiler(text, fileName, database, true).compileSections();
    }

    /** Like {@link #compileRules}, but accepts any qualifier, because {@code database} can have been renamed since the deployment. */
    public static CompiledRules compileDeployedRules(String text, String fileName, String database) {
        return createCompiler(text, fileName, database, false).compileSections();
    }

    /** Returns the audience and the required claim of {@code text}, which are no part of its compiled rules. */
    public static StatedTokenPolicy readStatedPolicy(String text, String fileName) {
        return createCompiler(text, fileName, SyncRules.ANY_DATABASE, false)
                .config
                .statedPolicy();
    }

    /**
     * Returns an operator's {@code text} in the form that is compiled and stored, in which each qualifier that does not match {@code
     * database} denotes another database. A text without such a qualifier stays as it is.
     *
     * @param deployedText the rules that {@code text} replaces. Their qualifiers for an earlier name of {@code database} are errors
     */
    public static String resolveDatabases(
            String text, String fileName, String database, @Nullable String deployedText) {
        if (database.equals(SyncRules.ANY_DATABASE)) {
            return text;
        }
        Supplier<Set<String>> formerNames = Suppliers.memoize(
                () -> deployedText == null ? Set.of() : listOwnQualifiers(deployedText, fileName, database));
        var qualifiers =
                new DatabaseQualifiers(database, name -> !formerNames.get().contains(name), true);
        new RulesCompiler(new RulesFile(text, fileName), qualifiers).compileSections();
        return qualifiers.writeComment(text);
    }

    /** Returns the other databases of a result of {@link #resolveDatabases}. */
    public static Set<String> readOtherDatabases(String resolvedText) {
        return DatabaseQualifiers.readComment(resolvedText);
    }

    private static Set<String> listOwnQualifiers(String deployedText, String fileName, String database) {
        RulesCompiler compiler = createCompiler(deployedText, fileName, database, false);
        compiler.compileSections();
        return compiler.qualifiers.getOwnQualifiers();
    }

    private static RulesCompiler createCompiler(
            String text, String fileName, String database, boolean checksQualifiers) {
        return new RulesCompiler(
                new RulesFile(text, fileName),
                new DatabaseQualifiers(database, readOtherDatabases(text)::contains, checksQualifiers));
    }

    private CompiledRules compileSections() {
        Node streamsNode = sections.get("streams");
        Node definitionsNode = sections.get("bucket_definitions");
        if (streamsNode == null && definitionsNode == null) {
            throw file.createError(root, "The file must define streams or bucket_definitions.");
        }
        if (streamsNode != null && config.edition() == 1) {
            throw file.createError(streamsNode, "streams require a later edition. Add 'config: {edition: 3}'.");
        }
        if (definitionsNode != null && config.edition() == 3) {
            throw file.createError(
                    definitionsNode, "bucket_definitions are not supported in edition 3. Use streams, or edition 2.");
        }
        Map<String, Node> definitions = file.readMapping(definitionsNode, "bucket_definitions");
        definitions.forEach((name, node) -> collectErrors(() -> compileBucketDefinition(name, node)));
        Map<String, ParsedQuery> commonTables = compileCommonTables(sections.get("with"), Map.of());
        Map<String, Node> streams = file.readMapping(streamsNode, "streams");
        if (streams.isEmpty() && definitions.isEmpty()) {
            addWarning(root, "The file has no stream and no bucket definition, so clients get no rows.");
        }
        streams.forEach((name, node) -> collectErrors(() -> {
            if (definitions.containsKey(name)) {
                throw file.createError(node, "'%s' names both a stream and a bucket definition.".formatted(name));
            }
            compileStream(name, node, commonTables);
        }));
        if (!errors.isEmpty()) {
            throw new RulesException(
                    errors.stream().distinct().limit(MAX_ERROR_COUNT).toList());
        }
        return new CompiledRules(plan.buildPlan(config.transcoder()), List.copyOf(warnings));
    }

    private void compileStream(String name, Node node, Map<String, ParsedQuery> globalTables) {
        Map<String, Node> stream = file.readMapping(
                node,
                "stream '" + name + "'",
                "query",
                "queries",
                "with",
                "auto_subscribe",
                "priority",
                ACCEPT_DANGEROUS);
        List<Node> queryNodes = file.readItems(stream.getOrDefault("query", stream.get("queries")));
        boolean lacksQueries = queryNodes.isEmpty() && !(stream.get("queries") instanceof SequenceNode);
        if (lacksQueries || (stream.containsKey("query") && stream.containsKey("queries"))) {
            throw file.createError(
                    node,
                    "Stream '%s' must have exactly one of query and queries. For no rows, write queries: []."
                            .formatted(name));
        }
        QueryDialect dialect = config.edition() == 3 ? QueryDialect.EDITION_3_STREAM : QueryDialect.EDITION_2_STREAM;
        Map<String, ParsedQuery> commonTables = compileCommonTables(stream.get("with"), globalTables);
        Map<Resolver, Map<RowQuery, Integer>> queryLines = new LinkedHashMap<>();
        for (Node queryNode : queryNodes) {
            int line = file.findLine(queryNode, 0);
            compileQuery(queryNode, query -> {
                QueryPlanner planner = createPlanner(query, queryNode, dialect, commonTables);
                for (Branch branch : planner.planStreamQuery(lookup -> plan.addLookup(lookup, name, line))) {
                    queryLines
                            .computeIfAbsent(branch.resolver(), key -> new LinkedHashMap<>())
                            .putIfAbsent(branch.rows(), line);
                    checkAuthentication(branch.resolver(), stream, queryNode);
                }
            });
        }
        plan.addStream(name, file.readBoolean(stream, "auto_subscribe", false), readPriority(stream), queryLines);
    }

    /** Returns {@code inheritedTables} together with the valid entries of a {@code with} mapping, which shadow them. */
    private Map<String, ParsedQuery> compileCommonTables(
            @Nullable Node node, Map<String, ParsedQuery> inheritedTables) {
        if (node == null) {
            return inheritedTables;
        }
        if (config.edition() != 3) {
            throw file.createError(node, "Common table expressions (with) require edition 3.");
        }
        Map<String, ParsedQuery> parsedTables = new HashMap<>(inheritedTables);
        Map<String, ParsedQuery> validTables = new HashMap<>(inheritedTables);
        List<Runnable> checks = new ArrayList<>();
        file.readMapping(node, "with")
                .forEach((name, queryNode) -> compileQuery(queryNode, query -> {
                    String key = name.toLowerCase(Locale.ROOT);
                    parsedTables.put(key, query);
                    checks.add(() -> collectQueryErrors(queryNode, () -> {
                        createPlanner(query, queryNode, QueryDialect.EDITION_3_STREAM, parsedTables)
                                .checkCommonTable();
                        validTables.put(key, query);
                    }));
                }));
        // A reference to a later entry is detected only after all entries are parsed.
        checks.forEach(Runnable::run);
        return validTables;
    }

    private void compileBucketDefinition(String name, Node node) {
        Map<String, Node> definition = file.readMapping(
                node, "bucket definition '" + name + "'", "parameters", "data", "priority", ACCEPT_DANGEROUS);
        if (!definition.containsKey("data")) {
            throw file.createError(node, "Bucket definition '%s' must have a list of data queries.".formatted(name));
        }
        List<ParameterQuery> parameterQueries = compileParameterQueries(name, definition);
        if (parameterQueries.isEmpty()) {
            return;
        }
        List<Grant> grants = new ArrayList<>();
        for (ParameterQuery query : parameterQueries) {
            int priority = query.priority() == null ? readPriority(definition) : query.priority();
            query.resolvers()
                    .forEach(resolver -> grants.add(new Grant(PlanBuilder.escapeName(name), priority, resolver)));
        }
        Map<RowQuery, Integer> queryLines = new LinkedHashMap<>();
        for (Node queryNode : file.readItems(definition.get("data"))) {
            compileQuery(
                    queryNode,
                    query -> createPlanner(query, queryNode, QueryDialect.LEGACY_DATA, Map.of())
                            .planDataQuery(parameterQueries.get(0).names())
                            .forEach(rows -> queryLines.putIfAbsent(rows, file.findLine(queryNode, 0))));
        }
        plan.addBucketDefinition(name, grants, queryLines);
    }

    /** Returns the valid parameter queries. A definition that has none gets one that always yields one bucket. */
    private List<ParameterQuery> compileParameterQueries(String name, Map<String, Node> definition) {
        List<ParameterQuery> queries = new ArrayList<>();
        List<Node> queryNodes = file.readItems(definition.get("parameters"));
        if (queryNodes.isEmpty()) {
            queries.add(new ParameterQuery(List.of(), null, List.of(new Resolver(List.of(), List.of(), 0))));
        }
        for (Node queryNode : queryNodes) {
            compileQuery(queryNode, parsed -> {
                ParameterQuery query = createPlanner(parsed, queryNode, QueryDialect.LEGACY_PARAMETERS, Map.of())
                        .planParameterQuery(lookup -> plan.addLookup(lookup, name, file.findLine(queryNode, 0)));
                if (!queries.isEmpty() && !queries.get(0).names().equals(query.names())) {
                    throw new QueryException(
                            "All parameter queries must select the same columns: expected %s, found %s."
                                    .formatted(queries.get(0).names(), query.names()));
                }
                if (query.priority() != null && definition.containsKey("priority")) {
                    throw new QueryException("The priority is set by both the priority key and the _priority column.");
                }
                query.resolvers().forEach(resolver -> checkAuthentication(resolver, definition, queryNode));
                queries.add(query);
            });
        }
        return queries;
    }

    private void checkAuthentication(Resolver resolver, Map<String, Node> rule, Node queryNode) {
        List<ParameterKind> kinds = resolver.steps().stream()
                .flatMap(step -> step instanceof Resolver.RequestStep request
                        ? request.selection().streamNodes()
                        : Stream.empty())
                .filter(Expr.Parameter.class::isInstance)
                .map(node -> ((Expr.Parameter) node).kind())
                .toList();
        if (!file.readBoolean(rule, ACCEPT_DANGEROUS, false)
                && !kinds.isEmpty()
                && !kinds.contains(ParameterKind.AUTH)) {
            addWarning(
                    queryNode,
                    "The query selects rows by unauthenticated parameters alone, for which a client can send any value. "
                            + "Add a condition on the token, or set " + ACCEPT_DANGEROUS + ": true.");
        }
    }

    private int readPriority(Map<String, Node> rule) {
        return file.readInteger(rule, "priority", 0, QueryPlanner.LOWEST_PRIORITY, QueryPlanner.LOWEST_PRIORITY);
    }

    private QueryPlanner createPlanner(
            ParsedQuery query, Node node, QueryDialect dialect, Map<String, ParsedQuery> commonTables) {
        return new QueryPlanner(
                query,
                new QueryOptions(
                        dialect,
                        qualifiers,
                        config.hasFixedJsonExtract(),
                        commonTables,
                        (message, offset) -> warnings.add(file.createDiagnostic(node, offset, message))));
    }

    private void compileQuery(Node node, Consumer<ParsedQuery> compiler) {
        collectQueryErrors(node, () -> {
            String sql = file.readText(node, "a query");
            totalSqlLength += sql.length();
            if (totalSqlLength > SyncRules.MAX_FILE_LENGTH) {
                throw new QueryException("YAML aliases expand the queries past the size limit of %d characters."
                        .formatted(SyncRules.MAX_FILE_LENGTH));
            }
            ParsedQuery query = ParsedQuery.parseSql(sql);
            query.distinctOnOffsets()
                    .forEach(offset -> warnings.add(file.createDiagnostic(
                            node, offset, "DISTINCT ON has no effect: every matching document yields a row.")));
            compiler.accept(query);
        });
    }

    private void collectQueryErrors(Node node, Runnable action) {
        try {
            collectErrors(action);
        } catch (QueryException e) {
            errors.add(file.createDiagnostic(node, e.getOffset(), String.valueOf(e.getMessage())));
        } catch (EvaluationException e) {
            errors.add(file.createDiagnostic(node, 0, "Invalid constant: " + e.getMessage() + "."));
        }
    }

    private void collectErrors(Runnable action) {
        try {
            action.run();
        } catch (RulesException e) {
            errors.addAll(e.getDiagnostics());
        }
    }

    private void addWarning(Node node, String message) {
        warnings.add(file.createDiagnostic(node, 0, message));
    }
}
