package io.sentinelsync.replicator.log;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.replicator.log.LogRetention.LogReader;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Computes {@link StorageLag} from the entries that a member applies. No I/O or clock. Thread-safe. */
public final class StorageLagTracker {
    private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
    private static final int SAMPLE_INTERVAL_BYTES = 8 << 20;

    /** A longer lag is reported as that of the oldest sample, which is far beyond the limits. */
    private static final int MAX_SAMPLE_COUNT = 2000;

    /** Storage spends as long on the index entry of an operation as on this many bytes of a row. */
    private static final int OPERATION_OVERHEAD_BYTES = 256;

    /** Consecutive entries: when the first was applied, and the size of all entries before it. */
    private record Sample(long appliedAtNanos, long precedingBytes) {}

    /** By the index of their last entry. */
    @GuardedBy("this")
    private final NavigableMap<Long, Sample> samples = new TreeMap<>();

    @GuardedBy("this")
    private StreamHead head;

    @GuardedBy("this")
    private long totalBytes;

    /** Storage can serve the stream once it has applied this index: the end of a snapshot, or the member's start. */
    @GuardedBy("this")
    private long requiredIndex;

    @GuardedBy("this")
    private StreamState stateBeforeRequiredIndex = StreamState.STALLED;

    /** The partitions whose buckets the log has. */
    private final int[] partitions;

    public StorageLagTracker(StreamHead head, IntPredicate ownsPartition, long nowNanos) {
        partitions = IntStream.range(0, Buckets.PARTITION_COUNT)
                .filter(ownsPartition)
                .toArray();
        this.head = head;
        resetHead(head, nowNanos);
    }

    /** Starts again at {@code newHead}. Earlier entries count as applied at {@code nowNanos}. */
    public synchronized void resetHead(StreamHead newHead, long nowNanos) {
        head = newHead;
        requiredIndex = newHead.position().index();
        stateBeforeRequiredIndex = StreamState.STALLED;
        samples.clear();
        samples.put(requiredIndex, new Sample(nowNanos, totalBytes));
    }

    public synchronized void recordEntry(FeedEntry entry, long nowNanos) {
        long index = entry.head().position().index();
        Sample last = samples.lastEntry().getValue();
        // An entry that extends a sample can make the lag appear longer by one sample interval.
        boolean extendsSample = nowNanos - last.appliedAtNanos() < SAMPLE_INTERVAL_NANOS
                && totalBytes - last.precedingBytes() < SAMPLE_INTERVAL_BYTES;
        samples.put(index, extendsSample ? samples.pollLastEntry().getValue() : new Sample(nowNanos, totalBytes));
        if (samples.size() > MAX_SAMPLE_COUNT) {
            samples.pollFirstEntry();
        }
        // Storage keeps the rows of a first snapshot by bucket, and later rows once for all buckets.
        totalBytes += (head.checkpointId() == 0 ? entry.estimateSize() : entry.estimateSharedSize())
                + (long) OPERATION_OVERHEAD_BYTES * entry.operations().size();
        if (head.hasIncompleteSnapshot() && !entry.head().hasIncompleteSnapshot()) {
            requiredIndex = index;
            stateBeforeRequiredIndex = head.state();
        }
        head = entry.head();
    }

    /** Returns no lag while a live reader runs a release that does not report what it has applied. */
    public StorageLag measureLag(List<LogReader> readers, long nowNanos) {
        var appliedIndexes = new long[Buckets.PARTITION_COUNT];
        Arrays.fill(appliedIndexes, -1);
        for (LogReader reader : readers.stream().filter(LogReader::isAlive).toList()) {
            BitSet complete = reader.progress().completePartitions();
            if (complete == null) {
                return StorageLag.NONE;
            }
            complete.stream()
                    .forEach(partition -> appliedIndexes[partition] = Math.max(
                            appliedIndexes[partition], reader.progress().appliedIndex()));
        }
        LongSummaryStatistics available = Arrays.stream(partitions)
                .mapToLong(partition -> appliedIndexes[partition])
                .filter(index -> index >= 0)
                .summaryStatistics();
        return measureLag(available.getMin(), partitions.length - (int) available.getCount(), nowNanos);
    }

    private synchronized StorageLag measureLag(long servedIndex, int unavailableCount, long nowNanos) {
        boolean isServable = unavailableCount == 0 && servedIndex >= requiredIndex;
        if (isServable) {
            stateBeforeRequiredIndex = StreamState.STALLED;
        }
        Map.Entry<Long, Sample> oldest = samples.higherEntry(servedIndex);
        return new StorageLag(
                oldest == null ? 0 : nowNanos - oldest.getValue().appliedAtNanos(),
                oldest == null ? 0 : totalBytes - oldest.getValue().precedingBytes(),
                unavailableCount,
                isServable ? null : stateBeforeRequiredIndex);
    }
}
