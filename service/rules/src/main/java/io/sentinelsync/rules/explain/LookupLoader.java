package io.sentinelsync.rules.explain;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rules.BucketResolution;
import io.sentinelsync.rules.BucketRow;
import io.sentinelsync.rules.DocumentRejectedException;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.plan.Expr;
import io.sentinelsync.rules.plan.Operator;
import io.sentinelsync.rules.plan.Plan.BucketSource;
import io.sentinelsync.rules.plan.Selection;
import io.sentinelsync.rules.runtime.CompiledRules;
import io.sentinelsync.rules.runtime.ScanFilters;
import io.sentinelsync.rules.value.JsonFunctions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bson.BsonDocument;

/** Resolves buckets without storage, by computing the lookup buckets that a request needs from source documents. */
final class LookupLoader {
    private final CompiledRules rules;
    private final DocumentSource documents;
    private final Map<String, List<Bytes>> rowsByBucket = new HashMap<>();
    private final List<Explanation.Lookup> lookups = new ArrayList<>();
    private final Set<String> rejections = new LinkedHashSet<>();

    LookupLoader(CompiledRules rules, DocumentSource documents) {
        this.rules = rules;
        this.documents = documents;
    }

    BucketResolution resolveBuckets(RequestContext request) {
        while (true) {
            BucketResolution resolution = rules.resolveBuckets(request, rowsByBucket::get);
            if (resolution.isComplete()) {
                return resolution;
            }
            for (BucketSource source : rules.getPlan().sources()) {
                List<String> missingBuckets = resolution.lookupBuckets().stream()
                        .filter(bucket -> bucket.startsWith(source.prefix() + "[") && !rowsByBucket.containsKey(bucket))
                        .toList();
                if (!missingBuckets.isEmpty()) {
                    loadBuckets(source, missingBuckets);
                }
            }
        }
    }

    List<Explanation.Lookup> getLookups() {
        return lookups;
    }

    /** Returns the distinct causes for which scanned documents were rejected. */
    Set<String> getRejections() {
        return rejections;
    }

    private void loadBuckets(BucketSource source, List<String> buckets) {
        Map<String, List<BucketRow>> loadedRows = new HashMap<>();
        buckets.forEach(bucket -> loadedRows.put(bucket, new ArrayList<>()));
        BsonDocument filter = createFilter(source, buckets);
        for (String collection : documents.listCollections()) {
            if (source.query().collections().matchesCollection(collection)) {
                documents.scanDocuments(collection, filter, document -> addRows(collection, document, loadedRows));
            }
        }
        for (String bucket : buckets) {
            List<BucketRow> rows = loadedRows.getOrDefault(bucket, List.of());
            rowsByBucket.put(bucket, rows.stream().map(BucketRow::data).toList());
            lookups.add(new Explanation.Lookup(
                    bucket,
                    source.line(),
                    rows.stream().map(row -> "[" + row.id() + "]").distinct().toList()));
        }
    }

    private void addRows(String collection, Bytes document, Map<String, List<BucketRow>> loadedRows) {
        try {
            for (BucketRow row : rules.evaluateDocument(collection, document)) {
                List<BucketRow> rows = loadedRows.get(row.bucket());
                if (rows != null) {
                    rows.add(row);
                }
            }
        } catch (DocumentRejectedException e) {
            rejections.add(e.getMessage());
        }
    }

    /** Narrows the lookup's own filters to the keys of {@code buckets}. */
    private static BsonDocument createFilter(BucketSource source, List<String> buckets) {
        Selection selection = source.query().selection();
        List<JsonNode> keys = buckets.stream()
                .map(bucket -> JsonFunctions.tryParseJson(
                        bucket.substring(source.prefix().length())))
                .toList();
        List<Expr> conditions = new ArrayList<>(selection.filters());
        for (int i = 0; i < source.query().keyCount(); i++) {
            List<Expr> arguments = new ArrayList<>(List.of(selection.outputs().get(i)));
            for (JsonNode key : keys) {
                arguments.add(new Expr.Literal(JsonFunctions.toSqlValue(key.get(i))));
            }
            conditions.add(new Expr.Call(Operator.IN_LIST, arguments));
        }
        return ScanFilters.translateConjunction(conditions);
    }
}
