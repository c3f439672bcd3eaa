package io.sentinelsync.ingest.spool;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.CollectionFilter;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A set of segments, which can overlap and leave gaps. A sentinel's identity is an address in every spool, because all
 * cursors deliver the same events between two sentinel writes (A4). A spool is a cache of the source's log: a stream
 * that finds no segment for its position reads elsewhere, so any part may be lost. Thread-safe.
 */
public final class Spool {
    /** A segment outlives the streams' positions by this time, since a stream can restart from an earlier position. */
    private static final long MIN_RETENTION_NANOS = SECONDS.toNanos(30);

    private static final long PARTIAL_BLOCK_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    /** Bounds the heap, at about 500 bytes each. A slow source fills one segment a minute, so this lasts a month. */
    private static final int MAX_SEGMENT_COUNT = 50_000;

    /**
     * Where the node's cursor is.
     *
     * @param sentinel the last sentinel event, or the one that a cursor that is opening should deliver first
     * @param segment receives the next events; null until the cursor has delivered a sentinel event
     */
    public record Head(
            SentinelId sentinel,
            CollectionFilter coverage,
            @Nullable Segment segment) {}

    private final SpoolDisk disk;
    private final Map<Long, Segment> segments = new ConcurrentHashMap<>();
    private final Queue<Segment> segmentsInMemory = new ConcurrentLinkedQueue<>();
    private final Queue<Segment> unsyncedSegments = new ConcurrentLinkedQueue<>();
    private final AtomicLong writtenBytes = new AtomicLong();
    private volatile @Nullable Head head;
    private volatile long evictedCounter;

    @GuardedBy("this")
    private long partialBlockNanos;

    /** Loads the segments of {@code disk}. */
    public Spool(SpoolDisk disk, long nowNanos) {
        this.disk = disk;
        partialBlockNanos = nowNanos;
        // If one file cannot be read, the other tasks can outlast this call, so they must delete nothing.
        List<Long> segmentIds = disk.listSegments();
        segmentIds.parallelStream().forEach(segmentId -> {
            var file = new SegmentFile(disk, segmentId);
            SegmentHeader header = file.loadFile();
            if (header != null && header.id() == segmentId) {
                segments.put(segmentId, new Segment(header, file, nowNanos));
            }
        });
        segmentIds.stream().filter(id -> !segments.containsKey(id)).forEach(disk::deleteSegment);
    }

    /** Returns null unless the node reads the source and knows where its cursor is. */
    public @Nullable Head getHead() {
        return head;
    }

    /** Returns the first counter of the segment that the node's cursor is recording, or {@link Long#MAX_VALUE}. */
    public long getRecordingCounter() {
        Head current = head;
        return current == null || current.segment() == null
                ? Long.MAX_VALUE
                : current.segment().getFirstCounter();
    }

    public @Nullable Segment getSegment(long segmentId) {
        return segments.get(segmentId);
    }

