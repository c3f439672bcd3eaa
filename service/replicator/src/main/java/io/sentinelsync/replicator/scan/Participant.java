package io.sentinelsync.replicator.scan;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.replicator.protocol.ChunkDigest;
import io.sentinelsync.replicator.protocol.ChunkRequest;
import io.sentinelsync.replicator.protocol.EncodedChunk;
import io.sentinelsync.replicator.protocol.RangeMove;
import io.sentinelsync.source.DocumentKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One stream shard on one channel of a worker. It is WAITING for a read, then READING, then HOLDING its rows until the leader has
 * fetched them, and then EXPECTED to send its next request.
 */
final class Participant {
    enum Phase {
        WAITING,
        READING,
        HOLDING,
        EXPECTED
    }

    /** See {@link ScanMethods.ReadRequest}. */
    final ShardId readerId;

    final ChunkRequest request;
    final CompletableFuture<Optional<ChunkDigest>> response = new CompletableFuture<>();

    /** When the stream began to wait for this chunk, which can be several requests ago. */
    final long queuedAtNanos;

    Phase phase = Phase.WAITING;
    long phaseStartNanos;

    /** The ranges of the request, less the keys of the chunk and of its moves once it is read. */
    List<PendingRange> ranges;

    boolean isServed;

    long readId;

    @Nullable
    EncodedChunk rows;

    Participant(ShardId readerId, ChunkRequest request, long queuedAtNanos, long nowNanos) {
        this.readerId = readerId;
        this.request = request;
        this.queuedAtNanos = queuedAtNanos;
        phaseStartNanos = nowNanos;
        ranges = request.ranges();
    }

    StreamId getRulesId() {
        return readerId.getStreamId();
    }

    void enterPhase(Phase next, long nowNanos) {
        phase = next;
        phaseStartNanos = nowNanos;
        rows = null;
    }

    void holdRows(ChunkDigest digest, EncodedChunk chunk, long nowNanos) {
        enterPhase(Phase.HOLDING, nowNanos);
        isServed = true;
        readId = digest.readId();
        rows = chunk;
        PendingRange served = requireNonNull(findRange(digest.range()));
        List<PendingRange> remaining = new ArrayList<>(ranges);
        remaining.remove(served);
        remaining.addAll(served.subtractRange(digest.range()));
        ranges = remaining;
        for (RangeMove move : digest.moves()) {
            ranges = ranges.stream()
                    .flatMap(range -> range.subtractRange(move.range()).stream())
                    .toList();
        }
    }

    /** Returns the range for which the stream accepts a chunk that starts where {@code other} does. */
    @Nullable
    PendingRange findRange(PendingRange other) {
        DocumentKey key = other.keys().start();
        for (PendingRange range : ranges) {
            if (range.collection().equals(other.collection())
                    && (request.allowsSplit()
                            ? range.keys().containsKey(key)
                            : range.keys().start().equals(key))) {
                return range;
            }
        }
        return null;
    }

    long getHeldBytes() {
        return rows == null ? 0 : rows.getHeldBytes();
    }
}
