package io.sentinelsync.gateway.sync;

import io.sentinelsync.rules.BucketResolution;
import io.sentinelsync.rules.RequestContext;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of running a stream's rules for one request. Computing it changes no state, so any thread can.
 *
 * @param resolution null if the evaluation failed, or was aborted because it is large
 * @param workUnits the work that was done, which excludes what an abort has prevented
 */
record BucketEvaluation(
        @Nullable BucketResolution resolution, @Nullable RuntimeException failure, long workUnits) {
    /** {@code rowSource} gives the rows of a lookup bucket by its name, or null if they are not available. */
    static BucketEvaluation evaluateRules(
            BucketResolver resolver,
            RequestContext context,
            Function<String, @Nullable LookupRows> rowSource,
            boolean allowsLargeResolution) {
        var meter = new MeteredLookups(rowSource, allowsLargeResolution);
        try {
            BucketResolution resolution = resolver.resolveBuckets(context, meter);
            meter.countBuckets(resolution.buckets().size());
            return new BucketEvaluation(resolution, null, meter.getPerformedWorkUnits());
        } catch (MeteredLookups.AbortedException e) {
            return new BucketEvaluation(null, null, meter.getPerformedWorkUnits());
        } catch (RuntimeException e) {
            return new BucketEvaluation(null, e, meter.getPerformedWorkUnits());
        }
    }

    boolean isAborted() {
        return resolution == null && failure == null;
    }
}
