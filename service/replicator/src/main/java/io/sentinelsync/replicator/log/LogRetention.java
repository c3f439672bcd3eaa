package io.sentinelsync.replicator.log;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.stream.feed.StorageProgress;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides how far a log may be purged, from the indexes that storage nodes have flushed and samples of its size. */
public final class LogRetention {
    private static final int SAMPLES_PER_CAP = 64;

    /** Sizes are known only to one sample, so a lower limit would drop readers that are current. */
    private static final int MIN_SAMPLES_PER_LIMIT = 4;

    /** The records of the entries that all streams keep for storage nodes take at most this fraction of the heap. */
    private static final int HEAP_DIVISOR = 16;

    /** Ratis keeps a record on the heap for every entry of a log, whatever the entry's size. */
    private static final int HEAP_BYTES_PER_ENTRY = 240;

    /**
     * A storage node that holds partitions.
     *
     * @param isFailed whether the cluster has given up waiting for it and replaces its partitions
     */
    public record LogReader(StorageProgress progress, boolean isAlive, boolean isFailed) {
        long flushedIndex() {
            return progress.flushedIndex();
        }
    }

    private final long maxLogBytes;
    private final IntPredicate ownsPartition;

    /** The total size of the entries through each sampled index. It reaches back at least twice the cap. */
    @GuardedBy("this")
    private final NavigableMap<Long, Long> offsets = new TreeMap<>(Map.of(0L, 0L));

    @GuardedBy("this")
    private long totalBytes;

    /** {@code stored} is the value of an earlier {@link #toIndexChange}, or null for an empty log. */
    LogRetention(long maxLogBytes, @Nullable Bytes stored, IntPredicate ownsPartition) {
        this.maxLogBytes = maxLogBytes;
        this.ownsPartition = ownsPartition;
        if (stored != null) {
            offsets.clear();
            new BinaryReader(stored)
                    .readList(reader -> Map.entry(reader.readVarLong(), reader.readVarLong()))
                    .forEach(sample -> offsets.put(sample.getKey(), sample.getValue()));
        }
        totalBytes = offsets.lastEntry().getValue();
    }

    /** Returns how many entries each of a node's {@code streamCount} logs may keep for storage nodes that are behind. */
    public static long computeMaxEntryCount(long heapBytes, int streamCount) {
        return heapBytes / HEAP_DIVISOR / HEAP_BYTES_PER_ENTRY / Math.max(1, streamCount);
    }

    /** Counts an entry, and returns whether that added a sample which should be stored. */
    synchronized boolean recordEntry(long index, int size) {
        totalBytes += size;
        if (totalBytes - offsets.lastEntry().getValue() < maxLogBytes / SAMPLES_PER_CAP) {
            return false;
        }
        offsets.put(index, totalBytes);
        if (offsets.size() > 2 * SAMPLES_PER_CAP) {
            offsets.pollFirstEntry();
        }
        return true;
    }

    synchronized IndexChange toIndexChange() {
        BinaryWriter writer = new BinaryWriter()
                .writeList(
                        offsets.entrySet(),
                        (sample, output) -> output.writeVarLong(sample.getKey()).writeVarLong(sample.getValue()));
        return new IndexChange(IndexKeys.LOG_OFFSETS, writer.toBytes());
    }

    /** Applies only the limit in bytes. */
    long selectPurgeIndex(List<LogReader> readers, long shareBytes) {
        return selectPurgeIndex(readers, shareBytes, 0);
    }

    /**
     * Returns the lowest flushed index, after dropping the readers for which no log is kept. If the remaining readers have
     * a copy of every partition, a failed reader is dropped at once, and any other when it retains more than the limit.
     * Otherwise only a failed reader beyond the limit is dropped, and the disk's budget stalls the stream. The most
     * advanced reader is never dropped.
     *
     * @param shareBytes this log's share of the free space, which lowers the limit
     * @param minReaderIndex a reader below it retains too many entries, and is dropped only if the others have every partition
     */
    synchronized long selectPurgeIndex(List<LogReader> readers, long shareBytes, long minReaderIndex) {
        Deque<LogReader> retained = readers.stream()
                .sorted(Comparator.comparingLong(LogReader::flushedIndex))
                .collect(Collectors.toCollection(ArrayDeque::new));
        while (!retained.isEmpty()) {
            LogReader slowest = retained.remove();
            boolean exceedsLimit = estimateBytesAfter(slowest.flushedIndex()) > computeLimitBytes(shareBytes);
            boolean isDropped = hasEveryPartition(retained)
                    ? slowest.isFailed() || exceedsLimit || slowest.flushedIndex() < minReaderIndex
                    : slowest.isFailed() && exceedsLimit;
            if (retained.isEmpty() || !isDropped) {
                return slowest.flushedIndex();
            }
        }
        return 0;
    }

    /** Returns whether several live readers, or the only one, are half the limit behind. Scans then wait for them. */
    public synchronized boolean isNearlyExhausted(List<LogReader> readers, long shareBytes) {
        List<LogReader> liveReaders =
                readers.stream().filter(LogReader::isAlive).toList();
        long laggingCount = liveReaders.stream()
                .filter(reader -> estimateBytesAfter(reader.flushedIndex()) > computeLimitBytes(shareBytes) / 2)
                .count();
        return laggingCount >= 2 || (laggingCount == 1 && liveReaders.size() == 1);
    }

    private long computeLimitBytes(long shareBytes) {
        return Longs.constrainToRange(shareBytes, maxLogBytes / SAMPLES_PER_CAP * MIN_SAMPLES_PER_LIMIT, maxLogBytes);
    }

    private synchronized long estimateBytesAfter(long index) {
        Map.Entry<Long, Long> sample = offsets.floorEntry(index);
        return totalBytes - (sample == null ? 0 : sample.getValue());
    }

    /** Considers only the partitions whose buckets the log has. */
    private boolean hasEveryPartition(Collection<LogReader> readers) {
        var partitions = new BitSet();
        for (LogReader reader : readers) {
            BitSet complete = reader.progress().completePartitions();
            if (complete != null && !reader.isFailed()) {
                partitions.or(complete);
            }
        }
        return IntStream.range(0, Buckets.PARTITION_COUNT).filter(ownsPartition).allMatch(partitions::get);
    }
}
