package io.sentinelsync.replicator.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.replicator.protocol.StreamHealth;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BacklogTrackerTest {
    private final BacklogTracker tracker = new BacklogTracker(0);

    @Test
    void reportsLagThatFallsInSteps() {
        assertThat(recordSamples(millis -> 60_000 + millis - millis / 2000 * 3000, millis -> millis, millis -> millis))
                .containsOnly(true);
    }

    @Test
    void reportsReplayOfEventsWithoutSentinel() {
        assertThat(recordSamples(millis -> 60_000 + millis, millis -> 7, millis -> millis))
                .containsOnly(true);
    }

    @Test
    void ignoresLeaderThatLosesGround() {
        assertThat(recordSamples(millis -> 2000 + millis / 2, millis -> millis, millis -> millis))
                .containsOnly(false);
    }

    @Test
    void ignoresConstantLagThatFluctuates() {
        assertThat(recordSamples(millis -> 1500 + millis % 1250, millis -> millis, millis -> millis))
                .containsOnly(false);
    }

    @Test
    void ignoresLeaderThatReceivesNothing() {
        assertThat(recordSamples(millis -> 60_000 + millis, millis -> 7, millis -> 0))
                .containsOnly(false);
    }

    @Test
    void ignoresCurrentStream() {
        assertThat(recordSamples(millis -> 900 - millis / 100, millis -> millis, millis -> millis))
                .containsOnly(false);
    }

    /** Each function takes the time in milliseconds. Returns the results from 3 s to 30 s. */
    private List<Boolean> recordSamples(
            LongUnaryOperator lagMillis, LongUnaryOperator counter, LongUnaryOperator deliveredAtMillis) {
        return LongStream.iterate(0, millis -> millis < 30_000, millis -> millis + 250)
                .mapToObj(millis -> {
                    tracker.recordSample(
                            new StreamHealth(
                                    null,
                                    MILLISECONDS.toNanos(lagMillis.applyAsLong(millis)),
                                    0,
                                    0,
                                    counter.applyAsLong(millis)),
                            true,
                            MILLISECONDS.toNanos(deliveredAtMillis.applyAsLong(millis)),
                            MILLISECONDS.toNanos(millis));
                    return tracker.isReducingBacklog();
                })
                .toList()
                .subList(12, 120);
    }
}
