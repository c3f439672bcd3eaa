package io.sentinelsync.raft;

import java.lang.reflect.Field;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.util.Timestamp;

/**
 * Leaves the decision to step down to {@link LogMaintenance}. Ratis 3.3.1 steps down by itself once a majority's replies are older
 * than its election timeout, also after a pause of the leader's own process, and it has no separate setting for that.
 */
final class RatisQuorumCheck {
    private final AtomicReference<Timestamp> lastResponseTime;

    @SuppressWarnings("unchecked") // RatisInternalsTest fails if the field's class changes.
    RatisQuorumCheck(FollowerInfo follower) {
        try {
            Field field = follower.getClass().getDeclaredField("lastRpcResponseTime");
            field.setAccessible(true);
            lastResponseTime = (AtomicReference<Timestamp>) field.get(follower);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This Ratis version has no FollowerInfoImpl.lastRpcResponseTime", e);
        }
    }

    /** Makes Ratis count the follower as responsive for the longest silence that a leader can tolerate. */
    void postponeCheck() {
        lastResponseTime.set(Timestamp.currentTime().addTimeMs(LocalDelayTracker.MAX_TOLERATED_SILENCE.toMillis()));
    }
}
