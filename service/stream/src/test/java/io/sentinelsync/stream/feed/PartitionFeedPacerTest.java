package io.sentinelsync.stream.feed;

import static io.sentinelsync.stream.feed.PartitionFeedPacer.MAX_INTERVAL_NANOS;
import static io.sentinelsync.stream.feed.PartitionFeedPacer.MIN_INTERVAL_NANOS;
import static io.sentinelsync.stream.feed.PartitionFeedPacer.TARGET_BATCH_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionFeedPacerTest {
    private final PartitionFeedPacer pacer = new PartitionFeedPacer(0);

    @ParameterizedTest
    @CsvSource({"0.01, 0, 360", "4, 0, 250", "4, 1000, 250", "100, 0, 120", "100, 1000, 120"})
    void settlesAtIntervalOfTargetSizeWhateverTheReadLatency(
            double targetSizesPerSecond, long latencyMillis, long expectedMillis) {
        long nowNanos = 0;
        for (int logIndex = 1; logIndex <= 10; logIndex++) {
            long elapsedNanos = pacer.computeDelayNanos(nowNanos) + latencyMillis * 1_000_000;
            nowNanos += elapsedNanos;
            pacer.recordBatch(
                    logIndex, (int) (targetSizesPerSecond * TARGET_BATCH_BYTES * elapsedNanos / 1e9), nowNanos);

            assertThat(pacer.computeDelayNanos(nowNanos) / 1_000_000).isCloseTo(expectedMillis, within(1L));
        }
    }

    @Test
    void usesMinimumIntervalUntilRequestedIndexArrives() {
        pacer.recordBatch(5, 100, MAX_INTERVAL_NANOS);
        pacer.requestIndex(5);
        assertThat(pacer.computeDelayNanos(MAX_INTERVAL_NANOS)).isEqualTo(MAX_INTERVAL_NANOS);

        pacer.requestIndex(7);
        assertThat(pacer.computeDelayNanos(MAX_INTERVAL_NANOS + MIN_INTERVAL_NANOS))
                .isZero();
        pacer.recordBatch(6, 100, 2 * MAX_INTERVAL_NANOS);
        assertThat(pacer.computeDelayNanos(2 * MAX_INTERVAL_NANOS)).isEqualTo(MIN_INTERVAL_NANOS);
        pacer.recordBatch(7, 100, 3 * MAX_INTERVAL_NANOS);
        assertThat(pacer.computeDelayNanos(3 * MAX_INTERVAL_NANOS)).isEqualTo(MAX_INTERVAL_NANOS);
    }
}
