package io.sentinelsync.source.mongo;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.mongodb.ServerAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures how far each member of a replica set is behind the head, the furthest position that any member reports. A
 * member's position is the last majority-committed write that it has applied, which is where its change streams end.
 * Thread-safe.
 */
final class MemberLag {
    /** A member that is this far behind is lagging. */
    static final Duration MAX_LAG = Duration.ofSeconds(1);

    /** After a pause of this process, old heartbeats arrive together. Only time that heartbeats covered counts as lag. */
    private static final long MAX_STEP_NANOS = 2 * ServerHealth.HEARTBEAT_INTERVAL.toNanos();

    /**
     * @param target an earlier head that the member has to reach
     * @param waitNanos how long it has been behind {@code target}
     * @param previousWaitNanos how long it was behind the target before that one
     */
    private record Progress(long position, long atNanos, long target, long waitNanos, long previousWaitNanos) {}

    @GuardedBy("this")
    private final Map<ServerAddress, Progress> members = new HashMap<>();

    synchronized void recordPosition(ServerAddress member, long position, long nowNanos) {
        Progress last = members.remove(member);
        // After a restore from backup, the last position of a member that is down is above the real head.
        long head = members.values().stream()
                .filter(other -> nowNanos - other.atNanos() < MAX_LAG.toNanos())
                .mapToLong(Progress::position)
                .reduce(position, Math::max);
        if (last == null || position == head) {
            members.put(member, new Progress(position, nowNanos, head, 0, 0));
            return;
        }
        long waitNanos = last.waitNanos() + Math.min(nowNanos - last.atNanos(), MAX_STEP_NANOS);
        members.put(
                member,
                position >= last.target()
                        ? new Progress(position, nowNanos, head, 0, last.waitNanos())
                        : new Progress(
                                position,
                                nowNanos,
                                Math.min(last.target(), head),
                                waitNanos,
                                last.previousWaitNanos()));
    }

    /** Returns zero for a server that reports no position. */
    synchronized Duration getLag(ServerAddress member) {
        Progress progress = members.get(member);
        return Duration.ofNanos(progress == null ? 0 : Math.max(progress.waitNanos(), progress.previousWaitNanos()));
    }

    boolean isLagging(ServerAddress member) {
        return getLag(member).compareTo(MAX_LAG) >= 0;
    }
}
