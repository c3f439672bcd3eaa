package io.sentinelsync.ingest.protocol;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.ingest.protocol.AsyncCursor.Batch;
import io.sentinelsync.ingest.spool.ResumePoint;
import io.sentinelsync.ingest.spool.SegmentRecorder;
import io.sentinelsync.ingest.spool.Spool;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one cursor of the source open and records it in a spool. It needs nothing but the source. Thread-safe. */
public final class SourceReader {
    /** Appears as the comment of the readers' cursors and in their barriers. No stream has this ID. */
    public static final ShardId READER_ID = Stamp.READER_ID;

    private static final Logger LOG = LoggerFactory.getLogger(SourceReader.class);

    /** Keeps a reader that has no free memory, or whose source returns nothing without waiting, from spinning. */
    private static final long IDLE_DELAY_NANOS = MILLISECONDS.toNanos(2);

    /** Allows two read timeouts with their reopens, and leaves most of the source's retention to other cursors. */
    private static final long STUCK_TIMEOUT_NANOS = SECONDS.toNanos(5);

    private final Spool spool;
    private final AsyncSource source;
    private final IngestEnvironment environment;
    private final SpoolSettings settings;
    private final Consumer<SentinelDocument> onBump;
    private final Runnable onEvents;

    @GuardedBy("this")
    private final RandomGenerator random;

    @GuardedBy("this")
    private final CursorSupervisor supervisor;

    /** While there is no resume point, the reader looks for one in the spool's events after this counter. */
    @GuardedBy("this")
    private long startCounter;

    /** The next cursor opens after the spool's events from this counter on, even if a gap precedes them. 0 if it skips no gap. */
    @GuardedBy("this")
    private long skipCounter;

    @GuardedBy("this")
    private long currentEpoch;

    /** Null while the reader is stopped. */
    @GuardedBy("this")
    private @Nullable CollectionFilter coverage;

    /** The recorder of the last cursor, which knows where the next one continues. */
    @GuardedBy("this")
    private @Nullable SegmentRecorder recorder;

    @GuardedBy("this")
    private @Nullable AsyncCursor cursor;

    /** When the reader needs a sentinel event at the latest, to keep its token within the source's retention. */
    @GuardedBy("this")
    private long sentinelDueNanos;

    /** Since when the reader has expected events and received no new ones. It is in the future on an idle source. */
    @GuardedBy("this")
    private long waitingSinceNanos;

    // Since the last new sentinel event: the events of this cursor, and those of the furthest cursor.
    @GuardedBy("this")
    private long cursorEventCount;

    @GuardedBy("this")
    private long maxEventCount;

    @GuardedBy("this")
    private @Nullable ServiceException failure;

    /** The reader starts stopped. {@code onBump} runs before a bump is recorded, and {@code onEvents} after each batch with events. */
    SourceReader(
            Spool spool,
            AsyncSource source,
            IngestEnvironment environment,
            SpoolSettings settings,
            RandomGenerator random,
            Consumer<SentinelDocument> onBump,
            Runnable onEvents) {
        this.spool = spool;
        this.source = source;
        this.environment = environment;
        this.settings = settings;
        this.random = random;
        this.onBump = onBump;
        this.onEvents = onEvents;
        supervisor = new CursorSupervisor(
                this::openCursor, this::closeCursor, settings.stallTimeout().toNanos(), environment.getNanos());
    }

    /**
     * Must be called periodically while the reader should run. A stopped reader continues the spool's events from {@code
     * neededCounter}. Unless {@code heldCounter} is 0, the reader reopens after the events that its spool holds from that counter on.
     */
    synchronized void superviseCursor(CollectionFilter newCoverage, long neededCounter, long heldCounter) {
        long nowNanos = environment.getNanos();
        if (coverage == null) {
            startCounter = Math.min(neededCounter, spool.getLastCounter()) - 1;
            resetLiveness(nowNanos);
            supervisor.markProgress();
        }
        long epoch = environment.getEpoch().epoch();
        if (epoch != currentEpoch) {
            currentEpoch = epoch;
            if (isOutdated(getResumePoint())) {
                supervisor.closeCursor(nowNanos);
            }
        }
        skipCounter = heldCounter;
        if (!newCoverage.equals(coverage) || (heldCounter > 0 && supervisor.isOpen())) {
            supervisor.closeCursor(nowNanos);
            coverage = newCoverage;
        }
        if (!hasCapacity()) {
            supervisor.markActive(nowNanos);
        }
        supervisor.closeIfSilent(nowNanos - sentinelDueNanos, nowNanos);
        supervisor.openIfDue(nowNanos);
        requestBumpIfDue(nowNanos);
    }

