package io.sentinelsync.control.migration;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import io.sentinelsync.control.migration.BucketContents.RowSample;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.rules.BucketResolution;
import io.sentinelsync.rules.OutputTable;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.ResolvedBucket;
import io.sentinelsync.rules.RulesError;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.plan.CollectionPattern;
import io.sentinelsync.rules.plan.Expr;
import io.sentinelsync.rules.plan.Operator;
import io.sentinelsync.rules.plan.Plan;
import io.sentinelsync.rules.plan.Resolver;
import io.sentinelsync.rules.plan.RowQuery;
import io.sentinelsync.rules.plan.Selection;
import io.sentinelsync.rules.runtime.CompiledRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the signs of a misspelled claim, parameter or sync stream in new rules, by resolving the same users under two
 * versions. Such a fault leaves every row count of {@link RowLosses} unchanged. It reads only through {@link
 * BucketContents}.
 */
final class UserLosses {
    /** Ends the comparison early if the users have very many buckets each. */
    private static final int MAX_BUCKET_COUNT = 100_000;

    private static final Set<Operator> EXTRACTION_OPERATORS = Set.of(
            Operator.EXTRACT_VALUE, Operator.EXTRACT_JSON, Operator.LEGACY_EXTRACT_VALUE, Operator.LEGACY_EXTRACT_JSON);

    /** One version of a rule set. */
    record Version(CompiledRules rules, BucketContents contents) {}

    /**
     * The users who receive rows of {@code table} from the buckets named {@code bucketPrefix[...]} through one grant. Each
     * group is judged separately, because a misspelling in the query for supervisors affects a minority of the table's users.
     *
     * @param isUnread whether such rows can only be in the parts of those buckets that were not read
     */
    private record UserGroup(String table, String bucketPrefix, int grantIndex, boolean isUnread) {}

    /** One user's buckets under one version, or the {@code failure} that would end the user's sync stream. */
    private record Slice(
            Version version,
            List<String> buckets,
            List<RowSample> samples,
            Map<String, List<Bytes>> lookups,
            @Nullable String failure) {
        long countReadRows(String table) {
            return samples.stream()
                    .mapToLong(sample -> sample.countsByTable().getOrDefault(table, 0L))
                    .sum();
        }

        long computeMaxRowCount(String table) {
            long rowCount = countReadRows(table);
            for (int index = 0; index < buckets.size(); index++) {
                long unreadCount = samples.get(index).unreadCount();
                if (unreadCount > 0
                        && version.contents().hasUnreadRows(table)
                        && version.rules().mayContainTable(buckets.get(index), table)) {
                    rowCount += unreadCount;
                }
            }
            return rowCount;
        }

        Set<UserGroup> listGroups(RequestContext user, List<CompiledRules> grants) {
            Map<String, RowSample> samplesByBucket = new HashMap<>();
            Streams.forEachPair(buckets.stream(), samples.stream(), samplesByBucket::put);
            Set<UserGroup> groups = new HashSet<>();
            for (int grantIndex = 0; grantIndex < grants.size() && failure == null; grantIndex++) {
                String unreadBucket = null;
                for (ResolvedBucket bucket : grants.get(grantIndex)
                        .resolveBuckets(user, lookups::get)
                        .buckets()) {
                    RowSample sample = requireNonNull(samplesByBucket.get(bucket.name()));
                    for (String table : sample.countsByTable().keySet()) {
                        groups.add(new UserGroup(table, SyncRules.getBucketPrefix(bucket.name()), grantIndex, false));
                    }
                    unreadBucket = sample.unreadCount() > 0 ? bucket.name() : unreadBucket;
                }
                if (unreadBucket != null) {
                    for (String table : listUnreadTables(unreadBucket)) {
                        groups.add(new UserGroup(table, SyncRules.getBucketPrefix(unreadBucket), grantIndex, true));
                    }
                }
            }
            return groups;
        }

        private List<String> listUnreadTables(String bucket) {
            return version.rules().getOutputTables().stream()
                    .filter(table -> !table.lookup())
                    .map(OutputTable::name)
                    .filter(table -> version.contents().hasUnreadRows(table)
                            && version.rules().mayContainTable(bucket, table)
                            && countReadRows(table) == 0)
                    .toList();
        }
    }

    private UserLosses() {}

