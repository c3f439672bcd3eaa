package io.sentinelsync.ingest.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.ingest.protocol.SharedReadMethods.ReadResult;
import io.sentinelsync.ingest.protocol.SharedReadMethods.ReaderHead;
import io.sentinelsync.ingest.protocol.SpoolMethods.HeadRequest;
import io.sentinelsync.ingest.protocol.SpoolMethods.ReadReply;
import io.sentinelsync.ingest.protocol.SpoolMethods.ReadRequest;
import io.sentinelsync.ingest.protocol.SpoolMethods.StreamPosition;
import io.sentinelsync.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Connects the {@link SpoolCursor}s of one node to the spools, so that the node's messages and timers do not multiply with its
 * streams. It keeps the cursors on one reader, and moves them together when another is ahead. Thread-safe. It calls no cursor while it
 * holds its lock.
 *
 * <p>A reader that has new events replies at least once in the fetch interval. The node therefore asks for the other spools' heads
 * only when its own has been silent for longer, and otherwise in each {@link #SAMPLE_PERIOD_NANOS}, to find one that lags.
 */
public final class SpoolClient {
    /** How long a cursor can take to reach a bump with its stamp that another reader has. Readers often differ by less. */
    private static final long CHANGEOVER_NANOS = MILLISECONDS.toNanos(10);

    private static final long SAMPLE_PERIOD_NANOS = SpoolMethods.MAX_WAIT.toNanos();

    /** Equals the period of each leader's reports, so that one message carries those of all leaders. */
    private static final long POSITION_PERIOD_NANOS = SECONDS.toNanos(1);

    /** The node's requests for the head of one spool, on behalf of the cursors that read another. */
    private static final class Watch {
        /** The cursors of the last request, until its answer is handled. */
        List<SpoolCursor> cursors = List.of();

        long sentAtNanos;
        long notBeforeNanos;
    }

    private final NodeId nodeId;
    private final IngestEnvironment environment;

    /** The time after which a reader that has any new event has replied. */
    private final long silenceNanos;

    private final Map<NodeId, SharedReadChannel> channels = new ConcurrentHashMap<>();
    private final Map<NodeId, Long> repliedAtNanosBySpool = new ConcurrentHashMap<>();

    @GuardedBy("this")
    private final Map<SpoolCursor, NodeId> spoolsByCursor = new LinkedHashMap<>();

    @GuardedBy("this")
    private final Map<NodeId, Watch> watches = new HashMap<>();

    @GuardedBy("this")
    private final Map<ShardId, StreamPosition> unsentPositions = new LinkedHashMap<>();

    /** When the earliest timer of {@link #updateWatches} expires, or null. */
    @GuardedBy("this")
    private @Nullable Long timerNanos;

    public SpoolClient(NodeId nodeId, IngestEnvironment environment, Duration fetchInterval) {
        this.nodeId = nodeId;
        this.environment = environment;
        silenceNanos = fetchInterval.toNanos() + CHANGEOVER_NANOS;
    }

    /** Returns the one of {@code spools} that the node's cursors read, or else its own reader, or else one by {@code hash}. */
    synchronized NodeId selectSpool(List<NodeId> spools, int readerCount, long hash) {
        List<NodeId> readers = spools.subList(0, Math.min(readerCount, spools.size()));
        return spoolsByCursor.values().stream()
                .filter(spools::contains)
                .findFirst()
                .orElse(readers.contains(nodeId) ? nodeId : readers.get(Math.floorMod(hash, readers.size())));
    }

    /** Records that {@code cursor} reads {@code spool} from now on, or that it has closed if that is null. */
    synchronized void setSpool(SpoolCursor cursor, @Nullable NodeId spool) {
        if (spool == null) {
            spoolsByCursor.remove(cursor);
        } else if (!spool.equals(spoolsByCursor.put(cursor, spool))) {
            scheduleUpdate(environment.getNanos());
        }
    }

    /** The caller must call {@link #sendReads} after its last read. The result never completes exceptionally. */
    CompletableFuture<ReadResult> addRead(NodeId spool, ReadRequest request, boolean hasBacklog) {
        CompletableFuture<ReadResult> result;
        if (request.shardId() != null && !hasBacklog) {
            result = channels.computeIfAbsent(spool, unused -> new SharedReadChannel(spool, environment))
                    .addRead(request);
        } else {

            result = environment
                    .callNode(spool, selectMethod(request, hasBacklog), request, SpoolMethods.TIMEOUT)
                    .handle((reply, failure) -> new ReadResult(request.id(), reply, false));
        }
        return result.thenApply(value -> {
            if (value.reply() != null) {
                repliedAtNanosBySpool.put(spool, environment.getNanos());
            }
            return value;
        });
    }

    private static RpcMethod<ReadRequest, ReadReply> selectMethod(ReadRequest request, boolean hasBacklog) {
        if (request.shardId() == null) {
            return hasBacklog ? SpoolMethods.READ_BACKLOG : SpoolMethods.READ_EVENTS;
        }
        return request.withholdsOversizedEvent() ? SpoolMethods.READ_BOUNDED_BACKLOG : SpoolMethods.READ_SHARD_BACKLOG;
    }

    void sendReads(NodeId spool) {
        SharedReadChannel channel = channels.get(spool);
        if (channel != null) {
            channel.sendPolls();
        }
    }

    /** Sends {@code position} to every spool, with those of the node's other streams. */
    synchronized void reportPosition(StreamPosition position) {
        if (unsentPositions.isEmpty()) {
            long delayNanos =
                    PeriodicTasks.alignDelay(environment.getNanos(), POSITION_PERIOD_NANOS, POSITION_PERIOD_NANOS);
            environment.scheduleTask(delayNanos, this::sendPositions);
        }
        unsentPositions.put(position.shardId(), position);
    }

    private void sendPositions() {
        List<StreamPosition> positions;
        synchronized (this) {
            positions = List.copyOf(unsentPositions.values());
            unsentPositions.clear();
        }
        for (NodeId spool : environment.listSpools()) {
            if (environment.hasFeatureLevel6()) {
                Futures.ignoreResult(environment.callNode(
                        spool,
                        SharedReadMethods.REPORT_POSITIONS,
                        new SharedReadMethods.Positions(positions),
                        SpoolMethods.TIMEOUT));
            } else {
                positions.forEach(position -> Futures.ignoreResult(
                        environment.callNode(spool, SpoolMethods.REPORT_POSITION, position, SpoolMethods.TIMEOUT)));
            }
        }
    }

    /** Sends the requests for heads that are due, and schedules the next call if one is not. */
    private void updateWatches() {
        List<NodeId> spools = environment.listSpools();
        List<Runnable> requests = new ArrayList<>();
        synchronized (this) {
            long nowNanos = environment.getNanos();
            watches.keySet().retainAll(spools);
            for (NodeId spool : spools) {
                Watch watch = watches.computeIfAbsent(spool, unused -> createWatch(nowNanos));
                List<SpoolCursor> cursors = new ArrayList<>();
                long delayNanos = watch.sentAtNanos + SAMPLE_PERIOD_NANOS - nowNanos;
                for (Map.Entry<SpoolCursor, NodeId> entry : spoolsByCursor.entrySet()) {
                    if (!entry.getValue().equals(spool)) {
                        cursors.add(entry.getKey());
                        Long repliedAtNanos = repliedAtNanosBySpool.get(entry.getValue());
                        delayNanos = Math.min(
                                delayNanos, repliedAtNanos == null ? 0 : repliedAtNanos + silenceNanos - nowNanos);
                    }
                }
                delayNanos = Math.max(delayNanos, watch.notBeforeNanos - nowNanos);
                if (watch.cursors.containsAll(cursors)) {
                    continue;
                }
                if (delayNanos > 0) {
                    scheduleUpdate(nowNanos + delayNanos);
                } else {
                    watch.cursors = cursors;
                    watch.sentAtNanos = nowNanos;
                    requests.add(() -> requestHeads(spool, watch, cursors));
                }
            }
        }
        requests.forEach(Runnable::run);
    }

    private static Watch createWatch(long nowNanos) {
        var watch = new Watch();
        watch.sentAtNanos = nowNanos - SAMPLE_PERIOD_NANOS;
        watch.notBeforeNanos = nowNanos;
        return watch;
    }

    @GuardedBy("this")
    private void scheduleUpdate(long dueNanos) {
        if (timerNanos != null && timerNanos - dueNanos <= 0) {
            return;
        }
        timerNanos = dueNanos;
        environment.scheduleTask(Math.max(0, dueNanos - environment.getNanos()), () -> {
            synchronized (this) {
                if (timerNanos == null || timerNanos != dueNanos) {
                    return;
                }
                timerNanos = null;
            }
            updateWatches();
        });
    }

    private void requestHeads(NodeId spool, Watch watch, List<SpoolCursor> cursors) {
        List<HeadRequest> requests =
                cursors.stream().map(SpoolCursor::createHeadRequest).toList();
        CompletableFuture<List<ReaderHead>> answer = environment.hasFeatureLevel6()
                ? environment.callNode(spool, SharedReadMethods.AWAIT_HEADS, requests, SpoolMethods.TIMEOUT)
                : Futures.collectAll(requests.stream().map(request -> requestHeadAtLevel5(spool, request)));
        Futures.onCompletion(answer, (heads, failure) -> {
            if (failure == null) {
                // The node's own reader saves a hop, so it takes over as soon as it is ahead.
                scheduleChangeover(
                        spool, cursors, heads, ReaderHead::stampedCounter, spool.equals(nodeId) ? 0 : CHANGEOVER_NANOS);
                scheduleChangeover(spool, cursors, heads, ReaderHead::counter, silenceNanos + CHANGEOVER_NANOS);
            }
            finishRequest(watch, cursors, failure == null ? CHANGEOVER_NANOS : SAMPLE_PERIOD_NANOS);
        });
    }

    /** At that level, a spool sends every sentinel event at once. */
    private CompletableFuture<ReaderHead> requestHeadAtLevel5(NodeId spool, HeadRequest request) {
        return environment
                .callNode(spool, SpoolMethods.AWAIT_HEAD, request, SpoolMethods.TIMEOUT)
                .thenApply(head -> head.map(id -> new ReaderHead(id.counter(), id.counter()))
                        .orElse(ReaderHead.NONE));
    }

    @SuppressWarnings("ReferenceEquality") // A later request can have equal cursors.
    private synchronized void finishRequest(Watch watch, List<SpoolCursor> cursors, long delayNanos) {
        if (watch.cursors == cursors) {
            watch.cursors = List.of();
            watch.notBeforeNanos = environment.getNanos() + delayNanos;
            scheduleUpdate(watch.notBeforeNanos);
        }
    }

    /** Moves {@code cursors} to {@code spool} if one of them is below its counter now, and still after {@code delayNanos}. */
    private void scheduleChangeover(
            NodeId spool,
            List<SpoolCursor> cursors,
            List<ReaderHead> heads,
            ToLongFunction<ReaderHead> counters,
            long delayNanos) {
        if (!isAnyLate(cursors, heads, counters)) {
            return;
        }
        environment.scheduleTask(delayNanos, () -> {
            if (isAnyLate(cursors, heads, counters)) {
                for (int index = 0; index < cursors.size(); index++) {
                    if (heads.get(index).counter() > 0) {
                        cursors.get(index).changeOver(spool);
                    }
                }
            }
        });
    }

    private static boolean isAnyLate(
            List<SpoolCursor> cursors, List<ReaderHead> heads, ToLongFunction<ReaderHead> counters) {
        return IntStream.range(0, cursors.size())
                .anyMatch(index -> cursors.get(index).isLate(counters.applyAsLong(heads.get(index))));
    }
}
