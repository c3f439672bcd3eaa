package io.sentinelsync.gateway.sync;

import io.sentinelsync.rules.BucketResolution;
import io.sentinelsync.rules.LookupSource;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.SyncRules;

/** The part of {@link SyncRules} that a gateway uses. */
@FunctionalInterface
public interface BucketResolver {
    BucketResolution resolveBuckets(RequestContext request, LookupSource lookups);
}