    synchronized boolean isRunning() {
        return coverage != null;
    }

    /**
     * Returns whether the reader gets events from the source, however slowly. Other cursors replace only a reader that is
     * not live, because each of them would make a slow source slower. A timeout can come from a slow source, but any other
     * failure shows that the source does not serve this reader.
     */
    synchronized boolean isLive() {
        return isRunning()
                && (failure == null || ServiceException.hasCode(failure, SourceError.SOURCE_TIMEOUT))
                && environment.getNanos() - waitingSinceNanos < STUCK_TIMEOUT_NANOS;
    }

    synchronized boolean isHealthy() {
        return supervisor.isOpen() && failure == null && isLive();
    }

    /**
     * Reports that a stream has waited in vain for a barrier. The reader then requests one too, and reopens a silent
     * cursor without waiting for its keepalive.
     */
    synchronized void reportSilence() {
        long nowNanos = environment.getNanos();
        startWaiting(nowNanos);
        if (sentinelDueNanos - nowNanos > 0) {
            expectSentinel(nowNanos);
        }
    }

    synchronized @Nullable ResumePoint getResumePoint() {
        return recorder == null ? null : recorder.getResumePoint();
    }

    /** Returns the counter of the last recorded sentinel event, or 0. */
    synchronized long getCounter() {
        ResumePoint resumePoint = getResumePoint();
        return resumePoint == null ? 0 : resumePoint.sentinel().counter();
    }

    /** Returns the last failure, unless a new event has arrived since. */
    synchronized @Nullable String getProblem() {
        return failure == null ? null : failure.getCode() + ": " + failure.getMessage();
    }

    synchronized void stopReader() {
        supervisor.closeCursor(environment.getNanos());
        coverage = null;
        failure = null;
        discardPosition();
    }

    private synchronized void openCursor(long cursorId) {
        cursorEventCount = 0;
        // The lookup in the spool can fail like the call of the source.
        completedFuture(requireNonNull(coverage))
                .thenCompose(selected -> source.openCursor(READER_ID, selected, startRecorder(selected)))
                .thenAccept(opened -> startFetching(cursorId, opened))
                .exceptionally(cause -> handleFailure(cursorId, cause));
    }

    /** Returns the token from which the cursor reads the first events that the spool lacks, or null for the present. */
    private synchronized @Nullable ResumeToken startRecorder(CollectionFilter selected) {
        if (isOutdated(getResumePoint())) {
            discardPosition();
        }
        ResumePoint resumePoint = getResumePoint();
        long counter = Math.max(getCounter(), skipCounter);
        if (resumePoint == null || spool.getHeldCounters().contains(counter)) {
            ResumePoint held = spool.findResumePoint(resumePoint == null ? startCounter : counter);
            if (isOutdated(held)) {
                held = spool.findResumePoint(environment.getEpoch().firstCounter());
            }
            resumePoint = held == null || isOutdated(held) ? resumePoint : held;
        }
        recorder = new SegmentRecorder(spool, selected, resumePoint, settings.segmentBytes(), random);
        recorder.setBumpListener(onBump);
        return resumePoint == null ? null : resumePoint.token();
    }

    /**
     * No stream can resume across a change of the epoch. The earlier epoch's tokens can be those of another server, for which
     * the source may accept a cursor that delivers nothing.
     */
    private synchronized boolean isOutdated(@Nullable ResumePoint resumePoint) {
        return resumePoint != null && resumePoint.sentinel().epoch() < currentEpoch;
    }

    private synchronized void closeCursor() {
        if (recorder != null) {
            recorder.closeRecorder();
        }
        if (cursor != null) {
            cursor.close();
            cursor = null;
        }
    }

    private synchronized void startFetching(long cursorId, AsyncCursor opened) {
        if (!supervisor.isCurrent(cursorId)) {
            opened.close();
            return;
        }
        long nowNanos = environment.getNanos();
        ResumePoint start = getResumePoint();
        cursor = new ImageVerifyingCursor(opened, start == null ? null : start.sentinel(), source, environment);
        supervisor.markOpen(nowNanos);
        expectSentinel(nowNanos);
        fetchBatch(cursorId, requireNonNull(cursor));
    }

