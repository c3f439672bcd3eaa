package io.sentinelsync.gateway.service;

import io.sentinelsync.core.FailureTimeouts;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this node has lost its cluster. Missing heartbeats only raise a suspicion. The node counts as
 * isolated once no linearizable metadata read has succeeded for a second, which is longer than a metadata election. If
 * no other node answers at all, half a second suffices. A node that cannot read the metadata cannot admit clients
 * either. Time is counted in ticks, so that a pause of the process is not taken for an outage. Not thread-safe.
 *
 * <p>With reads of the streams' heads as its probe, it decides in the same way whether the node has lost a stream's leader.
 */
final class IsolationDetector {
    enum Suspicion {
        NONE,
        /**
         * Half of the nodes that hold data are unreachable, the metadata leader is not reached directly, no feed is live,
         * or a peer serves more streams.
         */
        PARTIAL,
        /** No other node that holds data is reachable. */
        TOTAL
    }

    private static final int TIMEOUT_TICKS = FailureTimeouts.scaleCount(10);
    private static final int TOTAL_TIMEOUT_TICKS = FailureTimeouts.scaleCount(5);

    private final Supplier<CompletableFuture<?>> probeSender;
    private @Nullable CompletableFuture<?> probe;
    private int suspectedTicks;

    IsolationDetector(Supplier<CompletableFuture<?>> probeSender) {
        this.probeSender = probeSender;
    }

    /** Advances by one tick and returns whether the node is isolated. */
    boolean detectIsolation(Suspicion suspicion) {
        if (suspicion == Suspicion.NONE) {
            probe = null;
            suspectedTicks = 0;
            return false;
        }
        if (probe == null || probe.isDone()) {
            if (probe != null && !probe.isCompletedExceptionally()) {
                suspectedTicks = 0;
            }
            probe = probeSender.get();
        }
        suspectedTicks = Math.min(suspectedTicks + 1, TIMEOUT_TICKS);
        return suspectedTicks >= (suspicion == Suspicion.TOTAL ? TOTAL_TIMEOUT_TICKS : TIMEOUT_TICKS);
    }
}
