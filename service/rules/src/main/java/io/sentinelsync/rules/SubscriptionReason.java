package io.sentinelsync.rules;

/**
 * Why a connection has a bucket.
 *
 * @param index an index into {@link BucketResolution#streams} if {@code isDefault} (the protocol's {@code default}),
 *     otherwise into {@link RequestContext#subscriptions} (the protocol's {@code sub})
 */
public record SubscriptionReason(boolean isDefault, int index) {}
