package io.sentinelsync.gateway.service;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.FailureTimeouts;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a node that has lost its cluster sends its clients away. The node cannot tell its own partition from an
 * outage or an overload of all nodes, in which its clients would have nowhere to go. A load balancer can tell them
 * apart, so it reports the number of ready nodes with each health check. Time is counted in ticks of 100 ms.
 * Thread-safe.
 */
final class EvictionPolicy {
    /** Two checks of the load balancer, after which its count excludes the nodes that lost the cluster at the same time. */
    private static final int CONFIRMED_DELAY_TICKS = FailureTimeouts.scaleCount(5);

    private static final int UNCONFIRMED_DELAY_TICKS = FailureTimeouts.scaleCount(30);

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

    @GuardedBy("this")
    private long isolatedTicks;

    @GuardedBy("this")
    private long lastConnectedTick;

    @GuardedBy("this")
    private boolean isEvicting;

    @GuardedBy("this")
    private boolean hasPeerOutage;

    /** {@code count} includes this node until the load balancer has seen that it is not ready. */
    synchronized void recordReadyNodeCount(int count, boolean isAuthenticated) {
        if (!isAuthenticated && tickCount - lastConnectedTick > MAX_UNAUTHENTICATED_TICKS) {
            return;
        }
        readyNodeCount = count;
        reportExpiryTick = tickCount + EVIDENCE_TICKS;
    }

    /** Records whether the other gateways report that none is ready. A report of a load balancer overrides that. */
    synchronized void setPeerOutage(boolean hasPeerOutage) {
        this.hasPeerOutage = hasPeerOutage;
    }

    /** Advances by one tick. Once the result is true, it stays so until {@code isIsolated} is false. */
    synchronized boolean shouldEvictClients(boolean isIsolated, long nowNanos) {
        // A late tick means a pause or a lack of CPU, either of which also explains the missing heartbeats.
        boolean isLate = tickCount > 0 && nowNanos - lastTickNanos > MAX_TICK_INTERVAL_NANOS;
        lastTickNanos = nowNanos;
        boolean hasReport = tickCount++ < reportExpiryTick;
        if (!isIsolated) {
            lastConnectedTick = tickCount;
        }
        boolean lacksReadyNode = hasReport ? readyNodeCount == 0 : hasPeerOutage;
        if (isLate || lacksReadyNode) {
            outageExpiryTick = tickCount + EVIDENCE_TICKS;
        }
        isolatedTicks = isIsolated && !lacksReadyNode ? isolatedTicks + 1 : 0;
        boolean isConfirmed = hasReport && readyNodeCount > 1 && tickCount > outageExpiryTick;
        isEvicting = isIsolated
                && (isEvicting || isolatedTicks > (isConfirmed ? CONFIRMED_DELAY_TICKS : UNCONFIRMED_DELAY_TICKS));
        return isEvicting;
    }
}