    /** Returns the segments that satisfy {@code condition}, those that reach furthest first. */
    public List<Segment> listSegments(Predicate<Segment> condition) {
        // A counter can change during the sort, so each is read once.
        return segments.values().stream()
                .filter(condition)
                .map(segment -> Map.entry(segment, segment.getLastCounter()))
                .sorted(Map.Entry.<Segment, Long>comparingByValue()
                        .reversed()
                        .thenComparing(entry -> entry.getKey().getHeader().id()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the counters from which a segment leads to the next sentinel event. */
    public RangeSet<Long> getHeldCounters() {
        RangeSet<Long> counters = TreeRangeSet.create();
        segments.values()
                .forEach(
                        segment -> counters.add(Range.closedOpen(segment.getFirstCounter(), segment.getLastCounter())));
        return counters;
    }

    /** Returns whether the segments lead from {@code counter} to the last counter without a gap. */
    public boolean continuesFrom(long counter) {
        long lastCounter = getLastCounter();
        return counter < lastCounter
                ? getHeldCounters().encloses(Range.closedOpen(counter, lastCounter))
                : counter == lastCounter && counter > 0;
    }

    /** Returns the end of the first range of held counters that leads beyond {@code counter}, or 0 if there is none. */
    public long findRangeEnd(long counter) {
        return getHeldCounters().subRangeSet(Range.atLeast(counter)).asRanges().stream()
                .mapToLong(Range::upperEndpoint)
                .findFirst()
                .orElse(0);
    }

    /** Returns where a cursor continues from {@link #findRangeEnd}, so that it reads the gap that follows, or null. */
    public @Nullable ResumePoint findResumePoint(long counter) {
        long end = findRangeEnd(counter);
        for (Segment segment : listSegments(other -> other.getFirstCounter() < end && end <= other.getLastCounter())) {
            SentinelChange previous = segment.readSentinel(end - 1);
            SentinelChange last = segment.readSentinel(end);
            if (previous != null && last != null) {
                return new ResumePoint(previous.token(), EventCodec.getSentinelId(last));
            }
        }
        // The reads may have found damage, which shortens the range.
        return findRangeEnd(counter) < end ? findResumePoint(counter) : null;
    }

    /**
     * Returns whether a stream may enter {@code segment} at {@code counter}. If the start of a segment is not verified,
     * another segment must hold the same record, token included, after its predecessor.
     */
    public boolean canEnterAt(Segment segment, long counter) {
        if (segment.getHeader().isStartVerified() || counter > segment.getFirstCounter()) {
            return true;
        }
        SentinelChange first = segment.readSentinel(counter);
        return first != null
                && listSegments(other -> other.getFirstCounter() < counter && counter <= other.getLastCounter())
                        .stream()
                        .anyMatch(other -> first.equals(other.readSentinel(counter)));
    }

    /** Verifies and stores blocks that a peer's segment has at {@code offset}. Returns false if they do not fit. */
    public boolean appendCopy(long segmentId, long offset, Bytes blocks, long nowNanos) {
        Segment segment = segments.get(segmentId);
        if (segment == null && offset == 0) {
            var header = SegmentHeader.decode(Block.decodeSummary(0, blocks).extractPayload(blocks));
            segment = new Segment(header, new SegmentFile(disk, segmentId), nowNanos);
            segments.put(segmentId, segment);
        }
        if (segment == null || !segment.getFile().appendBlocks(offset, blocks)) {
            return false;
        }
        segment.markChanged(nowNanos);
        writtenBytes.addAndGet(blocks.length());
        markUnsynced(segment);
        return true;
    }

    /** Writes recorded events to the disk. It must be called every few tens of milliseconds. */
    public synchronized void flushSegments(long nowNanos) {
        boolean isPartialBlockDue = nowNanos - partialBlockNanos >= PARTIAL_BLOCK_INTERVAL_NANOS;
        if (isPartialBlockDue) {
            partialBlockNanos = nowNanos;
        }
        for (Segment segment : List.copyOf(segmentsInMemory)) {
            boolean isRecording = segment.isRecording();
            if (segment.releaseFlushedEvents() && !isRecording) {
                segmentsInMemory.remove(segment);
                continue;
            }
            long previousBytes = segment.getStoredBytes();
            segment.flushEvents(isPartialBlockDue || !isRecording);
            if (segment.getStoredBytes() > previousBytes) {
                writtenBytes.addAndGet(segment.getStoredBytes() - previousBytes);
                markUnsynced(segment);
            }
            segment.markChanged(nowNanos);
        }
    }

    /**
     * Makes written blocks durable. Nothing waits for that. It bounds the loss in a power failure, and keeps the kernel
     * from writing so much at once that Raft's logs must wait.
     */
    public void syncSegments() {
        for (int count = unsyncedSegments.size(); count > 0; count--) {
            unsyncedSegments.remove().getFile().syncFile();
        }
    }

    /**
     * Deletes the segments that lead no stream from {@code neededCounter} onward, and then the oldest ones until the
     * rest fits in {@code maxBytes}.
     */
    public void purgeSegments(long neededCounter, long maxBytes, long nowNanos) {
        long keptBytes = 0;
        int keptCount = 0;
        for (Segment segment : listSegments(unused -> true)) {
            long lastCounter = segment.getLastCounter();
            boolean isNeeded = lastCounter >= neededCounter && lastCounter > segment.getFirstCounter();
            boolean isRecent = nowNanos - segment.getChangedAtNanos() < MIN_RETENTION_NANOS;
            if (!isNeeded && !isRecent && !segmentsInMemory.contains(segment)) {
                deleteSegment(segment);
                continue;
            }
            keptBytes += segment.getStoredBytes();
            if (keptBytes > maxBytes || ++keptCount > MAX_SEGMENT_COUNT) {
                evictedCounter = Math.max(evictedCounter, lastCounter);
                deleteSegment(segment);
            }
        }
    }

    /** Returns the highest counter that was deleted for lack of space, or 0. */
    public long getEvictedCounter() {
        return evictedCounter;
    }

    /** Returns the highest counter in any segment, or 0. */
    public long getLastCounter() {
        return segments.values().stream()
                .mapToLong(Segment::getLastCounter)
                .max()
                .orElse(0);
    }

    /** Returns the size of the segments that a stream at {@code counter} has yet to read. */
    public long getBytesAfter(long counter) {
        return segments.values().stream()
                .filter(segment -> segment.getLastCounter() > counter)
                .mapToLong(Segment::getStoredBytes)
                .sum();
    }

    /** Returns the bytes that have been recorded or copied since the spool was loaded. */
    public long getWrittenBytes() {
        return writtenBytes.get();
    }

    public long getUnflushedBytes() {
        return segmentsInMemory.stream().mapToLong(Segment::getUnflushedBytes).sum();
    }

    /** Null tells streams that the node has stopped reading, so that they wait for no further events of this spool. */
    public void setHead(@Nullable Head newHead) {
        head = newHead;
    }

    Segment createSegment(SegmentHeader header, long nowNanos) {
        var segment = new Segment(header, new SegmentFile(disk, header.id()), nowNanos);
        segment.setRecording(true);
        segmentsInMemory.add(segment);
        segments.put(header.id(), segment);
        return segment;
    }

    private void markUnsynced(Segment segment) {
        if (!unsyncedSegments.contains(segment)) {
            unsyncedSegments.add(segment);
        }
    }

    private void deleteSegment(Segment segment) {
        segments.remove(segment.getHeader().id());
        segment.getFile().deleteFile();
    }
}