    /**
     * Returns a sentence for each table of which most users of a group lose more than half of their rows, and one if a
     * user could no longer sync. It compares the rows that were read under {@code serving} with an upper bound under
     * {@code candidate}, so a bucket that was read only in part is not mistaken for a loss. A table that can be in the unread
     * part under {@code serving} counts as lost if the user has no row of it under {@code candidate} and its queries have changed.
     */
    static List<String> describeLosses(List<RequestContext> users, Version serving, Version candidate) {
        List<String> reasons = new ArrayList<>(describeUncheckedStreams(
                users, serving.rules(), candidate.rules().getPlan()));
        if (users.isEmpty()) {
            reasons.addAll(describeUncheckedParameters(
                    serving.rules(), candidate.rules().getPlan()));
            reasons.addAll(describeRemovedAutoSubscribe(
                    serving.rules().getPlan(), candidate.rules().getPlan()));
            return reasons;
        }
        Multiset<UserGroup> members = HashMultiset.create();
        Multiset<UserGroup> losers = HashMultiset.create();
        List<String> failures = new ArrayList<>();
        List<CompiledRules> grants = splitGrants(serving.rules().getPlan());
        int bucketCount = 0;
        int userCount = 0;
        for (; userCount < users.size() && bucketCount < MAX_BUCKET_COUNT; userCount++) {
            Slice before = readSlice(users.get(userCount), serving);
            Slice after = readSlice(users.get(userCount), candidate);
            bucketCount += before.buckets().size() + after.buckets().size();
            if (after.failure() != null && before.failure() == null) {
                failures.add(after.failure());
                continue;
            }
            for (UserGroup group : before.listGroups(users.get(userCount), grants)) {
                members.add(group);
                long rowCount = group.isUnread() ? 1 : before.countReadRows(group.table());
                if (2 * after.computeMaxRowCount(group.table()) < rowCount) {
                    losers.add(group);
                }
            }
        }
        Map<String, String> lossesByTable = new TreeMap<>();
        losers.elementSet().stream()
                // RowLosses reports a table that the new rules omit.
                .filter(group -> candidate.rules().namesTable(new OutputTable(group.table(), false))
                        && 2 * losers.count(group) > members.count(group))
                .filter(group -> !group.isUnread()
                        || !hasSameQueries(
                                group.table(),
                                serving.rules().getPlan(),
                                candidate.rules().getPlan()))
                .sorted(Comparator.<UserGroup>comparingInt(losers::count).thenComparing(UserGroup::bucketPrefix))
                .forEach(group -> lossesByTable.put(
                        group.table(),
                        (group.isUnread()
                                        ? "Of %d sampled users who can have rows of the table %s in the large buckets %s[...], %d would have none."
                                        : "Of %d sampled users with rows of the table %s in the buckets %s[...], %d would lose most of that table.")
                                .formatted(
                                        members.count(group),
                                        group.table(),
                                        group.bucketPrefix(),
                                        losers.count(group))));
        reasons.addAll(lossesByTable.values());
        if (!failures.isEmpty()) {
            reasons.add("Of %d sampled users, %d could no longer sync: %s"
                    .formatted(userCount, failures.size(), failures.get(0)));
        }
        return reasons;
    }

    /**
     * Returns a sentence if {@code candidate} grants a table of {@code serving} through a new condition on a claim or parameter.
     * Only a user's request can show that its names and values are correct.
     */
    private static List<String> describeUncheckedParameters(CompiledRules serving, Plan candidate) {
        Set<String> parameters = new TreeSet<>();
        for (Plan.BucketSource source : candidate.sources()) {
            CollectionPattern table = source.query().getTablePattern();
            if (mayExistIn(serving, table)) {
                Set<String> known = streamConditions(serving.getPlan(), table)
                        .map(Selection::toString)
                        .collect(Collectors.toSet());
                streamConditions(candidate, table)
                        .filter(selection -> !known.contains(selection.toString()))
                        .flatMap(UserLosses::streamParameters)
                        .forEach(parameters::add);
            }
        }
        // Every accepted token has this claim.
        parameters.remove(new Expr.Parameter(Expr.ParameterKind.AUTH, List.of("sub")).toString());
        return parameters.isEmpty()
                ? List.of()
                : List.of(
                        "Existing tables would depend on %s in a way that the current rules do not. No client has connected since the gateways started, so a misspelled name or value cannot be detected."
                                .formatted(String.join(", ", parameters)));
    }

