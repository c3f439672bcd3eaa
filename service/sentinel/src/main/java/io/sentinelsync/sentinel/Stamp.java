package io.sentinelsync.sentinel;

import io.sentinelsync.core.ShardId;

/** A request that a bump carries through the change stream. */
public sealed interface Stamp {
    /** The owner of the spools' cursors and of the barriers that advance them. No stream has this ID. */
    ShardId READER_ID = new ShardId(2);

    /** Returns whether no stream or client waits for this stamp. */
    default boolean isReaderBarrier() {
        return this instanceof Barrier barrier && barrier.shardId().equals(READER_ID);
    }

    /** A stream's private barrier. */
    record Barrier(ShardId shardId, long nonce) implements Stamp {}

    /** A client's checkpoint request, for every stream of {@code ruleSet}. */
    record CheckpointRequest(String ruleSet, long userKey, long nonce) implements Stamp {
        /** Returns a request of no rule set, whose only effect is a round for the expectation of {@code shardId}. */
        public static CheckpointRequest createRoundRequest(ShardId shardId, long nonce) {
            return new CheckpointRequest("", shardId.value(), nonce);
        }

        public boolean isRoundRequest() {
            return ruleSet.isEmpty();
        }
    }
}
