package io.sentinelsync.replicator.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The log has 1,000 entries of 100 bytes, and the cap is 200 of them. */
class LogRetentionTest {
    private static final long MAX_LOG_BYTES = 20_000;

    private final LogRetention retention = new LogRetention(MAX_LOG_BYTES, null);

    @BeforeEach
    void recordEntries() {
        LongStream.rangeClosed(1, 1000).forEach(index -> retention.recordEntry(index, 100));
    }

    @Test
    void retainsEntriesForSlowestNodeWithinCap() {
        assertThat(retention.selectPurgeIndex(createReaders(990L, 850L, 1000L))).isEqualTo(850);
    }

    @Test
    void ignoresNodesBeyondCap() {
        assertThat(retention.selectPurgeIndex(createReaders(0L, 700L, 900L, 950L)))
                .isEqualTo(900);
    }

    @Test
    void neverPurgesEntriesThatNoNodeHas() {
        assertThat(retention.selectPurgeIndex(createReaders(10L, 300L))).isEqualTo(300);
        assertThat(retention.selectPurgeIndex(createReaders())).isZero();
    }

    @Test
    void dropsThirdNodeOnlyIfAnotherHasFailed() {
        List<LogRetention.LogReader> readers = new ArrayList<>(createReaders(100, 200, 300, 1000));
        assertThat(retention.selectPurgeIndex(readers)).isEqualTo(300);

        readers.set(0, new LogRetention.LogReader(100, false, true));
        assertThat(retention.selectPurgeIndex(readers)).isEqualTo(1000);
    }

    @Test
    void keepsSizesAcrossRestart() {
        var restarted =
                new LogRetention(MAX_LOG_BYTES, retention.toIndexChange().value());

        assertThat(restarted.selectPurgeIndex(createReaders(700L, 850L, 1000L))).isEqualTo(850);
    }

    @Test
    void pausesScansOnlyWhenDroppingLaggingNodesCouldLoseEveryCopy() {
        assertThat(retention.isStorageLagging(createReaders(500L, 990L, 1000L))).isFalse();
        assertThat(retention.isStorageLagging(createReaders(500L, 850L, 1000L))).isTrue();
        assertThat(retention.isStorageLagging(createReaders(850L))).isTrue();
    }

    private static List<LogRetention.LogReader> createReaders(long... flushedIndexes) {
        return LongStream.of(flushedIndexes)
                .mapToObj(index -> new LogRetention.LogReader(index, true, false))
                .toList();
    }
}
