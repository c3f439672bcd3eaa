package io.sentinelsync.rules.plan;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.rules.plan.Plan.BucketSource;
import io.sentinelsync.rules.plan.Plan.Definition;
import io.sentinelsync.rules.plan.Plan.Grant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Names the buckets of a new revision of the rules (I11). A client that is granted a bucket can read the bucket's history.
 * A prefix of the previous revision is therefore kept only for queries that pass {@link RowPreservation}, whoever is
 * granted them. Every other prefix contains the revision's number, so no earlier revision has used it.
 */
public final class PrefixMatcher {
    /** The queries that fill the buckets of one prefix, in their order, and the resolvers that grant those buckets. */
    private record Group(String prefix, List<RowQuery> queries, Set<Resolver> resolvers) {}

    /**
     * Each function returns keys under which a group looks for a previous one, which is indexed by its first key. The order
     * decides between several permitted names: it prefers those that need no scan and that the same clients already have.
     */
    private static final List<Function<Group, Stream<?>>> SEARCH_KEYS = List.of(
            group -> Stream.of(List.of(Set.copyOf(group.queries()), group.resolvers())),
            group -> Stream.of(Set.copyOf(group.queries())),
            group -> group.queries().stream().map(query -> List.of(RowPreservation.getKey(query), group.resolvers())),
            group -> group.queries().stream().map(RowPreservation::getKey));

    private PrefixMatcher() {}

    /**
     * Returns the argument of {@link Plan#renamePrefixes} for {@code next}, which has the compiler's prefixes.
     *
     * @param revision the number of {@code next}, which must exceed that of every earlier revision of the stream
     * @param mayKeepDataPrefixes false if the buckets of {@code previous} can expose more than its queries select
     */
    public static Map<String, String> matchPrefixes(
            Plan previous, Plan next, int revision, boolean mayKeepDataPrefixes) {
        return matchPrefixes(previous, next, revision, mayKeepDataPrefixes, RowPreservation::preservesRows);
    }

    /** Like {@link #matchPrefixes}, for a {@link StagedChange}. Its scan must not write to a served bucket, so only identical queries keep a prefix. */
    public static Map<String, String> matchIdenticalPrefixes(Plan previous, Plan next, int revision) {
        return matchPrefixes(
                previous,
                next,
                revision,
                true,
                (before, after) -> Set.copyOf(before).equals(Set.copyOf(after))
                        && RowPreservation.preservesRows(before, after)
                        && RowPreservation.preservesRows(after, before));
    }

    private static Map<String, String> matchPrefixes(
            Plan previous,
            Plan next,
            int revision,
            boolean mayKeepDataPrefixes,
            BiPredicate<List<RowQuery>, List<RowQuery>> keepsPrefix) {
        Map<String, String> renames =
                assignPrefixes(listGroups(previous, true), listGroups(next, true), revision, keepsPrefix);
        // The value encoding affects every column, filter and parameter. Clients never receive a lookup's history.
        boolean keepsData = mayKeepDataPrefixes && previous.transcoder().equals(next.transcoder());
        // Resolvers name lookups, so they are comparable only after the lookups are renamed.
        renames.putAll(assignPrefixes(
                keepsData ? listGroups(previous, false) : List.of(),
                listGroups(next.renamePrefixes(renames), false),
                revision,
                keepsPrefix));
        return ImmutableMap.copyOf(
                Maps.filterEntries(renames, entry -> !entry.getKey().equals(entry.getValue())));
    }

    private static Map<String, String> assignPrefixes(
            List<Group> previousGroups,
            List<Group> nextGroups,
            int revision,
            BiPredicate<List<RowQuery>, List<RowQuery>> keepsPrefix) {
        Map<String, String> renames = new LinkedHashMap<>();
        Map<String, Group> unusedGroups = new LinkedHashMap<>(Maps.uniqueIndex(previousGroups, Group::prefix));
        for (Function<Group, Stream<?>> searchKeys : SEARCH_KEYS) {
            SetMultimap<Object, String> prefixesByKey = LinkedHashMultimap.create();
            unusedGroups.forEach((prefix, group) ->
                    searchKeys.apply(group).findFirst().ifPresent(key -> prefixesByKey.put(key, prefix)));
            for (Group group : nextGroups) {
                for (Object key : searchKeys.apply(group).distinct().toList()) {
                    if (renames.containsKey(group.prefix())) {
                        break;
                    }
                    prefixesByKey.get(key).stream()
                            .map(unusedGroups::get)
                            .filter(previous -> keepsPrefix.test(previous.queries(), group.queries()))
                            .findFirst()
                            .ifPresent(previous -> {
                                renames.put(group.prefix(), previous.prefix());
                                unusedGroups.remove(previous.prefix());
                                prefixesByKey.remove(key, previous.prefix());
                            });
                }
            }
        }
        // The compiler escapes '|' in the names of rules, so none of its prefixes has this form.
        nextGroups.forEach(group -> renames.putIfAbsent(group.prefix(), group.prefix() + "|r" + revision));
        return renames;
    }

    /** Includes a prefix that is granted but has no query, which must not keep the name of another rule's buckets. */
    private static List<Group> listGroups(Plan plan, boolean areLookups) {
        Map<String, Group> groups = new LinkedHashMap<>();
        Function<String, Group> factory = prefix -> new Group(prefix, new ArrayList<>(), new HashSet<>());
        for (BucketSource source : plan.sources()) {
            groups.computeIfAbsent(source.prefix(), factory).queries().add(source.query());
        }
        for (Definition definition : plan.definitions()) {
            for (Grant grant : definition.grants()) {
                groups.computeIfAbsent(grant.prefix(), factory).resolvers().add(grant.resolver());
            }
        }
        return groups.values().stream()
                .filter(group -> Buckets.isLookup(group.prefix()) == areLookups)
                .toList();
    }
}
