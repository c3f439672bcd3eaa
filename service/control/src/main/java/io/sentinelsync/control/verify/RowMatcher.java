package io.sentinelsync.control.verify;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rocksdb.RocksBatch;
import io.sentinelsync.rocksdb.RocksCursor;
import io.sentinelsync.rocksdb.RocksFamily;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rocksdb.RocksStore;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.stream.RowKey;
import java.io.File;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Matches the rows that the source yields with the stored rows, in a temporary database, so that memory does not grow
 * with their number. Thread-safe.
 */
final class RowMatcher implements AutoCloseable {
    /** A key is the row's identity followed by one of these, so the records of a row are adjacent. */
    private static final int CHANGED_TAG = 0;

    private static final int EXPECTED_TAG = 1;
    private static final int STORED_TAG = 2;

    private static final long SPACE_CHECK_INTERVAL_BYTES = 1 << 20;

    /** Covers the flushes and compactions that can follow a check of the free space. */
    private static final long MAX_PENDING_BYTES = 512 << 20;

    private final AtomicLong writtenBytes = new AtomicLong();
    private final LongSupplier availableBytes;
    private final Path directory;
    private final RocksStore database;

    /** Deletes what a crashed verification left in {@code directory}. */
    RowMatcher(RocksResources resources, Path directory) {
        this(resources, directory, () -> readAvailableBytes(directory.toFile()));
    }

    /** {@code availableBytes} returns the free space above the disk reserve. */
    RowMatcher(RocksResources resources, Path directory, LongSupplier availableBytes) {
        this.availableBytes = availableBytes;
        this.directory = directory;
        RocksStore.deleteDirectory(directory);
        database = RocksStore.open(resources, directory, List.of());
    }

    /** Excludes a row from the comparison. */
    void addChangedRow(String bucket, Bytes rowKey) {
        putRecord(bucket, rowKey, CHANGED_TAG, new BinaryWriter(0));
    }

    void addExpectedRow(String bucket, Bytes rowKey, long dataHash, String collection, DocumentKey documentKey) {
        putRecord(
                bucket,
                rowKey,
                EXPECTED_TAG,
                new BinaryWriter().writeLong(dataHash).writeString(collection).writeBytes(documentKey.bytes()));
    }

    void addStoredRow(String bucket, Bytes rowKey, long dataHash) {
        putRecord(bucket, rowKey, STORED_TAG, new BinaryWriter(Long.BYTES).writeLong(dataHash));
    }

    /** Describes each unchanged row that differs, and returns the number of changed rows. */
    long compareRows(Consumer<String> onDifference) {
        long changedRowCount = 0;
        try (RocksCursor cursor = database.openCursor(RocksFamily.DEFAULT, new byte[1], null)) {
            while (cursor.isValid()) {
                if (Thread.currentThread().isInterrupted()) {
                    throw new CancellationException("The node is stopping.");
                }
                Bytes identity = getIdentity(cursor.getKey());
                Map<Integer, BinaryReader> records = new HashMap<>();
                for (; cursor.isValid() && getIdentity(cursor.getKey()).equals(identity); cursor.next()) {
                    records.put(
                            (int) cursor.getKey()[identity.length()], new BinaryReader(Bytes.wrap(cursor.getValue())));
                }
                if (records.containsKey(CHANGED_TAG)) {
                    changedRowCount++;
                } else {
                    describeDifference(identity, records.get(EXPECTED_TAG), records.get(STORED_TAG))
                            .ifPresent(onDifference);
                }
            }
        }
        return changedRowCount;
    }

    @Override
    public void close() {
        database.close();
        RocksStore.deleteDirectory(directory);
    }

    private static Optional<String> describeDifference(
            Bytes identity, @Nullable BinaryReader expected, @Nullable BinaryReader stored) {
        if (expected == null) {
            return Optional.of(describeRow(identity) + " is stored, but no source document yields it");
        }
        long expectedHash = expected.readLong();
        if (stored != null && stored.readLong() == expectedHash) {
            return Optional.empty();
        }
        return Optional.of("collection=%s document=%s: %s %s"
                .formatted(
                        expected.readString(),
                        DocumentKey.readFrom(expected),
                        describeRow(identity),
                        stored == null ? "is not stored" : "is stored with other data"));
    }

    private static String describeRow(Bytes identity) {
        var reader = new BinaryReader(identity);
        RowKey key = RowKey.decode(reader.readBytes());
        return "table=%s id=%s in bucket=%s".formatted(key.table(), key.id(), reader.readString());
    }

    private static Bytes getIdentity(byte[] key) {
        return Bytes.wrap(key, 0, key.length - 1);
    }

    private void putRecord(String bucket, Bytes rowKey, int tag, BinaryWriter value) {
        byte[] keyBytes = new BinaryWriter()
                .writeBytes(rowKey)
                .writeString(bucket)
                .writeByte(tag)
                .toArray();
        byte[] valueBytes = value.toArray();
        checkDiskSpace(keyBytes.length + valueBytes.length);
        try (RocksBatch batch = database.createBatch()) {
            batch.put(RocksFamily.DEFAULT, keyBytes, valueBytes);
            batch.commit();
        }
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
