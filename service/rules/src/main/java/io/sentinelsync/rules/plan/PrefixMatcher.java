package io.sentinelsync.rules.plan;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.rules.plan.Plan.BucketSource;
import io.sentinelsync.rules.plan.Plan.Definition;
import io.sentinelsync.rules.plan.Plan.Grant;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Gives the buckets of new rules the names that the same rows have under the previous rules. The compiler numbers
 * buckets by position, so an added or moved query would otherwise rename buckets that did not change.
 *
 * <p>Any one-to-one renaming is correct, because {@link PlanDifference} compares the renamed plans. A good one only
 * makes that difference small.
 */
public final class PrefixMatcher {
    /** The queries that fill the buckets of one prefix, and the rules and resolvers that grant those buckets. */
    private record Group(String prefix, Set<RowQuery> queries, Set<String> ruleNames, Set<Resolver> resolvers) {
        Stream<CollectionPattern> streamCollections() {
            return queries.stream().map(RowQuery::collections);
        }
    }

    /** Two lookups match if they have the same query. */
    private static final List<Function<Group, Stream<?>>> LOOKUP_CRITERIA =
            List.of(group -> Stream.of(group.queries()));

    /** Two groups match if one criterion returns a common key for them. The most specific criterion is first. */
    private static final List<Function<Group, Stream<?>>> DATA_CRITERIA = List.of(
            group -> Stream.of(List.of(group.queries(), group.ruleNames(), group.resolvers())),
            group -> Stream.of(List.of(group.queries(), group.resolvers())),
            group -> pairEach(group.queries().stream(), List.of(group.ruleNames(), group.resolvers())),
            group -> Stream.of(group.queries()),
            group -> pairEach(group.queries().stream(), group.resolvers()),
            group -> group.queries().stream(),
            group -> pairEach(group.streamCollections(), List.of(group.ruleNames(), group.resolvers())),
            group -> pairEach(group.streamCollections(), group.resolvers()),
            group -> pairEach(group.streamCollections(), group.ruleNames()));

    private final Plan previous;
    private final Map<String, String> renames = new TreeMap<>();
    private final Set<String> usedPrefixes = new HashSet<>();

    private PrefixMatcher(Plan previous) {
        this.previous = previous;
    }

    /** Returns the argument of {@link Plan#renamePrefixes} for {@code next}, which has the compiler's prefixes. */
    public static Map<String, String> matchPrefixes(Plan previous, Plan next) {
        var matcher = new PrefixMatcher(previous);
        matcher.assignPrefixes(next, true);
        // Resolvers name lookups, so they are comparable only after the lookups are renamed.
        matcher.assignPrefixes(next.renamePrefixes(matcher.renames), false);
        return ImmutableMap.copyOf(
                Maps.filterEntries(matcher.renames, entry -> !entry.getKey().equals(entry.getValue())));
    }

    private void assignPrefixes(Plan next, boolean areLookups) {
        List<Group> previousGroups = listGroups(previous, areLookups);
        List<Group> nextGroups = listGroups(next, areLookups);
        for (Function<Group, Stream<?>> criterion : areLookups ? LOOKUP_CRITERIA : DATA_CRITERIA) {
            SetMultimap<Object, String> prefixesByKey = LinkedHashMultimap.create();
            previousGroups.forEach(
                    group -> criterion.apply(group).forEach(key -> prefixesByKey.put(key, group.prefix())));
            for (Group group : nextGroups) {
                criterion.apply(group).forEach(key -> assignFirstUnused(group, prefixesByKey.get(key)));
            }
        }
        previousGroups.forEach(group -> usedPrefixes.add(group.prefix()));
        for (Group group : nextGroups) {
            for (int suffix = 1; !renames.containsKey(group.prefix()); suffix++) {
                assignIfUnused(group, suffix == 1 ? group.prefix() : group.prefix() + "|v" + suffix);
            }
        }
    }

    /** Removes the prefixes that it tries, so that many groups with one key take linear time. */
    private void assignFirstUnused(Group group, Set<String> prefixes) {
        for (Iterator<String> iterator = prefixes.iterator();
                iterator.hasNext() && !renames.containsKey(group.prefix()); ) {
            assignIfUnused(group, iterator.next());
            iterator.remove();
        }
    }

    private void assignIfUnused(Group group, String prefix) {
        if (usedPrefixes.add(prefix)) {
            renames.put(group.prefix(), prefix);
        }
    }

    /** Includes a prefix that is granted but has no query, which must not take the name of another rule's buckets. */
    private static List<Group> listGroups(Plan plan, boolean areLookups) {
        Map<String, Group> groups = new LinkedHashMap<>();
        Function<String, Group> factory =
                prefix -> new Group(prefix, new LinkedHashSet<>(), new HashSet<>(), new HashSet<>());
        for (BucketSource source : plan.sources()) {
            groups.computeIfAbsent(source.prefix(), factory).queries().add(source.query());
        }
        for (Definition definition : plan.definitions()) {
            for (Grant grant : definition.grants()) {
                Group group = groups.computeIfAbsent(grant.prefix(), factory);
                group.ruleNames().add(definition.name());
                group.resolvers().add(grant.resolver());
            }
        }
        return groups.values().stream()
                .filter(group -> Buckets.isLookup(group.prefix()) == areLookups)
                .toList();
    }

    private static Stream<?> pairEach(Stream<?> values, Object other) {
        return values.map(value -> List.of(value, other));
    }
}
