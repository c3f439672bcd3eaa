package io.sentinelsync.rules;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.rules.compiler.RulesCompiler;
import io.sentinelsync.rules.explain.JsonDocuments;
import java.util.List;
import java.util.Map;

/** Compiled rules together with the buckets that the inserted documents fill. */
public final class RulesFixture {
    private final SyncRules rules;
    private final ListMultimap<String, BucketRow> rowsByBucket = ArrayListMultimap.create();

    public RulesFixture(String yaml) {
        rules = compileRules(yaml);
    }

    public static SyncRules compileRules(String yaml) {
        return RulesCompiler.compileRules(yaml, "rules.yaml", "app");
    }

    /** Returns an edition 3 file with one default stream named {@code s}. */
    public static String formatStream(String... queries) {
        return "config: {edition: 3}\nstreams:\n  s: "
                + Json.encode(Map.of("auto_subscribe", true, "queries", queries))
                        .toUtf8();
    }

    /** Creates a request from JSON in which single quotes stand for double quotes. */
    public static RequestContext createRequest(String claims, Subscription... subscriptions) {
        return new RequestContext(claims.replace('\'', '"'), "{}", true, List.of(subscriptions));
    }

    public SyncRules getRules() {
        return rules;
    }

    public void insertDocument(String collection, Bytes bson) {
        rules.evaluateDocument(collection, bson).forEach(row -> rowsByBucket.put(row.bucket(), row));
    }

    public void insertDocuments(String collection, String... documents) {
        for (String document : documents) {
            insertDocument(collection, JsonDocuments.encodeDocument(document));
        }
    }

    public BucketResolution resolveBuckets(RequestContext request) {
        return rules.resolveBuckets(
                request,
                bucket -> rowsByBucket.get(bucket).stream().map(BucketRow::data).toList());
    }

    public List<BucketRow> getVisibleRows(RequestContext request) {
        return resolveBuckets(request).buckets().stream()
                .flatMap(bucket -> rowsByBucket.get(bucket.name()).stream())
                .toList();
    }
}
