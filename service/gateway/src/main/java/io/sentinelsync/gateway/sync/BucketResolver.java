package io.sentinelsync.gateway.sync;

import io.sentinelsync.rules.BucketResolution;
import io.sentinelsync.rules.LookupSource;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.runtime.CompiledRules;
import java.util.List;

/** The part of {@link SyncRules} that a gateway uses. */
@FunctionalInterface
public interface BucketResolver {
    /** Compares all pairs of queries, so it must not run on an event loop. */
    static BucketResolver fromRules(CompiledRules rules) {
        List<List<String>> prefixPairs = rules.getPlan()
                .streamOrderDependentSources()
                .map(pair -> List.of(pair.get(0).prefix(), pair.get(1).prefix()))
                .distinct()
                .toList();
        return new BucketResolver() {
            @Override
            public BucketResolution resolveBuckets(RequestContext request, LookupSource lookups) {
                return rules.resolveBuckets(request, lookups);
            }

            @Override
            public List<List<String>> listOrderDependentPrefixes() {
                return prefixPairs;
            }
        };
    }

    BucketResolution resolveBuckets(RequestContext request, LookupSource lookups);

    /** Returns the pairs of bucket prefixes that can hold different versions of one client row. */
    default List<List<String>> listOrderDependentPrefixes() {
        return List.of();
    }
}
