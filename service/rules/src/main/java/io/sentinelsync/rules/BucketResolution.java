package io.sentinelsync.rules;

import java.util.List;

/**
 * The buckets of one connection. Immutable.
 *
 * @param isComplete false if a lookup bucket was not loaded, in which case {@code buckets} must not be served
 * @param buckets distinct by name
 * @param lookupBuckets every lookup bucket consulted, loaded or not; resolve again when any of them changes
 * @param streams the subscribed sync streams that exist; the list does not depend on lookups
 */
public record BucketResolution(
        boolean isComplete, List<ResolvedBucket> buckets, List<String> lookupBuckets, List<ResolvedStream> streams) {}
