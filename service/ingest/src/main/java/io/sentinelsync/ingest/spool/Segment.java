package io.sentinelsync.ingest.spool;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One segment: its file, and on the reader that records it, the latest events in memory. Streams that keep up read only
 * those, so neither compression nor the disk delays them. Thread-safe.
 */
public final class Segment {
    /** G1 gives an array of 512 KiB or more whole regions of its own in a small heap. */
    private static final int BLOCK_BYTES = 384 << 10;

    private final SegmentHeader header;
    private final SegmentFile file;
    private volatile boolean isRecording;

    @GuardedBy("this")
    private final List<ChangeEvent> recentEvents = new ArrayList<>();

    @GuardedBy("this")
    private long firstRecentIndex;

    @GuardedBy("this")
    private long lastRecordedCounter;

    /** The number of recent events that the last flush has taken. */
    @GuardedBy("this")
    private int flushedCount;

    @GuardedBy("this")
    private long unflushedBytes;

    /** Confined to the thread that syncs the spool. */
    private long syncedCounter;

    Segment(SegmentHeader header, SegmentFile file) {
        this.header = header;
        this.file = file;
    }

    public SegmentHeader getHeader() {
        return header;
    }

    public SegmentFile getFile() {
        return file;
    }

    public long getFirstCounter() {
        return header.firstSentinel().counter();
    }

    /** Returns the counter of the last sentinel event that is on disk or in memory. */
    public synchronized long getLastCounter() {
        return Math.max(recentEvents.isEmpty() ? 0 : lastRecordedCounter, getLastStoredCounter());
    }

    public long getLastStoredCounter() {
        return Math.max(getFirstCounter(), file.getLastBlock().lastCounter());
    }

    /** Returns {@link #getLastStoredCounter} as of the previous call, or the first counter. */
    long advanceSyncedCounter() {
        long previous = Math.max(syncedCounter, getFirstCounter());
        syncedCounter = getLastStoredCounter();
        return previous;
    }

    /** Returns some events from {@code eventIndex} on, or none if this copy of the segment has no such event. */
    public List<ChangeEvent> readEvents(long eventIndex) {
        synchronized (this) {
            if (eventIndex >= firstRecentIndex && eventIndex < getRecordedEventCount()) {
                return List.copyOf(recentEvents.subList((int) (eventIndex - firstRecentIndex), recentEvents.size()));
            }
        }
        return file.findEvents(block -> block.endEventIndex() > eventIndex)
                .map(run -> run.events()
                        .subList(
                                (int) (eventIndex - run.firstIndex()),
                                run.events().size()))
                .orElse(List.of());
    }

    /** Returns the event index of the sentinel event with {@code counter}, or -1 if this copy lacks it. */
    public long findSentinel(long counter) {
        Optional<Long> recentIndex;
        synchronized (this) {
            recentIndex = new EventRun(recentEvents, firstRecentIndex, lastRecordedCounter).findSentinel(counter);
        }
        return recentIndex
                .or(() -> file.findEvents(block -> block.lastCounter() >= counter)
                        .flatMap(run -> run.findSentinel(counter)))
                .orElse(-1L);
    }

    /** Returns whether this node's cursor still adds events to the segment. */
    public boolean isRecording() {
        return isRecording;
    }

    /** Returns whether a read from {@code eventIndex} needs no disk. */
    public synchronized boolean isInMemory(long eventIndex) {
        return eventIndex >= firstRecentIndex && (isRecording || !recentEvents.isEmpty());
    }

    /** Returns the number of events that the reader has recorded in this segment. */
    public synchronized long getRecordedEventCount() {
        return firstRecentIndex + recentEvents.size();
    }

    @Nullable
    SentinelChange readSentinel(long counter) {
        long eventIndex = findSentinel(counter);
        List<ChangeEvent> events = eventIndex < 0 ? List.of() : readEvents(eventIndex);
        return events.isEmpty() ? null : (SentinelChange) events.get(0);
    }

    void setRecording(boolean isNowRecording) {
        isRecording = isNowRecording;
    }

    /** Returns whether events have left the memory that are not in the file, after a failed write or damage. */
    synchronized boolean hasLostEvents() {
        return file.getLastBlock().endEventIndex() < firstRecentIndex;
    }

    synchronized long getUnflushedBytes() {
        return unflushedBytes;
    }

    /** {@code lastCounter} is that of the last sentinel event up to the end of {@code events}. */
    synchronized void recordEvents(List<ChangeEvent> events, long lastCounter) {
        recentEvents.addAll(events);
        lastRecordedCounter = lastCounter;
        unflushedBytes += EventCodec.estimateSize(events);
    }

    /**
     * Removes the events of the previous flush from memory, writes the later ones, and returns whether the segment has ended
     * with none left. A failed write is not repeated, because a peer may have copied blocks that a second attempt would
     * divide differently. Only one flush may run at a time.
     */
    boolean flushEvents() {
        List<ChangeEvent> events;
        long firstIndex;
        synchronized (this) {
            recentEvents.subList(0, flushedCount).clear();
            firstRecentIndex += flushedCount;
            flushedCount = recentEvents.size();
            unflushedBytes = 0;
            if (recentEvents.isEmpty()) {
                return !isRecording;
            }
            events = List.copyOf(recentEvents);
            firstIndex = firstRecentIndex;
        }
        int start = 0;
        long size = 0;
        for (int end = 1; end <= events.size(); end++) {
            size += EventCodec.estimateSize(events.get(end - 1));
            if (size >= BLOCK_BYTES || end == events.size()) {
                file.appendEvents(header, firstIndex + start, events.subList(start, end));
                start = end;
                size = 0;
            }
        }
        return false;
    }

    /** Consecutive events of a segment. {@code lastCounter} is that of the last sentinel event up to their end. */
    record EventRun(List<ChangeEvent> events, long firstIndex, long lastCounter) {
        Optional<Long> findSentinel(long counter) {
            long nextCounter = lastCounter;
            for (int index = events.size() - 1; index >= 0 && nextCounter >= counter; index--) {
                if (events.get(index) instanceof SentinelChange && nextCounter-- == counter) {
                    return Optional.of(firstIndex + index);
                }
            }
            return Optional.empty();
        }
    }
}
