package io.sentinelsync.rocksdb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.sentinelsync.core.Directories;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A RocksDB database without a write-ahead log, for state that a replicated log can replay. Column families flush
 * atomically, so after a crash the store holds a prefix of its committed batches: write the log position in each batch.
 *
 * <p>Thread-safe and blocking. Failures are {@code ServiceException}s with a {@link RocksError} code, also for a call
 * after {@link #close}.
 */
public final class RocksStore implements RocksReader, AutoCloseable {
    /** Holds the files of each {@link RocksFileWriter} until they are committed. */
    private static final String STAGING_DIRECTORY = "staging";

    private final Path directory;
    private final RocksResources resources;
    private final DBOptions databaseOptions;
    private final Map<String, ColumnFamilyOptions> familyOptions = new LinkedHashMap<>();
    private final RocksDB database;
    private final Map<String, ColumnFamilyHandle> handles = new LinkedHashMap<>();
    private final List<AbstractNativeReference> ownedOptions = new ArrayList<>();
    private final ReadOptions readOptions = new ReadOptions();
    private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
    private final CompactRangeOptions compactOptions = new CompactRangeOptions().setExclusiveManualCompaction(false);

    /** Read-locked by every user of a native handle, because a use after close would crash the process. */
    private final StampedLock usageLock = new StampedLock();

    private final AtomicBoolean closed = new AtomicBoolean();

    /** Opens or creates the database in {@code directory}, with {@code families} and {@link RocksFamily#DEFAULT}. */
    public static RocksStore open(RocksResources resources, Path directory, List<RocksFamily> families) {
        createDirectory(directory);
        deleteDirectory(directory.resolve(STAGING_DIRECTORY));
        return new RocksStore(resources, directory, families);
    }

    private RocksStore(RocksResources resources, Path directory, List<RocksFamily> families) {
        this.directory = directory;
        this.resources = resources;
        Map<String, RocksFamily> familiesByName = new LinkedHashMap<>();
        familiesByName.put(RocksFamily.DEFAULT.name(), RocksFamily.DEFAULT);
        families.forEach(family -> familiesByName.put(family.name(), family));
        databaseOptions = resources.createDatabaseOptions();
        ownedOptions.addAll(List.of(databaseOptions, readOptions, writeOptions, compactOptions));
        List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
        for (RocksFamily family : familiesByName.values()) {
            ColumnFamilyOptions options = resources.createFamilyOptions(family);
            ownedOptions.add(options);
            familyOptions.put(family.name(), options);
            descriptors.add(new ColumnFamilyDescriptor(family.name().getBytes(UTF_8), options));
        }
        List<ColumnFamilyHandle> openedHandles = new ArrayList<>();
        try {
            database = RocksDB.open(databaseOptions, directory.toString(), descriptors, openedHandles);
        } catch (RocksDBException e) {
            ownedOptions.forEach(AbstractNativeReference::close);
            throw translateFailure(e);
        }
        Iterator<ColumnFamilyHandle> handleIterator = openedHandles.iterator();
        familiesByName.keySet().forEach(name -> handles.put(name, handleIterator.next()));
    }

    /** Deletes a closed database or a checkpoint, if {@code directory} exists. */
    public static void deleteDirectory(Path directory) {
        try {
            Directories.deleteIfExists(directory);
        } catch (IOException e) {
            throw new ServiceException(
                    RocksError.DATABASE_FAILED, "Cannot delete directory=%s: %s".formatted(directory, e), e);
        }
    }

    @Override
    public byte @Nullable [] get(RocksFamily family, byte[] key) {
        return readValue(readOptions, family, key);
    }

    @Override
    public List<byte @Nullable []> getAll(RocksFamily family, List<byte[]> keys) {
        return readValues(readOptions, family, keys);
    }

    @Override
    public RocksCursor openCursor(RocksFamily family, byte[] startKey, byte @Nullable [] endKey) {
        return createCursor(null, family, startKey, endKey);
    }

    public RocksView openView() {
        return new RocksView(this);
    }

    public RocksBatch createBatch() {
        return new RocksBatch(this);
    }

    public RocksFileWriter createFileWriter(RocksFamily family) {
        return runQuery(() -> {
            Path stagingDirectory = directory.resolve(STAGING_DIRECTORY);
            createDirectory(stagingDirectory);
            return new RocksFileWriter(
                    this,
                    family,
                    stagingDirectory.resolve(UUID.randomUUID() + ".sst"),
                    new Options(databaseOptions, requireNonNull(familyOptions.get(family.name()))),
                    new EnvOptions(databaseOptions));
        });
    }

    /** Returns once every batch committed before the call is durable. Writes continue meanwhile. */
    public void flush() {
        runAction(() -> {
            try (var options = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
                database.flush(options, List.copyOf(handles.values()));
            }
        });
    }

    /** Flushes and hard-links a copy that {@link #open} accepts into {@code targetDirectory}, which must not exist. */
    public void createCheckpoint(Path targetDirectory) {
        runAction(() -> {
            try (Checkpoint checkpoint = Checkpoint.create(database)) {
                checkpoint.createCheckpoint(targetDirectory.toString());
            }
        });
    }

    /** Rewrites the files of {@code family}, which frees the disk space of deleted keys. {@link #close} cancels it. */
    public void compactFamily(RocksFamily family) {
        compactRange(family, null, null);
    }

    /** Like {@link #compactFamily}, for the files that overlap a key range; a null bound is open. It does nothing if the disk lacks room for a copy of the family. */
    public void compactRange(RocksFamily family, byte @Nullable [] startKey, byte @Nullable [] endKey) {
        runAction(() -> {
            // RocksDB fails a manual compaction for lack of space, and then skips the next one without an error.
            if (database.getLongProperty(getHandle(family), "rocksdb.live-sst-files-size")
                    <= resources.getSpareBytes()) {
                database.compactRange(getHandle(family), startKey, endKey, compactOptions);
            }
        });
    }

    /** Reads every file except blob files, and fails with DATABASE_CORRUPTED on a checksum mismatch. */
    public void verifyChecksums() {
        runAction(database::verifyChecksum);
    }

    /** Returns the size of the current files of all column families. */
    public long getDiskBytes() {
        return handles.values().stream().mapToLong(this::readDiskBytes).sum();
    }

    public long getDiskBytes(RocksFamily family) {
        return readDiskBytes(getHandle(family));
    }

    /** Returns the approximate size of the keys from {@code startKey} to {@code endKey}, without reading their blocks. */
    public long estimateRangeBytes(RocksFamily family, byte[] startKey, byte[] endKey) {
        return runQuery(() -> {
            try (var start = new Slice(startKey);
                    var end = new Slice(endKey)) {
                return database.getApproximateSizes(
                                getHandle(family),
                                List.of(new Range(start, end)),
                                SizeApproximationFlag.INCLUDE_FILES,
                                SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
            }
        });
    }

    public long estimateKeyCount(RocksFamily family) {
        return runQuery(() -> database.getLongProperty(getHandle(family), "rocksdb.estimate-num-keys"));
    }

    /** Waits for open cursors, views and batches. Does not flush: unflushed batches are lost, as in a crash. */
    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            compactOptions.setCanceled(true);
            usageLock.asWriteLock().lock();
            handles.values().forEach(ColumnFamilyHandle::close);
            database.close();
            ownedOptions.forEach(AbstractNativeReference::close);
        }
    }

    byte @Nullable [] readValue(ReadOptions options, RocksFamily family, byte[] key) {
        return runQuery(() -> Optional.ofNullable(database.get(getHandle(family), options, key)))
                .orElse(null);
    }

    List<byte @Nullable []> readValues(ReadOptions options, RocksFamily family, List<byte[]> keys) {
        if (keys.isEmpty()) {
            return List.of();
        }
        List<byte @Nullable []> values = new ArrayList<>(runQuery(
                () -> database.multiGetAsList(options, Collections.nCopies(keys.size(), getHandle(family)), keys)));
        // multiGetAsList returns null for a failed read as well as for an absent key; get throws for the former.
        for (int index = 0; index < values.size(); index++) {
            if (values.get(index) == null) {
                values.set(index, readValue(options, family, keys.get(index)));
            }
        }
        return values;
    }

    RocksCursor createCursor(
            @Nullable Snapshot snapshot, RocksFamily family, byte[] startKey, byte @Nullable [] endKey) {
        var cursor = new RocksCursor(this, snapshot, getHandle(family), endKey);
        cursor.seek(startKey);
        return cursor;
    }

    void writeBatch(WriteBatch batch) {
        runAction(() -> database.write(writeOptions, batch));
    }

    void ingestFile(RocksFamily family, Path path) {
        runAction(() -> {
            try (var options = new IngestExternalFileOptions().setMoveFiles(true)) {
                database.ingestExternalFile(getHandle(family), List.of(path.toString()), options);
            }
        });
    }

    ColumnFamilyHandle getHandle(RocksFamily family) {
        return requireNonNull(handles.get(family.name()), family.name());
    }

    RocksDB acquireDatabase() {
        if (closed.get() || usageLock.tryReadLock() == 0) {
            throw new ServiceException(
                    RocksError.DATABASE_CLOSED, "The database in directory=%s is closed.".formatted(directory));
        }
        return database;
    }

    void releaseDatabase() {
        usageLock.asReadLock().unlock();
    }

    ServiceException translateFailure(RocksDBException failure) {
        Status status = failure.getStatus();
        // The Java binding has no subcode for a missing file, so only the text of ENOENT identifies one.
        boolean corrupted = status != null
                && (status.getCode() == Status.Code.Corruption
                        || (status.getCode() == Status.Code.IOError
                                && String.valueOf(status.getState()).contains("No such file or directory")));
        String message = "The database in directory=%s failed: %s".formatted(directory, failure.getMessage());
        if (closed.get() || corrupted) {
            return new ServiceException(
                    closed.get() ? RocksError.DATABASE_CLOSED : RocksError.DATABASE_CORRUPTED, message, failure);
        }
        // The binding has no code for a compaction that was refused for lack of space either.
        boolean isDiskFull = status != null
                && (status.getSubCode() == Status.SubCode.NoSpace || status.getCode() == Status.Code.Undefined);
        return new ServiceException(
                isDiskFull ? RocksError.DATABASE_DISK_FULL : RocksError.DATABASE_FAILED,
                message + ". Remedy: check the disk and its free space, then restart the node.",
                failure);
    }

    private static void createDirectory(Path directory) {
        try {
            Files.createDirectories(directory);
        } catch (IOException e) {
            throw new ServiceException(
                    RocksError.DATABASE_FAILED, "Cannot create directory=%s: %s".formatted(directory, e), e);
        }
    }

    private long readDiskBytes(ColumnFamilyHandle handle) {
        return runQuery(() -> database.getLongProperty(handle, "rocksdb.live-sst-files-size")
                + database.getLongProperty(handle, "rocksdb.live-blob-file-size"));
    }

    private void runAction(Action action) {
        runQuery(() -> {
            action.run();
            return true;
        });
    }

    private <T> T runQuery(Query<T> query) {
        acquireDatabase();
        try {
            return query.run();
        } catch (RocksDBException e) {
            throw translateFailure(e);
        } finally {
            releaseDatabase();
        }
    }

    private interface Action {
        void run() throws RocksDBException;
    }

    private interface Query<T> {
        T run() throws RocksDBException;
    }
}
