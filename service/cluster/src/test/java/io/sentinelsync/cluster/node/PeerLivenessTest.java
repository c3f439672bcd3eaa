package io.sentinelsync.cluster.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerLivenessTest {
    private static final Duration TIMEOUT = Duration.ofMillis(450);

    private final PeerLiveness peer = new PeerLiveness(true, Duration.ZERO, TIMEOUT, 0);

    @BeforeEach
    void answerFirstHeartbeat() {
        assertThat(startHeartbeat(0, 0)).contains(TIMEOUT);
        peer.recordOutcome(0, true, MILLISECONDS.toNanos(2));
    }

    @Test
    void sendsEveryHeartbeatToPeerThatOnlyAnswersHeartbeats() {
        assertThat(startHeartbeat(1, 100)).contains(TIMEOUT);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 50, 100})
    void timesOutOneIntervalAndTimeoutAfterLastMessage(int receivedAtMillis) {
        assertThat(startHeartbeat(receivedAtMillis, 100)).isEmpty();
        assertThat(startHeartbeat(receivedAtMillis, 200).map(timeout -> 200 + timeout.toMillis()))
                .contains(receivedAtMillis + 100 + TIMEOUT.toMillis());
        assertThat(startHeartbeat(receivedAtMillis, 300)).contains(TIMEOUT);
    }

    @Test
    void suspectsPeerThatSendsButDoesNotAnswer() {
        for (int millis = 100; millis <= 1000; millis += 100) {
            assertThat(startHeartbeat(millis, millis)).isEmpty();
        }
        assertThat(startHeartbeat(1100, 1100)).contains(TIMEOUT);
        peer.recordOutcome(MILLISECONDS.toNanos(1100), false, MILLISECONDS.toNanos(1550));

        assertThat(startHeartbeat(1600, 1600)).contains(TIMEOUT);
        assertThat(peer.isAlive()).isFalse();
    }

    @Test
    void sendsHeartbeatOnceConnectionHasClosed() {
        assertThat(peer.startHeartbeat(OptionalLong.empty(), MILLISECONDS.toNanos(100)))
                .contains(TIMEOUT);
    }

    private Optional<Duration> startHeartbeat(long receivedAtMillis, long nowMillis) {
        return peer.startHeartbeat(
                OptionalLong.of(MILLISECONDS.toNanos(receivedAtMillis)), MILLISECONDS.toNanos(nowMillis));
    }
}
