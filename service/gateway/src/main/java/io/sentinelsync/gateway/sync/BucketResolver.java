package io.sentinelsync.gateway.sync;

import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.rules.BucketResolution;
import io.sentinelsync.rules.LookupSource;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.compiler.RulesCompiler;

/** The part of {@link SyncRules} that a gateway uses. */
@FunctionalInterface
public interface BucketResolver {
    BucketResolution resolveBuckets(RequestContext request, LookupSource lookups);

    static BucketResolver compileRules(StreamRecord stream, String database) {
        return RulesCompiler.compileRules(stream.checkBucketFormat().rulesText(), stream.ruleSet(), database)
                ::resolveBuckets;
    }
}
