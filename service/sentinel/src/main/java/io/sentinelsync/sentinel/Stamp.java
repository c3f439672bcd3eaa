package io.sentinelsync.sentinel;

import io.sentinelsync.core.StreamId;

/** A request that a bump carries through the change stream. */
public sealed interface Stamp {
    /** A stream's private barrier. */
    record Barrier(StreamId streamId, long nonce) implements Stamp {}

    /** A client's checkpoint request, for every stream of {@code ruleSet}. */
    record CheckpointRequest(String ruleSet, long userKey, long nonce) implements Stamp {}
}
