package io.sentinelsync.ingest.protocol;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.protocol.SpoolMethods.HeadRequest;
import io.sentinelsync.ingest.protocol.SpoolMethods.ReadOutcome;
import io.sentinelsync.ingest.protocol.SpoolMethods.ReadReply;
import io.sentinelsync.ingest.protocol.SpoolMethods.ReadRequest;
import io.sentinelsync.ingest.protocol.SpoolMethods.SegmentOffset;
import io.sentinelsync.ingest.spool.EventCodec;
import io.sentinelsync.ingest.spool.Segment;
import io.sentinelsync.ingest.spool.SegmentHeader;
import io.sentinelsync.ingest.spool.Spool;
import io.sentinelsync.ingest.spool.SpoolError;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves streams from one spool. A request waits until the spool has a new sentinel event for it. Thread-safe.
 *
 * <p>No rate limit applies, because a stream that is limited to less than its write rate never confirms again.
 */
final class SpoolServer {
    /** With this many events waiting, a reply is not delayed for more. */
    private static final int BACKLOG_EVENT_COUNT = 1000;

    /** A chained read is answered at about this size, so that the stream evaluates events before their sentinel event arrives. */
    private static final int EARLY_REPLY_BYTES = 64 << 10;

    // These bound the time of a reply to a stream that reads a small part of the events.
    private static final long MAX_SCANNED_BYTES = 16 << 20;
    private static final int MAX_SCAN_FACTOR = 16;

    private final Spool spool;
    private final IngestEnvironment environment;
    private final Function<StreamId, @Nullable StreamFilter> streamFilters;
    private final long fetchIntervalNanos;

    @GuardedBy("this")
    private final List<PendingRequest> waitingRequests = new ArrayList<>();

    /** Where the successor of a read starts, by that read's ID. Either can arrive first. Each ended chain leaves an entry. */
    private final LoadingCache<Long, CompletableFuture<Continuation>> continuations =
            CacheBuilder.newBuilder().maximumSize(10_000).build(CacheLoader.from(() -> new CompletableFuture<>()));

    /** {@code dueEventCount} is the number of recorded events for which the reply is not delayed. */
    private record Continuation(
            SentinelId sentinel, @Nullable SegmentOffset offset, long dueEventCount) {}

    /** A request that is answered once it is ready, or after {@link SpoolMethods#MAX_WAIT}. */
    private record PendingRequest(BooleanSupplier isReady, Runnable sendReply) {}

    SpoolServer(
            Spool spool,
            IngestEnvironment environment,
            Function<StreamId, @Nullable StreamFilter> streamFilters,
            Duration fetchInterval) {
        this.spool = spool;
        this.environment = environment;
        this.streamFilters = streamFilters;
        fetchIntervalNanos = fetchInterval.toNanos();
    }

    CompletableFuture<ReadReply> readEvents(ReadRequest request) {
        CompletableFuture<Continuation> next = continuations.getUnchecked(request.id());
        CompletableFuture<Continuation> previous = request.previousId() == 0
                ? completedFuture(new Continuation(request.sentinel(), request.offset(), BACKLOG_EVENT_COUNT))
                : continuations.getUnchecked(request.previousId());
        return previous.thenCompose(start -> {
                    continuations.invalidate(request.previousId());
                    var read = new ReadRequest(
                            request.streamId(), start.sentinel(), start.offset(), request.maxBytes(), 0, 0);
                    // The next read starts before this reply is encoded, so the two run on different threads.
                    return awaitReply(read, start.dueEventCount()).thenApply(reply -> {
                        if (!reply.endsChain(request.maxBytes())) {
                            next.complete(continueAfter(read, reply));
                        }
                        return reply;
                    });
                })
                .whenComplete((reply, failure) -> {
                    if (!next.isDone()) {
                        next.completeExceptionally(new ServiceException(
                                SpoolError.SPOOL_UNAVAILABLE, "The previous read has ended the chain."));
                    }
                });
    }

    private static Continuation continueAfter(ReadRequest request, ReadReply reply) {
        SentinelId sentinel = Lists.reverse(reply.events()).stream()
                .filter(SentinelChange.class::isInstance)
                .findFirst()
                .map(last -> EventCodec.getSentinelId((SentinelChange) last))
                .orElse(request.sentinel());
        // The reply's size for each scanned event predicts that of the next reply.
        long scannedCount =
                reply.outcome() == ReadOutcome.CONTINUED && !reply.events().isEmpty()
                        ? requireNonNull(reply.nextOffset()).eventIndex()
                                - requireNonNull(request.offset()).eventIndex()
                        : BACKLOG_EVENT_COUNT;
        long dueEventCount =
                1 + scannedCount * EARLY_REPLY_BYTES / Math.max(1, EventCodec.estimateSize(reply.events()));
        return new Continuation(sentinel, reply.nextOffset(), Math.min(dueEventCount, BACKLOG_EVENT_COUNT));
    }

