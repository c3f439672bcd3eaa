package io.sentinelsync.replicator.protocol;

import io.sentinelsync.replicator.log.Reason;
import org.jspecify.annotations.Nullable;

/**
 * A leader's state that is not in its log.
 *
 * @param stall why the stream makes no progress, or null
 * @param sourceSilenceNanos how long the stream has been waiting for a new sentinel event
 * @param receivedCounter the counter of the last sentinel event that the leader has accepted
 */
public record StreamHealth(
        @Nullable Reason stall, long lagNanos, long tokenAgeNanos, long sourceSilenceNanos, long receivedCounter) {
    public static final StreamHealth INITIAL = new StreamHealth(null, 0, 0, 0, 0);

    public StreamHealth withStall(@Nullable Reason newStall) {
        return new StreamHealth(newStall, lagNanos, tokenAgeNanos, sourceSilenceNanos, receivedCounter);
    }
}