    private synchronized void fetchBatch(long cursorId, AsyncCursor opened) {
        if (!supervisor.isCurrent(cursorId)) {
            return;
        }
        (hasCapacity() ? opened.fetchBatch(settings.memoryBytes() / 16) : completedFuture(Batch.EMPTY))
                .thenAccept(batch -> {
                    recordEvents(cursorId, batch);
                    // The next fetch starts before the replies, because its batch grows for as long as it is delayed.
                    if (batch.events().isEmpty()) {
                        environment.scheduleTask(IDLE_DELAY_NANOS, () -> fetchBatch(cursorId, opened));
                    } else {
                        fetchBatch(cursorId, opened);
                        onEvents.run();
                    }
                })
                .exceptionally(cause -> handleFailure(cursorId, cause));
    }

    private synchronized void recordEvents(long cursorId, Batch batch) {
        if (!supervisor.isCurrent(cursorId) || batch.equals(Batch.EMPTY)) {
            return;
        }
        long nowNanos = environment.getNanos();
        supervisor.markActive(nowNanos);
        long previousCounter = getCounter();
        if (requireNonNull(recorder).recordEvents(batch.events(), nowNanos)) {
            expectSentinel(nowNanos + settings.keepaliveInterval().toNanos() * 5 / 4);
        }
        if (getCounter() != previousCounter) {
            supervisor.markProgress();
            resetLiveness(sentinelDueNanos);
            return;
        }
        // An empty batch means that the source skipped other writes. A reopened cursor first repeats events, which is
        // no progress: the source may fail at the same event every time.
        cursorEventCount += batch.events().size();
        if ((batch.events().isEmpty() || cursorEventCount > maxEventCount) && nowNanos - waitingSinceNanos > 0) {
            waitingSinceNanos = nowNanos;
        }
        if (cursorEventCount > maxEventCount) {
            // The cursor has passed every earlier one. After an outage, the next sentinel event follows the whole
            // backlog.
            maxEventCount = cursorEventCount;
            failure = null;
        }
    }

    private synchronized @Nullable Void handleFailure(long cursorId, Throwable wrapped) {
        if (!supervisor.isCurrent(cursorId)) {
            return null;
        }
        long nowNanos = environment.getNanos();
        ServiceException cause = ServiceException.from(wrapped);
        boolean isPositionLost = SourceException.hasKind(cause, SourceException.Kind.POSITION_LOST);
        if (failure == null || isPositionLost) {
            LOG.warn("{}: The spool's cursor is reopened. {}", cause.getCode(), cause.getMessage());
        }
        failure = cause;
        supervisor.recordFailure(cause, nowNanos);
        startWaiting(nowNanos);
        if (isPositionLost) {
            discardPosition();
        }
        supervisor.openIfDue(nowNanos);
        return null;
    }

    @GuardedBy("this")
    private void discardPosition() {
        startCounter = Math.max(startCounter, getCounter());
        recorder = null;
        spool.setHead(null);
    }

    @GuardedBy("this")
    private void resetLiveness(long nextDueNanos) {
        waitingSinceNanos = nextDueNanos;
        cursorEventCount = 0;
        maxEventCount = 0;
        failure = null;
    }

    @GuardedBy("this")
    private void startWaiting(long nowNanos) {
        waitingSinceNanos = nowNanos + Math.min(0, waitingSinceNanos - nowNanos);
    }

    /** A reader that needs further sentinel events to start a segment asks for the next one at once. */
    @GuardedBy("this")
    private void expectSentinel(long dueNanos) {
        long nowNanos = environment.getNanos();
        sentinelDueNanos = recorder != null && recorder.isRecording() ? dueNanos : nowNanos;
        requestBumpIfDue(nowNanos);
    }

    @GuardedBy("this")
    private void requestBumpIfDue(long nowNanos) {
        if (supervisor.isOpen() && nowNanos - sentinelDueNanos >= 0) {
            source.requestBump();
        }
    }

    private boolean hasCapacity() {
        return spool.getUnflushedBytes() < settings.memoryBytes();
    }
}
