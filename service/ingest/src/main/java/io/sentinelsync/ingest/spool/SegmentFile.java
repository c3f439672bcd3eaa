package io.sentinelsync.ingest.spool;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.source.ChangeEvent;
import java.io.EOFException;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The blocks of one segment on disk. Thread-safe. It keeps no index in memory: a search reads the blocks' summaries.
 * When a block is torn or damaged, the segment ends before it, and the spool copies the rest from a peer again.
 * Any other failure of a read changes nothing, and is thrown as SPOOL_UNAVAILABLE.
 */
final class SegmentFile {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentFile.class);

    /** The events of one block. */
    record Content(Block block, List<ChangeEvent> events) {}

    private final SpoolDisk disk;
    private final long segmentId;
    private volatile Block lastBlock = Block.START;

    /** The predecessor of the block that was found last, from which a sequential reader's next search starts. */
    private volatile Block searchStart = Block.START;

    @GuardedBy("this")
    private boolean isDeleted;

    SegmentFile(SpoolDisk disk, long segmentId) {
        this.disk = disk;
        this.segmentId = segmentId;
    }

    /** Finds the end of an existing file, and returns its header or null if not even that is intact. */
    synchronized @Nullable SegmentHeader loadFile() {
        try {
            long size = disk.getSize(segmentId);
            while (lastBlock.getEndOffset() < size) {
                Block block = readSuccessor(lastBlock);
                if (block.getEndOffset() > size) {
                    break;
                }
                lastBlock = block;
            }
        } catch (UncheckedIOException | ServiceException e) {
            throwUnlessDamage(e);
            logDamage(e);
        }
        Bytes payload = findPayload(block -> true).map(Map.Entry::getValue).orElse(null);
        return payload == null ? null : SegmentHeader.decode(payload);
    }

    /** Returns {@link Block#START} while the file has no block. */
    Block getLastBlock() {
        return lastBlock;
    }

    /** Verifies and appends whole blocks, and returns false if the file does not end at {@code offset}. */
    synchronized boolean appendBlocks(long offset, Bytes blocks) {
        if (isDeleted || offset != lastBlock.getEndOffset()) {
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
        return true;
    }

    /** Returns whole blocks from {@code offset} on: about {@code maxBytes}, and nothing at the end of the file. */
    Bytes readBlocks(long offset, int maxBytes) {
        var output = new BinaryWriter();
        while (output.size() < maxBytes) {
            long nextOffset = offset + output.size();
            Map.Entry<Block, Bytes> found =
                    findPayload(block -> block.offset() >= nextOffset).orElse(null);
            if (found == null || found.getKey().offset() != nextOffset) {
                break;
            }
            Block block = found.getKey();
            output.writeRaw(Block.encodeBlock(found.getValue(), block.endEventIndex(), block.lastCounter()));
        }
        return output.toBytes();
    }

    /** Reads the first block of events that satisfies {@code condition}, which must then hold for all later blocks. */
    Optional<Content> findEvents(Predicate<Block> condition) {
        return findPayload(condition.and(block -> block.offset() > 0))
                .map(found -> new Content(found.getKey(), Block.decompressEvents(found.getValue())));
    }

    void syncFile() {
        try {
            disk.syncSegment(segmentId);
        } catch (UncheckedIOException e) {
            // The file can be deleted during the sync, which takes too long to hold the lock.
            if (lastBlock.getEndOffset() > 0) {
                throw e;
            }
        }
    }

    synchronized void deleteFile() {
        isDeleted = true;
        lastBlock = Block.START;
        searchStart = Block.START;
        disk.deleteSegment(segmentId);
    }

    private Optional<Map.Entry<Block, Bytes>> findPayload(Predicate<Block> condition) {
        Block previous = searchStart;
        if (condition.test(previous)) {
            previous = Block.START;
        }
        try {
            while (previous.getEndOffset() < lastBlock.getEndOffset()) {
                Block block = readSuccessor(previous);
                if (condition.test(block)) {
                    Bytes payload = block.extractPayload(disk.readBytes(segmentId, block.offset(), block.getLength()));
                    searchStart = previous;
                    return Optional.of(Map.entry(block, payload));
                }
                previous = block;
            }
        } catch (UncheckedIOException | ServiceException e) {
            throwUnlessDamage(e);
            discardBlocksAfter(previous, e);
        }
        return Optional.empty();
    }

    private Block readSuccessor(Block previous) {
        long offset = previous.getEndOffset();
        return Block.decodeSummary(offset, disk.readBytes(segmentId, offset, Block.SUMMARY_BYTES));
    }

    private static void throwUnlessDamage(RuntimeException failure) {
        if (failure instanceof UncheckedIOException && !(failure.getCause() instanceof EOFException)) {
            throw new ServiceException(SpoolError.SPOOL_UNAVAILABLE, String.valueOf(failure.getMessage()), failure);
        }
    }

    private synchronized void discardBlocksAfter(Block intact, RuntimeException cause) {
        if (intact.getEndOffset() < lastBlock.getEndOffset()) {
            lastBlock = intact;
            searchStart = Block.START;
            logDamage(cause);
        }
    }

    private void logDamage(RuntimeException cause) {
        LOG.warn(
                "{}: The spool's segmentId={} is unreadable from offset={} on. Streams read those events elsewhere. {}",
                SpoolError.SPOOL_DAMAGED,
                HexFormat.of().toHexDigits(segmentId),
                lastBlock.getEndOffset(),
                cause.getMessage());
    }
}
