package io.sentinelsync.replicator.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Lists;
import io.sentinelsync.core.ByteBudget.Reservation;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.ingest.protocol.AsyncCursor;
import io.sentinelsync.ingest.protocol.AsyncCursor.Batch;
import io.sentinelsync.ingest.protocol.CursorRouter;
import io.sentinelsync.ingest.spool.ResumePoint;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.protocol.EncodedChunk;
import io.sentinelsync.replicator.protocol.EvaluatedDocument;
import io.sentinelsync.replicator.protocol.StreamEvent;
import io.sentinelsync.source.ChangeEvent;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Reads one cursor on one thread and sequences its events in order. It divides each batch into slices, and a pool that
 * all streams share evaluates the later slices in parallel. This thread evaluates each slice that the pool has not
 * started yet. So a current stream never waits behind another stream's backlog, and a batch of one slice never changes
 * threads. The evaluation of the next batch starts while the last slices of this one are sequenced.
 *
 * <p>An event's size says nothing about the number of its document's buckets. The pool therefore skips slices while the
 * evaluated ones fill the stream's memory, and the append capacity is checked before each delivery.
 *
 * <p>An oversized event takes a reservation from the node's budget: before its fetch if the cursor has withheld it, and otherwise before
 * its evaluation. The stream takes it only while it can append and has no earlier slice, so it needs nothing else to release it.
 */
final class ChangeFetcher implements Runnable {
    private static final int SLICE_BYTES = 32 << 10;
    private static final int EVENT_OVERHEAD_BYTES = 256;
    private static final int BACKLOG_EVENT_COUNT = 500;
    private static final int BACKLOG_BYTES = 256 << 10;

    /** Spaces the reads of a stream's own cursor, because a round trip costs the source as much as dozens of events. */
    private static final long SOURCE_FETCH_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

    /** With at most this many slices left, the evaluation of the next batch starts. */
    private static final int OVERLAP_SLICE_COUNT = 8;

    /** How often a wait for memory tells the protocol that the cursor is not silent. */
    private static final long WAIT_REPORT_MILLIS = 100;

    /** {@code unreservedBytes} is the size of a slice that needs a reservation, or 0. */
    private record Slice(
            FutureTask<List<StreamEvent>> evaluation,
            IndexOverlay.Prefetch prefetch,
            long fetchedAtNanos,
            long unreservedBytes) {}

    /** Work that needs reserved memory. */
    private interface ReservedWork {
        void run() throws InterruptedException, ExecutionException;
    }

    private final long cursorId;
    private final @Nullable ResumePoint resumePoint;
    private final CursorRouter router;
    private final StreamSource source;
    private final NodeResources resources;
    private final StreamLeader leader;
    private final Deque<Slice> slices = new ArrayDeque<>();
    /** The heap of the slices that are evaluated and not yet delivered. */
    private final AtomicLong evaluatedBytes = new AtomicLong();

    private volatile boolean isStopped;

    /** The size of the event that the cursor has withheld after its last batch, or 0. */
    private int withheldBytes;

    ChangeFetcher(
            long cursorId,
            @Nullable ResumePoint resumePoint,
            CursorRouter router,
            StreamSource source,
            NodeResources resources,
            StreamLeader leader) {
        this.cursorId = cursorId;
        this.resumePoint = resumePoint;
        this.router = router;
        this.source = source;
        this.resources = resources;
        this.leader = leader;
    }

