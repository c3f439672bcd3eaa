package io.sentinelsync.ingest.protocol;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.protocol.SharedReadMethods.ReaderHead;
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
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves streams from one spool. A request waits until the spool has a new sentinel event for it. Thread-safe.
 *
 * <p>No rate limit applies, because a stream that is limited to less than its write rate never confirms again.
 */
final class SpoolServer {
    /** With this many events waiting, a read is answered, so that the stream evaluates them before their sentinel event arrives. */
    static final int EARLY_REPLY_EVENT_COUNT = 64;

    /** Bounds the time of a reply to a stream that reads a small part of the events. */
    private static final int MAX_SCAN_FACTOR = 16;

    /** How long a request for heads waits. A third spool that only copies never has one. */
    private static final Duration MAX_HEADS_WAIT = Duration.ofSeconds(1);

    private final Spool spool;
    private final StampIndex stamps;
    private final IngestEnvironment environment;
    private final Function<StreamId, @Nullable StreamFilter> streamFilters;
    private final long fetchIntervalNanos;

    /** Completes when the waiting requests should check their conditions again. */
    private final AtomicReference<CompletableFuture<Boolean>> nextCheck =
            new AtomicReference<>(new CompletableFuture<>());

    /** Where the successor of a read starts, by that read's ID. Either can arrive first. Each ended chain leaves an entry. */
    private final LoadingCache<Long, CompletableFuture<ReadRequest>> continuations =
            CacheBuilder.newBuilder().maximumSize(10_000).build(CacheLoader.from(() -> new CompletableFuture<>()));

    SpoolServer(
            Spool spool,
            StampIndex stamps,
            IngestEnvironment environment,
            Function<StreamId, @Nullable StreamFilter> streamFilters,
            Duration fetchInterval) {
        this.spool = spool;
        this.stamps = stamps;
        this.environment = environment;
        this.streamFilters = streamFilters;
        fetchIntervalNanos = fetchInterval.toNanos();
    }

    CompletableFuture<ReadReply> readEvents(ReadRequest request) {
        return chainRead(request, this::awaitReply);
    }

    /** Passes {@code request} to {@code serve} once its predecessor has determined where it starts. */
    CompletableFuture<ReadReply> chainRead(
            ReadRequest request, Function<ReadRequest, CompletableFuture<ReadReply>> serve) {
        CompletableFuture<ReadRequest> next = continuations.getUnchecked(request.id());
        return (request.previousId() == 0 ? completedFuture(request) : continuations.getUnchecked(request.previousId()))
                .thenCompose(start -> {
                    continuations.invalidate(request.previousId());
                    return serveChainedRead(request.startAt(start.sentinel(), start.offset()), serve, next);
                })
                .whenComplete((reply, failure) -> {
                    if (!next.isDone()) {
                        next.completeExceptionally(new ServiceException(
                                SpoolError.SPOOL_UNAVAILABLE, "The previous read has ended the chain."));
                    }
                });
    }

    /** Completes {@code next} before the reply is encoded, so the next read runs on another thread meanwhile. */
    private CompletableFuture<ReadReply> serveChainedRead(
            ReadRequest request,
            Function<ReadRequest, CompletableFuture<ReadReply>> serve,
            CompletableFuture<ReadRequest> next) {
        return serve.apply(request).thenApply(reply -> {
            if (!reply.endsChain(request.maxBytes())) {
                SentinelChange last = Iterables.getLast(Iterables.filter(reply.events(), SentinelChange.class), null);
                SentinelId sentinel = last == null ? request.sentinel() : EventCodec.getSentinelId(last);
                next.complete(request.startAt(sentinel, reply.nextOffset()));
            }
            return reply;
        });
    }

    /** Serves {@code request} on the executor, once the spool has a sentinel event or enough other events for it. */
    CompletableFuture<ReadReply> awaitReply(ReadRequest request) {
        StreamFilter filter = getFilter(request.streamId());
        long startNanos = environment.getNanos();
        return awaitCondition(
                        () -> isReadReady(request, filter, startNanos), startNanos + SpoolMethods.MAX_WAIT.toNanos())
                .thenApplyAsync(unused -> serveRead(request), environment.getExecutor());
    }

    /** Returns how many events follow the request's offset in the memory of the recording segment, or -1 if the offset is elsewhere. */
    long countLiveEvents(ReadRequest request) {
        Spool.Head head = spool.getHead();
        Segment segment = head == null ? null : head.segment();
        SegmentOffset offset = request.offset();
        return segment != null
                        && offset != null
                        && offset.segmentId() == segment.getHeader().id()
                        && segment.isInMemory(offset.eventIndex())
                ? segment.getRecordedEventCount() - offset.eventIndex()
                : -1;
    }

