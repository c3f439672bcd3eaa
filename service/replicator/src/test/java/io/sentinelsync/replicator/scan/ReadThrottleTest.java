package io.sentinelsync.replicator.scan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.BackgroundBudget;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadThrottleTest {
    private final BackgroundBudget budget = new BackgroundBudget(1, 0);
    private final ReadThrottle throttle = new ReadThrottle(new WorkerLimits(64 << 20, 8, 0), budget, 0);

    @Test
    void allowsOneMoreReadForUrgentStream() {
        runReads(7, 1, 0);
        int readCount = 0;
        while (throttle.canStartRead(false, 0)) {
            throttle.startRead("orders", 1, 1000, false, 1, 0);
            readCount++;
        }
        assertThat(readCount).isEqualTo(8);
        assertThat(throttle.canStartRead(true, 0)).isTrue();
    }

    /** Each read takes 5 s at the source and returns 1 MB. The lowest rates of one core are 2 and 4 MB/s. The last 60 s count. */
    @ParameterizedTest
    @CsvSource({"0, false, 3000, 3000", "10, false, 118, 122", "10, true, 238, 242"})
    void admitsReadsByLocalSchedulingDelayAndPriority(long delayMillis, boolean isUrgent, int minCount, int maxCount) {
        int readCount = 0;
        for (long nowNanos = 0; nowNanos < SECONDS.toNanos(70); nowNanos += BackgroundBudget.SAMPLE_PERIOD_NANOS) {
            budget.recordDelays(MILLISECONDS.toNanos(delayMillis), 0, nowNanos);
            if (throttle.hasBudget(isUrgent, nowNanos)) {
                ReadThrottle.Permit permit = throttle.startRead("orders", 1, 1000, isUrgent, 1, nowNanos);
                throttle.recordSize(permit, 1000, 1_000_000, 0, nowNanos + SECONDS.toNanos(5));
                throttle.finishRead();
                readCount += nowNanos >= SECONDS.toNanos(10) ? 1 : 0;
            }
        }
        assertThat(readCount).isBetween(minCount, maxCount);
    }

    @Test
    void shrinksChunksWhileBudgetIsLow() {
        long nowNanos = 0;
        assertThat(throttle.startRead("orders", 1, 1000, false, 1, nowNanos).chunkBytes())
                .isEqualTo(4 << 20);
        for (; nowNanos < SECONDS.toNanos(5); nowNanos += BackgroundBudget.SAMPLE_PERIOD_NANOS) {
            budget.chargeBytes(BackgroundBudget.Work.REPAIR, 1, nowNanos);
            budget.recordDelays(MILLISECONDS.toNanos(10), 0, nowNanos);
        }

        assertThat(throttle.startRead("orders", 1, 1000, false, 1, nowNanos).chunkBytes())
                .isEqualTo(500_000);
    }

    @ParameterizedTest
    @CsvSource({
        "1, 3840, 3840, 1, 1, 128",
        "1, 65280, 3840, 1, 1, 64",
        "1, 3840, 3840, 1000, 1, 32",
        "1, 3840, 3840, 1, 8, 16",
        "8, 3840, 523776, 1, 8, 16",
        "8, 16000000, 0, 1, 8, 1"
    })
    void sizesReadBySourceBytesRowBytesTimeAndStreams(
            int streamCount,
            long documentBytes,
            long rowBytes,
            long readMillis,
            int nextStreamCount,
            int expectedCount) {
        ReadThrottle.Permit first = throttle.startRead("orders", streamCount, 100_000, false, 1, 0);
        int count = first.documentCount();
        throttle.recordSize(first, count, count * documentBytes, count * rowBytes, MILLISECONDS.toNanos(readMillis));

        ReadThrottle.Permit next = throttle.startRead("orders", nextStreamCount, 100_000, false, 1, SECONDS.toNanos(2));

        assertThat(count).isEqualTo(64 / streamCount);
        assertThat(next.documentCount()).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"0, 450", "0, 1000", "3, 600"})
    void reachesChunkSizeDespiteFixedLatency(int fastReadCount, long latencyMillis) {
        runReads(fastReadCount, 1, 0);

        assertThat(runReads(fastReadCount == 0 ? 15 : 40, latencyMillis, 0)).isEqualTo(1024);
    }

    @ParameterizedTest
    @CsvSource({"0, 5, 164", "600, 5, 164", "0, 100, 37"})
    void limitsReadWhoseDurationGrowsWithDocumentCount(long latencyMillis, long millisPerDocument, int maxCount) {
        assertThat(runReads(1000, latencyMillis, millisPerDocument)).isBetween(32, maxCount);
    }

    /** All running reads share a source that returns 10 documents a second, and end together. */
    @Test
    void runsFewerReadsOnceTheyQueueAtSource() {
        runReads(20, 1, 0);
        for (int round = 0; round < 20; round++) {
            List<ReadThrottle.Permit> permits = new ArrayList<>();
            while (throttle.canStartRead(false, 0)) {
                permits.add(throttle.startRead("parts", 1, 100_000, false, 1, 0));
            }
            assertThat(permits).hasSize(round == 0 ? 8 : 1);
            long replyNanos = MILLISECONDS.toNanos(100L
                    * permits.stream()
                            .mapToInt(ReadThrottle.Permit::documentCount)
                            .sum());
            permits.forEach(permit -> finishRead(permit, replyNanos));
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 0, true", "500, 0, true", "0, 5, false"})
    void reachesFullSizeOnlyOnFastSource(long latencyMillis, long millisPerDocument, boolean isFullSize) {
        assertThat(throttle.startRead("orders", 1, 100_000, false, 1, 0).isFullSize())
                .isFalse();

        runReads(20, latencyMillis, millisPerDocument);

        assertThat(throttle.startRead("orders", 1, 100_000, false, 1, 0).isFullSize())
                .isEqualTo(isFullSize);
    }

    private void finishRead(ReadThrottle.Permit permit, long replyNanos) {
        throttle.recordSize(permit, permit.documentCount(), permit.documentCount() * 3840L, 0, replyNanos);
        throttle.finishRead();
    }

    /** Returns the document count of the last read. */
    private int runReads(int readCount, long latencyMillis, long millisPerDocument) {
        int count = 0;
        for (int index = 0; index < readCount; index++) {
            ReadThrottle.Permit permit = throttle.startRead("orders", 1, 100_000, false, 1, 0);
            count = permit.documentCount();
            finishRead(permit, MILLISECONDS.toNanos(latencyMillis + count * millisPerDocument));
        }
        return count;
    }
}
