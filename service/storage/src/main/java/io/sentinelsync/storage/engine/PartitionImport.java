package io.sentinelsync.storage.engine;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rocksdb.RocksFamily;
import io.sentinelsync.rocksdb.RocksFileWriter;
import io.sentinelsync.rocksdb.RocksStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the chunks of one {@link PartitionExport} into a store, after {@link BucketStore#beginImport}. Not
 * thread-safe; imports of different partitions may run concurrently.
 *
 * <p>An export starts each partition with its unpacked payloads in key order, which are most of a large store. The
 * import writes those payloads directly into SST files, without holding the store's write lock.
 */
public final class PartitionImport implements AutoCloseable {
    /** A file holds from a 16th of an extent to 32 extents of uncompressed payloads. */
    private static final int MIN_FILE_DIVISOR = 16;

    private static final int MAX_FILE_FACTOR = 32;

    private record StoredRecord(RocksFamily family, Bytes key, Bytes value) {}

    private final BucketStore store;
    private final RocksStore database;
    private final long extentBytes;
    private @Nullable RocksFileWriter file;
    private boolean isImportDurable;

    /** The last partition whose index records have begun. Its remaining payloads are not in key order. */
    private int indexedPartition = -1;

    private long sortedBytes;
    private long fileBytes;

    public PartitionImport(BucketStore store) {
        this.store = store;
        database = store.getDatabase();
        extentBytes = store.getLimits().extentBytes();
    }

    /** Each result of {@link PartitionExport#readChunk} must be imported exactly once and in order, the empty one too. */
    public void importChunk(Bytes chunk) {
        if (chunk.length() == 0) {
            commitFile();
            return;
        }
        var reader = new BinaryReader(chunk);
        reader.readVersion("partition copy", PartitionExport.SHARED_ROWS_VERSION);
        List<StoredRecord> batched = new ArrayList<>();
        while (reader.hasRemaining()) {
            var record = new StoredRecord(
                    Families.PARTITIONED.get(reader.readByte()), reader.readBytes(), reader.readBytes());
            if (!writeToFile(record)) {
                batched.add(record);
            }
        }
        if (!batched.isEmpty()) {
            store.writeLocked(batch -> {
                batched.forEach(record -> batch.put(
                        record.family(), record.key().toArray(), record.value().toArray()));
                batch.commit();
            });
        }
    }

    /** Discards an unfinished file. */
    @Override
    public void close() {
        if (file != null) {
            file.close();
            file = null;
        }
    }

    /** Returns false if {@code record} must be written in a batch instead. */
    private boolean writeToFile(StoredRecord record) {
        int partition = BucketKeys.readPartition(record.key().toArray());
        if (!record.family().equals(Families.PAYLOADS)) {
            commitFile();
            indexedPartition = partition;
            sortedBytes = 0;
            return false;
        }
        if (partition == indexedPartition || partition >= Buckets.PARTITION_COUNT) {
            return false;
        }
        sortedBytes += record.value().length();
        if (sortedBytes < extentBytes / MIN_FILE_DIVISOR) {
            return false;
        }
        if (file == null) {
            file = database.createFileWriter(Families.PAYLOADS);
            fileBytes = 0;
        }
        file.put(record.key().toArray(), record.value().toArray());
        fileBytes += record.value().length();
        if (fileBytes >= MAX_FILE_FACTOR * extentBytes) {
            commitFile();
        }
        return true;
    }

    private void commitFile() {
        if (file == null) {
            return;
        }
        if (!isImportDurable) {
            // After a crash the store deletes the file's records only if it finds their partition marked as importing.
            database.flush();
            isImportDurable = true;
        }
        file.commit();
        close();
    }
}
