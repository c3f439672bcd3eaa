package io.sentinelsync.replicator.index;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the index changes of many log entries, and writes them as one sorted batch on another thread. The few keys
 * of one entry are scattered over RocksDB's skip list, so inserting them entry by entry would miss the processor's
 * cache on most of the list's levels. A batch holds whole entries, so the database always has the state after some
 * entry. Thread-safe, with one thread that adds changes.
 */
final class WriteBehindBuffer {
    private static final Logger LOG = LoggerFactory.getLogger(WriteBehindBuffer.class);

    private final IntSupplier batchBytes;
    private final Executor executor;
    private final Consumer<List<IndexChange>> batchWriter;

    /** Orders the batches. It is taken before this object's monitor, which no thread holds during I/O. */
    private final Object drainLock = new Object();

    @GuardedBy("this")
    private ChangeBuffer active = new ChangeBuffer();

    /** Older than {@link #active}. Empty unless it is being written or its write has failed. */
    @GuardedBy("this")
    private ChangeBuffer draining = new ChangeBuffer();

    @GuardedBy("this")
    private boolean isDrainScheduled;

    /** Each of the two buffers holds at most twice {@code batchBytes} and one entry. {@code batchWriter} must be atomic. */
    WriteBehindBuffer(IntSupplier batchBytes, Executor executor, Consumer<List<IndexChange>> batchWriter) {
        this.batchBytes = batchBytes;
        this.executor = executor;
        this.batchWriter = batchWriter;
    }

    /** Adds the changes of one entry. Writes the earlier ones itself if the background write is slow or has failed. */
    void addChanges(Iterable<IndexChange> changes) {
        if (getActiveBytes() >= 2 * batchBytes.getAsInt()) {
            drainChanges();
        }
        synchronized (this) {
            changes.forEach(active::addChange);
            if (isDrainScheduled || active.getSize() < batchBytes.getAsInt()) {
                return;
            }
            isDrainScheduled = true;
        }
        executor.execute(this::drainInBackground);
    }

    /** Returns the last change of {@code key}, or null if the database has all its changes. */
    synchronized @Nullable IndexChange findChange(Bytes key) {
        IndexChange change = active.findChange(key);
        return change != null ? change : draining.findChange(key);
    }

    /** Returns once the database has every earlier change of the keys from {@code start} to {@code end}. */
    void drainRange(Bytes start, Bytes end) {
        synchronized (this) {
            if (!active.mightOverlap(start, end) && !draining.mightOverlap(start, end)) {
                return;
            }
        }
        drainChanges();
    }

    /** Returns once the database has every earlier change. */
    void drainChanges() {
        synchronized (drainLock) {
            writeDrainingBuffer();
            synchronized (this) {
                ChangeBuffer empty = draining;
                draining = active;
                active = empty;
                isDrainScheduled = false;
            }
            writeDrainingBuffer();
        }
    }

    /** Waits for a running write, and drops all other changes. */
    void discardChanges() {
        synchronized (drainLock) {
            synchronized (this) {
                active.clear();
                draining.clear();
            }
        }
    }

    private synchronized int getActiveBytes() {
        return active.getSize();
    }

    private void drainInBackground() {
        try {
            drainChanges();
        } catch (ServiceException e) {
            // The changes stay readable. The next flush or full buffer repeats the write, and reports its failure.
            LOG.debug("{}: A background write of the index failed. {}", e.getCode(), e.getMessage());
        }
    }

    @GuardedBy("drainLock")
    private void writeDrainingBuffer() {
        ChangeBuffer buffer;
        synchronized (this) {
            buffer = draining;
        }
        if (buffer.getSize() > 0) {
            batchWriter.accept(buffer.listLatestChanges());
            synchronized (this) {
                buffer.clear();
            }
        }
    }
}
