package io.sentinelsync.gateway.sync;

import com.google.common.collect.ImmutableSetMultimap;
import io.sentinelsync.rules.BucketResolution;
import io.sentinelsync.rules.LookupSource;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.plan.Plan;
import io.sentinelsync.rules.runtime.CompiledRules;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The part of {@link SyncRules} that a gateway uses. */
@FunctionalInterface
public interface BucketResolver {
    /** Compares all pairs of queries, so it must not run on an event loop. */
    static BucketResolver fromRules(CompiledRules rules) {
        List<List<String>> prefixPairs = listPrefixPairs(rules.getPlan().streamOrderDependentSources());
        var prefixesOfSameTable = ImmutableSetMultimap.<String, String>builder();
        for (List<String> pair : listPrefixPairs(rules.getPlan().streamSourcesOfSameTable())) {
            prefixesOfSameTable.put(pair.get(0), pair.get(1)).put(pair.get(1), pair.get(0));
        }
        ImmutableSetMultimap<String, String> prefixesByPrefix = prefixesOfSameTable.build();
        return new BucketResolver() {
            @Override
            public BucketResolution resolveBuckets(RequestContext request, LookupSource lookups) {
                return rules.resolveBuckets(request, lookups);
            }

            @Override
            public List<List<String>> listOrderDependentPrefixes() {
                return prefixPairs;
            }

            @Override
            public Set<String> getPrefixesOfSameTable(String prefix) {
                return prefixesByPrefix.get(prefix);
            }
        };
    }

    private static List<List<String>> listPrefixPairs(Stream<List<Plan.BucketSource>> sourcePairs) {
        return sourcePairs
                .map(pair -> List.of(pair.get(0).prefix(), pair.get(1).prefix()))
                .distinct()
                .toList();
    }

    BucketResolution resolveBuckets(RequestContext request, LookupSource lookups);

    /** Returns the pairs of bucket prefixes that can hold different versions of one client row. */
    default List<List<String>> listOrderDependentPrefixes() {
        return List.of();
    }

    /** Returns the prefixes of the other buckets that fill a table of a bucket with {@code prefix}. */
    default Set<String> getPrefixesOfSameTable(String prefix) {
        return Set.of();
    }
}
