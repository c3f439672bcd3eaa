package io.sentinelsync.ingest.spool;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.ResumeToken;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Records the events of one cursor of the source in segments. Not thread-safe.
 *
 * <p>A sentinel's identity is an address only if no earlier event had it, but another program can write the same
 * document again. So a segment ends at any sentinel event that is not the successor of the previous one, and a cursor's
 * events are recorded only from the event of its resume point, or after a run of successors. The events in between are a
 * gap, whose cause a stream learns from a cursor of its own.
 */
public final class SegmentRecorder {
    /** Exceeds the run of earlier sentinel documents that another program is likely to write again. */
    private static final int MIN_SUCCESSOR_COUNT = 8;

    private static final long MAX_SEGMENT_NANOS = SECONDS.toNanos(60);

    private final Spool spool;
    private final CollectionFilter coverage;
    private final long segmentBytes;
    private final RandomGenerator random;
    private final long cursorId;
    private Consumer<SentinelDocument> bumpListener = bump -> {};
    private @Nullable Segment segment;
    private long segmentStartNanos;
    private @Nullable SentinelId lastSentinel;
    private @Nullable ResumeToken lastToken;
    private @Nullable ResumePoint resumePoint;
    private int successorCount;

    /** The sentinel event of the cursor's resume point, until the cursor has delivered or passed it. */
    private @Nullable SentinelId expectedSentinel;

    /**
     * Starts before the cursor opens.
     *
     * @param start where the cursor opens, or null for the present
     * @param segmentBytes the size from which the next sentinel event starts another segment
     */
    public SegmentRecorder(
            Spool spool,
            CollectionFilter coverage,
            @Nullable ResumePoint start,
            long segmentBytes,
            RandomGenerator random) {
        this.spool = spool;
        this.coverage = coverage;
        this.segmentBytes = segmentBytes;
        this.random = random;
        cursorId = random.nextLong();
        resumePoint = start;
        expectedSentinel = start == null ? null : start.sentinel();
        endSegment(start);
    }

    /** Makes the recorder pass each well-formed sentinel event to {@code listener} before a read can return it. */
    public void setBumpListener(Consumer<SentinelDocument> listener) {
        bumpListener = listener;
    }

    /** Returns whether {@code events} include a write of the sentinel. */
    public boolean recordEvents(List<ChangeEvent> events, long nowNanos) {
        int start = 0;
        for (int index = 0; index < events.size(); index++) {
            if (events.get(index) instanceof SentinelChange sentinel) {
                appendEvents(events.subList(start, index));
                recordSentinel(sentinel, nowNanos);
                start = index + 1;
            }
        }
        appendEvents(events.subList(start, events.size()));
        return start > 0;
    }

    /** Returns false while the recorder needs further sentinel events before it can start a segment. */
    public boolean isRecording() {
        return segment != null;
    }

    /** Returns where the next cursor continues without a gap, or null if it must start at the present. */
    public @Nullable ResumePoint getResumePoint() {
        return resumePoint;
    }

    public void closeRecorder() {
        endSegment(resumePoint);
    }

    private void recordSentinel(SentinelChange event, long nowNanos) {
        SentinelId current = null;
        if (SentinelDocument.parse(event.document()) instanceof SentinelDocument document) {
            current = document.getId();
            bumpListener.accept(document);
        }
        boolean isSuccessor = current != null && lastSentinel != null && current.isSuccessorOf(lastSentinel);
        ResumeToken previousToken = lastToken;
        lastSentinel = current;
        lastToken = event.token();
        successorCount = isSuccessor ? successorCount + 1 : 0;
        SentinelId expected = expectedSentinel;
        boolean isRedelivered = expected != null && current != null && current.counter() < expected.counter();
        if (isRedelivered && successorCount < MIN_SUCCESSOR_COUNT) {
            return;
        }
        expectedSentinel = null;
        Segment previousSegment = segment;
        boolean isContinued = isSuccessor && (previousSegment != null || successorCount >= MIN_SUCCESSOR_COUNT);
        if (current == null || !(isContinued || current.equals(expected))) {
            endSegment(null);
            return;
        }
        if (isSuccessor) {
            resumePoint = new ResumePoint(requireNonNull(previousToken), current);
        }
        appendEvents(List.of(event));
        if (previousSegment == null || isComplete(previousSegment, nowNanos)) {
            segment = spool.createSegment(new SegmentHeader(random.nextLong(), cursorId, coverage, current, true));
            segmentStartNanos = nowNanos;
            appendEvents(List.of(event));
            if (previousSegment != null) {
                previousSegment.setRecording(false);
            }
        }
        spool.setHead(new Spool.Head(current, coverage, segment));
    }

    private boolean isComplete(Segment current, long nowNanos) {
        return current.getFile().getSize() >= segmentBytes
                || nowNanos - segmentStartNanos >= MAX_SEGMENT_NANOS
                || current.hasLostEvents();
    }

    private void appendEvents(List<ChangeEvent> events) {
        if (segment != null && !events.isEmpty()) {
            segment.recordEvents(events, requireNonNull(lastSentinel).counter());
        }
    }

    /** Streams at {@code next} wait for this spool, which is expected to continue there. */
    private void endSegment(@Nullable ResumePoint next) {
        if (segment != null) {
            segment.setRecording(false);
            segment = null;
        }
        spool.setHead(next == null ? null : new Spool.Head(next.sentinel(), coverage, null));
    }
}
