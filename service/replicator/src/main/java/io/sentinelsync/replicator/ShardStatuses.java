package io.sentinelsync.replicator;

import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.StreamStatus.Counters;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The statuses of a stream's shards, in the order of their indexes. No I/O. */
public record ShardStatuses(List<StreamStatus> statuses) {
    private static final Comparator<StreamStatus> PROGRESS = Comparator.comparingInt(ShardStatuses::rankState)
            .thenComparingDouble(
                    status -> status.snapshot() == null ? 1 : status.snapshot().fraction())
            .thenComparingLong(status -> -status.lagMillis())
            .thenComparingLong(StreamStatus::checkpointId);

    public StreamStatus getStatus(ShardId shardId) {
        return statuses.get(shardId.getIndex());
    }

    /** Returns whether a shard postpones the scan of a collection that may be being reloaded. Below feature level 6, only the reason shows it. */
    public boolean isWaitingForReload() {
        return statuses.stream()
                .anyMatch(status -> status.reasonCode().equals(ReplicatorError.RELOAD_PENDING.name())
                        || (status.snapshot() != null && status.snapshot().reloadPending()));
    }

    /** Returns the index of the shard for which clients wait longest. */
    public int findSlowestIndex() {
        return statuses.indexOf(Collections.min(statuses, PROGRESS));
    }

    /** Returns the stream's status. It has the leader, the state and the reason of the slowest shard. */
    public StreamStatus mergeStatuses() {
        int slowestIndex = findSlowestIndex();
        StreamStatus slowest = statuses.get(slowestIndex);
        if (statuses.size() == 1) {
            return slowest;
        }
        // One command or one fault of the source re-snapshots every shard, which is one re-snapshot of the stream.
        StreamStatus mostRescanned = Collections.max(statuses, Comparator.comparingLong(StreamStatus::resnapshotCount));
        List<Integer> affectedIndexes = IntStream.range(0, statuses.size())
                .filter(index -> statuses.get(index).reasonCode().equals(slowest.reasonCode()))
                .boxed()
                .toList();
        return new StreamStatus(
                slowest.id(),
                slowest.leader(),
                slowest.state(),
                slowest.reasonCode(),
                slowest.reason().isEmpty() || affectedIndexes.size() == statuses.size()
                        ? slowest.reason()
                        : "In shards %s of %d: %s".formatted(affectedIndexes, statuses.size(), slowest.reason()),
                statuses.stream().mapToLong(StreamStatus::checkpointId).min().orElseThrow(),
                mostRescanned.resnapshotCount(),
                (slowest.snapshot() == null ? mostRescanned : slowest).lastSnapshotReason(),
                computeMax(StreamStatus::lagMillis),
                computeMax(StreamStatus::storageLagMillis),
                computeMax(StreamStatus::tokenAgeMillis),
                statuses.stream().allMatch(StreamStatus::readsSpools),
                computeMax(StreamStatus::ownCursorMillis),
                statuses.stream()
                        .map(StreamStatus::snapshot)
                        .filter(Objects::nonNull)
                        .min(Comparator.comparingDouble(StreamStatus.SnapshotProgress::fraction))
                        .orElse(null),
                computeSum(StreamStatus::rejectedDocumentCount),
                statuses.stream()
                        .flatMap(status -> status.rejectedDocuments().stream())
                        .limit(StreamStatus.MAX_LISTED_REJECTIONS)
                        .toList(),
                new Counters(
                        // Every shard applies the key of every change (S1).
                        computeMax(status -> status.counters().changeCount()),
                        computeSum(status -> status.counters().operationCount()),
                        computeSum(status -> status.counters().logIndex()),
                        computeSum(status -> status.counters().logBytes()),
                        computeSum(status -> status.counters().indexBytes())),
                mergeStaging());
    }

    /** Returns the progress of a shard that has failed, or else of the slowest. It is complete only once all shards are, for one revision. */
    private StreamStatus.@Nullable StagingProgress mergeStaging() {
        List<StreamStatus.StagingProgress> shards = statuses.stream()
                .map(StreamStatus::staging)
                .filter(Objects::nonNull)
                .toList();
        if (shards.size() < statuses.size()
                || shards.stream()
                                .map(StreamStatus.StagingProgress::revision)
                                .distinct()
                                .count()
                        > 1) {
            return null;
        }
        return Collections.min(
                shards,
                Comparator.comparing((StreamStatus.StagingProgress shard) -> !shard.failed())
                        .thenComparing(shard -> shard.completedOpId() > 0)
                        .thenComparing(shard -> shard.problem().isEmpty())
                        .thenComparingDouble(StreamStatus.StagingProgress::fraction)
                        .thenComparingLong(shard -> -shard.completedOpId()));
    }

    private long computeMax(ToLongFunction<StreamStatus> value) {
        return statuses.stream().mapToLong(value).max().orElseThrow();
    }

    private long computeSum(ToLongFunction<StreamStatus> value) {
        return statuses.stream().mapToLong(value).sum();
    }

    /** RETIRED ranks last, because a stream is retired only when all its shards are (S7). */
    private static int rankState(StreamStatus status) {
        return switch (status.state()) {
            case STALLED -> status.leader() == null ? 0 : 1;
            case SNAPSHOTTING -> 2;
            case RESNAPSHOTTING -> 3;
            case STREAMING -> 4;
            case RETIRED -> 5;
        };
    }
}
