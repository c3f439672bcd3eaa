package io.sentinelsync.gateway.service;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.FailureTimeouts;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a node that has lost its cluster sends its clients away. The node cannot tell its own partition from an
 * outage or an overload of all nodes, which the reconnections would prolong. So it evicts only while most of the other
 * gateways are known to be ready, from a load balancer's report or from their own answers. Gateways therefore never all
 * evict together. Time is counted in ticks of 100 ms. Thread-safe.
 */
final class EvictionPolicy {
    enum Action {
        KEEP_CLIENTS,
        /**
         * Close the sync streams whose feed is silent, once. A node that is cut off and has no load balancer never learns that
         * others are ready. Its keepalives would keep clients that receive nothing else.
         */
        CLOSE_UNSERVED_STREAMS,
        EVICT_CLIENTS
    }

    /**
     * Of the {@code totalCount} other gateways, {@code reachableCount} answer heartbeats. Of those, {@code readyCount} have answered that
     * they are ready, and {@code unreadyCount} the opposite.
     */
    record PeerCounts(int totalCount, int reachableCount, int readyCount, int unreadyCount) {}

    /** The time after which an SDK would leave a node that sends nothing at all. */
    static final int UNSERVED_TIMEOUT_TICKS = 300;

    /** Two checks of the load balancer, after which its count excludes the nodes that lost the cluster at the same time. */
    private static final int SHORT_DELAY_TICKS = FailureTimeouts.scaleCount(5);

    /** Covers the differences between nodes that recover from the same outage. */
    private static final int LONG_DELAY_TICKS = FailureTimeouts.scaleCount(30);

    /**
     * Applies while the node reaches half of the other gateways. It then has a partial partition, or is overloaded and its reads are
     * only late. The two differ only in that an overload lets some read through, which restarts this delay.
     */
    private static final int REACHABLE_DELAY_TICKS = 150;

    /** How long a report of the load balancer, or a sign of an outage of all nodes, stays valid. */
    private static final int EVIDENCE_TICKS = 50;

    /** Anyone who reaches the admin port can send a report without a token, so those count only early in an isolation. */
    private static final int MAX_UNAUTHENTICATED_TICKS = 300;

    private static final long MAX_TICK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    @GuardedBy("this")
    private long tickCount;

    @GuardedBy("this")
    private long lastTickNanos;

    @GuardedBy("this")
    private int readyNodeCount;

    @GuardedBy("this")
    private long reportExpiryTick;

    @GuardedBy("this")
    private long outageExpiryTick;

    /** The consecutive ticks at which this node was isolated and most others were ready. */
    @GuardedBy("this")
    private long evidenceTicks;

    @GuardedBy("this")
    private long lastConnectedTick;

    @GuardedBy("this")
    private long lastClosingTick;

    @GuardedBy("this")
    private boolean isEvicting;

    /** {@code count} includes this node until the load balancer has seen that it is not ready. */
    synchronized void recordReadyNodeCount(int count, boolean isAuthenticated) {
        if (!isAuthenticated && tickCount - lastConnectedTick > MAX_UNAUTHENTICATED_TICKS) {
            return;
        }
        readyNodeCount = count;
        reportExpiryTick = tickCount + EVIDENCE_TICKS;
    }

    /** Advances by one tick. */
    synchronized Action selectAction(boolean isIsolated, PeerCounts peers, long nowNanos) {
        // A late tick means a pause or a lack of CPU, either of which also explains the missing heartbeats.
        boolean isLate = tickCount > 0 && nowNanos - lastTickNanos > MAX_TICK_INTERVAL_NANOS;
        lastTickNanos = nowNanos;
        boolean hasReport = tickCount++ < reportExpiryTick;
        if (!isIsolated) {
            lastConnectedTick = tickCount;
        }
        int reportedCount = hasReport ? readyNodeCount : 0;
        boolean isMajorityReported = 2L * reportedCount > peers.totalCount();
        if (isLate || (hasReport && !isMajorityReported)) {
            outageExpiryTick = tickCount + EVIDENCE_TICKS;
        }
        // Clients cannot reach a gateway that their load balancer does not reach.
        boolean lacksReadyNode = hasReport
                ? readyNodeCount == 0
                : peers.readyCount() == 0 && 2 * peers.unreadyCount() >= peers.totalCount();
        boolean hasEvidence =
                isIsolated && !lacksReadyNode && (isMajorityReported || 2 * peers.readyCount() > peers.totalCount());
        evidenceTicks = hasEvidence && !isLate ? evidenceTicks + 1 : 0;
        boolean isConfirmed = isMajorityReported && reportedCount > 1 && tickCount > outageExpiryTick;
        int cutOffDelayTicks = isConfirmed ? SHORT_DELAY_TICKS : LONG_DELAY_TICKS;
        boolean isCutOff = 2 * peers.reachableCount() < peers.totalCount();
        isEvicting =
                hasEvidence && (isEvicting || evidenceTicks > (isCutOff ? cutOffDelayTicks : REACHABLE_DELAY_TICKS));
        if (isEvicting) {
            return Action.EVICT_CLIENTS;
        }
        if (lacksReadyNode || tickCount - Math.max(lastConnectedTick, lastClosingTick) <= UNSERVED_TIMEOUT_TICKS) {
            return Action.KEEP_CLIENTS;
        }
        lastClosingTick = tickCount;
        return Action.CLOSE_UNSERVED_STREAMS;
    }
}
