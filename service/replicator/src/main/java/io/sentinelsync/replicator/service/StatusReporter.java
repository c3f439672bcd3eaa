package io.sentinelsync.replicator.service;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.index.RocksIndex;
import io.sentinelsync.replicator.log.AppliedState;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.ReloadState;
import io.sentinelsync.replicator.log.ScanPlan;
import io.sentinelsync.replicator.log.StagingState;
import io.sentinelsync.replicator.log.StorageLag;
import io.sentinelsync.replicator.log.StreamProgress;
import io.sentinelsync.replicator.protocol.StreamHealth;
import io.sentinelsync.replicator.protocol.StreamProtocol;
import io.sentinelsync.stream.StreamState;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Builds one member's {@link StreamStatus} from its applied state. Thread-safe. */
final class StatusReporter {
    private final ShardId shardId;
    private final NodeId nodeId;
    private final RocksIndex index;

    @GuardedBy("this")
    private final RemainingTimeEstimator estimator = new RemainingTimeEstimator();

    @GuardedBy("this")
    private @Nullable Long ownCursorSinceNanos;

    StatusReporter(ShardId shardId, NodeId nodeId, RocksIndex index) {
        this.shardId = shardId;
        this.nodeId = nodeId;
        this.index = index;
    }

    static ServiceException createNoLeaderError(ShardId shardId) {
        return new ServiceException(ReplicatorError.STREAM_UNAVAILABLE, """
                No member leads %s, so clients stay at the last checkpoint and their edits are not confirmed. \
                Remedy, if no leader is elected within seconds: start a majority of the stream's members.\
                """.formatted(shardId.formatName()));
    }

    static StreamStatus createUnavailableStatus(ShardId shardId) {
        Reason reason = Reason.fromFailure(createNoLeaderError(shardId));
        var counters = new StreamStatus.Counters(0, 0, 0, 0, 0);
        return new StreamStatus(
                shardId.getStreamId(),
                null,
                StreamState.STALLED,
                reason.code(),
                reason.message(),
                0,
                0,
                "",
                0,
                0,
                0,
                false,
                0,
                null,
                0,
                List.of(),
                counters,
                null);
    }

    /** Reads the index. */
    StreamStatus buildStatus(
            AppliedState applied,
            boolean isLeader,
            StreamHealth health,
            @Nullable Reason reloadWait,
            boolean readsSpools,
            StorageLag storageLag,
            long logBytes) {
        StreamProgress progress = applied.progress();
        ScanPlan plan = ScanPlan.readFrom(index);
        Reason stall = health.stall();
        StreamState state = progress.state();
        Reason reason = state == StreamState.STREAMING ? new Reason("", "") : plan.reason();
        if (state == StreamState.RETIRED) {
            reason = StreamProtocol.RETIREMENT;
        } else if (stall != null) {
            state = StreamState.STALLED;
            reason = stall;
        } else if (state != StreamState.STREAMING && reloadWait != null) {
            reason = reloadWait;
        } else if (state == StreamState.STREAMING && storageLag.awaitedState() != null) {
            state = storageLag.awaitedState();
            // Every snapshot ends with a wait for storage, which is no fault within the lag limits.
            boolean isApplyingSnapshot = (state == StreamState.SNAPSHOTTING || state == StreamState.RESNAPSHOTTING)
                    && storageLag.unavailablePartitionCount() == 0
                    && !storageLag.pausesChanges();
            reason = isApplyingSnapshot ? plan.reason() : storageLag.describeLag();
        }
        return new StreamStatus(
                shardId.getStreamId(),
                isLeader ? nodeId : null,
                state,
                reason.code(),
                reason.message(),
                progress.checkpointId(),
                progress.resnapshotCount(),
                plan.reason().code() + ": " + plan.reason().message(),
                NANOSECONDS.toMillis(health.lagNanos()),
                NANOSECONDS.toMillis(storageLag.lagNanos()),
                NANOSECONDS.toMillis(health.tokenAgeNanos()),
                readsSpools,
                measureOwnCursorMillis(isLeader && !readsSpools),
                estimateProgress(plan, applied.head().hasIncompleteSnapshot()),
                progress.rejectedDocumentCount(),
                progress.rejectedDocumentCount() == 0 ? List.of() : listRejectedDocuments(),
                new StreamStatus.Counters(
                        progress.changeCount(),
                        progress.operationCount(),
                        applied.head().position().index(),
                        logBytes,
                        index.getDiskBytes()),
                StagingState.readFrom(index, progress.rules().applied())
                        .map(StatusReporter::describeStaging)
                        .orElse(null));
    }

    private static StreamStatus.StagingProgress describeStaging(StagingState state) {
        ScanPlan plan = state.plan();
        return new StreamStatus.StagingProgress(
                state.revision(),
                plan.scannedDocumentCount(),
                plan.scannedBytes(),
                state.completedOpId() > 0 ? 1 : plan.estimateCompletedFraction(),
                state.completedOpId(),
                state.hasFailed(),
                plan.reason().equals(StagingState.NO_PROBLEM)
                        ? ""
                        : plan.reason().code() + ": " + plan.reason().message());
    }

    private synchronized long measureOwnCursorMillis(boolean usesOwnCursor) {
        long nowNanos = System.nanoTime();
        ownCursorSinceNanos = usesOwnCursor ? Objects.requireNonNullElse(ownCursorSinceNanos, nowNanos) : null;
        return ownCursorSinceNanos == null ? 0 : NANOSECONDS.toMillis(nowNanos - ownCursorSinceNanos);
    }

    /** Each status request is a sample of the progress. */
    private synchronized StreamStatus.@Nullable SnapshotProgress estimateProgress(ScanPlan plan, boolean isIncomplete) {
        if (!isIncomplete) {
            estimator.clearSamples();
            return null;
        }
        double fraction = plan.estimateCompletedFraction();
        return new StreamStatus.SnapshotProgress(
                plan.scannedDocumentCount(),
                plan.scannedBytes(),
                fraction,
                estimator.estimateRemainingSeconds(fraction, System.nanoTime()),
                ReloadState.readFrom(index).hasListedDrop());
    }

    private List<StreamStatus.RejectedDocument> listRejectedDocuments() {
        return index
                .readRange(IndexKeys.REJECTIONS_START, IndexKeys.REJECTIONS_END, StreamStatus.MAX_LISTED_REJECTIONS)
                .entrySet()
                .stream()
                .map(entry -> new StreamStatus.RejectedDocument(
                        IndexKeys.decodeCollection(entry.getKey()),
                        IndexKeys.decodeDocumentKey(entry.getKey()).toString(),
                        IndexRecords.decodeRejection(entry.getValue())))
                .toList();
    }
}
