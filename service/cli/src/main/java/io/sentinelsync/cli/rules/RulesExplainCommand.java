package io.sentinelsync.cli.rules;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.primitives.Booleans;
import com.mongodb.MongoException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.cli.options.InputFiles;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.Subscription;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.explain.DocumentFinder;
import io.sentinelsync.rules.explain.DocumentSource;
import io.sentinelsync.rules.explain.Explanation;
import io.sentinelsync.rules.explain.JsonDocuments;
import io.sentinelsync.rules.explain.RulesExplainer;
import io.sentinelsync.source.CollectionFilter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "explain",
        description = "Shows the buckets that FILE gives a user, and why a document is or is not in them.")
public final class RulesExplainCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "FILE", description = "The sync rules.")
    private Path file;

    @Option(names = "--user", paramLabel = "ID", required = true, description = "The user ID (the token's sub).")
    private String userId;

    @Option(names = "--claims", paramLabel = "JSON", description = "The other claims of the token.")
    private String claimsJson = "{}";

    @Option(names = "--parameters", paramLabel = "JSON", description = "The connection parameters.")
    private String parametersJson = "{}";

    @Option(names = "--subscribe", paramLabel = "STREAM[=JSON]", description = "A subscription, with its parameters.")
    private List<String> subscriptions = new ArrayList<>();

    @Option(
            names = "--data",
            paramLabel = "FILE",
            description = "Reads documents from an Extended JSON file: {\"collection\": [document, ...]}.")
    private @Nullable Path dataFile;

    @Option(names = "--source-uri", paramLabel = "URI", description = "Reads documents from this source.")
    private @Nullable String sourceUri;

    @Option(names = "--database", paramLabel = "NAME", description = "The source database.")
    private String database = SyncRules.ANY_DATABASE;

    @Option(
            names = "--directory",
            paramLabel = "DIR",
            description = "Reads documents from the source of a local cluster.")
    private @Nullable Path directory;

    @Option(
            names = "--collection",
            paramLabel = "NAME",
            description = "The collection of the document to explain. For another database, write $$DATABASE.NAME.")
    private @Nullable String collection;

    @Option(
            names = "--id",
            paramLabel = "ID",
            description = "The _id of the document: text, an integer, an ObjectId or a UUID.")
    private @Nullable String documentId;

    @Option(names = "--document", paramLabel = "FILE", description = "The document in Extended JSON, instead of --id.")
    private @Nullable Path documentFile;

    @Option(names = "--json", description = "Prints JSON.")
    private boolean printsJson;

    @Override
    public Integer call() throws IOException {
        checkArgument(
                Booleans.countTrue(dataFile != null, sourceUri != null, directory != null) <= 1,
                "Give only one of --data, --source-uri and --directory.");
        checkArgument(
                (collection == null) == (documentId == null && documentFile == null)
                        && (documentId == null || documentFile == null),
                "To explain a document, give --collection with either --id or --document.");
        checkArgument(
                documentId == null || dataFile != null || sourceUri != null || directory != null,
                "--id requires --source-uri, --data or --directory, from which the document is read.");
        if (directory != null) {
            var cluster = ClusterDescriptor.readFromDirectory(directory);
            sourceUri = cluster.sourceUri();
            database = cluster.database();
        }
        SyncRules rules = InputFiles.compileRules(file, database);
        if (sourceUri == null) {
            printExplanation(
                    explainRequest(rules, new JsonDocuments(dataFile == null ? "{}" : InputFiles.readText(dataFile))));
            return 0;
        }
        checkArgument(!database.isEmpty(), "--source-uri requires --database.");
        try (MongoClient client = MongoClients.create(sourceUri)) {
            printExplanation(explainRequest(
                    rules,
                    new SourceDocuments(
                            client,
                            database,
                            CollectionFilter.of(rules.getCollectionNames(), rules.getCollectionPrefixes())
                                    .listOtherDatabases())));
        } catch (MongoException e) {
            throw new IOException("Cannot read the source: " + e.getMessage(), e);
        }
        return 0;
    }

    private Explanation explainRequest(SyncRules rules, DocumentSource documents) throws IOException {
        var request = new RequestContext(
                parseObject("--claims", claimsJson).put("sub", userId).toString(),
                parseObject("--parameters", parametersJson).toString(),
                true,
                subscriptions.stream()
                        .map(RulesExplainCommand::parseSubscription)
                        .toList());
        var explainer = new RulesExplainer(rules, request, documents);
        if (collection != null && documentId != null) {
            return explainer.explainDocument(
                    collection, DocumentFinder.findDocument(documents, collection, documentId));
        }
        if (collection != null && documentFile != null) {
            return explainer.explainDocument(
                    collection, JsonDocuments.encodeDocument(InputFiles.readText(documentFile)));
        }
        return explainer.explainBuckets();
    }

    private void printExplanation(Explanation explanation) {
        if (dataFile == null && sourceUri == null && !explanation.lookups().isEmpty()) {
            command.commandLine()
                    .getErr()
                    .println("warning: lookups are empty without --data, --source-uri or --directory.");
        }
        PrintWriter output = command.commandLine().getOut();
        if (printsJson) {
            output.println(Json.encode(explanation).toUtf8());
            return;
        }
        output.printf("Buckets of user %s: %d%n", userId, explanation.buckets().size());
        explanation
                .buckets()
                .forEach(bucket -> output.printf(
                        "  %s  priority %d, from %s%n",
                        bucket.name(), bucket.priority(), String.join(", ", bucket.rules())));
        explanation
                .lookups()
                .forEach(lookup -> output.printf(
                        "Lookup %s (line %d): %s%n",
                        lookup.name(),
                        lookup.line(),
                        lookup.rows().isEmpty() ? "no rows" : String.join(" ", lookup.rows())));
        explanation.errors().forEach(error -> output.println("Error: " + error));
        Explanation.Document document = explanation.document();
        if (document != null) {
            output.printf(
                    "The document is %s. %s%n", document.isVisible() ? "synced" : "not synced", document.reason());
            document.queries()
                    .forEach(
                            query -> output.printf("  %s (line %d): %s%n", query.rule(), query.line(), query.detail()));
        }
    }

    private static Subscription parseSubscription(String argument) {
        List<String> parts = Splitter.on('=').limit(2).splitToList(argument);
        return new Subscription(
                parts.get(0),
                parseObject("--subscribe", parts.size() == 2 ? parts.get(1) : "{}")
                        .toString(),
                null);
    }

    private static ObjectNode parseObject(String option, String json) {
        checkArgument(json.stripLeading().startsWith("{"), "%s must be a JSON object, found %s.", option, json);
        return Json.decode(Bytes.fromUtf8(json), ObjectNode.class);
    }
}
