package io.sentinelsync.gateway.service;

import static io.sentinelsync.gateway.service.EvictionPolicy.Action.CLOSE_UNSERVED_STREAMS;
import static io.sentinelsync.gateway.service.EvictionPolicy.Action.EVICT_CLIENTS;
import static io.sentinelsync.gateway.service.EvictionPolicy.Action.KEEP_CLIENTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.gateway.service.EvictionPolicy.Action;
import io.sentinelsync.gateway.service.EvictionPolicy.PeerCounts;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The cluster has twelve gateways. */
class EvictionPolicyTest {
    private static final int MAX_TICKS = 1000;
    private static final PeerCounts SILENT_PEERS = new PeerCounts(11, 0, 0, 0);

    private final EvictionPolicy policy = new EvictionPolicy();
    private PeerCounts peers = SILENT_PEERS;
    private long nowMillis;
    private long tickMillis = 100;
    private boolean isAuthenticated = true;

    @Test
    void evictsSoonWhileLoadBalancerReportsReadyMajority() {
        assertThat(countTicksBefore(EVICT_CLIENTS, 6)).isEqualTo(5);
    }

    @Test
    void evictsOnlyAfterLongIsolationWhileItReachesTheReadyMajority() {
        peers = new PeerCounts(11, 6, 6, 0);

        assertThat(countTicksBefore(EVICT_CLIENTS, null)).isEqualTo(150);
        advanceTick(false);
        assertThat(countTicksBefore(EVICT_CLIENTS, 11)).isEqualTo(150);
    }

    @Test
    void neverEvictsWithoutReadyMajority() {
        assertThat(countTicksBefore(EVICT_CLIENTS, null)).isEqualTo(MAX_TICKS);
        peers = new PeerCounts(11, 5, 5, 0);
        assertThat(countTicksBefore(EVICT_CLIENTS, null)).isEqualTo(MAX_TICKS);
        assertThat(countTicksBefore(EVICT_CLIENTS, 5)).isEqualTo(MAX_TICKS);
    }

    @Test
    void keepsClientsWhileNoNodeIsReadyAndWhileOtherNodesRecoverFirst() {
        assertThat(countTicksBefore(EVICT_CLIENTS, 0)).isEqualTo(MAX_TICKS);
        assertThat(countTicksBefore(EVICT_CLIENTS, 11)).isEqualTo(30);
    }

    @Test
    void waitsLongerIfTheOnlyReadyNodeMayBeItself() {
        peers = new PeerCounts(1, 0, 0, 0);

        assertThat(countTicksBefore(EVICT_CLIENTS, 1)).isEqualTo(30);
    }

    @Test
    void doesNotEvictWhileItsOwnTicksAreLate() {
        tickMillis = 400;
        assertThat(countTicksBefore(EVICT_CLIENTS, 11)).isEqualTo(MAX_TICKS);

        tickMillis = 100;
        assertThat(countTicksBefore(EVICT_CLIENTS, 11)).isEqualTo(30);
    }

    @Test
    void stopsEvictingWhenMajorityOrIsolationEnds() {
        countTicksBefore(EVICT_CLIENTS, 11);
        policy.recordReadyNodeCount(5, true);
        assertThat(advanceTick(true)).isEqualTo(KEEP_CLIENTS);

        assertThat(countTicksBefore(EVICT_CLIENTS, 11)).isEqualTo(30);
        assertThat(advanceTick(false)).isEqualTo(KEEP_CLIENTS);
        assertThat(advanceTick(true)).isEqualTo(KEEP_CLIENTS);
    }

    @Test
    void closesUnservedStreamsOncePerTimeoutWhileItIsCutOff() {
        assertThat(countTicksBefore(CLOSE_UNSERVED_STREAMS, null)).isEqualTo(300);
        assertThat(countTicksBefore(CLOSE_UNSERVED_STREAMS, null)).isEqualTo(300);
    }

    @Test
    void keepsUnservedStreamsWhileNoNodeIsKnownToBeReady() {
        peers = new PeerCounts(11, 6, 0, 6);
        assertThat(countTicksBefore(CLOSE_UNSERVED_STREAMS, null)).isEqualTo(MAX_TICKS);

        peers = SILENT_PEERS;
        assertThat(countTicksBefore(CLOSE_UNSERVED_STREAMS, 0)).isEqualTo(MAX_TICKS);
        // The last report expires.
        assertThat(countTicksBefore(CLOSE_UNSERVED_STREAMS, null)).isEqualTo(49);
    }

    @Test
    void boundsEachDelayByReportsWithoutAToken() {
        isAuthenticated = false;

        assertThat(countTicksBefore(CLOSE_UNSERVED_STREAMS, 0)).isEqualTo(350);
        advanceTick(false);
        assertThat(countTicksBefore(CLOSE_UNSERVED_STREAMS, 0)).isEqualTo(350);
    }

    private int countTicksBefore(Action expectedAction, @Nullable Integer readyNodeCount) {
        for (int tickCount = 0; tickCount < MAX_TICKS; tickCount++) {
            if (readyNodeCount != null) {
                policy.recordReadyNodeCount(readyNodeCount, isAuthenticated);
            }
            if (advanceTick(true) == expectedAction) {
                return tickCount;
            }
        }
        return MAX_TICKS;
    }

    private Action advanceTick(boolean isIsolated) {
        nowMillis += tickMillis;
        return policy.selectAction(isIsolated, peers, TimeUnit.MILLISECONDS.toNanos(nowMillis));
    }
}
