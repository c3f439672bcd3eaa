package io.sentinelsync.ingest.spool;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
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
    private volatile long changedAtNanos;

    @GuardedBy("this")
    private final List<ChangeEvent> recentEvents = new ArrayList<>();

    @GuardedBy("this")
    private long firstRecentIndex;

    @GuardedBy("this")
    private long lastRecordedCounter;

    /** The events before this index have been written, or dropped after a failed write. */
    @GuardedBy("this")
    private long flushedIndex;

    @GuardedBy("this")
    private long unflushedBytes;

    // Guarded by the spool, which flushes one segment at a time.
    private long flushedCounter;
    private long flushedOffset;

    private volatile boolean hasWriteFailed;
    private volatile boolean isRecording;

    Segment(SegmentHeader header, SegmentFile file, long nowNanos) {
        this.header = header;
        this.file = file;
        changedAtNanos = nowNanos;
        flushedCounter = header.firstSentinel().counter() - 1;
    }

    public SegmentHeader getHeader() {
        return header;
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

    public long getStoredBytes() {
        return file.getLastBlock().getEndOffset();
    }

    /** Returns whole blocks from {@code offset} on, for a peer's copy. */
    public Bytes readBlocks(long offset, int maxBytes) {
        return file.readBlocks(offset, maxBytes);
    }

    /** Returns some events from {@code eventIndex} on, or none if this copy of the segment has no such event. */
    public List<ChangeEvent> readEvents(long eventIndex) {
        synchronized (this) {
            long recentIndex = eventIndex - firstRecentIndex;
            if (recentIndex >= 0 && recentIndex < recentEvents.size()) {
                return List.copyOf(recentEvents.subList((int) recentIndex, recentEvents.size()));
            }
        }
        if (eventIndex >= file.getLastBlock().endEventIndex()) {
            return List.of();
        }
        return file.findEvents(block -> block.endEventIndex() > eventIndex)
                .map(content -> {
                    int count = content.events().size();
                    return content.events()
                            .subList(count - (int) (content.block().endEventIndex() - eventIndex), count);
                })
                .orElse(List.of());
    }

    /** Returns the event index of the sentinel event with {@code counter}, or -1 if this copy lacks it. */
    public long findSentinel(long counter) {
        synchronized (this) {
            int recentIndex = findSentinel(recentEvents, lastRecordedCounter, counter);
            if (recentIndex >= 0) {
                return firstRecentIndex + recentIndex;
            }
        }
        SegmentFile.Content content =
                file.findEvents(block -> block.lastCounter() >= counter).orElse(null);
        int index = content == null
                ? -1
                : findSentinel(content.events(), content.block().lastCounter(), counter);
        return content == null || index < 0
                ? -1
                : content.block().endEventIndex() - content.events().size() + index;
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

    SegmentFile getFile() {
        return file;
    }

    long getChangedAtNanos() {
        return changedAtNanos;
    }

    void markChanged(long nowNanos) {
        changedAtNanos = nowNanos;
    }

    boolean hasWriteFailed() {
        return hasWriteFailed;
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

    /** Removes the events of earlier flushes from memory, and returns whether none is left. */
    synchronized boolean releaseFlushedEvents() {
        recentEvents.subList(0, (int) (flushedIndex - firstRecentIndex)).clear();
        firstRecentIndex = flushedIndex;
        return recentEvents.isEmpty();
    }

    /**
     * Writes the recorded events that fill blocks, and with {@code includesPartialBlock} the rest. After one failure the
     * file has ended for good, because a peer may have copied blocks that a second attempt would divide differently.
     */
    void flushEvents(boolean includesPartialBlock) {
        List<ChangeEvent> events;
        long firstIndex;
        synchronized (this) {
            firstIndex = flushedIndex;
            events = List.copyOf(recentEvents.subList((int) (flushedIndex - firstRecentIndex), recentEvents.size()));
        }
        int start = 0;
        long size = 0;
        for (int end = 1; end <= events.size(); end++) {
            size += EventCodec.estimateSize(events.get(end - 1));
            if (size >= BLOCK_BYTES || (includesPartialBlock && end == events.size())) {
                try {
                    writeBlock(events.subList(start, end), firstIndex + end);
                } finally {
                    markFlushed(firstIndex + end, size);
                }
                start = end;
                size = 0;
            }
        }
    }

    private void writeBlock(List<ChangeEvent> events, long endEventIndex) {
        if (hasWriteFailed) {
            return;
        }
        flushedCounter +=
                events.stream().filter(SentinelChange.class::isInstance).count();
        try {
            if (flushedOffset == 0) {
                appendBlock(Block.encodeBlock(header.encode(), 0, 0));
            }
            appendBlock(Block.encodeBlock(Block.compressEvents(events), endEventIndex, flushedCounter));
        } catch (UncheckedIOException e) {
            hasWriteFailed = true;
            throw e;
        }
    }

    private void appendBlock(Bytes block) {
        // The file is shorter than expected if a stream has found damage in it, or if the spool has deleted it.
        hasWriteFailed |= !file.appendBlocks(flushedOffset, block);
        flushedOffset += block.length();
    }

    private synchronized void markFlushed(long endEventIndex, long size) {
        flushedIndex = endEventIndex;
        unflushedBytes -= size;
    }

    private static int findSentinel(List<ChangeEvent> events, long lastCounter, long counter) {
        long nextCounter = lastCounter;
        for (int index = events.size() - 1; index >= 0 && nextCounter >= counter; index--) {
            if (events.get(index) instanceof SentinelChange && nextCounter-- == counter) {
                return index;
            }
        }
        return -1;
    }
}
