package io.sentinelsync.raft;

import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.ServiceException;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.jspecify.annotations.Nullable;

/** What the leader learns about one follower from its replies. Thread-safe. */
final class FollowerHealth {
    private static final long SLOW_REPLY_NANOS =
            FailureTimeouts.scaleMillis(100).toNanos();
    private static final long STABILITY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private volatile boolean canLead;
    private volatile boolean declinesLeadership;
    private volatile boolean syncFast;
    private volatile boolean diskFull;
    private volatile boolean reachesLeader = true;
    private volatile long lastUnhealthyNanos = System.nanoTime();

    /** Records the outcome of {@code request}, which was sent at {@code sentNanos}: a {@code reply} or a {@code failure}. */
    void recordOutcome(
            RaftProtocol.AppendRequest request,
            long sentNanos,
            RaftProtocol.@Nullable AppendReply reply,
            @Nullable Throwable failure) {
        long nowNanos = System.nanoTime();
        boolean isFast = nowNanos - sentNanos < SLOW_REPLY_NANOS;
        canLead = reply != null && reply.canLead();
        declinesLeadership = reply != null && !reply.canLead();
        if (reply != null && reply.body().getResult() != AppendResult.NOT_LEADER) {
            reachesLeader = reply.reachesLeader();
        }
        if (!canLead || !isFast || !reachesLeader) {
            lastUnhealthyNanos = nowNanos;
        }
        if (request.durable()) {
            syncFast = isFast;
            diskFull = failure != null && ServiceException.hasCode(failure, RaftError.LOG_DISK_FULL);
        }
    }

    boolean canLead() {
        return canLead;
    }

    /** Differs from the negation of {@link #canLead} before the first reply and after a failed request. */
    boolean declinesLeadership() {
        return declinesLeadership;
    }

    boolean isDiskFull() {
        return diskFull;
    }

    /** Returns whether the follower has reached this node, with no restart, failure or slow reply, for several seconds. */
    boolean isStable() {
        return System.nanoTime() - lastUnhealthyNanos > STABILITY_NANOS;
    }

    /** Returns whether calls from the follower's node reach this node, as calls from gateways must. */
    boolean reachesLeader() {
        return reachesLeader;
    }

    /** Returns whether the follower acknowledged its latest entries quickly. */
    boolean isSyncFast() {
        return syncFast;
    }
}
