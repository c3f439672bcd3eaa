package io.sentinelsync.rules;

import java.util.List;

/** A bucket of a connection, with the lowest priority number and all the reasons by which it was reached. */
public record ResolvedBucket(String name, int priority, List<SubscriptionReason> reasons) {}
