package io.sentinelsync.gateway.transport;

import io.netty.channel.EventLoop;
import io.sentinelsync.core.BinaryWriter;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The connections of one event loop that have lines to write. Confirmations are written first. A connection whose lines
 * must be encoded by a worker waits here, because a confirmation could not overtake it in the workers' queue.
 */
final class WriteScheduler extends EventLoopWork {
    private static final int MAX_CONCURRENT_ENCODINGS = 4;

    /** One user with many devices can keep the queue of confirmations from ever becoming empty. */
    private static final int MAX_CONSECUTIVE_CONFIRMATIONS = 4;

    private final Queue<StreamConnection> confirmationQueue = new ConcurrentLinkedQueue<>();
    private final Queue<StreamConnection> otherQueue = new ConcurrentLinkedQueue<>();
    private final Set<StreamConnection> encodingQueue = new LinkedHashSet<>();
    private final BinaryWriter buffer = new BinaryWriter();
    private int encodingCount;
    private int consecutiveConfirmationCount;

    WriteScheduler(EventLoop loop) {
        super(loop);
    }

    /** Thread-safe, unlike the other methods. */
    void scheduleWrite(StreamConnection connection, boolean isConfirmation) {
        (isConfirmation ? confirmationQueue : otherQueue).add(connection);
        scheduleSlice();
    }

    /** Returns an empty buffer for encoding on the event loop. The next call overwrites its content. */
    BinaryWriter takeBuffer() {
        buffer.clear();
        return buffer;
    }

    /** Returns whether {@code connection} may use a worker now. Otherwise it is scheduled again when it may. */
    boolean startEncoding(StreamConnection connection, boolean isConfirmation) {
        if (encodingCount >= MAX_CONCURRENT_ENCODINGS && !isConfirmation) {
            encodingQueue.add(connection);
            return false;
        }
        encodingCount++;
        return true;
    }

    void finishEncoding() {
        encodingCount--;
        if (hasWork()) {
            scheduleSlice();
        }
    }

    @Override
    protected boolean hasWork() {
        return !confirmationQueue.isEmpty() || !otherQueue.isEmpty() || canResumeEncoding();
    }

    @Override
    protected void runStep() {
        takeConnection().writeQueuedLines();
    }

    private boolean canResumeEncoding() {
        return encodingCount < MAX_CONCURRENT_ENCODINGS && !encodingQueue.isEmpty();
    }

    private StreamConnection takeConnection() {
        boolean hasOtherWork = !otherQueue.isEmpty() || canResumeEncoding();
        if (!confirmationQueue.isEmpty()
                && (!hasOtherWork || consecutiveConfirmationCount++ < MAX_CONSECUTIVE_CONFIRMATIONS)) {
            return confirmationQueue.remove();
        }
        consecutiveConfirmationCount = 0;
        if (!canResumeEncoding()) {
            return otherQueue.remove();
        }
        StreamConnection connection = encodingQueue.iterator().next();
        encodingQueue.remove(connection);
        return connection;
    }
}
