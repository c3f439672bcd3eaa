package io.sentinelsync.replicator.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.ingest.protocol.AsyncCursor;
import io.sentinelsync.ingest.protocol.CursorRouter;
import io.sentinelsync.ingest.spool.ResumePoint;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.protocol.StreamEvent;
import io.sentinelsync.source.ChangeEvent;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Reads one cursor on one thread and delivers its events in order. A small batch is evaluated and sequenced on that
 * thread, so a live stream has no hand-off and never queues behind another stream. A large batch is evaluated in slices
 * on the shared pool while the next one is fetched.
 */
final class ChangeFetcher implements Runnable {
    private static final int SLICE_BYTES = 512 << 10;
    private static final int EVENT_OVERHEAD_BYTES = 256;
    private static final int BACKLOG_EVENT_COUNT = 500;
    private static final int BACKLOG_BYTES = 256 << 10;

    /** Spaces the reads of a stream's own cursor, because a round trip costs the source as much as dozens of events. */
    private static final long SOURCE_FETCH_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

    private record PendingSlice(CompletableFuture<Void> delivery, long size) {}

    private final long cursorId;
    private final @Nullable ResumePoint resumePoint;
    private final CursorRouter router;
    private final StreamSource source;
    private final NodeResources resources;
    private final StreamLeader leader;
    private final Executor deliveryExecutor;
    private final Deque<PendingSlice> pendingSlices = new ArrayDeque<>();
    private long pendingBytes;
    private volatile boolean isStopped;

    ChangeFetcher(
            long cursorId,
            @Nullable ResumePoint resumePoint,
            CursorRouter router,
            StreamSource source,
            NodeResources resources,
            StreamLeader leader,
            Executor deliveryExecutor) {
        this.cursorId = cursorId;
        this.resumePoint = resumePoint;
        this.router = router;
        this.source = source;
        this.resources = resources;
        this.leader = leader;
        this.deliveryExecutor = deliveryExecutor;
    }

    /** Returns when stopped, and throws when the cursor fails. Slices that are then still pending are fetched again. */
    @Override
    public void run() {
        try (AsyncCursor cursor = router.openCursor(resumePoint).join()) {
            // A spool spaces its replies by itself.
            boolean isPaced = !router.usesSpools();
            leader.callProtocol((protocol, nowNanos) -> protocol.onCursorOpened(cursorId, nowNanos));
            while (!isStopped) {
                long startNanos = System.nanoTime();
                List<ChangeEvent> events =
                        cursor.fetchBatch(resources.getReplyBytes()).join();
                if (events.isEmpty() && cursor.hasAdvanced()) {
                    leader.callProtocol((protocol, nowNanos) -> protocol.onCursorAdvanced(cursorId, nowNanos));
                }
                dispatchBatch(events);
                leader.awaitAppendCapacity(this);
                if (isPaced && !suggestsBacklog(events)) {
                    NANOSECONDS.sleep(startNanos + SOURCE_FETCH_INTERVAL_NANOS - System.nanoTime());
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Makes the thread close the cursor after the fetch in progress. */
    void stop() {
        isStopped = true;
    }

    boolean isStopped() {
        return isStopped;
    }

    private void dispatchBatch(List<ChangeEvent> events) {
        long fetchedAtNanos = System.nanoTime();
        releaseSlices();
        int start = 0;
        while (start < events.size() && !isStopped) {
            int end = start;
            long size = 0;
            while (end < events.size() && size < SLICE_BYTES) {
                size += estimateSize(events.get(end++));
            }
            if (pendingSlices.isEmpty() && end == events.size()) {
                try (IndexOverlay.Prefetch prefetch = leader.openPrefetch()) {
                    leader.deliverEvents(
                            cursorId, evaluateEvents(events.subList(start, end), prefetch), prefetch, fetchedAtNanos);
                }
            } else {
                submitSlice(events.subList(start, end), size, fetchedAtNanos);
                releaseSlices();
            }
            start = end;
        }
    }

    private List<StreamEvent> evaluateEvents(List<ChangeEvent> events, IndexOverlay.Prefetch prefetch) {
        List<StreamEvent> evaluated = source.evaluateEvents(events);
        StreamEvent.prefetchRecords(evaluated, prefetch);
        return evaluated;
    }

    private static boolean suggestsBacklog(List<ChangeEvent> events) {
        return events.size() >= BACKLOG_EVENT_COUNT
                || events.stream().mapToLong(ChangeFetcher::estimateSize).sum() >= BACKLOG_BYTES;
    }

    private static int estimateSize(ChangeEvent event) {
        Bytes document = event instanceof ChangeEvent.DocumentChange change ? change.document() : null;
        return EVENT_OVERHEAD_BYTES + (document == null ? 0 : document.length());
    }

    private void submitSlice(List<ChangeEvent> events, long size, long fetchedAtNanos) {
        CompletableFuture<Void> previous = pendingSlices.isEmpty()
                ? CompletableFuture.allOf()
                : pendingSlices.getLast().delivery();
        IndexOverlay.Prefetch prefetch = leader.openPrefetch();
        CompletableFuture<Void> delivery = CompletableFuture.supplyAsync(
                        () -> evaluateEvents(events, prefetch), resources.getEvaluationPool())
                .thenAcceptBothAsync(
                        previous,
                        (evaluated, unused) -> leader.deliverEvents(cursorId, evaluated, prefetch, fetchedAtNanos),
                        deliveryExecutor)
                .whenComplete((unused, failure) -> prefetch.close());
        pendingSlices.add(new PendingSlice(delivery, size));
        pendingBytes += size;
    }

    /** Removes delivered slices, waits for more while over the memory limit, and rethrows a slice's failure. */
    private void releaseSlices() {
        while (!pendingSlices.isEmpty()
                && (pendingSlices.getFirst().delivery().isDone() || pendingBytes > resources.getEvaluationBytes())) {
            PendingSlice slice = pendingSlices.removeFirst();
            slice.delivery().join();
            pendingBytes -= slice.size();
        }
    }
}
