package io.sentinelsync.replicator.service;

import static java.util.Objects.requireNonNullElse;

import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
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
        /** No probe has ended yet, another shard has no leader, or one that this log has reached is still catching up. */
        WAIT,
        /**
         * Another shard is scanning or stalled, and this log has reached that shard's last checkpoint. No later checkpoint can have been
         * common, so clients have none from a suffix that this log may have lost.
         */
        VERIFY_BY_DISKS
    }

    /**
     * The state of another shard of the stream.
     *
     * @param canPublish whether only its own decision can keep it from publishing. No decision changes this value, so two shards never wait for each other
     */
    record Sibling(boolean hasLeader, boolean canPublish, boolean isScanning, boolean isStalled, long checkpointId) {
        /** {@code canPublish} is null for a leader of an earlier release. */
        static Sibling fromStatus(StreamStatus status, @Nullable Boolean canPublish) {
            boolean isScanning = status.snapshot() != null;
            return new Sibling(
                    status.leader() != null,
                    requireNonNullElse(canPublish, !isScanning),
                    isScanning,
                    status.state() == StreamState.STALLED,
                    status.checkpointId());
        }
    }

    /** {@code couldPublish} is this shard's own {@link Sibling#canPublish} before it read the {@code siblings}. */
    private record ProbeResult(List<Sibling> siblings, boolean couldPublish) {}

    private final Function<ShardId, CompletableFuture<Sibling>> readSibling;
    private final List<ShardId> siblingIds;
    private CompletableFuture<?> probe = CompletableFuture.allOf();
    private volatile @Nullable ProbeResult lastResult;

    SiblingMonitor(ShardId shardId, Function<ShardId, CompletableFuture<Sibling>> readSibling) {
        this.readSibling = readSibling;
        siblingIds = IntStream.range(0, shardId.getCount())
                .filter(index -> index != shardId.getIndex())
                .mapToObj(index -> ShardId.of(shardId.getStreamId(), index, shardId.getCount()))
                .toList();
    }

    CompletableFuture<List<Sibling>> readSiblings() {
        return Futures.collectAll(siblingIds.stream().map(readSibling));
    }

    /** Starts a probe unless one is running, and decides from the latest result. A stream with one shard always publishes. */
    Decision pollDecision(boolean isRecoveryUnverified, StreamHead head, boolean canPublish) {
        if (!isRecoveryUnverified || siblingIds.isEmpty()) {
            return Decision.PUBLISH;
        }
        if (probe.isDone()) {
            probe = readSiblings().thenAccept(siblings -> lastResult = new ProbeResult(siblings, canPublish));
        }
        ProbeResult result = lastResult;
        if (result == null || !result.siblings().stream().allMatch(Sibling::hasLeader)) {
            return Decision.WAIT;
        }
        List<Sibling> blocked = result.siblings().stream()
                .filter(sibling -> !sibling.canPublish() && sibling.checkpointId() <= head.checkpointId())
                .toList();
        if (blocked.isEmpty()) {
            return Decision.PUBLISH;
        }
        // Shards that stall together, as at a start, must not let each other skip the verification by a new checkpoint.
        return blocked.stream()
                        .anyMatch(sibling -> sibling.isScanning() || (sibling.isStalled() && result.couldPublish()))
                ? Decision.VERIFY_BY_DISKS
                : Decision.WAIT;
    }
}
