package io.sentinelsync.cluster;

import io.sentinelsync.core.NodeId;
import java.util.Optional;

/** A failure detector. It guides routing and placement; no safety decision depends on it. */
public interface Liveness {
    /**
     * Returns false if {@code nodeId} is unknown, refuses connections, has a stalled I/O thread, or has left heartbeats
     * unanswered for about 500 ms. The local node is alive. Does not block and is cheap enough for every request.
     */
    boolean isAlive(NodeId nodeId);

    /**
     * Returns true if this node reaches other nodes, but none has reached it since it started, for example because its
     * name still resolves to an earlier address. Such a node receives no feeds.
     */
    default boolean awaitsInboundTraffic() {
        return false;
    }

    /**
     * Returns a positive time if this process has just been paused. Its calls then time out although the peers have answered, so
     * it must wait that long before it concludes anything about them. Does not block.
     */
    default long getRecoveryNanos() {
        return 0;
    }

    /** Returns a value if the local node is or recently was much slower than its peers. Does not block. */
    default Optional<Slowness> findSlowness() {
        return Optional.empty();
    }
}
