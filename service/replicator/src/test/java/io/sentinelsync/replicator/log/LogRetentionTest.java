package io.sentinelsync.replicator.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.stream.feed.StorageProgress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The log has 1,000 entries of 100 bytes, and the cap is 200 of them. */
class LogRetentionTest {
    private static final long MAX_LOG_BYTES = 20_000;

    private final LogRetention retention = new LogRetention(MAX_LOG_BYTES, null, partition -> true);

    @BeforeEach
    void recordEntries() {
        LongStream.rangeClosed(1, 1000).forEach(index -> retention.recordEntry(index, 100));
    }

    @Test
    void retainsEntriesForSlowestNodeWithinCap() {
        assertThat(selectPurgeIndex(retention, createReaders(990L, 850L, 1000L)))
                .isEqualTo(850);
    }

    @Test
    void ignoresNodesBeyondCap() {
        assertThat(selectPurgeIndex(retention, createReaders(0L, 700L, 900L, 950L)))
                .isEqualTo(900);
    }

    @Test
    void neverPurgesEntriesThatNoNodeHas() {
        assertThat(selectPurgeIndex(retention, createReaders(10L, 300L))).isEqualTo(300);
        assertThat(selectPurgeIndex(retention, createReaders())).isZero();
    }

    @Test
    void keepsEntriesForOnlyCopyOfPartitionUntilItsNodeHasFailed() {
        List<LogRetention.LogReader> readers =
                new ArrayList<>(List.of(createReader(100, 0, 1), createReader(200, 1, 2), createReader(1000, 2, 256)));
        assertThat(selectPurgeIndex(retention, readers)).isEqualTo(100);
        readers.set(0, new LogRetention.LogReader(readers.get(0).progress(), false, true));
        assertThat(selectPurgeIndex(retention, readers)).isEqualTo(200);
    }

    @Test
    void dropsOnlyOneOfTwoCopies() {
        assertThat(selectPurgeIndex(
                        retention,
                        List.of(
                                createReader(100, 0, 128),
                                createReader(200, 0, 128),
                                createReader(990, 128, 256),
                                createReader(1000, 128, 256))))
                .isEqualTo(200);
    }

    @Test
    void dropsNoThirdCopy() {
        assertThat(selectPurgeIndex(
                        retention,
                        List.of(
                                createReader(100, 0, 256),
                                createReader(200, 0, 256),
                                createReader(300, 0, 256),
                                createReader(1000, 1, 256))))
                .isEqualTo(300);
    }

    @Test
    void requiresCopiesOfOnlyTheShardsPartitions() {
        var shardRetention =
                new LogRetention(MAX_LOG_BYTES, retention.toIndexChange().value(), partition -> partition < 64);

        assertThat(selectPurgeIndex(shardRetention, List.of(createReader(100, 0, 64), createReader(1000, 0, 64))))
                .isEqualTo(1000);
        assertThat(selectPurgeIndex(shardRetention, List.of(createReader(100, 0, 64), createReader(1000, 1, 256))))
                .isEqualTo(100);
    }

    @Test
    void countsNoCopyOnNodeThatDoesNotReportItsPartitions() {
        var unknown = new LogRetention.LogReader(new StorageProgress(1000, 0, null), true, false);
        assertThat(selectPurgeIndex(retention, List.of(createReader(100, 0, 256), unknown)))
                .isEqualTo(100);
    }

    @Test
    void keepsSizesAcrossRestart() {
        var restarted =
                new LogRetention(MAX_LOG_BYTES, retention.toIndexChange().value(), partition -> true);

        assertThat(selectPurgeIndex(restarted, createReaders(700L, 850L, 1000L)))
                .isEqualTo(850);
    }

    @Test
    void pausesScansOnlyWhenDroppingLaggingNodesCouldLoseEveryCopy() {
        assertThat(retention.isNearlyExhausted(createReaders(500L, 990L, 1000L), Long.MAX_VALUE))
                .isFalse();
        assertThat(retention.isNearlyExhausted(createReaders(500L, 850L, 1000L), Long.MAX_VALUE))
                .isTrue();
        assertThat(retention.isNearlyExhausted(createReaders(850L), Long.MAX_VALUE))
                .isTrue();
    }

    @Test
    void keepsNothingForFailedNodeWhosePartitionsHaveOtherCopies() {
        var failed = new LogRetention.LogReader(createReader(900, 0, 256).progress(), false, true);

        assertThat(selectPurgeIndex(retention, List.of(failed, createReader(990, 0, 256))))
                .isEqualTo(990);
        assertThat(selectPurgeIndex(retention, List.of(failed, createReader(990, 1, 256))))
                .isEqualTo(900);
    }

    @Test
    void lowersLimitToShareOfFreeSpaceButKeepsCurrentReaders() {
        List<LogRetention.LogReader> readers = createReaders(850L, 950L, 996L, 1000L);

        assertThat(retention.selectPurgeIndex(readers, 10_000)).isEqualTo(950);
        assertThat(retention.selectPurgeIndex(readers, 0)).isEqualTo(996);
        assertThat(retention.isNearlyExhausted(readers, 5000)).isTrue();
        assertThat(retention.isNearlyExhausted(createReaders(1000L), 0)).isFalse();
    }

    private static long selectPurgeIndex(LogRetention retention, List<LogRetention.LogReader> readers) {
        return retention.selectPurgeIndex(readers, Long.MAX_VALUE);
    }

    private static List<LogRetention.LogReader> createReaders(long... flushedIndexes) {
        return LongStream.of(flushedIndexes)
                .mapToObj(index -> createReader(index, 0, 256))
                .toList();
    }

    /** Returns a live reader that has flushed {@code index} for the partitions from {@code start} until {@code end}. */
    static LogRetention.LogReader createReader(long index, int start, int end) {
        var partitions = new BitSet();
        partitions.set(start, end);
        return new LogRetention.LogReader(new StorageProgress(index, index, partitions), true, false);
    }
}
