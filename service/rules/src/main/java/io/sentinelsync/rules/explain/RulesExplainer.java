package io.sentinelsync.rules.explain;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Texts;
import io.sentinelsync.rules.BucketResolution;
import io.sentinelsync.rules.BucketRow;
import io.sentinelsync.rules.DocumentRejectedException;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.ResolvedBucket;
import io.sentinelsync.rules.Subscription;
import io.sentinelsync.rules.SubscriptionReason;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.explain.Explanation.Query;
import io.sentinelsync.rules.explain.Explanation.Verdict;
import io.sentinelsync.rules.plan.Expr;
import io.sentinelsync.rules.plan.Plan.BucketSource;
import io.sentinelsync.rules.plan.Plan.Definition;
import io.sentinelsync.rules.plan.Selection;
import io.sentinelsync.rules.runtime.CollectionEvaluator;
import io.sentinelsync.rules.runtime.CompiledRules;
import io.sentinelsync.rules.value.SqlValues;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Explains one request with the same evaluators that replication and the gateway use. Not thread-safe. */
public final class RulesExplainer {
    private static final int MAX_DETAIL_LENGTH = 400;

    private final CompiledRules rules;
    private final RequestContext request;
    private final LookupLoader loader;
    private final BucketResolution resolution;
    private final Set<String> bucketNames;

    /** Resolves the buckets of {@code request}, reading lookups from {@code documents}. */
    public RulesExplainer(SyncRules rules, RequestContext request, DocumentSource documents) {
        this.rules = (CompiledRules) rules;
        this.request = request;
        loader = new LookupLoader(this.rules, documents);
        resolution = loader.resolveBuckets(request);
        bucketNames = resolution.buckets().stream().map(ResolvedBucket::name).collect(toSet());
    }

    public Explanation explainBuckets() {
        return createExplanation(null);
    }

    public Explanation explainDocument(String collection, Bytes bson) {
        try {
            rules.evaluateDocument(collection, bson);
        } catch (DocumentRejectedException e) {
            return createExplanation(new Explanation.Document(false, e.getMessage(), List.of()));
        }
        List<Query> queries = new ArrayList<>();
        for (Definition rule : rules.getPlan().definitions()) {
            rules.streamSources(collection)
                    .filter(source -> rule.grants().stream()
                            .anyMatch(grant -> grant.prefix().equals(source.prefix())))
                    .forEach(source -> queries.add(explainQuery(rule.name(), source, collection, bson)));
        }
        long visibleCount = queries.stream()
                .filter(query -> query.verdict() == Verdict.VISIBLE)
                .count();
        String reason = queries.isEmpty()
                ? "No query selects rows from collection '%s'.".formatted(collection)
                : "%d of %d queries put it into a bucket of this user.".formatted(visibleCount, queries.size());
        return createExplanation(new Explanation.Document(visibleCount > 0, reason, queries));
    }

    private Query explainQuery(String ruleName, BucketSource source, String collection, Bytes bson) {
        BiFunction<Verdict, String, Query> createResult = (verdict, detail) ->
                new Query(ruleName, source.line(), verdict, Texts.truncateText(detail, MAX_DETAIL_LENGTH));
        var evaluator = new CollectionEvaluator(List.of(source), rules.getPlan().transcoder());
        Selection selection = source.query().selection();
        for (Expr filter : selection.getFilters(false)) {
            if (!SqlValues.isTrue(evaluator.evaluateExpression(filter, collection, bson))) {
                return createResult.apply(
                        Verdict.FILTERED_OUT,
                        filter + " is not true for " + formatFields(filter.streamNodes(), evaluator, collection, bson));
            }
        }
        List<BucketRow> rows = evaluator.evaluateDocument(collection, bson);
        if (rows.isEmpty()) {
            return createResult.apply(
                    Verdict.NO_BUCKET,
                    "a bucket parameter is NULL or a blob, or no array element qualifies, for "
                            + formatFields(selection.streamNodes(), evaluator, collection, bson));
        }
        String location = "it is in " + rows.stream().map(BucketRow::bucket).collect(joining(", "));
        if (resolution.streams().stream().noneMatch(stream -> stream.name().equals(ruleName))) {
            return createResult.apply(
                    Verdict.NOT_SUBSCRIBED, "the request does not subscribe to this rule; " + location);
        }
        return rows.stream()
                .filter(row -> bucketNames.contains(row.bucket()))
                .findFirst()
                .map(row -> createResult.apply(
                        Verdict.VISIBLE,
                        "it is in %s as %s/%s %s"
                                .formatted(
                                        row.bucket(),
                                        row.table(),
                                        row.id(),
                                        row.data().toUtf8())))
                .orElseGet(() ->
                        createResult.apply(Verdict.OTHER_BUCKET, "the user has none of its buckets; " + location));
    }

    private Explanation createExplanation(Explanation.@Nullable Document document) {
        List<Explanation.Bucket> buckets = resolution.buckets().stream()
                .map(bucket -> new Explanation.Bucket(
                        bucket.name(),
                        bucket.priority(),
                        bucket.reasons().stream()
                                .map(this::getRuleName)
                                .distinct()
                                .toList()))
                .toList();
        List<String> errors = new ArrayList<>(loader.getRejections());
        resolution.streams().forEach(stream -> stream.errors().forEach(error -> errors.add(error.message())));
        request.subscriptions().stream()
                .map(Subscription::stream)
                .filter(name -> resolution.streams().stream()
                        .noneMatch(stream -> stream.name().equals(name)))
                .forEach(name -> errors.add("The rules have no stream named '%s'.".formatted(name)));
        return new Explanation(buckets, loader.getLookups(), errors, document);
    }

    private String getRuleName(SubscriptionReason reason) {
        return reason.isDefault()
                ? resolution.streams().get(reason.index()).name()
                : request.subscriptions().get(reason.index()).stream();
    }

    /** Formats the SQL values of the document fields among {@code nodes}. */
    private static String formatFields(
            Stream<Expr> nodes, CollectionEvaluator evaluator, String collection, Bytes bson) {
        return nodes.filter(node -> node instanceof Expr.Field field && field.source() == Expr.DOCUMENT_SOURCE)
                .distinct()
                .map(field -> {
                    Object value = evaluator.evaluateExpression(field, collection, bson);
                    return field + ": " + (value instanceof Bytes ? "blob" : new Expr.Literal(value));
                })
                .collect(joining(", ", "{", "}"));
    }
}
