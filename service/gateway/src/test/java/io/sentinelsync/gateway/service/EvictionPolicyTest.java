package io.sentinelsync.gateway.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class EvictionPolicyTest {
    private static final int MAX_TICKS = 1000;

    private final EvictionPolicy policy = new EvictionPolicy();
    private long nowMillis;
    private boolean isAuthenticated = true;

    @Test
    void boundsEachDelayByReportsWithoutAToken() {
        isAuthenticated = false;

        assertThat(countTicksBeforeEviction(0)).isEqualTo(380);
        advanceTick(false);
        assertThat(countTicksBeforeEviction(0)).isEqualTo(380);
    }

    @Test
    void evictsSoonWhileOtherNodesAreReady() {
        assertThat(countTicksBeforeEviction(2)).isEqualTo(5);
    }

    @Test
    void keepsClientsWhileNoNodeIsReadyAndWhileOtherNodesRecoverFirst() {
        assertThat(countTicksBeforeEviction(0)).isEqualTo(MAX_TICKS);
        assertThat(countTicksBeforeEviction(2)).isEqualTo(30);
    }

    @Test
    void waitsLongerIfTheOnlyReadyNodeMayBeItself() {
        assertThat(countTicksBeforeEviction(1)).isEqualTo(30);
    }

    @Test
    void waitsLongerAfterCpuStarvation() {
        advanceTick(false);
        nowMillis += 400;

        assertThat(countTicksBeforeEviction(2)).isEqualTo(30);
    }

    @Test
    void evictsAfterTimeoutWithoutLoadBalancer() {
        assertThat(countTicksBeforeEviction(null)).isEqualTo(30);
    }

    @Test
    void keepsClientsDuringPeerOutageUnlessLoadBalancerReportsReadyNodes() {
        policy.setPeerOutage(true);

        assertThat(countTicksBeforeEviction(null)).isEqualTo(MAX_TICKS);
        assertThat(countTicksBeforeEviction(2)).isEqualTo(30);
    }

    @Test
    void ignoresExpiredReport() {
        policy.recordReadyNodeCount(0, true);

        assertThat(countTicksBeforeEviction(null)).isEqualTo(80);
    }

    @Test
    void evictsUntilIsolationEnds() {
        countTicksBeforeEviction(2);
        policy.recordReadyNodeCount(0, true);

        assertThat(advanceTick(true)).isTrue();
        assertThat(advanceTick(false)).isFalse();
        assertThat(advanceTick(true)).isFalse();
    }

    private int countTicksBeforeEviction(@Nullable Integer readyNodeCount) {
        for (int tickCount = 0; tickCount < MAX_TICKS; tickCount++) {
            if (readyNodeCount != null) {
                policy.recordReadyNodeCount(readyNodeCount, isAuthenticated);
            }
            if (advanceTick(true)) {
                return tickCount;
            }
        }
        return MAX_TICKS;
    }

    private boolean advanceTick(boolean isIsolated) {
        nowMillis += 100;
        return policy.shouldEvictClients(isIsolated, TimeUnit.MILLISECONDS.toNanos(nowMillis));
    }
}
