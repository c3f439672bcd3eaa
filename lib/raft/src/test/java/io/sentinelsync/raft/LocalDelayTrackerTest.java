package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LocalDelayTrackerTest {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(50);

    private final LocalDelayTracker tracker = new LocalDelayTracker(TICK_INTERVAL);
    private long nowNanos = -7;

    @Test
    void toleratesNothingWithoutDelays() {
        assertThat(getToleratedSilence()).isZero();

        runTicks(Duration.ofSeconds(60));

        assertThat(getToleratedSilence()).isZero();
    }

    @Test
    void countsDelayBeforeAndAfterItsEnd() {
        runTicks(Duration.ofSeconds(1));

        nowNanos += Duration.ofMillis(450).toNanos();
        assertThat(getToleratedSilence()).isEqualTo(Duration.ofMillis(1200));

        tracker.recordTick(nowNanos);
        runTicks(LocalDelayTracker.WINDOW);
        assertThat(getToleratedSilence()).isEqualTo(Duration.ofMillis(1200));
    }

    @Test
    void limitsAndForgetsLongPause() {
        runTicks(Duration.ofSeconds(1));

        nowNanos += Duration.ofMinutes(10).toNanos();
        tracker.recordTick(nowNanos);
        assertThat(getToleratedSilence()).isEqualTo(LocalDelayTracker.MAX_TOLERATED_SILENCE);

        runTicks(LocalDelayTracker.WINDOW.multipliedBy(2));
        assertThat(getToleratedSilence()).isZero();
    }

    private void runTicks(Duration duration) {
        for (long count = duration.dividedBy(TICK_INTERVAL); count > 0; count--) {
            nowNanos += TICK_INTERVAL.toNanos();
            tracker.recordTick(nowNanos);
        }
    }

    private Duration getToleratedSilence() {
        return Duration.ofNanos(tracker.computeToleratedSilenceNanos(nowNanos));
    }
}
