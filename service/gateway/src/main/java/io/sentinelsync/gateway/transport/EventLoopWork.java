package io.sentinelsync.gateway.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.gateway.sync.SlicedWork;

/** Sliced work on the event loop of a socket. */
abstract class EventLoopWork extends SlicedWork {
    EventLoopWork(EventLoop loop) {
        // Unlike execute, schedule runs the task only after the loop's next poll for I/O.
        super(loop, task -> PeriodicTasks.scheduleOnce(loop, task, 0, NANOSECONDS), System::nanoTime);
    }
}
