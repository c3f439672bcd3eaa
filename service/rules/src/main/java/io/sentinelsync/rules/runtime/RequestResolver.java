package io.sentinelsync.rules.runtime;

import com.google.common.collect.ImmutableList;
import io.sentinelsync.rules.BucketResolution;
import io.sentinelsync.rules.LookupSource;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.ResolvedBucket;
import io.sentinelsync.rules.ResolvedStream;
import io.sentinelsync.rules.StreamError;
import io.sentinelsync.rules.Subscription;
import io.sentinelsync.rules.SubscriptionReason;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.plan.Plan.Definition;
import io.sentinelsync.rules.runtime.RequestParameters.LazyObject;
import io.sentinelsync.rules.value.EvaluationException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Resolves requests to buckets. A result stays in memory for as long as its connection, so the parts that do not depend
 * on the user (streams and default reasons) are shared between results. Immutable.
 */
final class RequestResolver {
    private static final Comparator<ResolvedBucket> BUCKET_ORDER =
            Comparator.comparingInt(ResolvedBucket::priority).thenComparing(ResolvedBucket::name);

    /** A checkpoint lists every subscription of every bucket. */
    private static final int MAX_ADDITIONAL_REASON_COUNT = 100_000;

    private record Rule(ResolvedStream stream, List<GrantEvaluator> grants) {}

    private final List<Rule> rules = new ArrayList<>();
    private final List<List<SubscriptionReason>> defaultReasons = new ArrayList<>();
    private final List<ResolvedStream> defaultStreams;

    RequestResolver(List<Definition> definitions) {
        for (Definition definition : definitions) {
            defaultReasons.add(List.of(new SubscriptionReason(true, rules.size())));
            rules.add(new Rule(
                    new ResolvedStream(definition.name(), definition.isDefault(), List.of()),
                    definition.grants().stream()
                            .map(grant -> new GrantEvaluator(definition.name(), grant))
                            .toList()));
        }
        defaultStreams = rules.stream()
                .map(Rule::stream)
                .filter(ResolvedStream::isDefault)
                .toList();
    }

    BucketResolution resolveBuckets(RequestContext request, LookupSource lookups) {
        var builder = new ResolutionBuilder(request, lookups);
        rules.forEach(builder::addRule);
        return builder.buildResolution();
    }

    private final class ResolutionBuilder {
        private final RequestContext request;
        private final LookupSession session;
        private final LazyObject claims;
        private final LazyObject connectionParameters;
        private final Map<String, ResolvedBucket> buckets = new HashMap<>();
        private final List<ResolvedStream> streams = new ArrayList<>();
        private final Map<String, List<SubscriptionReason>> mergedReasons = new HashMap<>();
        private int additionalReasonCount;
        private String largestRuleName = "";
        private int largestRuleBucketCount;
        private int currentRuleBucketCount;

        ResolutionBuilder(RequestContext request, LookupSource lookups) {
            this.request = request;
            session = new LookupSession(lookups);
            claims = new LazyObject(request.claimsJson());
            connectionParameters = new LazyObject(request.connectionParametersJson());
        }

        void addRule(Rule rule) {
            ResolvedStream stream = rule.stream();
            List<StreamError> errors = new ArrayList<>();
            currentRuleBucketCount = 0;
            boolean isSubscribed = stream.isDefault() && request.includeDefaults();
            if (isSubscribed) {
                addSubscription(rule, "{}", null, defaultReasons.get(streams.size()), errors);
            }
            for (int i = 0; i < request.subscriptions().size(); i++) {
                Subscription subscription = request.subscriptions().get(i);
                if (subscription.stream().equals(stream.name())) {
                    isSubscribed = true;
                    addSubscription(
                            rule,
                            subscription.parametersJson(),
                            subscription.overridePriority(),
                            List.of(new SubscriptionReason(false, i)),
                            errors);
                }
            }
            if (isSubscribed) {
                streams.add(
                        errors.isEmpty()
                                ? stream
                                : new ResolvedStream(
                                        stream.name(),
                                        stream.isDefault(),
                                        errors.stream().distinct().toList()));
            }
        }

        BucketResolution buildResolution() {
            mergedReasons.forEach((name, reasons) -> buckets.computeIfPresent(
                    name, (key, bucket) -> new ResolvedBucket(name, bucket.priority(), List.copyOf(reasons))));
            return new BucketResolution(
                    session.isComplete(),
                    ImmutableList.sortedCopyOf(BUCKET_ORDER, buckets.values()),
                    session.getConsultedBuckets(),
                    streams.equals(defaultStreams) ? defaultStreams : List.copyOf(streams));
        }

        private void addSubscription(
                Rule rule,
                String parametersJson,
                @Nullable Integer overridePriority,
                List<SubscriptionReason> singleReason,
                List<StreamError> errors) {
            String ruleName = rule.stream().name();
            var parameters = new RequestParameters(
                    claims,
                    connectionParameters,
                    new LazyObject(parametersJson),
                    characterCount -> session.countValue(characterCount, ruleName));
            for (GrantEvaluator grant : rule.grants()) {
                int priority = overridePriority == null ? grant.getPriority() : overridePriority;
                try {
                    for (String name : grant.resolveBucketNames(parameters, session)) {
                        addBucket(new ResolvedBucket(name, priority, singleReason), ruleName);
                    }
                } catch (EvaluationException e) {
                    errors.add(new StreamError(
                            singleReason.get(0),
                            "Rule '%s' failed on the request's parameters: %s.".formatted(ruleName, e.getMessage())));
                }
            }
        }

        private void addBucket(ResolvedBucket bucket, String ruleName) {
            int previousCount = buckets.size();
            buckets.merge(bucket.name(), bucket, (existing, added) -> mergeBuckets(existing, added, ruleName));
            currentRuleBucketCount += buckets.size() - previousCount;
            if (currentRuleBucketCount > largestRuleBucketCount) {
                largestRuleBucketCount = currentRuleBucketCount;
                largestRuleName = ruleName;
            }
            if (buckets.size() > SyncRules.MAX_BUCKETS_PER_CONNECTION) {
                throw LookupSession.createLimitError(
                        largestRuleName,
                        SyncRules.MAX_BUCKETS_PER_CONNECTION,
                        "buckets (at least %d from this rule)".formatted(largestRuleBucketCount));
            }
        }

        private ResolvedBucket mergeBuckets(ResolvedBucket existing, ResolvedBucket added, String ruleName) {
            List<SubscriptionReason> reasons =
                    mergedReasons.computeIfAbsent(existing.name(), name -> new ArrayList<>(existing.reasons()));
            // Subscriptions are resolved one after another, so only the last reason can be a duplicate.
            if (!added.reasons().contains(reasons.get(reasons.size() - 1))) {
                reasons.addAll(added.reasons());
                if (++additionalReasonCount > MAX_ADDITIONAL_REASON_COUNT) {
                    throw LookupSession.createLimitError(
                            ruleName, MAX_ADDITIONAL_REASON_COUNT, "repeated subscriptions to its buckets");
                }
            }
            return added.priority() < existing.priority() ? added : existing;
        }
    }
}
