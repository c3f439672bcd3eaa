package io.sentinelsync.rpc;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.PeriodicTasks;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Detects a data loop that runs no tasks while the liveness loop does, which heartbeats cannot show. It counts the liveness
 * loop's checks instead of time, so that a pause of the whole process is no stall. Thread-safe.
 */
final class LoopStallDetector {
    /** 1.5 to 2 s: far above the delays of a busy loop, and below the time after which peers close its connections. */
    private static final int MAX_MISSED_CHECK_COUNT = FailureTimeouts.scaleCount(4);

    private final List<AtomicInteger> missedCheckCounts = new ArrayList<>();

    LoopStallDetector(EventLoopGroup dataLoops, EventLoop livenessLoop) {
        for (EventExecutor loop : dataLoops) {
            var count = new AtomicInteger();
            missedCheckCounts.add(count);
            // The interval of the keepalives adds no wake-up to a loop that has a connection.
            PeriodicTasks.scheduleAligned(loop, () -> count.set(0), KeepaliveHandler.CHECK_INTERVAL);
            PeriodicTasks.scheduleAligned(livenessLoop, count::incrementAndGet, KeepaliveHandler.CHECK_INTERVAL);
        }
    }

    boolean isStalled() {
        for (AtomicInteger count : missedCheckCounts) {
            if (count.get() >= MAX_MISSED_CHECK_COUNT) {
                return true;
            }
        }
        return false;
    }
}
