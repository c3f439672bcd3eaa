package io.sentinelsync.ingest.protocol;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.protocol.SharedReadMethods.ReadResult;
import io.sentinelsync.ingest.protocol.SpoolMethods.HeadRequest;
import io.sentinelsync.ingest.protocol.SpoolMethods.ReadOutcome;
import io.sentinelsync.ingest.protocol.SpoolMethods.ReadReply;
import io.sentinelsync.ingest.protocol.SpoolMethods.ReadRequest;
import io.sentinelsync.ingest.protocol.SpoolMethods.SegmentOffset;
import io.sentinelsync.ingest.spool.EventCodec;
import io.sentinelsync.ingest.spool.SpoolError;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A stream's cursor on the spools. Like a reopened cursor of the source, it starts with the stream's last sentinel event.
 * Thread-safe.
 *
 * <p>It keeps a window of reads in flight to one spool, until the {@link SpoolClient} finds that another stays ahead. A new
 * segment is read from the last sentinel event, and must repeat the events that were delivered since before any of its
 * further events count. When no spool can continue, the cursor fails with CURSOR_REROUTED.
 *
 * <p>Sentinel events that have no stamp for the stream, and that follow no document, do not complete a fetch before {@link
 * SpoolMethods#MAX_WAIT}. They are delivered with the next event that does.
 *
 * <p>From feature level 7 on, a spool withholds an oversized event. The cursor stops reading, and reports the size in a batch. The next
 * fetch reads that event with a single request, and completes with its result.
 */
final class SpoolCursor implements AsyncCursor {
    private static final long BACKLOG_CHANGEOVER_NANOS = MILLISECONDS.toNanos(500);

    /** The estimated time for which a changeover delays the stream, for each event since its last sentinel event. */
    private static final long REPEAT_NANOS_PER_EVENT = 10_000;

    /** Exceeds the events between two bumps while clients request checkpoints, so that a changeover then never waits. */
    private static final long MAX_FREELY_REPEATED_EVENT_COUNT = 10_000;

    static final int WINDOW_SIZE = 4;
    private static final int MAX_KNOWN_CURSORS = 16;

    /** What this cursor has read from one spool. */
    private static final class Session {
        final NodeId node;
        SpoolPosition position;

        @Nullable
        SegmentOffset offset;

        /** The spool's events of all streams that the replies have passed since the last reply with a sentinel event. */
        long scannedEventCount;

        /** The reads in flight, oldest first. Their replies can arrive in any order. */
        final Deque<PendingRead> reads = new ArrayDeque<>();

        /** Whether the spool's last answer was that its cursor has yet to deliver the last sentinel event. */
        boolean isBehind;

        /** Why the spool could not continue from the cursor's last sentinel event, or null. */
        @Nullable
        Failure failure;

        Session(NodeId node, SentinelId start) {
            this.node = node;
            position = SpoolPosition.createAt(start);
        }

        void restartAt(SentinelId sentinel) {
            position = SpoolPosition.createAt(sentinel);
            offset = null;
            scannedEventCount = 0;
        }
    }

    private record PendingRead(ReadRequest request, CompletableFuture<ReadResult> result) {}

    /** How far the cursor is with an oversized event. */
    private enum OversizedRead {
        NONE,
        /** A spool has withheld it, and no batch has reported that yet. */
        WITHHELD,
        /** The caller is reserving memory for it. */
        REPORTED,
        /** The next read may return it. */
        ADMITTED,
        /** That read is the only one in flight to the preferred spool. */
        SENT
    }

    private enum Failure {
        UNREACHABLE,
        ABSENT,
        MISMATCH
    }

    private final StreamId streamId;

    /** Null at feature level 5. The level decides which inserts keep their documents, so a cursor ends when it changes. */
    private final @Nullable ShardId shardId;

    private final SentinelId start;
    private final IngestEnvironment environment;
    private final SpoolClient client;

    @GuardedBy("this")
    private final Map<NodeId, Session> sessions = new LinkedHashMap<>();

    @GuardedBy("this")
    private final Queue<Long> knownCursorIds = EvictingQueue.create(MAX_KNOWN_CURSORS);

    @GuardedBy("this")
    private SpoolPosition position;

    @GuardedBy("this")
    private Session preferred;

    @GuardedBy("this")
    private long activeAtNanos;

    @GuardedBy("this")
    private long waitedUntilNanos;

    @GuardedBy("this")
    private List<ChangeEvent> bufferedEvents = new ArrayList<>();

    @GuardedBy("this")
    private long bufferedBytes;

    /** Whether {@link #bufferedEvents} must complete the next fetch. */
    @GuardedBy("this")
    private boolean hasDueEvents;

    @GuardedBy("this")
    private long targetBytes;

    @GuardedBy("this")
    private boolean hasBacklog;

    /** Since when the cursor has waited for its spool although another one has the next sentinel event, or null. */
    @GuardedBy("this")
    private @Nullable Long lateSinceNanos;

    @GuardedBy("this")
    private OversizedRead oversizedRead = OversizedRead.NONE;

    @GuardedBy("this")
    private int withheldBytes;

    @GuardedBy("this")
    private boolean isExhausted;

    @GuardedBy("this")
    private NodeId startSupplier;

    @GuardedBy("this")
    private @Nullable CompletableFuture<Batch> pendingFetch;

    @GuardedBy("this")
    private boolean isClosed;

    /** The cursor does not read the events that follow {@code start} from {@code rejected}. */
    SpoolCursor(
            StreamId streamId,
            ShardId shardId,
            SentinelId start,
            NodeId firstChoice,
            Set<NodeId> rejected,
            IngestEnvironment environment) {
        this.start = start;
        startSupplier = firstChoice;
        this.streamId = streamId;
        this.shardId = environment.hasFeatureLevel6() ? shardId : null;
        this.environment = environment;
        client = environment.getSpoolClient();
        activeAtNanos = environment.getNanos();
        waitedUntilNanos = activeAtNanos;
        position = SpoolPosition.createAt(start);
        preferred = getSession(firstChoice);
        rejected.forEach(node -> getSession(node).failure = Failure.MISMATCH);
    }

    @Override
    public synchronized CompletableFuture<Batch> fetchBatch(long newTargetBytes) {
        var fetch = new CompletableFuture<Batch>();
        pendingFetch = fetch;
        targetBytes = newTargetBytes;
        if (oversizedRead == OversizedRead.REPORTED) {
            oversizedRead = OversizedRead.ADMITTED;
            // The caller's wait for memory is no silence of the spool.
            long nowNanos = environment.getNanos();
            activeAtNanos += nowNanos - waitedUntilNanos;
            waitedUntilNanos = nowNanos;
        }
        isClosed |= shardId == null && environment.hasFeatureLevel6();
        advanceState(false);
        return fetch;
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        advanceState(false);
    }

    /** Returns how long the stream has waited for events since a spool last read further in a segment. */
    synchronized long getSilenceNanos() {
        return (pendingFetch == null ? waitedUntilNanos : environment.getNanos()) - activeAtNanos;
    }

    /** Makes the cursor fail if it is still silent at its start, so that the router asks about the readers again. */
    synchronized void failIfSilent(long timeoutNanos) {
        if (position.sentinel().equals(start) && getSilenceNanos() >= timeoutNanos) {
            close();
        }
    }

    /** Returns whether the cursor has failed because no spool could continue. */
    synchronized boolean isExhausted() {
        return isExhausted;
    }

    /**
     * Returns the spools that have answered that they hold nothing beyond {@code sentinel}, and those that have not answered
     * and whose nodes count as failed.
     */
    synchronized List<NodeId> listSpoolsLacking(@Nullable SentinelId sentinel) {
        if (!position.sentinel().equals(sentinel)) {
            return List.of();
        }
        return sessions.values().stream()
                .filter(session -> session.failure == null
                        ? session.isBehind
                        : session.failure != Failure.UNREACHABLE || environment.hasFailed(session.node))
                .map(session -> session.node)
                .toList();
    }

    /**
     * Returns the last spool that delivered an event between the start and the next sentinel event. It has repeated the events
     * that the others delivered, so it is wrong if the stream finds a mismatch among them.
     */
    synchronized NodeId getStartSupplier() {
        return startSupplier;
    }

    /** Completes the fetch if there is a result for it, and sends the requests that are due. */
    @GuardedBy("this")
    private void advanceState(boolean allowsEmptyBatch) {
        var batch = new Batch(bufferedEvents, activeAtNanos - waitedUntilNanos > 0, isClosed ? 0 : withheldBytes);
        boolean isDue = hasDueEvents
                || withheldBytes > 0
                || isClosed
                || allowsEmptyBatch
                || (bufferedBytes > 0 && bufferedBytes >= targetBytes);
        CompletableFuture<Batch> fetch = isDue ? pendingFetch : null;
        if (fetch != null) {
            pendingFetch = null;
            waitedUntilNanos = environment.getNanos();
            bufferedEvents = new ArrayList<>();
            bufferedBytes = 0;
            hasDueEvents = false;
            withheldBytes = 0;
            if (oversizedRead != OversizedRead.SENT) {
                oversizedRead = batch.withheldBytes() > 0 ? OversizedRead.REPORTED : OversizedRead.NONE;
            }
        }
        client.setSpool(this, isClosed ? null : preferred.node);
        if (!isClosed) {
            fillWindow(preferred);
        }
        if (fetch != null && batch.events().isEmpty() && isClosed) {
            fetch.completeExceptionally(new ServiceException(
                    SpoolError.CURSOR_REROUTED,
                    "No spool has continued from counter=%d."
                            .formatted(position.sentinel().counter())));
        } else if (fetch != null) {
            fetch.complete(batch);
        }
    }

    /** A session that another one has passed gets no further reads until it has caught up or can start a new chain. */
    @GuardedBy("this")
    private void fillWindow(Session session) {
        if (session.reads.isEmpty() && !isCurrent(session)) {
            session.restartAt(position.sentinel());
        }
        while (!isClosed
                && bufferedBytes < targetBytes
                && session.equals(preferred)
                && isCurrent(session)
                && session.reads.size() < WINDOW_SIZE
                && (oversizedRead == OversizedRead.NONE || oversizedRead == OversizedRead.ADMITTED)) {
            boolean isAdmitted = oversizedRead == OversizedRead.ADMITTED;
            oversizedRead = isAdmitted ? OversizedRead.SENT : OversizedRead.NONE;
            long id = environment.createReadId();
            int maxBytes = Math.toIntExact(Math.max(1, targetBytes / WINDOW_SIZE));
            long previousId = session.reads.isEmpty()
                    ? 0
                    : session.reads.getLast().request().id();
            var request = new ReadRequest(
                    streamId,
                    position.sentinel(),
                    session.offset,
                    maxBytes,
                    id,
                    previousId,
                    shardId,
                    !isAdmitted && shardId != null && environment.hasFeatureLevel7());
            CompletableFuture<ReadResult> result = client.addRead(session.node, request, hasBacklog || isAdmitted);
            session.reads.add(new PendingRead(request, result));
            result.thenRun(() -> handleReplies(session)).exceptionally(this::failAfterDefect);
        }
        client.sendReads(session.node);
    }

    @GuardedBy("this")
    private boolean isCurrent(Session session) {
        return session.position.sentinel().equals(position.sentinel());
    }

    private synchronized void handleReplies(Session session) {
        while (!isClosed
                && !session.reads.isEmpty()
                && session.reads.getFirst().result().isDone()) {
            handleReply(session, session.reads.removeFirst());
        }
    }

    @GuardedBy("this")
    private void handleReply(Session session, PendingRead read) {
        ReadReply reply = read.result().join().reply();
        // The first sentinel event after a document makes that document publishable.
        boolean isDeferrable = read.result().join().isDeferrable()
                && (position.eventCount() == 0
                        || (reply != null && reply.events().isEmpty()))
                && environment.getNanos() - waitedUntilNanos < SpoolMethods.MAX_WAIT.toNanos();
        session.isBehind = reply != null && reply.outcome() == ReadOutcome.BEHIND;
        boolean isCurrent = isCurrent(session);
        if (session.equals(preferred)) {
            // The caller holds its reservation until the fetch completes.
            hasDueEvents |= oversizedRead == OversizedRead.SENT;
            withheldBytes = reply == null ? 0 : reply.withheldBytes();
            oversizedRead = withheldBytes > 0 ? OversizedRead.WITHHELD : OversizedRead.NONE;
        }
        if (reply != null && reply.nextOffset() != null) {
            mergeEvents(session, reply);
        } else if (isCurrent && session.isBehind) {
            session.failure = null;
            changeSpool(session);
        } else if (isCurrent) {
            session.failure = reply == null ? Failure.UNREACHABLE : Failure.ABSENT;
        }
        if (reply == null
                || session.failure != null
                || reply.endsChain(read.request().maxBytes())) {
            session.reads.clear();
        }
        if (session.failure != null) {
            changeSpool(session);
        }
        hasDueEvents |= !isDeferrable && !bufferedEvents.isEmpty();
        advanceState(!isDeferrable && (reply == null || reply.events().isEmpty()));
    }

    @GuardedBy("this")
    private void mergeEvents(Session session, ReadReply reply) {
        if (reply.outcome() == ReadOutcome.CONTINUED && !Objects.equals(session.offset, reply.nextOffset())) {
            activeAtNanos = environment.getNanos();
        }
        SegmentOffset previous = session.offset;
        session.scannedEventCount = previous == null || Iterables.any(reply.events(), SentinelChange.class::isInstance)
                ? 0
                : session.scannedEventCount + requireNonNull(reply.nextOffset()).eventIndex() - previous.eventIndex();
        session.offset = reply.nextOffset();
        session.failure = null;
        List<ChangeEvent> events = reply.events();
        if (reply.outcome() == ReadOutcome.RESTARTED) {
            session.position = SpoolPosition.createAt(session.position.sentinel());
            // Only the first reply delivers the sentinel event at which it starts.
            if (knownCursorIds.isEmpty()) {
                bufferEvent(events.get(0), reply);
            }
            events = events.subList(1, events.size());
        }
        long initialCounter = position.sentinel().counter();
        for (ChangeEvent event : events) {
            boolean isNew = session.position.equals(position);
            session.position = session.position.advancePast(event);
            if (isNew) {
                startSupplier = position.sentinel().equals(start) ? session.node : startSupplier;
                position = session.position;
                bufferEvent(event, reply);
            } else if (!session.position.canReach(position)) {
                session.failure = Failure.MISMATCH;
                session.restartAt(position.sentinel());
                return;
            }
        }
        if (session.equals(preferred)) {
            hasBacklog = reply.hasBacklog();
        }
        if (position.sentinel().counter() > initialCounter) {
            sessions.values().forEach(other -> other.failure = null);
            lateSinceNanos = null;
        }
    }

    /**
     * Announces each cursor of the source before its first event. A cursor that was announced before a scan's read has
     * been open since, so a barrier that it delivers proves that no restore from backup has undone the read.
     */
    @GuardedBy("this")
    private void bufferEvent(ChangeEvent event, ReadReply reply) {
        if (!knownCursorIds.contains(reply.cursorId())) {
            knownCursorIds.add(reply.cursorId());
            bufferedEvents.add(new ChangeEvent.Reopened());
        }
        bufferedEvents.add(event);
        bufferedBytes += EventCodec.estimateSize(event);
    }

    /** If {@code session} is the preferred one, prefers the next spool that has not failed, which can be the same. */
    @GuardedBy("this")
    private void changeSpool(Session session) {
        if (!session.equals(preferred)) {
            return;
        }
        List<NodeId> nodes = environment.listSpools();
        for (int step = 1; step <= nodes.size(); step++) {
            Session next = getSession(nodes.get((nodes.indexOf(session.node) + step) % nodes.size()));
            if (next.failure == null) {
                preferred = next;
                return;
            }
        }
        isExhausted = true;
        isClosed = true;
    }

    synchronized HeadRequest createHeadRequest() {
        long counter = position.sentinel().counter();
        return new HeadRequest(streamId, counter, counter);
    }

    /** Records that another spool has {@code counter}, and returns whether the cursor should stop waiting for its own to deliver that. */
    synchronized boolean isLate(long counter) {
        if (position.sentinel().counter() >= counter) {
            return false;
        }
        if (!isWaitingForSpool()) {
            lateSinceNanos = null;
            return false;
        }
        if (lateSinceNanos == null) {
            lateSinceNanos = environment.getNanos();
        }
        return isRepetitionJustified();
    }

    /** Continues on {@code node}, unless its events have differed from those that were delivered. */
    synchronized void changeOver(NodeId node) {
        Session session = getSession(node);
        if (isWaitingForSpool() && isRepetitionJustified() && session.failure != Failure.MISMATCH) {
            preferred = session;
            advanceState(false);
        }
    }

    /**
     * During a backlog every reader is ahead, so the cursor changes over only if it is silent. It never does during the read of an oversized
     * event, which would then arrive after its reservation has ended.
     */
    @GuardedBy("this")
    private boolean isWaitingForSpool() {
        return !isClosed
                && !preferred.reads.isEmpty()
                && oversizedRead == OversizedRead.NONE
                && (!hasBacklog || getSilenceNanos() >= BACKLOG_CHANGEOVER_NANOS);
    }

    /**
     * Another spool must repeat all events since the last sentinel event, which are millions after an outage of the service. The cursor first waits
     * for as long as that would take, so it loses at most twice the time of the better choice.
     */
    @GuardedBy("this")
    private boolean isRepetitionJustified() {
        long eventCount = preferred.scannedEventCount;
        return eventCount <= MAX_FREELY_REPEATED_EVENT_COUNT
                || (lateSinceNanos != null
                        && environment.getNanos() - lateSinceNanos >= eventCount * REPEAT_NANOS_PER_EVENT);
    }

    private synchronized Session getSession(NodeId node) {
        SentinelId sentinel = position.sentinel();
        return sessions.computeIfAbsent(node, unused -> new Session(node, sentinel));
    }

    private synchronized @Nullable Void failAfterDefect(Throwable cause) {
        environment.reportDefect(ServiceException.unwrapFailure(cause));
        isExhausted = true;
        close();
        return null;
    }
}
