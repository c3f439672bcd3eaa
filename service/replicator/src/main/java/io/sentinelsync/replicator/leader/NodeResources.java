package io.sentinelsync.replicator.leader;

import io.sentinelsync.core.ByteBudget;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.MemoryBudget;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.replicator.protocol.ResourceLimits;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * The threads and the memory that the streams of a node share. Each stream gets its own share of the memory, so no
 * stream waits for another to release some, except for an item that exceeds that share. Those have one budget for changes and one for
 * scans, because a scanned page waits for a barrier, which can follow an oversized change.
 */
public final class NodeResources implements AutoCloseable {
    private static final long MAX_APPEND_BYTES = 32 << 20;
    private static final long MAX_REPLY_BYTES = 3_500_000;
    private static final int TOUCHED_KEY_HEAP_DIVISOR = 16;

    private final ReplicatorSettings settings;
    private final ExecutorService evaluationPool;
    private final ByteBudget changeBudget;
    private final ByteBudget scanBudget;
    private final ExecutorService blockingPool =
            Executors.newCachedThreadPool(DaemonThreads.createFactory("replicator-io-%d"));
    private final Set<ShardId> ledStreams = ConcurrentHashMap.newKeySet();
    private final Set<ShardId> scanningStreams = ConcurrentHashMap.newKeySet();

    public NodeResources(ReplicatorSettings settings) {
        this.settings = settings;
        changeBudget = new ByteBudget(settings.memoryBytes() / 3);
        scanBudget = new ByteBudget(settings.memoryBytes() / 3);
        evaluationPool = Executors.newFixedThreadPool(
                settings.threadCount(), DaemonThreads.createFactory("replicator-evaluation-%d"));
    }

    /** Returns the pool for source and disk I/O. Each stream limits its own tasks. */
    public Executor getBlockingPool() {
        return blockingPool;
    }

    Executor getEvaluationPool() {
        return evaluationPool;
    }

    /** Returns the budget for oversized events, from their fetch until their entries have committed. */
    ByteBudget getChangeBudget() {
        return changeBudget;
    }

    /** Returns the budget for oversized pages of scans, from their fetch until their entries have committed. */
    ByteBudget getScanBudget() {
        return scanBudget;
    }

    /** Registers a stream that this node leads and returns its current share. */
    ResourceLimits updateShare(ShardId shardId, boolean isScanning) {
        ledStreams.add(shardId);
        if (isScanning) {
            scanningStreams.add(shardId);
        } else {
            scanningStreams.remove(shardId);
        }
        return new ResourceLimits(
                Math.min(getStageBytes(), MAX_APPEND_BYTES),
                Math.max(1, settings.memoryBytes() / 6 / Math.max(1, scanningStreams.size())),
                MemoryBudget.getHeapBytes() / TOUCHED_KEY_HEAP_DIVISOR / Math.max(1, scanningStreams.size()));
    }

    void releaseShare(ShardId shardId) {
        ledStreams.remove(shardId);
        scanningStreams.remove(shardId);
    }

    /** Returns one stream's memory for evaluation or for appends. */
    long getStageBytes() {
        return Math.max(1, settings.memoryBytes() / 3 / Math.max(1, ledStreams.size()));
    }

    /** Returns the size of a source reply, of which the driver keeps a second copy, rounded up to a power of two. */
    long getReplyBytes() {
        return Math.min(MAX_REPLY_BYTES, getStageBytes() / 4);
    }

    @Override
    public void close() {
        evaluationPool.shutdown();
        blockingPool.shutdown();
    }
}
