package io.sentinelsync.gateway.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The connections of one event loop that have lines to write. Any number of them cost one hand-off to the loop.
 * Confirmations go first, and the loop returns to its I/O between batches of the others. Thread-safe.
 */
final class WriteScheduler {
    private static final int MAX_WRITES_PER_TASK = 48;

    private final EventLoop loop;
    private final Queue<StreamConnection> confirmationQueue = new ConcurrentLinkedQueue<>();
    private final Queue<StreamConnection> otherQueue = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isScheduled = new AtomicBoolean();

    WriteScheduler(EventLoop loop) {
        this.loop = loop;
    }

    void scheduleWrite(StreamConnection connection, boolean isConfirmation) {
        (isConfirmation ? confirmationQueue : otherQueue).add(connection);
        if (isScheduled.compareAndSet(false, true)) {
            loop.execute(this::writeBatch);
        }
    }

    private void writeBatch() {
        for (int count = 0; count < MAX_WRITES_PER_TASK; count++) {
            StreamConnection connection = confirmationQueue.isEmpty() ? otherQueue.poll() : confirmationQueue.poll();
            if (connection == null) {
                break;
            }
            connection.writeQueuedLines();
        }
        isScheduled.set(false);
        if ((!confirmationQueue.isEmpty() || !otherQueue.isEmpty()) && isScheduled.compareAndSet(false, true)) {
            // Unlike execute, schedule runs the task only after the loop's next poll for I/O.
            loop.schedule(this::writeBatch, 0, NANOSECONDS);
        }
    }
}
