package io.sentinelsync.replicator.leader;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.protocol.CursorRouter;
import io.sentinelsync.replicator.log.ResumePosition;
import io.sentinelsync.replicator.log.StreamProgress;
import io.sentinelsync.replicator.protocol.ChunkComparison;
import io.sentinelsync.replicator.protocol.ChunkDigest;
import io.sentinelsync.replicator.protocol.ChunkRequest;
import io.sentinelsync.replicator.protocol.CollectionPoll;
import io.sentinelsync.replicator.protocol.RulesChange;
import io.sentinelsync.replicator.protocol.StreamEffects;
import io.sentinelsync.replicator.protocol.StreamProtocol;
import io.sentinelsync.replicator.scan.ScanClient;
import io.sentinelsync.sentinel.SentinelId;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The part of a leader that needs no thread or clock: it passes the protocol's requests to the spools and the scan workers,
 * and their results back. {@link StreamLeader} and the simulations' leader both run it.
 */
public abstract class ProtocolDriver implements StreamEffects {
    private final SpoolCoverageWait coverageWait = new SpoolCoverageWait();

    protected abstract StreamProtocol getProtocol();

    protected abstract CursorRouter getRouter();

    protected abstract ScanClient getScans();

    /** Calls one of the consumers later, in order with the protocol's other inputs, with the time in nanoseconds. */
    protected abstract <T> void reportOutcome(
            CompletableFuture<T> future, ObjLongConsumer<T> onSuccess, ObjLongConsumer<Throwable> onFailure);

    @Override
    public final @Nullable ServiceException rejectCursor(@Nullable SentinelId position, ServiceException cause) {
        return getRouter().rejectCursor(position, cause);
    }

    @Override
    public final void readChunk(long scanId, ChunkRequest request) {
        reportOutcome(
                getScans().readChunk(request),
                (digest, nowNanos) -> getProtocol().onChunkRead(scanId, digest.orElse(null), nowNanos),
                (failure, nowNanos) -> getProtocol().onChunkFailed(scanId, failure, nowNanos));
    }

    @Override
    public void compareChunk(long scanId, ChunkComparison comparison) {
        reportOutcome(
                getScans().compareChunk(comparison),
                (page, nowNanos) -> getProtocol().onChunkCompared(scanId, page, nowNanos),
                (failure, nowNanos) -> getProtocol().onChunkFailed(scanId, failure, nowNanos));
    }

    @Override
    public final void releaseChunk(ChunkDigest digest) {
        getScans().releaseChunk(digest);
    }

    @Override
    public final void avoidWorker(NodeId worker) {
        getScans().avoidWorker(worker);
    }

    protected final void reportStagedPoll(long pollId, CompletableFuture<CollectionPoll> result) {
        reportOutcome(
                result,
                (poll, nowNanos) -> getProtocol().onStagedPollCompleted(pollId, poll, nowNanos),
                (failure, nowNanos) -> getProtocol().onStagedPollFailed(pollId, failure, nowNanos));
    }

    /** Passes {@code change}, whose rules have {@code rulesId}, to the protocol. Call it periodically while the change is due. */
    protected final void requestRulesChange(ShardId shardId, StreamId rulesId, RulesChange change, long nowNanos) {
        if (shardId.getCount() == 1 || coverageWait.admitChange(getRouter(), rulesId, nowNanos)) {
            getProtocol().requestRulesChange(change);
        }
    }

    /** Tells the spools which position the stream still needs. A retired stream needs none. */
    protected final void reportPosition(StreamProgress committed) {
        ResumePosition position = committed.position();
        getRouter().reportPosition(position == null || getProtocol().isRetired() ? null : position.sentinel());
    }
}
