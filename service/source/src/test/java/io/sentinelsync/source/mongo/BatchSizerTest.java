package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Bytes;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;

final class BatchSizerTest {
    private final BatchSizer sizer = new BatchSizer(Duration.ofSeconds(1));

    @Test
    void followsTheSizeOfRecentEvents() {
        recordEvents(1000, 1000);
        recordEvents(1000, 1000);
        assertThat(sizer.computeEventCount(1_000_000)).isBetween(990, 1000);
        recordEvents(160, 100_000);
        assertThat(sizer.computeEventCount(1_000_000)).isEqualTo(10);
    }

    @Test
    void requestsOneEventThatExceedsTheTarget() {
        recordEvents(1, 15_000_000);
        assertThat(sizer.computeEventCount(100_000)).isEqualTo(1);
    }

    @Test
    void keepsRepliesOfSlowServerWithinTimeoutAndGrowsWhenItRecovers() {
        for (int count = 0; count < 20; count++) {
            assertThat(readFullBatch(1, 1000)).isLessThan(Duration.ofSeconds(1));
        }
        assertThat(sizer.computeEventCount(Long.MAX_VALUE)).isBetween(250, 510);

        for (int count = 0; count < 6; count++) {
            readFullBatch(1, 20);
        }
        assertThat(sizer.computeEventCount(Long.MAX_VALUE)).isEqualTo(8192);
    }

    @Test
    void doesNotShrinkBatchesForLongRoundTrip() {
        for (int count = 0; count < 10; count++) {
            readFullBatch(400, 20);
        }
        assertThat(sizer.computeEventCount(Long.MAX_VALUE)).isEqualTo(8192);
    }

    private Duration readFullBatch(long roundTripMillis, long eventMicros) {
        int eventCount = sizer.computeEventCount(Long.MAX_VALUE);
        Duration elapsed = Duration.ofMillis(roundTripMillis).plusNanos(eventCount * eventMicros * 1000);
        sizer.recordBatch(Collections.nCopies(eventCount, Bytes.wrap(new byte[100])), elapsed.toNanos());
        return elapsed;
    }

    private void recordEvents(int eventCount, int eventBytes) {
        sizer.recordBatch(Collections.nCopies(eventCount, Bytes.wrap(new byte[eventBytes])), 0);
    }
}
