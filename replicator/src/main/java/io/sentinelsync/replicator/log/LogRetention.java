package io.sentinelsync.replicator.log;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexKeys;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Decides how far a log may be purged, from the indexes that storage nodes have flushed and samples of its size. */
public final class LogRetention {
    private static final int SAMPLES_PER_CAP = 64;

    private final long maxLogBytes;

    /** The total size of the entries through each sampled index. It reaches back at least twice the cap. */
    private final NavigableMap<Long, Long> offsets = new TreeMap<>(Map.of(0L, 0L));

    private long totalBytes;

    /** {@code stored} is the value of an earlier {@link #toIndexChange}, or null for an empty log. */
    LogRetention(long maxLogBytes, @Nullable Bytes stored) {
        this.maxLogBytes = maxLogBytes;
        if (stored != null) {
            offsets.clear();
            new BinaryReader(stored)
                    .readList(reader -> Map.entry(reader.readVarLong(), reader.readVarLong()))
                    .forEach(sample -> offsets.put(sample.getKey(), sample.getValue()));
        }
        totalBytes = offsets.lastEntry().getValue();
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

    /**
     * Returns the lowest of {@code flushedIndexes} that retains no more than the cap. If there is none, returns the
     * highest: entries that no storage node has are never purged, and the disk quota stops the stream instead.
     */
    synchronized long selectPurgeIndex(Collection<Long> flushedIndexes) {
        long purgeIndex = 0;
        for (long flushedIndex : new TreeSet<>(flushedIndexes)) {
            purgeIndex = flushedIndex;
            if (estimateBytesAfter(flushedIndex) <= maxLogBytes) {
                break;
            }
        }
        return purgeIndex;
    }

    /**
     * Returns whether several live storage nodes, or the only one, are half the cap behind. Scans then pause, because
     * dropping several nodes at once could lose every copy of a partition.
     */
    public synchronized boolean isStorageLagging(Collection<Long> liveFlushedIndexes) {
        long laggingCount = liveFlushedIndexes.stream()
                .filter(index -> estimateBytesAfter(index) > maxLogBytes / 2)
                .count();
        return laggingCount >= 2 || (laggingCount == 1 && liveFlushedIndexes.size() == 1);
    }

    private long estimateBytesAfter(long index) {
        Map.Entry<Long, Long> sample = offsets.floorEntry(index);
        return totalBytes - (sample == null ? 0 : sample.getValue());
    }
}
