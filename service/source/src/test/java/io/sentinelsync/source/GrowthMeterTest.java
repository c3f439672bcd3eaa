package io.sentinelsync.source;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GrowthMeterTest {
    private final GrowthMeter meter = new GrowthMeter();

    @Test
    void showsLoadOfHundredMillionDocumentsUntilOneWindowAfterItsEnd() {
        double usualPerSecond = 1000;
        long count = 0;
        long second = 0;
        addSample(count, second, second);
        while (count < 100_000_000) {
            count += 30_000;
            second++;
            addSample(count, second, second);
            assertThat(meter.showsLoad(usualPerSecond)).as("second=%d", second).isTrue();
        }

        addSample(count + 2000, second + 2, second + 2);
        assertThat(meter.showsLoad(usualPerSecond)).isTrue();
        addSample(count + 3000, second + 3, second + 3);
        assertThat(meter.showsLoad(usualPerSecond)).isFalse();
    }

    @Test
    void countsOnlyTimeBetweenSamplesTowardWindow() {
        addSample(0, 0, 10);
        addSample(0, 11, 20);
        assertThat(meter.hasFullWindow()).isFalse();

        addSample(0, 21, 21);
        assertThat(meter.hasFullWindow()).isTrue();
    }

    @Test
    void showsNoLoadForUsualRateWhenSamplesAreSlow() {
        for (long second = 0; second < 600; second += 60) {
            addSample(100 * (second + 60), second, second + 60);

            assertThat(meter.hasFullWindow() && meter.showsLoad(100))
                    .as("second=%d", second)
                    .isFalse();
        }
    }

    private void addSample(long count, long startSeconds, long endSeconds) {
        meter.addSample(count, SECONDS.toNanos(startSeconds), SECONDS.toNanos(endSeconds));
    }
}
