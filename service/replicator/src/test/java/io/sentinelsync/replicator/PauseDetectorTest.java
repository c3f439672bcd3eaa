package io.sentinelsync.replicator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PauseDetectorTest {
    private final PauseDetector detector = new PauseDetector(0);

    @Test
    void distrustsViewForTwoSecondsAfterPauseAndNeverWithoutInterruption() {
        assertThat(LongStream.of(900, 1800, 2000, 9000, 9900, 10_800, 11_000, 15_000, 20_000, 25_000, 30_000, 35_000)
                        .mapToObj(millis -> detector.checkViewStale(MILLISECONDS.toNanos(millis))))
                .containsExactly(true, true, false, true, true, true, false, true, true, true, true, false);
    }
}
