package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Bytes;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class TransferLimitTest {
    private final TransferLimit limit = new TransferLimit(Duration.ofSeconds(1));

    @Test
    void keepsRepliesShortOnSlowLinkAndGrowsForSmallEvents() {
        readBatch(32, 500_000, 3_000_000);
        for (int count = 0; count < 20; count++) {
            assertThat(readBatch(32, 500_000, 3_000_000)).isLessThan(Duration.ofSeconds(1));
        }

        for (int count = 0; count < 13; count++) {
            readBatch(8192, 100, 3_000_000);
        }
        assertThat(limit.getMaxEventCount()).isGreaterThanOrEqualTo(8192);
    }

    @Test
    void ignoresSmallReplyAfterLongSkip() {
        limit.recordBatch(
                Collections.nCopies(10, Bytes.wrap(new byte[100])),
                Duration.ofMinutes(1).toNanos());

        assertThat(limit.getMaxEventCount()).isEqualTo(Integer.MAX_VALUE);
    }

    private Duration readBatch(int requestedCount, int eventBytes, long bytesPerSecond) {
        int eventCount = Math.min(requestedCount, limit.getMaxEventCount());
        Duration elapsed = Duration.ofMillis(10 + 1000L * eventCount * eventBytes / bytesPerSecond);
        limit.recordBatch(Collections.nCopies(eventCount, Bytes.wrap(new byte[eventBytes])), elapsed.toNanos());
        return elapsed;
    }
}
