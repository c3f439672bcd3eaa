package io.sentinelsync.core;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackoffTest {
    @Test
    void growsUpToMaximum() {
        assertThat(listMillis(Backoff.createExponential(ofMillis(10), 4, ofMillis(500))))
                .containsExactly(10L, 40L, 160L, 500L, 500L);
        assertThat(listMillis(Backoff.createLinear(Duration.ZERO, ofMillis(25), ofMillis(60))))
                .containsExactly(0L, 25L, 50L, 60L, 60L);
    }

    private static Stream<Long> listMillis(Backoff backoff) {
        return Stream.iterate(backoff.initial(), backoff::computeNext).limit(5).map(Duration::toMillis);
    }
}