    /** Returns whether the reader has recorded a bump with a stamp for the stream after the request's sentinel event. */
    boolean hasStampAfter(ReadRequest request) {
        Spool.Head head = spool.getHead();
        return head != null
                && Math.min(head.sentinel().counter(), stamps.getStampedCounter(request.streamId()))
                        > request.sentinel().counter();
    }

    /** Returns whether {@code reply} continues at the live end with nothing but sentinel events that have no stamp for the stream. */
    boolean isDeferrable(StreamId streamId, ReadReply reply) {
        List<ChangeEvent> events = reply.events();
        return reply.outcome() == ReadOutcome.CONTINUED
                && !reply.hasBacklog()
                && Iterables.all(events, SentinelChange.class::isInstance)
                && (events.isEmpty()
                        || EventCodec.getSentinelId((SentinelChange) events.get(0))
                                        .counter()
                                > stamps.getStampedCounter(streamId));
    }

    CompletableFuture<List<ReaderHead>> awaitHeads(List<HeadRequest> requests) {
        return awaitCondition(
                        () -> requests.stream()
                                .anyMatch(request -> findReaderHead(request).counter() > 0),
                        environment.getNanos() + MAX_HEADS_WAIT.toNanos())
                .thenApply(unused -> List.copyOf(Lists.transform(requests, this::findReaderHead)));
    }

    private ReaderHead findReaderHead(HeadRequest request) {
        return Optional.ofNullable(streamFilters.apply(request.streamId()))
                .flatMap(filter -> findHead(request, filter))
                .map(head -> new ReaderHead(
                        head.counter(), Math.min(head.counter(), stamps.getStampedCounter(request.streamId()))))
                .orElse(ReaderHead.NONE);
    }

    CompletableFuture<Optional<SentinelId>> awaitHead(HeadRequest request) {
        StreamFilter filter = getFilter(request.streamId());
        // A stream with no position opens its own cursor at once if this node cannot serve it.
        return awaitCondition(
                        () -> request.positionCounter() == 0
                                || findHead(request, filter).isPresent(),
                        environment.getNanos() + SpoolMethods.MAX_WAIT.toNanos())
                .thenApply(unused -> findHead(request, filter));
    }

    /** Returns whether the node's cursor selects the stream's collections and leaves no gap after {@code position}. */
    boolean canContinueFrom(StreamId streamId, SentinelId position) {
        StreamFilter filter = getFilter(streamId);
        Spool.Head head = getCoveringHead(filter);
        return head != null && (isBehind(head, position) || hasCandidate(position.counter(), filter));
    }

    /** Answers the requests that have become ready. The node calls it after each batch of events, and periodically. */
    void answerRequests() {
        nextCheck.getAndSet(new CompletableFuture<>()).complete(true);
    }

    /** Completes once {@code isReady} holds, or at the first check after {@code deadlineNanos}. */
    private CompletableFuture<Boolean> awaitCondition(BooleanSupplier isReady, long deadlineNanos) {
        CompletableFuture<Boolean> check = requireNonNull(nextCheck.get());
        return isReady.getAsBoolean() || environment.getNanos() - deadlineNanos >= 0
                ? completedFuture(true)
                : check.thenCompose(unused -> awaitCondition(isReady, deadlineNanos));
    }

    /** Fails if the node's metadata is behind, because it then cannot tell whether it holds the stream's position. */
    private StreamFilter getFilter(StreamId streamId) {
        StreamFilter filter = streamFilters.apply(streamId);
        if (filter == null) {
            throw new ServiceException(
                    SpoolError.SPOOL_UNAVAILABLE, "The spool does not know streamId=%s.".formatted(streamId));
        }
        return filter;
    }

    private Optional<SentinelId> findHead(HeadRequest request, StreamFilter filter) {
        long counter = request.positionCounter();
        return Optional.ofNullable(getCoveringHead(filter))
                .filter(head -> head.segment() != null
                        && head.sentinel().counter() > request.knownCounter()
                        && (counter == 0
                                || counter >= head.segment().getFirstCounter()
                                || hasCandidate(counter, filter)))
                .map(Spool.Head::sentinel);
    }

    private boolean isReadReady(ReadRequest request, StreamFilter filter, long startNanos) {
        Spool.Head head = getCoveringHead(filter);
        Segment segment = head == null ? null : head.segment();
        SegmentOffset offset = request.offset();
        if (head != null && segment != null && head.sentinel().equals(request.sentinel())) {
            if (offset == null || offset.segmentId() != segment.getHeader().id()) {
                return true;
            }
            // No checkpoint can follow before the next sentinel event, so these events can wait for a larger reply.
            long eventCount = segment.getRecordedEventCount() - offset.eventIndex();
            return eventCount
                    >= (environment.getNanos() - startNanos < fetchIntervalNanos ? EARLY_REPLY_EVENT_COUNT : 1);
        }
        return !isBehind(head, request.sentinel())
                || hasCandidate(request.sentinel().counter(), filter);
    }

