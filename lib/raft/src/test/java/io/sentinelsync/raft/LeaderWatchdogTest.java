package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
        watchdog.setBulkLoading(true);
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
    void slowNodeHandsOverOnlyAfterBulkLoad() {
        watchdog.setHasFasterSuccessor(true);
        watchdog.setBulkLoading(true);
        assertThat(recordSamples(100, tick -> 1000)).containsOnly(LeaderWatchdog.Action.NONE);

        watchdog.setBulkLoading(false);
        assertThat(recordSamples(3, tick -> 1000)).containsOnlyOnce(LeaderWatchdog.Action.HAND_OVER);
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

    /** On saturated disks each member has such a sync at some time, so each new leader hands over too. */
    @Test
    @ExpectedToFail(
            value = "A long sync looks like a stopped disk; see journal/bugs/cluster/bug-slow-disks-change-leaders.md",
            withExceptions = AssertionError.class)
    void keepsLeaderDuringBulkLoadWhileEachSyncTakesTwentyTicks() {
        watchdog.setBulkLoading(true);

        assertThat(recordSamples(100, tick -> tick - tick % 20)).containsOnly(LeaderWatchdog.Action.NONE);
    }

    /** A follower syncs one entry per tick. */
    private List<LeaderWatchdog.Action> recordSamples(int tickCount, LongUnaryOperator flushIndexAtTick) {
        return LongStream.range(0, tickCount)
                .mapToObj(tick -> watchdog.recordSample(true, true, flushIndexAtTick.applyAsLong(tick), tick))
                .toList();
    }
}
