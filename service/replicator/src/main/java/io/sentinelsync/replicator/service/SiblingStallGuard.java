package io.sentinelsync.replicator.service;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sentinelsync.replicator.service.SiblingMonitor.Sibling;
import io.sentinelsync.stream.StreamHead;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Pauses a shard's changes while a shard that is behind it is stalled. That shard can still make any of this one's checkpoints common, so
 * storage must keep every version that this one writes (S4), and no client gets those until the stall ends. Not thread-safe.
 */
final class SiblingStallGuard {
    /** The default {@code storage.compaction_delay}, for whose versions the disks have room anyway. A shorter stall leaves only one shard to catch up. */
    static final long MAX_RETENTION_NANOS = SECONDS.toNanos(60);

    /** A probe calls every other shard. */
    static final long PROBE_INTERVAL_NANOS = SECONDS.toNanos(3);

    private final Supplier<CompletableFuture<List<Sibling>>> readSiblings;
    private CompletableFuture<List<Sibling>> probe = CompletableFuture.completedFuture(List.of());
    private List<Sibling> siblings = List.of();
    private long retainedId = -1;
    private long nextProbeNanos;

    SiblingStallGuard(Supplier<CompletableFuture<List<Sibling>>> readSiblings) {
        this.readSiblings = readSiblings;
    }

    /** Returns whether the shard must pause. Call it periodically. Storage sweeps the versions of a shard's own snapshot, which therefore continues. */
    boolean pollPause(StreamHead head, long retainedCheckpointId, long nowNanos) {
        if (retainedCheckpointId != retainedId
                || head.checkpointId() <= retainedCheckpointId
                || head.hasIncompleteSnapshot()) {
            retainedId = retainedCheckpointId;
            nextProbeNanos = nowNanos + MAX_RETENTION_NANOS;
            probe = CompletableFuture.completedFuture(List.of());
        }
        if (probe.isDone()) {
            siblings = probe.isCompletedExceptionally() ? List.of() : probe.join();
            if (nowNanos - nextProbeNanos >= 0) {
                nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
                probe = readSiblings.get();
            }
        }
        // Only a shard that is ahead pauses, so two shards never wait for each other.
        return siblings.stream()
                .anyMatch(sibling -> sibling.isStalled() && sibling.checkpointId() < head.checkpointId());
    }
}
