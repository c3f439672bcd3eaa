package io.sentinelsync.replicator.service;

import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.stream.StreamHead;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the leader of an unverified shard may publish. Its first checkpoint deletes its earlier records (S5), and
 * with them the common checkpoint that clients need until every other shard can publish too (P5). Not thread-safe.
 */
final class SiblingMonitor {
    enum Decision {
        PUBLISH,
        /** No probe has ended yet, or another shard has no leader. */
        WAIT,
        /**
         * Another shard is scanning, and this log has reached that shard's last checkpoint. No later checkpoint can have been
         * common, so clients have none from a suffix that this log may have lost.
         */
        VERIFY_BY_DISKS
    }

    /** The state of another shard of the stream. */
    record Sibling(boolean hasLeader, boolean isScanning, long checkpointId) {
        static Sibling fromStatus(StreamStatus status) {
            return new Sibling(status.leader() != null, status.snapshot() != null, status.checkpointId());
        }
    }

    private final Function<ShardId, CompletableFuture<Sibling>> readSibling;
    private final List<ShardId> siblingIds;
    private CompletableFuture<?> probe = CompletableFuture.allOf();
    private volatile @Nullable List<Sibling> siblings;

    SiblingMonitor(ShardId shardId, Function<ShardId, CompletableFuture<Sibling>> readSibling) {
        this.readSibling = readSibling;
        siblingIds = IntStream.range(0, shardId.getCount())
                .filter(index -> index != shardId.getIndex())
                .mapToObj(index -> ShardId.of(shardId.getStreamId(), index, shardId.getCount()))
                .toList();
    }

    /** Starts a probe unless one is running, and decides from the latest result. A stream with one shard always publishes. */
    Decision pollDecision(boolean isRecoveryUnverified, StreamHead head) {
        // A shard that scans waits for no other, because two such shards would wait for each other.
        if (!isRecoveryUnverified || head.hasIncompleteSnapshot()) {
            return Decision.PUBLISH;
        }
        if (probe.isDone()) {
            probe = Futures.collectAll(siblingIds.stream().map(readSibling)).thenAccept(result -> siblings = result);
        }
        List<Sibling> latest = siblings;
        if (latest == null || !latest.stream().allMatch(Sibling::hasLeader)) {
            return Decision.WAIT;
        }
        return latest.stream()
                        .anyMatch(sibling -> sibling.isScanning() && sibling.checkpointId() <= head.checkpointId())
                ? Decision.VERIFY_BY_DISKS
                : Decision.PUBLISH;
    }
}
