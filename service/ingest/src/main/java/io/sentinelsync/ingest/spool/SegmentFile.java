package io.sentinelsync.ingest.spool;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.ingest.spool.Segment.EventRun;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import java.io.EOFException;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The blocks of one segment on disk. Thread-safe. A search reads the blocks' summaries, from the nearest block of a sparse index on.
 * When a block is torn or damaged, the segment ends before it, and the spool copies the rest from a peer again.
 * Any other failure of a read changes nothing, and is thrown as SPOOL_UNAVAILABLE.
 */
public final class SegmentFile {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentFile.class);

    /** A segment cannot end between two bumps, so its size has no limit. The index takes about 25 bytes for each MiB of it. */
    private static final int INDEX_INTERVAL_BYTES = 2 << 20;

    /** A block with all of its bytes, and the verified payload among them. */
    private record Content(Block block, Bytes data, Bytes payload) {
        List<ChangeEvent> decodeEvents() {
            return Block.decompressEvents(payload);
        }
    }

    /** A block whose summary has been read, and the one before it. */
    private record Location(Block previous, Block block) {}

    private final SpoolDisk disk;
    private final LargeBlockDecoder largeBlocks;
    private final long segmentId;
    private final AtomicLong unsyncedBytes = new AtomicLong();
    private final AtomicLong idlePurgeCount = new AtomicLong();
    private volatile Block lastBlock = Block.START;

    /** The predecessor of the block that was found last, from which a sequential reader's next search starts. */
    private volatile Block searchStart = Block.START;

    /** Blocks that a search has passed, in the file's order. Replaced only under the monitor. */
    private volatile List<Block> indexedBlocks = List.of(Block.START);

    @GuardedBy("this")
    private boolean isDeleted;

    SegmentFile(SpoolDisk disk, LargeBlockDecoder largeBlocks, long segmentId) {
        this.largeBlocks = largeBlocks;
        this.disk = disk;
        this.segmentId = segmentId;
    }

    /** Finds the end of an existing file, and returns its header unless not even that is intact. */
    synchronized Optional<SegmentHeader> loadFile() {
        // The search for the block at the end of the file stops earlier at one that is torn or damaged.
        long size = disk.getSize(segmentId);
        lastBlock = new Block(size - Block.SUMMARY_BYTES, 0, 0, 0, 0);
        findBlock(block -> block.getEndOffset() >= size).ifPresent(last -> lastBlock = last.block());
        return findBlock(block -> true).map(first -> SegmentHeader.decode(first.payload()));
    }

    /** Returns {@link Block#START} while the file has no block. */
    Block getLastBlock() {
        return lastBlock;
    }

    public long getSize() {
        return lastBlock.getEndOffset();
    }

    /** Appends {@code events} as one block, unless the file has lost events before {@code firstIndex}. */
    void appendEvents(SegmentHeader header, long firstIndex, List<ChangeEvent> events) {
        if (firstIndex == 0) {
            appendBlocks(0, Block.encodeBlock(header.encode(), 0, 0));
        }
        Block last = lastBlock;
        if (last.endEventIndex() == firstIndex && last.getEndOffset() > 0) {
            long lastCounter = Math.max(
                            last.lastCounter(), header.firstSentinel().counter() - 1)
                    + events.stream().filter(SentinelChange.class::isInstance).count();
            appendBlocks(
                    last.getEndOffset(),
                    Block.encodeBlock(Block.compressEvents(events), firstIndex + events.size(), lastCounter));
        }
    }

    /** Verifies and appends whole blocks, and returns false if the file does not end at {@code offset}. */
    synchronized boolean appendBlocks(long offset, Bytes blocks) {
        if (isDeleted || offset != getSize()) {
            return false;
        }
        Block block = lastBlock;
        for (int start = 0; start < blocks.length(); start += block.getLength()) {
            Bytes remainder = blocks.slice(start, blocks.length() - start);
            block = Block.decodeSummary(offset + start, remainder);
            block.extractPayload(remainder);
        }
        disk.writeEnd(segmentId, offset, blocks);
        lastBlock = block;
        unsyncedBytes.addAndGet(blocks.length());
        idlePurgeCount.set(0);
        return true;
    }

    /** Returns whole blocks from {@code offset} on: about {@code maxBytes}, and nothing at the end of the file. */
    public Bytes readBlocks(long offset, int maxBytes) {
        var output = new BinaryWriter();
        while (output.size() < maxBytes) {
            long nextOffset = offset + output.size();
            Content found = findBlock(block -> block.offset() >= nextOffset).orElse(null);
            if (found == null || found.block().offset() != nextOffset) {
                break;
            }
            output.writeRaw(found.data());
        }
        return output.toBytes();
    }

    /** Reads the first block of events that satisfies {@code condition}, which must then hold for all later blocks. */
    Optional<EventRun> findEvents(Predicate<Block> condition) {
        return locateBlock(condition.and(block -> block.offset() > 0)).flatMap(location -> {
            Block block = location.block();
            return readEvents(location)
                    .map(events -> new EventRun(events, block.endEventIndex() - events.size(), block.lastCounter()));
        });
    }

    /** Only the payload tells whether a short block is a large one that compresses well. */
    private Optional<List<ChangeEvent>> readEvents(Location location) {
        Block block = location.block();
        if (block.payloadLength() >= LargeBlockDecoder.MIN_BYTES) {
            return largeBlocks.decodeBlock(
                    segmentId, block, () -> readContent(location).map(Content::decodeEvents));
        }
        return readContent(location)
                .flatMap(content -> Block.readDecompressedSize(content.payload()) >= LargeBlockDecoder.MIN_BYTES
                        ? largeBlocks.decodeBlock(segmentId, block, () -> Optional.of(content.decodeEvents()))
                        : Optional.of(content.decodeEvents()));
    }

    /** Makes the file durable, and returns the bytes that it has gained since the last call. */
    long syncFile() {
        long byteCount = unsyncedBytes.getAndSet(0);
        if (byteCount > 0) {
            disk.syncSegment(segmentId);
        }
        return byteCount;
    }

    /** Counts a purge, and returns the number of purges since the file last grew. */
    long countIdlePurge() {
        return idlePurgeCount.incrementAndGet();
    }

    synchronized void deleteFile() {
        isDeleted = true;
        truncateAfter(Block.START);
        disk.deleteSegment(segmentId);
    }

    private Optional<Content> findBlock(Predicate<Block> condition) {
        return locateBlock(condition).flatMap(this::readContent);
    }

    private Optional<Content> readContent(Location location) {
        Block block = location.block();
        try {
            Bytes data = disk.readBytes(segmentId, block.offset(), block.getLength());
            Bytes payload = block.extractPayload(data);
            searchStart = location.previous();
            return Optional.of(new Content(block, data, payload));
        } catch (UncheckedIOException | ServiceException e) {
            discardBlocksAfter(location.previous(), e);
            return Optional.empty();
        }
    }

    private Optional<Location> locateBlock(Predicate<Block> condition) {
        if (!condition.test(lastBlock)) {
            return Optional.empty();
        }
        Block previous = findSearchStart(condition);
        try {
            while (previous.getEndOffset() < getSize()) {
                long offset = previous.getEndOffset();
                Block block = Block.decodeSummary(offset, disk.readBytes(segmentId, offset, Block.SUMMARY_BYTES));
                if (condition.test(block)) {
                    return Optional.of(new Location(previous, block));
                }
                previous = block;
                if (isDueForIndex(block)) {
                    addToIndex(block);
                }
            }
        } catch (UncheckedIOException | ServiceException e) {
            discardBlocksAfter(previous, e);
        }
        return Optional.empty();
    }

    /** Returns the last known block that precedes those which satisfy {@code condition}. */
    private Block findSearchStart(Predicate<Block> condition) {
        Block indexed = Lists.reverse(indexedBlocks).stream()
                .filter(condition.negate())
                .findFirst()
                .orElse(Block.START);
        Block recent = searchStart;
        return recent.offset() > indexed.offset() && !condition.test(recent) ? recent : indexed;
    }

    private boolean isDueForIndex(Block block) {
        List<Block> blocks = indexedBlocks;
        return block.offset() >= blocks.get(blocks.size() - 1).offset() + INDEX_INTERVAL_BYTES;
    }

    private synchronized void addToIndex(Block block) {
        if (isDueForIndex(block) && block.getEndOffset() <= getSize()) {
            indexedBlocks = ImmutableList.<Block>builder()
                    .addAll(indexedBlocks)
                    .add(block)
                    .build();
        }
    }

    @GuardedBy("this")
    private void truncateAfter(Block intact) {
        lastBlock = intact;
        searchStart = Block.START;
        indexedBlocks = indexedBlocks.stream()
                .takeWhile(block -> block.offset() <= intact.offset())
                .toList();
    }

    private synchronized void discardBlocksAfter(Block intact, RuntimeException cause) {
        if (cause instanceof UncheckedIOException && !(cause.getCause() instanceof EOFException)) {
            throw new ServiceException(SpoolError.SPOOL_UNAVAILABLE, String.valueOf(cause.getMessage()), cause);
        }
        if (intact.getEndOffset() < getSize()) {
            truncateAfter(intact);
            LOG.warn(
                    "{}: The spool's segmentId={} is unreadable from offset={} on. Streams read those events elsewhere. {}",
                    SpoolError.SPOOL_DAMAGED,
                    HexFormat.of().toHexDigits(segmentId),
                    getSize(),
                    cause.getMessage());
        }
    }
}
