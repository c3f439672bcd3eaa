package io.sentinelsync.ingest.spool;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.CollectionFilter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A set of segments, which can overlap and leave gaps. A sentinel's identity is an address in every spool, because all
 * cursors deliver the same events between two sentinel writes (A4). A spool is a cache of the source's log: a stream
 * that finds no segment for its position reads elsewhere, so any part may be lost. Thread-safe.
 */
public final class Spool {
    /**
     * A segment is kept for this many purges after it last grew. A copy of the segment that a reader is recording ends before
     * the streams' positions, and would otherwise be deleted and copied again from its start.
     */
    private static final int MIN_IDLE_PURGE_COUNT = 30;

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

    /** {@code recent} has only the blocks that follow the sentinel event with a given counter, or a later one. */
    public record SyncedBytes(long total, long recent) {}

    private final SpoolDisk disk;
    private final LargeBlockDecoder largeBlocks = new LargeBlockDecoder();
    private final Map<Long, Segment> segments = new ConcurrentHashMap<>();
    private final Queue<Segment> segmentsInMemory = new ConcurrentLinkedQueue<>();
    private volatile @Nullable Head head;
    private volatile long evictedCounter;

    /** Loads the segments of {@code disk}. */
    public Spool(SpoolDisk disk) {
        this.disk = disk;
        // If one file cannot be read, the other tasks can outlast this call, so they must delete nothing.
        List<Long> segmentIds = disk.listSegments();
        segmentIds.parallelStream().forEach(segmentId -> {
            var file = new SegmentFile(disk, largeBlocks, segmentId);
            file.loadFile()
                    .filter(header -> header.id() == segmentId)
                    .ifPresent(header -> segments.put(segmentId, new Segment(header, file)));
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

    /** Like {@link #getHeldCounters}, for each set of collections that a segment's cursor has selected. */
    public HeldEvents getHeldEvents() {
        Map<CollectionFilter, RangeSet<Long>> counters = new HashMap<>();
        for (Segment segment : segments.values()) {
            counters.computeIfAbsent(segment.getHeader().coverage(), unused -> TreeRangeSet.create())
                    .add(Range.closedOpen(segment.getFirstCounter(), segment.getLastCounter()));
        }
        return new HeldEvents(counters);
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
        for (Segment segment : listSegmentsLeadingTo(end)) {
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
                && listSegmentsLeadingTo(counter).stream().anyMatch(other -> first.equals(other.readSentinel(counter)));
    }

    /** Verifies and stores blocks that a peer's segment has at {@code offset}. Returns false if they do not fit. */
    public boolean appendCopy(long segmentId, long offset, Bytes blocks) {
        if (offset == 0) {
            var header = SegmentHeader.decode(Block.decodeSummary(0, blocks).extractPayload(blocks));
            segments.putIfAbsent(segmentId, new Segment(header, new SegmentFile(disk, largeBlocks, segmentId)));
        }
        Segment segment = segments.get(segmentId);
        return segment != null && segment.getFile().appendBlocks(offset, blocks);
    }

    /** Writes recorded events to the disk. They stay in memory until the next call. */
    public synchronized void flushSegments() {
        segmentsInMemory.removeIf(Segment::flushEvents);
    }

    /**
     * Makes written blocks durable, and returns their size. Nothing waits for that. It bounds the loss in a power failure,
     * and keeps the kernel from writing so much at once that Raft's logs must wait.
     */
    public SyncedBytes syncSegments(long minRecentCounter) {
        long totalBytes = 0;
        long recentBytes = 0;
        for (Segment segment : segments.values()) {
            boolean isRecent = segment.advanceSyncedCounter() >= minRecentCounter;
            long byteCount = segment.getFile().syncFile();
            totalBytes += byteCount;
            recentBytes += isRecent ? byteCount : 0;
        }
        return new SyncedBytes(totalBytes, recentBytes);
    }

    /**
     * Deletes the segments that lead no stream from {@code neededCounter} onward, and then the oldest ones until the
     * rest fits in {@code maxBytes}.
     */
    public void purgeSegments(long neededCounter, long maxBytes) {
        long keptBytes = 0;
        int keptCount = 0;
        for (Segment segment : listSegments(unused -> true)) {
            long lastCounter = segment.getLastCounter();
            boolean isNeeded = lastCounter >= neededCounter && lastCounter > segment.getFirstCounter();
            boolean isRecent = segment.getFile().countIdlePurge() <= MIN_IDLE_PURGE_COUNT;
            if (!isNeeded && !isRecent && !segmentsInMemory.contains(segment)) {
                deleteSegment(segment);
                continue;
            }
            keptBytes += segment.getFile().getSize();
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
                .mapToLong(segment -> segment.getFile().getSize())
                .sum();
    }

    public long getUnflushedBytes() {
        return segmentsInMemory.stream().mapToLong(Segment::getUnflushedBytes).sum();
    }

    /** Null tells streams that the node has stopped reading, so that they wait for no further events of this spool. */
    public void setHead(@Nullable Head newHead) {
        head = newHead;
    }

    Segment createSegment(SegmentHeader header) {
        var segment = new Segment(header, new SegmentFile(disk, largeBlocks, header.id()));
        segment.setRecording(true);
        segmentsInMemory.add(segment);
        segments.put(header.id(), segment);
        return segment;
    }

    private List<Segment> listSegmentsLeadingTo(long counter) {
        return listSegments(segment -> segment.getFirstCounter() < counter && counter <= segment.getLastCounter());
    }

    private void deleteSegment(Segment segment) {
        segments.remove(segment.getHeader().id());
        segment.getFile().deleteFile();
    }
}
