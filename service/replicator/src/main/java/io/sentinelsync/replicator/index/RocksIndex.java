package io.sentinelsync.replicator.index;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.DurableFiles;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.rocksdb.RocksBatch;
import io.sentinelsync.rocksdb.RocksCursor;
import io.sentinelsync.rocksdb.RocksError;
import io.sentinelsync.rocksdb.RocksFamily;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rocksdb.RocksStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member's document index in RocksDB. Reads are thread-safe, and can fail while the database is being replaced. */
public final class RocksIndex implements IndexReader, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RocksIndex.class);
    private static final String CORRUPTION_MARKER = "CORRUPTED";

    private static final RocksFamily FAMILY =
            new RocksFamily(RocksFamily.DEFAULT.name(), RocksFamily.DEFAULT.blockBytes(), RocksIndex::configureFamily);

    private final RocksResources resources;
    private final Path directory;
    private final Path databaseDirectory;
    private final Executor backgroundExecutor;
    private final IndexBudget budget;
    private final WriteBehindBuffer buffer;

    private volatile RocksStore store;
    private volatile KeyFilter keyFilter;
    private volatile boolean isCorrupted;

    /** Set before the first change is dropped. The database then has a prefix of the entries, and refuses reads. */
    private volatile @Nullable ServiceException writeFailure;

    /** Every member fills it, so that a new leader starts with the documents that its predecessor has written. */
    private volatile LocationCache locations = createLocationCache();

    /** Opens the index in {@code directory}. A corrupted one is emptied, and the log or a peer then rebuilds it. */
    public RocksIndex(RocksResources resources, Path directory, Executor backgroundExecutor, IndexBudget budget)
            throws IOException {
        this.budget = budget;
        this.backgroundExecutor = backgroundExecutor;
        buffer = new WriteBehindBuffer(budget::getBatchBytes, backgroundExecutor, this::writeBatch);
        this.resources = resources;
        this.directory = directory;
        databaseDirectory = getDatabaseDirectory(directory);
        store = openIntactStore();
        keyFilter = new KeyFilter(store, FAMILY, buffer, backgroundExecutor, budget);
    }

    /** Returns where an index in {@code directory} expects the files of {@link #createCheckpoint}. */
    public static Path getDatabaseDirectory(Path directory) {
        return directory.resolve("index");
    }

    @Override
    public @Nullable Bytes readValue(Bytes key) {
        checkComplete();
        if (!keyFilter.mightContain(key)) {
            return null;
        }
        IndexChange buffered = buffer.findChange(key);
        if (buffered != null) {
            return buffered.value();
        }
        try {
            byte[] value = store.get(FAMILY, key.toArray());
            if (value == null) {
                keyFilter.recordMiss(key);
                return null;
            }
            return Bytes.wrap(value);
        } catch (ServiceException e) {
            throw recordCorruption(e);
        }
    }

    @Override
    public boolean isKnownUpdateInPlace(Bytes key, @Nullable Bytes record) {
        return writeFailure == null && locations.isUpdateInPlace(key, record);
    }

    @Override
    public NavigableMap<Bytes, Bytes> readRange(Bytes start, Bytes end, int maxCount) {
        NavigableMap<Bytes, Bytes> entries = new TreeMap<>();
        visitRange(start, end, (key, value) -> {
            entries.put(key, value);
            return entries.size() < maxCount;
        });
        return entries;
    }

    @Override
    public void visitRange(Bytes start, Bytes end, BiPredicate<Bytes, Bytes> visitor) {
        checkComplete();
        buffer.drainRange(start, end);
        try (RocksCursor cursor = store.openCursor(FAMILY, start.toArray(), end.toArray())) {
            while (cursor.isValid() && visitor.test(Bytes.wrap(cursor.getKey()), Bytes.wrap(cursor.getValue()))) {
                cursor.next();
            }
        } catch (ServiceException e) {
            throw recordCorruption(e);
        }
    }

    /**
     * Applies {@code changes} atomically and in order. They are durable after the next {@link #flush}. If the disk is full or
     * a file is damaged, it drops them and all later ones instead; see {@link #needsReopen}.
     */
    public void writeChanges(Iterable<IndexChange> changes) {
        if (writeFailure != null) {
            return;
        }
        try {
            keyFilter.addChanges(changes);
        } catch (ServiceException e) {
            recordWriteFailure(e);
            return;
        }
        locations.setMaxBytes(budget.getLocationCacheBytes());
        changes.forEach(locations::applyChange);
    }

    /** Builds the key filters that a leader would need if {@code missCount} absent keys accompanied each of {@code changes}. */
    public void anticipateMisses(List<IndexChange> changes, int missCount) {
        keyFilter.anticipateMisses(changes, missCount);
    }

    /** Returns whether the earlier changes are durable. If they are not, the index {@link #needsReopen}. */
    public boolean flush() {
        if (writeFailure != null) {
            return false;
        }
        try {
            buffer.drainChanges();
            store.flush();
            return true;
        } catch (ServiceException e) {
            recordWriteFailure(recordCorruption(e));
            return false;
        }
    }

    /** Flushes, reads every file, and throws unless {@link #createCheckpoint} would yield an intact copy. */
    public void verifyChecksums() {
        flush();
        checkComplete();
        try {
            store.verifyChecksums();
        } catch (ServiceException e) {
            throw recordCorruption(e);
        }
    }

    public void createCheckpoint(Path targetDirectory) {
        checkComplete();
        buffer.drainChanges();
        store.createCheckpoint(targetDirectory);
    }

    /** Moves the checkpoint in {@code sourceDirectory} into use, or empties the index if it is null. */
    public void replaceDatabase(@Nullable Path sourceDirectory) throws IOException {
        locations = createLocationCache();
        buffer.discardChanges();
        store.close();
        deleteDatabase();
        if (sourceDirectory != null) {
            DurableFiles.movePath(sourceDirectory, databaseDirectory);
        }
        RocksStore opened = openStore();
        keyFilter.close();
        keyFilter = new KeyFilter(opened, FAMILY, buffer, backgroundExecutor, budget);
        store = opened;
        isCorrupted = false;
        writeFailure = null;
    }

    public long estimateRangeBytes(Bytes start, Bytes end) {
        buffer.drainRange(start, end);
        return store.estimateRangeBytes(FAMILY, start.toArray(), end.toArray());
    }

    public long getDiskBytes() {
        return store.getDiskBytes();
    }

    /** Returns whether a checksum has failed. The index is emptied when it is next opened. */
    public boolean isCorrupted() {
        return isCorrupted;
    }

    /** Returns whether a write has failed, so that the log must be replayed from the last flush into a reopened index. */
    public boolean needsReopen() {
        return writeFailure != null;
    }

    @Override
    public void close() {
        store.close();
        keyFilter.close();
    }

    /** Returns whether opening the index again, on a disk with free space, repairs {@code failure}. */
    public static boolean isRepairable(Throwable failure) {
        return ServiceException.hasCode(failure, RocksError.DATABASE_CORRUPTED)
                || ServiceException.hasCode(failure, RocksError.DATABASE_DISK_FULL);
    }

    private static LocationCache createLocationCache() {
        return new LocationCache(new SecureRandom().nextLong());
    }

    /** Most lookups are for documents outside the stream's rules, so the memtable has a Bloom filter too. */
    private static void configureFamily(ColumnFamilyOptions options) {
        options.setMemtablePrefixBloomSizeRatio(0.01).setMemtableWholeKeyFiltering(true);
        // With fewer runs, the large ones of a snapshot leave no room for small ones, and each flush rewrites all
        // updates.
        RocksFamily.useUniversalCompaction(options, 12, 100, 50);
    }

    private void writeBatch(List<IndexChange> changes) {
        try (RocksBatch batch = store.createBatch()) {
            for (IndexChange change : changes) {
                Bytes value = change.value();
                if (value == null) {
                    batch.delete(FAMILY, change.key().toArray());
                } else {
                    batch.put(FAMILY, change.key().toArray(), value.toArray());
                }
            }
            batch.commit();
        } catch (ServiceException e) {
            throw recordCorruption(e);
        }
    }

    private RocksStore openIntactStore() throws IOException {
        if (!Files.exists(databaseDirectory.resolve(CORRUPTION_MARKER))) {
            try {
                return openStore();
            } catch (ServiceException e) {
                if (!ServiceException.hasCode(e, RocksError.DATABASE_CORRUPTED)) {
                    throw e;
                }
            }
        }
        LOG.warn("{}: The index in directory={} is rebuilt.", ReplicatorError.DOCUMENT_INDEX_CORRUPTED, directory);
        deleteDatabase();
        return openStore();
    }

    private RocksStore openStore() {
        return RocksStore.open(resources, databaseDirectory, List.of(FAMILY));
    }

    private void deleteDatabase() throws IOException {
        DurableFiles.deleteDirectory(databaseDirectory, directory.resolve("obsolete"));
    }

    private void checkComplete() {
        ServiceException failure = writeFailure;
        if (failure != null) {
            throw new ServiceException(
                    ReplicatorError.STREAM_UNAVAILABLE,
                    "The document index waits to be reopened. " + failure.getMessage(),
                    failure);
        }
    }

    /** Rethrows a {@code failure} that reopening does not repair, such as an I/O error. */
    private void recordWriteFailure(ServiceException failure) {
        if (!isRepairable(failure)) {
            throw failure;
        }
        writeFailure = failure;
    }

    private ServiceException recordCorruption(ServiceException failure) {
        if (ServiceException.hasCode(failure, RocksError.DATABASE_CORRUPTED)) {
            try {
                Files.writeString(databaseDirectory.resolve(CORRUPTION_MARKER), failure.getMessage());
                isCorrupted = true;
            } catch (IOException e) {
                failure.addSuppressed(e);
            }
        }
        return failure;
    }
}
