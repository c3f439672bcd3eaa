package io.sentinelsync.source.mongo;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeoutLevelTest {
    private final TimeoutLevel level = new TimeoutLevel(Duration.ofSeconds(1), 0);

    @Test
    void keepsShortTimeoutWhileCursorAdvancesBetweenFrozenSockets() {
        for (long counter = 1; counter <= 3; counter++) {
            level.recordSentinel(counter, 0);
            level.recordTimeout(0);
        }

        assertThat(level.getTimeout()).hasSeconds(1);
    }

    @Test
    void keepsShortTimeoutAfterSeparateFrozenSockets() {
        level.recordTimeout(0);
        level.recordProgress(SECONDS.toNanos(2));
        level.recordTimeout(SECONDS.toNanos(5));

        assertThat(level.getTimeout()).hasSeconds(1);
    }

    @Test
    void growsOnceForConcurrentTimeouts() {
        for (int expectedSeconds : List.of(1, 4)) {
            long nowNanos = SECONDS.toNanos(expectedSeconds);
            for (int command = 0; command < 6; command++) {
                level.recordTimeout(nowNanos + command);
            }
            assertThat(level.getTimeout()).hasSeconds(expectedSeconds);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "2, 4"})
    void resetsAtSuccessOfOnlyQueryUnlessItWasSlow(int replySeconds, int expectedSeconds) {
        level.recordTimeout(0);
        level.recordTimeout(SECONDS.toNanos(1));
        long nowNanos = SECONDS.toNanos(1 + replySeconds);

        level.recordReply(SECONDS.toNanos(1), nowNanos);
        level.recordOnlyQuery(nowNanos);

        assertThat(level.getTimeout()).hasSeconds(expectedSeconds);
    }

    @Test
    void growsAlthoughLateReopensRepeatSeveralSentinelEvents() {
        long nowNanos = 0;
        for (int expectedSeconds : List.of(1, 1, 4, 16, 64, 256)) {
            nowNanos += SECONDS.toNanos(1000);
            level.recordSentinel(6, nowNanos);
            level.recordSentinel(7, nowNanos);
            assertThat(level.getTimeout()).hasSeconds(expectedSeconds);
            level.recordTimeout(nowNanos);
        }

        level.recordSentinel(8, nowNanos + SECONDS.toNanos(1000));
        assertThat(level.getTimeout()).hasSeconds(1);
    }

    @Test
    void outlastsSlowEventAlthoughEachReopenRepeatsSentinel() {
        long nowNanos = 0;
        for (int expectedSeconds : List.of(1, 1, 4, 16)) {
            level.recordSentinel(7, nowNanos + 1);
            assertThat(level.getTimeout()).hasSeconds(expectedSeconds);
            nowNanos += level.getTimeout().toNanos();
            level.recordTimeout(nowNanos);
        }
        level.recordReply(nowNanos, nowNanos + SECONDS.toNanos(18));

        level.recordProgress(SECONDS.toNanos(300));
        assertThat(level.getTimeout()).hasSeconds(64);
        level.recordProgress(SECONDS.toNanos(900));
        assertThat(level.getTimeout()).hasSeconds(1);
    }
}
