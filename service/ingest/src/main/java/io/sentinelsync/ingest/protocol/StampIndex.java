package io.sentinelsync.ingest.protocol;

import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.Stamp;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Knows for each stream the last bump of this node's reader that carries a stamp for it: a request of its rule set, or a barrier
 * or round request of any of its shards. It decides only when a stream receives an event, never whether. Thread-safe, with one writer.
 */
final class StampIndex {
    private volatile Map<StreamId, Long> countersByRulesId = Map.of();

    /** Must be called before a read can return {@code bump}. The keys of {@code filters} are the IDs of the streams' rules. */
    void recordBump(SentinelDocument bump, Map<StreamId, StreamFilter> filters) {
        Set<StreamId> streamIds = new HashSet<>();
        Set<String> ruleSets = new HashSet<>();
        bump.barriers().forEach(barrier -> streamIds.add(barrier.shardId().getStreamId()));
        for (Stamp.CheckpointRequest request : bump.requests()) {
            if (request.isRoundRequest()) {
                streamIds.add(new ShardId(request.userKey()).getStreamId());
            } else {
                ruleSets.add(request.ruleSet());
            }
        }
        Map<StreamId, Long> counters = new HashMap<>();
        filters.forEach((rulesId, filter) -> {
            boolean isStamped = streamIds.contains(filter.getStreamId()) || ruleSets.contains(filter.getRuleSet());
            // The minimum limits the counter of a new stream, and follows a restore from backup.
            counters.put(rulesId, isStamped ? bump.counter() : Math.min(bump.counter(), getStampedCounter(rulesId)));
        });
        countersByRulesId = counters;
    }

    /** Returns {@link Long#MAX_VALUE} until a bump has followed the stream's filter, because any earlier one can have a stamp. */
    long getStampedCounter(StreamId rulesId) {
        return countersByRulesId.getOrDefault(rulesId, Long.MAX_VALUE);
    }
}
