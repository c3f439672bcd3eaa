package io.sentinelsync.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CheckpointTimelineTest {
    private static final Duration WINDOW = Duration.ofDays(30);
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

    @Test
    void trailsByAtLeastTheWindowWithBoundedSamplesAcrossRestarts() {
        var timeline = new CheckpointTimeline(WINDOW, List.of());
        for (long hour = 1; hour < 4 * WINDOW.toHours(); hour++) {
            timeline.recordCheckpoint(hour * HOUR_MILLIS, hour);
            timeline = new CheckpointTimeline(
                    WINDOW,
                    CheckpointTimeline.SAMPLES_CODEC.decode(
                            CheckpointTimeline.SAMPLES_CODEC.encode(timeline.getSamples())));
            long exactCheckpoint = Math.max(0, hour - WINDOW.toHours());

            assertThat(timeline.findTrailingCheckpoint(hour * HOUR_MILLIS))
                    .isBetween(exactCheckpoint - 12, exactCheckpoint);
            assertThat(timeline.getSamples()).hasSizeLessThan(70);
        }
    }

    @Test
    void reachesTheLastCheckpointOfAStreamThatStopsPublishing() {
        var timeline = new CheckpointTimeline(WINDOW, List.of());
        timeline.recordCheckpoint(0, 1);
        LongStream.range(1, 24).forEach(hour -> timeline.recordCheckpoint(hour * HOUR_MILLIS, 2));

        assertThat(timeline.findTrailingCheckpoint(WINDOW.plusDays(1).toMillis()))
                .isEqualTo(2);
    }
}