    /** Returns the events that the spool has for {@code request} now. It can read the disk. */
    ReadReply serveRead(ReadRequest request) {
        StreamFilter filter = getFilter(request.streamId());
        Spool.Head head = getCoveringHead(filter);
        long counter = request.sentinel().counter();
        SegmentOffset offset = request.offset();
        Segment current = offset == null ? null : spool.getSegment(offset.segmentId());
        if (offset != null && current != null && continuesFrom(current, counter)) {
            ReadReply reply = scanSegment(current, offset.eventIndex(), ReadOutcome.CONTINUED, request, filter);
            if (!offset.equals(reply.nextOffset())
                    || reply.withheldBytes() > 0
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
        return new ReadReply(
                isBehind(head, request.sentinel()) ? ReadOutcome.BEHIND : ReadOutcome.ABSENT,
                List.of(),
                null,
                0,
                false,
                0);
    }

    /**
     * Reads from {@code eventIndex}. If further sentinel events follow, the reply ends at the last one, so that no checkpoint
     * waits for the transfer of later events. A segment that has ended is never served beyond its last sentinel event, since
     * it may have ended because its cursor skipped events after that.
     */
    private ReadReply scanSegment(
            Segment segment, long eventIndex, ReadOutcome outcome, ReadRequest request, StreamFilter filter) {
        long counter = request.sentinel().counter() - (outcome == ReadOutcome.RESTARTED ? 1 : 0);
        long lastCounter = Math.max(segment.getLastCounter(), request.sentinel().counter());
        long endCounter =
                lastCounter == request.sentinel().counter() && segment.isRecording() ? Long.MAX_VALUE : lastCounter;
        SegmentHeader header = segment.getHeader();
        List<ChangeEvent> selected = new ArrayList<>();
        long selectedBytes = 0;
        long scannedBytes = 0;
        boolean isFull = false;
        int withheldBytes = 0;
        Iterator<ChangeEvent> events = Collections.emptyIterator();
        while (counter < endCounter && !isFull) {
            if (!events.hasNext()) {
                events = segment.readEvents(eventIndex).iterator();
                if (!events.hasNext()) {
                    break;
                }
            }
            ChangeEvent event = events.next();
            counter += event instanceof SentinelChange ? 1 : 0;
            scannedBytes += EventCodec.estimateSize(event);
            ChangeEvent filtered = filter.filterEvent(event, header.id(), eventIndex, request.shardId());
            if (request.withholdsOversizedEvent()
                    && filtered instanceof ChangeEvent.DocumentChange
                    && AsyncCursor.isOversized(
                            EventCodec.estimateSize(filtered), (long) SpoolCursor.WINDOW_SIZE * request.maxBytes())) {
                withheldBytes = EventCodec.estimateSize(filtered);
                isFull = true;
                break;
            }
            eventIndex++;
            if (filtered != null) {
                selected.add(filtered);
                selectedBytes += EventCodec.estimateSize(filtered);
            }
            isFull = selectedBytes >= request.maxBytes() || scannedBytes / MAX_SCAN_FACTOR >= request.maxBytes();
        }
        // The end of a finished segment's file is not the end of the backlog if the reader has recorded later ones.
        long recordingCounter = spool.getRecordingCounter();
        boolean hasBacklog = isFull || (counter < recordingCounter && recordingCounter != Long.MAX_VALUE);
        return new ReadReply(
                outcome,
                selected,
                new SegmentOffset(header.id(), eventIndex),
                header.cursorId(),
                hasBacklog,
                withheldBytes);
    }

    private boolean hasCandidate(long counter, StreamFilter filter) {
        return !listCandidates(counter, filter).isEmpty();
    }

    private List<Segment> listCandidates(long counter, StreamFilter filter) {
        return spool.listSegments(segment -> segment.getFirstCounter() <= counter
                && counter <= segment.getLastCounter()
                && continuesFrom(segment, counter)
                && filter.isCoveredBy(segment.getHeader().coverage()));
    }

    private Spool.@Nullable Head getCoveringHead(StreamFilter filter) {
        Spool.Head head = spool.getHead();
        return head != null && filter.isCoveredBy(head.coverage()) ? head : null;
    }

    private static boolean continuesFrom(Segment segment, long counter) {
        return segment.isRecording() || segment.getLastCounter() > counter;
    }

    private static boolean isBehind(Spool.@Nullable Head head, SentinelId position) {
        return head != null
                && head.sentinel().epoch() == position.epoch()
                && (head.sentinel().counter() < position.counter()
                        || head.sentinel().equals(position));
    }
}
