package io.sentinelsync.gateway.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.rpc.TcpSendState;
import org.junit.jupiter.api.Test;

class PeerBufferEstimatorTest {
    private final PeerBufferEstimator estimator = new PeerBufferEstimator();

    @Test
    void addsEachBurstToTheRemainderOfEarlierBursts() {
        assertThat(estimateIdleSeconds(1024, 0, 20)).isEqualTo(20 - 64);
        assertThat(estimateIdleSeconds(1024 + 160, 30, 50)).isEqualTo(50 - 74);
        assertThat(estimateIdleSeconds(1024 + 160, 30, 100)).isEqualTo(100 - 74);
        assertThat(estimateIdleSeconds(1024 + 320, 200, 220)).isEqualTo(220 - 210);
    }

    @Test
    void boundsTheDrainTimeAfterALargeDownload() {
        assertThat(estimateIdleSeconds(1L << 40, 0, 120)).isEqualTo(15);
    }

    @Test
    void allowsNoDrainTimeForAPeerThatDoesNotRespond() {
        var state = new TcpSendState(SECONDS.toNanos(20), 1 << 30, 1, SECONDS.toNanos(21));

        assertThat(estimator.estimateIdleNanos(state, 0)).isEqualTo(state.idleNanos());
    }

    private long estimateIdleSeconds(long acknowledgedKibibytes, long sentAtSeconds, long nowSeconds) {
        var state = new TcpSendState(SECONDS.toNanos(nowSeconds - sentAtSeconds), acknowledgedKibibytes * 1024, 0, 0);
        return NANOSECONDS.toSeconds(estimator.estimateIdleNanos(state, SECONDS.toNanos(nowSeconds)));
    }
}
