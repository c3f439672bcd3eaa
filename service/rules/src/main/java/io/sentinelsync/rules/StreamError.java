package io.sentinelsync.rules;

/** An expression failed on the parameters of {@code subscription}, so the affected queries yield no bucket. */
public record StreamError(SubscriptionReason subscription, String message) {}