    private CompletableFuture<ReadReply> awaitReply(ReadRequest request, long dueEventCount) {
        StreamFilter filter = streamFilters.apply(request.streamId());
        if (filter == null) {
            // The node's metadata is behind, so it cannot tell whether it holds the position.
            return failedFuture(new ServiceException(
                    SpoolError.SPOOL_UNAVAILABLE,
                    "The spool does not know streamId=%s.".formatted(request.streamId())));
        }
        long dueNanos = environment.getNanos() + fetchIntervalNanos;
        return submitRequest(
                () -> isReadReady(request, filter, dueNanos, dueEventCount),
                () -> serveRead(request, filter),
                environment.getExecutor());
    }

    CompletableFuture<Optional<SentinelId>> awaitHead(HeadRequest request) {
        return submitRequest(
                // A stream with no position opens its own cursor at once if this node cannot serve it.
                () -> request.positionCounter() == 0 || findHead(request).isPresent(),
                () -> findHead(request),
                Runnable::run);
    }

    /** Returns whether the node's cursor selects the stream's collections and leaves no gap after {@code position}. */
    boolean canContinueFrom(StreamId streamId, SentinelId position) {
        StreamFilter filter = streamFilters.apply(streamId);
        Spool.Head head = filter == null ? null : getCoveringHead(filter);
        return filter != null
                && head != null
                && (isBehind(head, position)
                        || !listCandidates(position.counter(), filter).isEmpty());
    }

    /** Answers the requests that have become ready. The node calls it after each batch of events, and periodically. */
    void answerRequests() {
        List<PendingRequest> ready = new ArrayList<>();
        synchronized (this) {
            waitingRequests.removeIf(request -> request.isReady().getAsBoolean() && ready.add(request));
        }
        ready.forEach(request -> request.sendReply().run());
    }

    private <T> CompletableFuture<T> submitRequest(BooleanSupplier isReady, Supplier<T> answer, Executor executor) {
        long deadlineNanos = environment.getNanos() + SpoolMethods.MAX_WAIT.toNanos();
        var reply = new CompletableFuture<T>();
        synchronized (this) {
            if (!isReady.getAsBoolean()) {
                waitingRequests.add(new PendingRequest(
                        () -> isReady.getAsBoolean() || environment.getNanos() - deadlineNanos >= 0,
                        () -> reply.completeAsync(answer, executor)));
                return reply;
            }
        }
        return reply.completeAsync(answer, executor);
    }

    private Optional<SentinelId> findHead(HeadRequest request) {
        StreamFilter filter = streamFilters.apply(request.streamId());
        Spool.Head head = filter == null ? null : getCoveringHead(filter);
        Segment segment = head == null ? null : head.segment();
        if (filter == null || head == null || segment == null) {
            return Optional.empty();
        }
        long counter = request.positionCounter();
        return Optional.of(head.sentinel())
                .filter(sentinel -> sentinel.counter() > request.knownCounter())
                .filter(sentinel -> counter == 0
                        || counter >= segment.getFirstCounter()
                        || !listCandidates(counter, filter).isEmpty());
    }

    private boolean isReadReady(ReadRequest request, StreamFilter filter, long dueNanos, long dueEventCount) {
        Spool.Head head = getCoveringHead(filter);
        if (head == null) {
            return true;
        }
        Segment segment = head.segment();
        SegmentOffset offset = request.offset();
        if (segment != null && head.sentinel().equals(request.sentinel())) {
            if (offset == null || offset.segmentId() != segment.getHeader().id()) {
                return true;
            }
            // No checkpoint can follow before the next sentinel event, so these events can wait for a larger reply.
            long eventCount = segment.getRecordedEventCount() - offset.eventIndex();
            return eventCount >= dueEventCount || (eventCount > 0 && environment.getNanos() - dueNanos >= 0);
        }
        return !isBehind(head, request.sentinel())
                || !listCandidates(request.sentinel().counter(), filter).isEmpty();
    }

