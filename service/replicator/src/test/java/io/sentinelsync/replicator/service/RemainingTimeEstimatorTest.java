package io.sentinelsync.replicator.service;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RemainingTimeEstimatorTest {
    private final RemainingTimeEstimator estimator = new RemainingTimeEstimator();

    @Test
    void isExactAtConstantRate() {
        assertThat(estimateAt(0, 0)).isNull();
        assertThat(estimateAt(1, 0.001)).isNull();
        for (int second = 10; second < 1000; second += 10) {
            assertThat(estimateAt(second, second / 1000.0)).isBetween(999L - second, 1000L - second);
        }
    }

    /** The last 0.2% take 240 s. By the mean rate, 3 s would remain of the second half of that time. */
    @Test
    void followsSlowEndOfScan() {
        for (int second = 0; second <= 3500; second += 2) {
            estimateAt(second, 0.998 * second / 3500);
        }
        for (int second = 2; second < 120; second += 2) {
            estimateAt(3500 + second, 0.998 + 0.002 * second / 240);
        }

        assertThat(estimateAt(3620, 0.999)).isBetween(60L, 240L);
    }

    @Test
    void givesNoEstimateOnceEstimatedDocumentsAreRead() {
        estimateAt(0, 0);
        estimateAt(10, 0.5);

        assertThat(estimateAt(20, 1)).isNull();
    }

    @Test
    void ignoresProgressBeforeRestart() {
        estimateAt(0, 0.1);
        estimateAt(1, 0.9);

        assertThat(estimateAt(100, 0)).isNull();
        assertThat(estimateAt(150, 0.5)).isEqualTo(50);
    }

    private Long estimateAt(int second, double completedFraction) {
        return estimator.estimateRemainingSeconds(completedFraction, SECONDS.toNanos(second));
    }
}