    /** Returns when stopped, and throws when the cursor fails. */
    @Override
    public void run() {
        try (AsyncCursor cursor =
                new RoundAwaitingCursor(router.openCursor(resumePoint).join(), leader.getRoundReports())) {
            // A cursor on the spools spaces its replies by itself.
            boolean isDirect = !router.usesSpools();
            leader.callProtocol((protocol, nowNanos) -> protocol.onCursorOpened(cursorId, nowNanos));
            CompletableFuture<Batch> readAhead = null;
            while (!isStopped) {
                long startNanos = System.nanoTime();
                Batch batch = (readAhead != null ? readAhead : cursor.fetchBatch(resources.getReplyBytes())).join();
                acceptBatch(batch, false);
                boolean readsAhead = withheldBytes == 0
                        && (slices.isEmpty() || slices.getLast().unreservedBytes() == 0)
                        && (!isDirect || suggestsBacklog(batch.events()));
                readAhead = readsAhead ? cursor.fetchBatch(resources.getReplyBytes()) : null;
                while (!slices.isEmpty()
                        && !isStopped
                        && !(slices.size() <= OVERLAP_SLICE_COUNT && hasEvents(readAhead))) {
                    long byteCount = slices.getFirst().unreservedBytes();
                    if (byteCount > 0) {
                        runReserved(byteCount, this::deliverSlice);
                    } else {
                        deliverSlice();
                    }
                }
                while (withheldBytes > 0 && !isStopped) {
                    runReserved(withheldBytes, () -> deliverWithheldEvent(cursor));
                }
                leader.awaitAppendCapacity(this);
                if (readAhead == null && isDirect) {
                    NANOSECONDS.sleep(startNanos + SOURCE_FETCH_INTERVAL_NANOS - System.nanoTime());
                }
            }
        } catch (ExecutionException e) {
            throw new CompletionException(e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            for (Slice slice : slices) {
                slice.evaluation().cancel(false);
                slice.prefetch().close();
            }
        }
    }

    /** Makes the thread close the cursor after the fetch in progress. */
    void stop() {
        isStopped = true;
    }

    boolean isStopped() {
        return isStopped;
    }

    /** A failure or an empty batch is handled only after the events that precede it. */
    private static boolean hasEvents(@Nullable CompletableFuture<Batch> fetch) {
        return fetch != null
                && fetch.isDone()
                && !fetch.isCompletedExceptionally()
                && !fetch.join().events().isEmpty();
    }

    private void acceptBatch(Batch batch, boolean isReserved) {
        if (batch.events().isEmpty() && batch.hasAdvanced()) {
            reportActivity();
        }
        withheldBytes = batch.withheldBytes();
        submitSlices(batch.events(), isReserved);
    }

    private void reportActivity() {
        leader.callProtocol((protocol, nowNanos) -> protocol.onCursorAdvanced(cursorId, nowNanos));
    }

    private void deliverWithheldEvent(AsyncCursor cursor) throws InterruptedException, ExecutionException {
        acceptBatch(cursor.fetchBatch(resources.getReplyBytes()).join(), true);
        while (!slices.isEmpty() && !isStopped) {
            deliverSlice();
        }
    }

    /** Holds {@code byteCount} from before {@code work} until the stream's uncommitted entries fit in its own share again. */
    private void runReserved(long byteCount, ReservedWork work) throws InterruptedException, ExecutionException {
        while (!isStopped) {
            leader.awaitAppendCapacity(this);
            try (Reservation reservation = resources.getChangeBudget().reserveBytes(byteCount)) {
                while (!isStopped
                        && !reservation
                                .getGrant()
                                .copy()
                                .completeOnTimeout(false, WAIT_REPORT_MILLIS, MILLISECONDS)
                                .get()) {
                    reportActivity();
                }
                // The stream can have been paused during the wait.
                if (!isStopped && leader.hasAppendCapacity()) {
                    work.run();
                    leader.awaitExcessCommitted(this);
                    return;
                }
            }
        }
    }

    private void deliverSlice() throws InterruptedException, ExecutionException {
        Slice slice = slices.getFirst();
        // This does nothing if the pool has started the task.
        slice.evaluation().run();
        List<StreamEvent> events = slice.evaluation().get();
        // The records that the prefetch has omitted can yield any number of REMOVEs.
        for (List<StreamEvent> part : slice.prefetch().isTruncated() ? Lists.partition(events, 1) : List.of(events)) {
            leader.awaitAppendCapacity(this);
            leader.deliverEvents(cursorId, part, slice.prefetch(), slice.fetchedAtNanos());
        }
        evaluatedBytes.addAndGet(-estimateHeapBytes(events, slice.prefetch()));
        slices.removeFirst().prefetch().close();
    }

    private void submitSlices(List<ChangeEvent> events, boolean isReserved) {
        long fetchedAtNanos = System.nanoTime();
        int end = 0;
        while (end < events.size()) {
            int start = end;
            long size = 0;
            while (end < events.size() && size < SLICE_BYTES) {
                size += estimateSize(events.get(end++));
            }
            List<ChangeEvent> part = events.subList(start, end);
            IndexOverlay.Prefetch prefetch = leader.openPrefetch();
            var evaluation = new FutureTask<>(() -> evaluateEvents(part, prefetch));
            boolean isOversized = !isReserved && AsyncCursor.isOversized(size - SLICE_BYTES, resources.getReplyBytes());
            slices.add(new Slice(evaluation, prefetch, fetchedAtNanos, isOversized ? size : 0));
            if (slices.size() > 1 && !isOversized) {
                resources.getEvaluationPool().execute(() -> {
                    if (evaluatedBytes.get() < resources.getStageBytes()) {
                        evaluation.run();
                    }
                });
            }
        }
    }

    private List<StreamEvent> evaluateEvents(List<ChangeEvent> events, IndexOverlay.Prefetch prefetch) {
        List<StreamEvent> evaluated = source.evaluateEvents(events);
        StreamEvent.prefetchRecords(evaluated, prefetch);
        evaluatedBytes.addAndGet(estimateHeapBytes(evaluated, prefetch));
        return evaluated;
    }

    private static long estimateHeapBytes(List<StreamEvent> events, IndexOverlay.Prefetch prefetch) {
        long byteCount = prefetch.getHeldBytes();
        for (StreamEvent event : events) {
            if (event instanceof EvaluatedDocument document) {
                Bytes record = document.indexRecord();
                byteCount += (long) EncodedChunk.OBJECT_OVERHEAD_BYTES
                                * document.rows().size()
                        + (record == null ? 0 : record.length());
            }
        }
        return byteCount;
    }

    private static boolean suggestsBacklog(List<ChangeEvent> events) {
        return events.size() >= BACKLOG_EVENT_COUNT
                || events.stream().mapToLong(ChangeFetcher::estimateSize).sum() >= BACKLOG_BYTES;
    }

    private static int estimateSize(ChangeEvent event) {
        Bytes document = event instanceof ChangeEvent.DocumentChange change ? change.document() : null;
        return EVENT_OVERHEAD_BYTES + (document == null ? 0 : document.length());
    }
}
