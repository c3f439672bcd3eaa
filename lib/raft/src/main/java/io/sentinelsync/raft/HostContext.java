package io.sentinelsync.raft;

import com.google.common.util.concurrent.RateLimiter;
import io.sentinelsync.core.ByteBudget;
import io.sentinelsync.rpc.Rpc;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * What the logs of one node share.
 *
 * @param pool runs everything that can block
 * @param snapshotLimiter limits the bytes per second of all outgoing snapshots
 * @param segmentBytes the segment size of a log that is opened now
 * @param retainedEntryCount the most entries that one log keeps for absent members
 * @param applyBudget the memory for joining and applying entries of several fragments
 * @param acceptsLeadership cleared when the node hands over its groups
 */
record HostContext(
        Member self,
        Rpc rpc,
        ClusterStateProvider stateProvider,
        Consumer<Throwable> onFatalError,
        Executor pool,
        RateLimiter snapshotLimiter,
        LongSupplier segmentBytes,
        LongSupplier retainedEntryCount,
        List<LongUnaryOperator> seenIndexSources,
        ByteBudget applyBudget,
        AtomicBoolean acceptsLeadership,
        LocalDelayTracker localDelays) {

    long getSeenIndex(long groupId) {
        return seenIndexSources.stream()
                .mapToLong(source -> source.applyAsLong(groupId))
                .max()
                .orElse(0);
    }
}
