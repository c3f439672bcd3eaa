package io.sentinelsync.control.verify;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rocksdb.RocksBatch;
import io.sentinelsync.rocksdb.RocksCursor;
import io.sentinelsync.rocksdb.RocksFamily;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rocksdb.RocksStore;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/**
 * Holds records in a temporary database, so that memory does not grow with their number. A key is the row's identity followed
 * by the tag, so the records of a row are adjacent.
 */
final class DiskRowRecords implements RowRecords {
    private static final long SPACE_CHECK_INTERVAL_BYTES = 1 << 20;

    /** Covers the flushes and compactions that can follow a check of the free space. */
    private static final long MAX_PENDING_BYTES = 512 << 20;

    private static final long BATCH_BYTES = 128 << 10;

    private record PendingRecord(Bytes key, Bytes value) {}

    /** Lets {@link #visitRows} wait for the batches that other threads have taken. */
    private final ReadWriteLock visitLock = new ReentrantReadWriteLock();

    private final AtomicLong writtenBytes = new AtomicLong();
    private final LongSupplier availableBytes;
    private final Path directory;
    private final RocksStore database;

    @GuardedBy("this")
    private List<PendingRecord> pendingRecords = new ArrayList<>();

    @GuardedBy("this")
    private long pendingBytes;

    /** Deletes what a crashed verification left in {@code directory}. */
    DiskRowRecords(RocksResources resources, Path directory) {
        this(resources, directory, () -> readAvailableBytes(directory.toFile()));
    }

    /** {@code availableBytes} returns the free space above the disk reserve. */
    DiskRowRecords(RocksResources resources, Path directory, LongSupplier availableBytes) {
        this.availableBytes = availableBytes;
        this.directory = directory;
        RocksStore.deleteDirectory(directory);
        database = RocksStore.open(resources, directory, List.of());
    }

    @Override
    public void putRecord(Bytes identity, int tag, Bytes value) {
        byte[] key = new BinaryWriter().writeRaw(identity).writeByte(tag).toArray();
        checkDiskSpace(key.length + value.length());
        visitLock.readLock().lock();
        try {
            writeRecords(addPendingRecord(new PendingRecord(Bytes.wrap(key), value)));
        } finally {
            visitLock.readLock().unlock();
        }
    }

    @Override
    public void visitRows(BiConsumer<Bytes, Map<Integer, Bytes>> visitor) {
        visitLock.writeLock().lock();
        try {
            writeRecords(takePendingRecords());
        } finally {
            visitLock.writeLock().unlock();
        }
        try (RocksCursor cursor = database.openCursor(RocksFamily.DEFAULT, new byte[1], null)) {
            while (cursor.isValid()) {
                if (Thread.currentThread().isInterrupted()) {
                    throw new CancellationException("The node is stopping.");
                }
                Bytes identity = getIdentity(cursor.getKey());
                Map<Integer, Bytes> values = new HashMap<>();
                for (; cursor.isValid() && getIdentity(cursor.getKey()).equals(identity); cursor.next()) {
                    values.put((int) cursor.getKey()[identity.length()], Bytes.wrap(cursor.getValue()));
                }
                visitor.accept(identity, values);
            }
        }
    }

    @Override
    public void close() {
        database.close();
        RocksStore.deleteDirectory(directory);
    }

    /** Returns the records that the caller must write, which is none until a batch is full. */
    private synchronized List<PendingRecord> addPendingRecord(PendingRecord record) {
        pendingRecords.add(record);
        pendingBytes += record.key().length() + record.value().length();
        return pendingBytes < BATCH_BYTES ? List.of() : takePendingRecords();
    }

    private synchronized List<PendingRecord> takePendingRecords() {
        List<PendingRecord> taken = pendingRecords;
        pendingRecords = new ArrayList<>();
        pendingBytes = 0;
        return taken;
    }

    private void writeRecords(List<PendingRecord> records) {
        if (records.isEmpty()) {
            return;
        }
        try (RocksBatch batch = database.createBatch()) {
            records.forEach(record -> batch.put(
                    RocksFamily.DEFAULT, record.key().toArray(), record.value().toArray()));
            batch.commit();
        }
    }

    private static Bytes getIdentity(byte[] key) {
        return Bytes.wrap(key, 0, key.length - 1);
    }

    private static long readAvailableBytes(File directory) {
        long totalBytes = directory.getTotalSpace();
        // A file system that does not report its size returns 0.
        return totalBytes == 0
                ? Long.MAX_VALUE
                : directory.getUsableSpace() - DiskBudget.computeReserveBytes(totalBytes);
    }

    private void checkDiskSpace(int recordBytes) {
        long totalBytes = writtenBytes.addAndGet(recordBytes);
        if (totalBytes % SPACE_CHECK_INTERVAL_BYTES < recordBytes
                && availableBytes.getAsLong() < Math.min(totalBytes, MAX_PENDING_BYTES)) {
            throw new ServiceException(
                    VerificationError.VERIFICATION_NOT_POSSIBLE,
                    "The temporary files in directory=%s could reach the disk reserve after writtenBytes=%d. Remedy: use a node with more free space, or compare only the replicas."
                            .formatted(directory, totalBytes));
        }
    }
}
