package io.sentinelsync.replicator.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.protocol.StreamHealth;
import io.sentinelsync.replicator.service.HeadTimeline.Sample;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The counter grows by one each millisecond, and is sampled every 3 s. */
class HeadTimelineTest {
    private static final Reason STALL = Reason.of(ReplicatorError.STREAM_PAUSED, "Paused.");

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "current, false, 30, 60970, 60000, 30, 0",
        "paused, true, 30, 10000, 10000, 52000, 52000",
        "new leader with a backlog, false, 100, 10000, 10000, 49000, 49000",
        "barrier older than the remaining backlog, false, 40000, 55000, 55000, 7000, 4000",
        "received but not committed, true, 30, 60970, 40000, 22000, 22000",
        "older than the first sample, true, 0, 5, 5, 58000, 58000",
        "no position yet, false, 700, 0, 0, 700, 0"
    })
    void derivesLagFromDistanceToHead(
            String description,
            boolean isStalled,
            long barrierMillis,
            long receivedCounter,
            long loggedCounter,
            long expectedLagMillis,
            long expectedTokenAgeMillis) {
        var measured =
                new StreamHealth(isStalled ? STALL : null, MILLISECONDS.toNanos(barrierMillis), 0, 0, receivedCounter);

        StreamHealth health = createTimeline(60_000).correctHealth(measured, loggedCounter, 61_000);

        assertThat(NANOSECONDS.toMillis(health.lagNanos())).isEqualTo(expectedLagMillis);
        assertThat(NANOSECONDS.toMillis(health.tokenAgeNanos())).isEqualTo(expectedTokenAgeMillis);
    }

    @Test
    void boundsSampleCountAndRelativeErrorOverOneDay() {
        long nowMillis = 86_400_000;
        HeadTimeline timeline = createTimeline(nowMillis);

        assertThat(timeline.samples()).hasSize(160);
        for (long lagMillis = 30_000; lagMillis < nowMillis - 3000; lagMillis += lagMillis / 50) {
            StreamHealth health =
                    timeline.correctHealth(new StreamHealth(STALL, 0, 0, 0, 0), nowMillis - lagMillis, nowMillis);
            assertThat(NANOSECONDS.toMillis(health.lagNanos())).isBetween(lagMillis, lagMillis + lagMillis / 8);
        }
    }

    @Test
    void dropsSamplesOfHistoryThatRestoreHasUndone() {
        assertThat(createTimeline(9000).addSample(new Sample(4000, 12_000)).samples())
                .containsExactly(new Sample(3000, 3000), new Sample(4000, 12_000));
    }

    private static HeadTimeline createTimeline(long endMillis) {
        var timeline = new HeadTimeline(List.of());
        for (long millis = 3000; millis <= endMillis; millis += 3000) {
            timeline = timeline.addSample(new Sample(millis, millis));
        }
        return timeline;
    }
}