    private ReadReply serveRead(ReadRequest request, StreamFilter filter) {
        Spool.Head head = getCoveringHead(filter);
        long counter = request.sentinel().counter();
        SegmentOffset offset = request.offset();
        Segment current = offset == null ? null : spool.getSegment(offset.segmentId());
        if (offset != null && current != null && continuesFrom(current, counter)) {
            ReadReply reply = scanSegment(current, offset.eventIndex(), ReadOutcome.CONTINUED, request, filter);
            if (!offset.equals(reply.nextOffset())
                    || (current.isRecording() && current.isInMemory(offset.eventIndex()))) {
                return reply;
            }
        }
        for (Segment segment : listCandidates(counter, filter)) {
            long eventIndex = segment.findSentinel(counter);
            if (eventIndex >= 0 && spool.canEnterAt(segment, counter)) {
                ReadReply reply = scanSegment(segment, eventIndex, ReadOutcome.RESTARTED, request, filter);
                // After a restore from backup, a segment of the other history can have the same counter.
                if (Iterables.getFirst(reply.events(), null) instanceof SentinelChange first
                        && EventCodec.getSentinelId(first).equals(request.sentinel())) {
                    return reply;
                }
            }
        }
        return ReadReply.createEmpty(
                head != null && isBehind(head, request.sentinel()) ? ReadOutcome.BEHIND : ReadOutcome.ABSENT);
    }

    /**
     * Reads from {@code eventIndex}. A segment that has ended is served only up to its last sentinel event, since it may
     * have ended because its cursor skipped events after that.
     */
    private ReadReply scanSegment(
            Segment segment, long eventIndex, ReadOutcome outcome, ReadRequest request, StreamFilter filter) {
        long counter = request.sentinel().counter() - (outcome == ReadOutcome.RESTARTED ? 1 : 0);
        long endCounter = segment.isRecording() ? Long.MAX_VALUE : segment.getLastCounter();
        if (outcome == ReadOutcome.RESTARTED) {
            endCounter = Math.max(endCounter, counter + 1);
        }
        List<ChangeEvent> selected = new ArrayList<>();
        long selectedBytes = 0;
        long scannedBytes = 0;
        long maxScannedBytes = Math.min(MAX_SCANNED_BYTES, (long) MAX_SCAN_FACTOR * request.maxBytes());
        boolean isFull = false;
        boolean isFromDisk = false;
        Iterator<ChangeEvent> events = Collections.emptyIterator();
        while (counter < endCounter && !isFull) {
            if (!events.hasNext()) {
                isFromDisk = !segment.isInMemory(eventIndex);
                events = segment.readEvents(eventIndex).iterator();
                if (!events.hasNext()) {
                    break;
                }
            }
            ChangeEvent event = events.next();
            eventIndex++;
            counter += event instanceof SentinelChange ? 1 : 0;
            scannedBytes += EventCodec.estimateSize(event);
            ChangeEvent filtered = filter.filterEvent(event);
            if (filtered != null) {
                // A view would keep its whole block on the heap, and a reply can take a few events of many blocks.
                selected.add(isFromDisk ? EventCodec.copyEvent(filtered) : filtered);
                selectedBytes += EventCodec.estimateSize(filtered);
            }
            isFull = selectedBytes >= request.maxBytes() || scannedBytes >= maxScannedBytes;
        }
        SegmentHeader header = segment.getHeader();
        // The end of a finished segment's file is not the end of the backlog if the reader has recorded later ones.
        long recordingCounter = spool.getRecordingCounter();
        boolean hasBacklog = isFull || (isFromDisk && counter < recordingCounter && recordingCounter != Long.MAX_VALUE);
        return new ReadReply(
                outcome, selected, new SegmentOffset(header.id(), eventIndex), header.cursorId(), hasBacklog);
    }

    private List<Segment> listCandidates(long counter, StreamFilter filter) {
        return spool.listSegments(segment -> segment.getFirstCounter() <= counter
                && counter <= segment.getLastCounter()
                && continuesFrom(segment, counter)
                && segment.getHeader().coverage().covers(filter.collections()));
    }

    private Spool.@Nullable Head getCoveringHead(StreamFilter filter) {
        Spool.Head head = spool.getHead();
        return head != null && head.coverage().covers(filter.collections()) ? head : null;
    }

    private static boolean continuesFrom(Segment segment, long counter) {
        return segment.isRecording() || segment.getLastCounter() > counter;
    }

    private static boolean isBehind(Spool.Head head, SentinelId position) {
        return head.sentinel().epoch() == position.epoch()
                && (head.sentinel().counter() < position.counter()
                        || head.sentinel().equals(position));
    }
}
