package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Bytes;
import java.util.Collections;
import org.junit.jupiter.api.Test;

final class BatchSizerTest {
    private final BatchSizer sizer = new BatchSizer();

    @Test
    void followsTheSizeOfRecentEvents() {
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

    private void recordEvents(int eventCount, int eventBytes) {
        sizer.recordEvents(Collections.nCopies(eventCount, Bytes.wrap(new byte[eventBytes])));
    }
}