    /** Returns a sentence if a sync stream loses {@code auto_subscribe}. Only a user's request can show that clients subscribe to it. */
    private static List<String> describeRemovedAutoSubscribe(Plan serving, Plan candidate) {
        Set<String> names = listStreamNames(serving, true);
        names.retainAll(listStreamNames(candidate, false));
        return names.isEmpty()
                ? List.of()
                : List.of(
                        "The sync streams %s would lose auto_subscribe. No client has connected since the gateways started, so clients that do not subscribe to them cannot be detected."
                                .formatted(names));
    }

    private static Set<String> listStreamNames(Plan plan, boolean hasAutoSubscribe) {
        return plan.definitions().stream()
                .filter(definition -> definition.isDefault() == hasAutoSubscribe)
                .map(Plan.Definition::name)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /**
     * Returns a sentence if {@code candidate} omits a sync stream to which none of {@code users} subscribes, and grants a
     * table of {@code serving} through a new one. Only a subscription can show which of the two names clients use.
     */
    private static List<String> describeUncheckedStreams(
            List<RequestContext> users, CompiledRules serving, Plan candidate) {
        Set<String> removedNames = listSubscriptionNames(serving.getPlan(), prefix -> true);
        candidate.definitions().forEach(definition -> removedNames.remove(definition.name()));
        users.forEach(user -> user.subscriptions().forEach(subscription -> removedNames.remove(subscription.stream())));
        Set<String> addedNames =
                listSubscriptionNames(candidate, listPrefixesOfExistingTables(serving, candidate)::contains);
        serving.getPlan().definitions().forEach(definition -> addedNames.remove(definition.name()));
        return removedNames.isEmpty() || addedNames.isEmpty()
                ? List.of()
                : List.of(
                        "The sync streams %s would be removed, and %s added. No sampled user subscribes to the removed ones, so a misspelled name cannot be detected."
                                .formatted(removedNames, addedNames));
    }

    /** Returns the sync streams that grant buckets with {@code isSelectedPrefix} depending on a subscription to their name. */
    private static Set<String> listSubscriptionNames(Plan plan, Predicate<String> isSelectedPrefix) {
        return plan.definitions().stream()
                .filter(definition -> definition.grants().stream()
                        .anyMatch(grant -> isSelectedPrefix.test(grant.prefix())
                                && (!definition.isDefault() || readsSubscription(grant))))
                .map(Plan.Definition::name)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static boolean readsSubscription(Plan.Grant grant) {
        return streamRequestSelections(grant)
                .flatMap(Selection::streamNodes)
                .anyMatch(node -> node instanceof Expr.Parameter parameter
                        && parameter.kind() == Expr.ParameterKind.SUBSCRIPTION);
    }

    /** Returns the prefixes of the buckets of {@code candidate} that can have a table of {@code serving}. */
    private static Set<String> listPrefixesOfExistingTables(CompiledRules serving, Plan candidate) {
        Set<String> prefixes = new HashSet<>();
        for (Plan.BucketSource source : candidate.sources()) {
            if (mayExistIn(serving, source.query().getTablePattern())) {
                prefixes.add(source.prefix());
            }
        }
        return prefixes;
    }

    private static boolean mayExistIn(CompiledRules serving, CollectionPattern table) {
        return table.isPrefix() || serving.namesTable(new OutputTable(table.name(), false));
    }

    /** Returns the selections on a user's request through which {@code plan} grants {@code table}. */
    private static Stream<Selection> streamConditions(Plan plan, CollectionPattern table) {
        Set<String> prefixes = plan.sources().stream()
                .filter(source -> source.query().getTablePattern().equals(table))
                .map(Plan.BucketSource::prefix)
                .collect(Collectors.toSet());
        return plan.definitions().stream()
                .flatMap(definition -> definition.grants().stream())
                .filter(grant -> prefixes.contains(grant.prefix()))
                .flatMap(UserLosses::streamRequestSelections);
    }

    /** Returns the claims and parameters that {@code selection} reads, and the keys in them. */
    private static Stream<String> streamParameters(Selection selection) {
        return selection.streamNodes().filter(UserLosses::isParameterAccess).map(node -> formatAccess(node, selection));
    }

    private static Stream<Selection> streamRequestSelections(Plan.Grant grant) {
        return grant.resolver().steps().stream()
                .flatMap(step ->
                        step instanceof Resolver.RequestStep request ? Stream.of(request.selection()) : Stream.empty());
    }

    /** Returns whether {@code node}, a part of a request's selection, selects a value by its name. */
    private static boolean isParameterAccess(Expr node) {
        if (node instanceof Expr.Call call) {
            // Edition 1 reads a parameter with an operator on the whole request object, whose path is empty.
            boolean isConnective = call.operator() == Operator.AND || call.operator() == Operator.OR;
            return EXTRACTION_OPERATORS.contains(call.operator())
                    || (!isConnective
                            && call.arguments().stream()
                                    .flatMap(Expr::streamNodes)
                                    .anyMatch(UserLosses::yieldsKeys))
                    || (call.arguments().get(0) instanceof Expr.Parameter object
                            && object.path().isEmpty());
        }
        return node instanceof Expr.Parameter parameter && !parameter.path().isEmpty();
    }

    private static boolean yieldsKeys(Expr node) {
        return node instanceof Expr.Call call
                ? call.operator() == Operator.JSON_KEYS
                : node instanceof Expr.Field field && field.name().equals("key");
    }

    /** Identifies each {@code json_each} in {@code node} by its argument, because its index is local to {@code selection}. */
    private static String formatAccess(Expr node, Selection selection) {
        String text = node.toString();
        for (Expr leaf : node.streamNodes().distinct().toList()) {
            if (leaf instanceof Expr.Field field && field.source() != Expr.DOCUMENT_SOURCE) {
                String argument = formatAccess(selection.arrays().get(field.source() - 1), selection);
                text = text.replace(field.toString(), "json_each(%s).%s".formatted(argument, field.name()));
            }
        }
        return text;
    }

    /** Returns whether {@code candidate} keeps every query and lookup through which {@code serving} can grant rows of {@code table}. */
    private static boolean hasSameQueries(String table, Plan serving, Plan candidate) {
        return describeQueries(table, candidate).containsAll(describeQueries(table, serving));
    }

    /** Uses the text forms of {@link Plan#computeFingerprint}. It omits a table's columns and bucket prefix, which select no row. */
    private static Set<String> describeQueries(String table, Plan plan) {
        Set<String> queries = new HashSet<>();
        for (Plan.BucketSource source : plan.sources()) {
            RowQuery query = source.query();
            if (query.projection() == null) {
                queries.add(source.prefix() + query);
            } else if (query.getTablePattern().matchesCollection(table)) {
                for (Plan.Definition definition : plan.definitions()) {
                    definition.grants().stream()
                            .filter(grant -> grant.prefix().equals(source.prefix()))
                            .forEach(grant -> queries.add(List.of(
                                            definition.name(),
                                            definition.isDefault(),
                                            grant.resolver(),
                                            query.collections(),
                                            query.selection(),
                                            plan.transcoder())
                                    .toString()));
                }
            }
        }
        return queries;
    }

    /** Returns, for each grant of {@code plan}, rules that resolve only that grant. Several grants can share their buckets. */
    private static List<CompiledRules> splitGrants(Plan plan) {
        return plan.definitions().stream()
                .flatMap(definition -> definition.grants().stream()
                        .map(grant -> new Plan.Definition(definition.name(), definition.isDefault(), List.of(grant))))
                .map(definition ->
                        new CompiledRules(new Plan(List.of(), List.of(definition), plan.transcoder()), List.of()))
                .toList();
    }

    private static Slice readSlice(RequestContext user, Version version) {
        Map<String, List<Bytes>> lookups = new HashMap<>();
        List<String> buckets;
        try {
            buckets = Lists.transform(resolveBuckets(user, version, lookups).buckets(), ResolvedBucket::name);
        } catch (ServiceException e) {
            if (Stream.of(
                            RulesError.TOO_MANY_BUCKETS,
                            RulesError.INVALID_PARAMETERS,
                            GatewayError.BUCKET_RESOLUTION_FAILED)
                    .noneMatch(code -> ServiceException.hasCode(e, code))) {
                throw e;
            }
            return new Slice(version, List.of(), List.of(), lookups, e.getMessage());
        }
        return new Slice(version, buckets, version.contents().sampleRows(buckets), lookups, null);
    }

    /** Adds the rows that the resolution needs to {@code lookups}. */
    private static BucketResolution resolveBuckets(
            RequestContext user, Version version, Map<String, List<Bytes>> lookups) {
        while (true) {
            BucketResolution resolution = version.rules().resolveBuckets(user, lookups::get);
            if (resolution.isComplete()) {
                return resolution;
            }
            lookups.putAll(version.contents()
                    .readLookups(resolution.lookupBuckets().stream()
                            .filter(name -> !lookups.containsKey(name))
                            .toList()));
        }
    }
}
