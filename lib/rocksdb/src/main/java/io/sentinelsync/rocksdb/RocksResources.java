package io.sentinelsync.rocksdb;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.WriteBufferManager;

/**
 * The native memory and background threads that all databases of a process share. Data blocks, indexes, filters and
 * write buffers are charged to one cache. Close it after its stores.
 */
public final class RocksResources implements AutoCloseable {
    private static final long MIB = 1 << 20;
    public static final int MAX_OPEN_FILES_PER_DATABASE = 128;
    /** Compactions run for minutes after a snapshot, so they may take only half of the cores. */
    private static final int COMPACTION_THREAD_COUNT =
            Math.max(1, Math.min(8, Runtime.getRuntime().availableProcessors() / 2));

    /**
     * RocksDB fails a flush that passes the allowed space, and postpones a compaction that would come within its buffer of
     * it. Adding this to both limits only compactions.
     */
    private static final long UNLIMITED_BYTES = 1L << 60;

    static {
        loadNativeLibrary();
        Env.getDefault().setBackgroundThreads(COMPACTION_THREAD_COUNT, Priority.LOW);
        Env.getDefault().setBackgroundThreads(Math.max(2, COMPACTION_THREAD_COUNT / 2), Priority.HIGH);
    }

    private final LRUCache cache;
    private final WriteBufferManager writeBufferManager;
    private final BloomFilter bloomFilter = new BloomFilter(10);
    private final SstFileManager fileManager;
    private final long writeBufferBytes;
    private volatile long spareBytes = Long.MAX_VALUE;

    /** Write buffers take at most half of {@code memoryBytes}. */
    public RocksResources(long memoryBytes) {
        checkArgument(memoryBytes >= MIB, "memoryBytes=%s is below 1 MiB", memoryBytes);
        cache = new LRUCache(memoryBytes, 4, false, 0.5);
        writeBufferManager = new WriteBufferManager(memoryBytes / 2, cache);
        writeBufferBytes = Math.min(64 * MIB, memoryBytes / 8);
        try {
            fileManager = new SstFileManager(Env.getDefault());
        } catch (RocksDBException e) {
            throw new IllegalStateException("Cannot create RocksDB's file manager.", e);
        }
        fileManager.setCompactionBufferSize(UNLIMITED_BYTES);
    }

    /** Postpones each compaction whose input, with that of the running ones, exceeds {@code spareBytes}. Thread-safe. */
    public synchronized void limitCompactions(long spareBytes) {
        this.spareBytes = spareBytes;
        if (fileManager.isOwningHandle()) {
            fileManager.setMaxAllowedSpaceUsage(
                    UNLIMITED_BYTES + fileManager.getTotalSize() + Math.min(UNLIMITED_BYTES, spareBytes));
        }
    }

    long getSpareBytes() {
        return spareBytes;
    }

    DBOptions createDatabaseOptions() {
        return new DBOptions()
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                .setAtomicFlush(true)
                .setAvoidFlushDuringShutdown(true)
                .setWriteBufferManager(writeBufferManager)
                .setSstFileManager(fileManager)
                .setMaxBackgroundJobs(Math.max(2, COMPACTION_THREAD_COUNT))
                .setMaxOpenFiles(MAX_OPEN_FILES_PER_DATABASE)
                .setTableCacheNumshardbits(2)
                .setMaxFileOpeningThreads(2)
                // Incremental write-back keeps a large file from delaying the fsync of a Raft log on the same disk.
                .setBytesPerSync(MIB)
                .setMaxManifestFileSize(16 * MIB)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setMaxLogFileSize(4 * MIB)
                .setKeepLogFileNum(2)
                .setStatsDumpPeriodSec(0)
                .setAllowFAllocate(false);
    }

    ColumnFamilyOptions createFamilyOptions(RocksFamily family) {
        try (ColumnFamilyOptions chosen = configureFamily(new ColumnFamilyOptions(), family)) {
            return configureFamily(createBaseOptions(chosen), family);
        }
    }

    private ColumnFamilyOptions configureFamily(ColumnFamilyOptions options, RocksFamily family) {
        var tableConfig = new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setBlockSize(family.blockBytes())
                .setFilterPolicy(bloomFilter)
                // With partitions, a cache miss loads 4 KiB of a file's index or filter instead of all of it.
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinTopLevelIndexAndFilter(true);
        options.setTableFormatConfig(tableConfig)
                .setWriteBufferSize(writeBufferBytes)
                .setArenaBlockSize(Math.min(256 * 1024, writeBufferBytes / 8))
                .setMaxWriteBufferNumber(4)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setTargetFileSizeBase(128 * MIB);
        family.optionsCustomizer().accept(options);
        return options;
    }

    /**
     * Sets level 1 where {@code chosen} has zstd. It takes two thirds of the default's time, and stores text in no more
     * space. For LZ4 that level would select a slower algorithm. The Java binding has no setter for the level of blob files.
     */
    private static ColumnFamilyOptions createBaseOptions(ColumnFamilyOptions chosen) {
        var properties = new Properties();
        if (chosen.compressionType() == CompressionType.ZSTD_COMPRESSION) {
            properties.setProperty("compression_opts", "{level=1}");
        }
        if (chosen.blobCompressionType() == CompressionType.ZSTD_COMPRESSION) {
            properties.setProperty("blob_compression_opts", "{level=1}");
        }
        if (properties.isEmpty()) {
            return new ColumnFamilyOptions();
        }
        return requireNonNull(
                ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties), "RocksDB refused " + properties);
    }

    @Override
    public synchronized void close() {
        fileManager.close();
        writeBufferManager.close();
        bloomFilter.close();
        cache.close();
    }

    /** Unlinks the extracted library once it is mapped, because RocksDB's deleteOnExit does not run after SIGKILL. */
    private static void loadNativeLibrary() {
        try {
            Path directory = Files.createTempDirectory("sentinel-sync-rocksdb");
            try {
                NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
                RocksDB.loadLibrary();
            } finally {
                RocksStore.deleteDirectory(directory);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot extract the RocksDB library into java.io.tmpdir.", e);
        }
    }
}
