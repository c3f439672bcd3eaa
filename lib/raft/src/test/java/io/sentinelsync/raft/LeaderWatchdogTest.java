package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LeaderWatchdogTest {
    private final LeaderWatchdog watchdog = new LeaderWatchdog();

    @Test
    void handsOverWhenLeadersDiskStalls() {
        assertThat(recordSamples(12, tick -> 0)).containsOnlyOnce(LeaderWatchdog.Action.HAND_OVER);
    }

    @Test
    void handsOverWhenEverySyncTakesFourTicks() {
        assertThat(recordSamples(20, tick -> tick - tick % 4 - 4)).contains(LeaderWatchdog.Action.HAND_OVER);
    }

    @Test
    void handsOverDuringBulkLoadOnlyWhenTheDiskStops() {
        watchdog.recordBulkLoad(true, 1);
        assertThat(recordSamples(100, tick -> tick - tick % 4 - 4)).containsOnly(LeaderWatchdog.Action.NONE);
        assertThat(recordSamples(12, tick -> 0)).containsOnlyOnce(LeaderWatchdog.Action.HAND_OVER);
    }

    @Test
    void handsOverWhenNoNodeCanCallTheLeader() {
        assertThat(Stream.generate(() -> watchdog.recordSample(true, false, 0, 0))
                        .limit(10))
                .containsOnlyOnce(LeaderWatchdog.Action.HAND_OVER);
    }

    @Test
    void handsOverOnlyAfterFaultThatOutlastsTheToleratedTicks() {
        watchdog.setToleratedTicks(40);

        assertThat(Stream.generate(() -> watchdog.recordSample(true, false, 0, 0))
                        .limit(39))
                .containsOnly(LeaderWatchdog.Action.NONE);
        assertThat(watchdog.recordSample(true, false, 0, 0)).isEqualTo(LeaderWatchdog.Action.HAND_OVER);
    }

    @Test
    void toleratesOccasionalSlowSync() {
        assertThat(recordSamples(1000, tick -> tick % 40 < 5 ? tick - tick % 40 : tick))
                .containsOnly(LeaderWatchdog.Action.NONE);
    }

    @Test
    void stepsDownOnlyAfterConsecutiveTicksWithoutQuorum() {
        assertThat(Stream.of(false, false, false, true, false, false, false)
                        .map(hasQuorum -> watchdog.recordSample(hasQuorum, true, 0, 0)))
                .containsOnly(LeaderWatchdog.Action.NONE);
        assertThat(watchdog.recordSample(false, true, 0, 0)).isEqualTo(LeaderWatchdog.Action.STEP_DOWN);
    }

    @Test
    void leadersStopChangingDuringBulkLoadWhileEachSyncTakesTwentyTicks() {
        int handOverCount = 0;
        for (long tick = 0; tick < 10_000; tick++) {
            watchdog.recordBulkLoad(true, 1 + handOverCount);
            if (watchdog.recordSample(true, true, tick - tick % 20, tick) == LeaderWatchdog.Action.HAND_OVER) {
                handOverCount++;
            }
        }

        assertThat(handOverCount).isOne();
    }

    @Test
    void handsOverForStoppedDiskAfterAnyNumberOfTermsOfBulkLoad() {
        watchdog.recordBulkLoad(true, 1);
        watchdog.recordBulkLoad(true, 100);
        assertThat(recordSamples(162, tick -> 0)).containsOnlyOnce(LeaderWatchdog.Action.HAND_OVER);

        watchdog.recordBulkLoad(false, 100);
        assertThat(recordSamples(12, tick -> 0)).containsOnlyOnce(LeaderWatchdog.Action.HAND_OVER);
    }

    /** A follower syncs one entry per tick. */
    private List<LeaderWatchdog.Action> recordSamples(int tickCount, LongUnaryOperator flushIndexAtTick) {
        return LongStream.range(0, tickCount)
                .mapToObj(tick -> watchdog.recordSample(true, true, flushIndexAtTick.applyAsLong(tick), tick))
                .toList();
    }
}
