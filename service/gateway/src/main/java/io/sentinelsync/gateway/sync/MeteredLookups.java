package io.sentinelsync.gateway.sync;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.rules.LookupSource;
import io.sentinelsync.rules.ResolvedBucket;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Measures the work and the memory of one bucket resolution, and aborts it if it becomes large and the caller has not
 * allowed a large one.
 */
final class MeteredLookups implements LookupSource {
    /** Subscribing a bucket, loading its summary and announcing it cost about as much as ten joined rows. */
    private static final int WORK_UNITS_PER_BUCKET = 10;
    /** {@link BucketBudget#BYTES_PER_BUCKET} includes a name of this length. */
    private static final int INCLUDED_NAME_LENGTH = 64;
    /** The gateway and its feed hold several copies of a name. */
    private static final int BYTES_PER_NAME_CHARACTER = 4;

    private static final int BYTES_PER_REASON = 16;

    /** Thrown through the resolver, which has no other way to stop. */
    static final class AbortedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        AbortedException() {
            super("The resolution is too large for the executor of a rule set actor.", null, false, false);
        }
    }

    private final Function<String, @Nullable LookupRows> source;
    private final boolean allowsLargeResolution;
    private long workUnits;

    MeteredLookups(Function<String, @Nullable LookupRows> source, boolean allowsLargeResolution) {
        this.source = source;
        this.allowsLargeResolution = allowsLargeResolution;
    }

    static long estimateLookupBytes(List<String> lookups) {
        return lookups.stream()
                .mapToLong(MeteredLookups::estimateSubscriptionBytes)
                .sum();
    }

    static long estimateBucketBytes(List<ResolvedBucket> buckets) {
        return buckets.stream()
                .mapToLong(bucket -> estimateSubscriptionBytes(bucket.name())
                        + BYTES_PER_REASON * (bucket.reasons().size() - 1L))
                .sum();
    }

    void countBuckets(int bucketCount) {
        countWork((long) WORK_UNITS_PER_BUCKET * bucketCount);
    }

    @Override
    public @Nullable Collection<Bytes> getRows(String lookupBucket) {
        countBuckets(1);
        LookupRows rows = source.apply(lookupBucket);
        if (rows == null) {
            return null;
        }
        // The resolver decodes every row before it reports any work.
        countWork(rows.getRowCount());
        return rows.getData(lookupBucket);
    }

    @Override
    public void countWork(long units) {
        workUnits += units;
        if (workUnits > BucketBudget.MAX_SMALL_WORK_UNITS && !allowsLargeResolution) {
            throw new AbortedException();
        }
    }

    /** Returns the work that was done, which excludes what an abort has prevented. */
    long getPerformedWorkUnits() {
        return allowsLargeResolution ? workUnits : Math.min(workUnits, BucketBudget.MAX_SMALL_WORK_UNITS);
    }

    private static long estimateSubscriptionBytes(String name) {
        return BucketBudget.BYTES_PER_BUCKET
                + (long) BYTES_PER_NAME_CHARACTER * Math.max(0, name.length() - INCLUDED_NAME_LENGTH);
    }
}
