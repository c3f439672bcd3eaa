package io.sentinelsync.storage.engine;

import com.google.common.collect.ImmutableList;
import io.sentinelsync.rocksdb.RocksFamily;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.StringAppendOperator;

/** The column families of a stream's database. The journal entry on the storage layout has the measured alternatives. */
final class Families {
    static final RocksFamily STATE = RocksFamily.DEFAULT;
    static final RocksFamily HEADS = new RocksFamily("heads", 4096, Families::configureHeads);
    static final RocksFamily SEGMENTS = new RocksFamily("segments", 8192, Families::configureIndex);
    static final RocksFamily HISTORY = new RocksFamily("history", 4096, Families::configureHistory);

    /** Payloads of the first snapshot and of copies, one entry each, adjacent by bucket. */
    static final RocksFamily PAYLOADS = new RocksFamily("payloads", 24 << 10, Families::configurePayloads);

    /** Most of these rows are replaced before they are relocated, so zstd would cost a quarter more CPU for little disk. */
    static final RocksFamily NEW_PACKS =
            new RocksFamily("new-packs", 1024, options -> configurePacks(options, CompressionType.LZ4_COMPRESSION));

    static final RocksFamily RELOCATED_PACKS = new RocksFamily(
            "relocated-packs", 1024, options -> configurePacks(options, CompressionType.ZSTD_COMPRESSION));
    static final RocksFamily GARBAGE = new RocksFamily("garbage", 16384, Families::configureIndex);

    /** The families whose keys start with the partition. The order is part of the copy protocol. */
    static final ImmutableList<RocksFamily> PARTITIONED = ImmutableList.of(PAYLOADS, SEGMENTS, HISTORY, HEADS);

    /** In ID order: every relocated payload precedes every new one. */
    static final ImmutableList<RocksFamily> PACKS = ImmutableList.of(RELOCATED_PACKS, NEW_PACKS);

    static final ImmutableList<RocksFamily> ALL = ImmutableList.<RocksFamily>builder()
            .addAll(PARTITIONED)
            .addAll(PACKS)
            .add(GARBAGE)
            .build();

    private Families() {}

    private static void configureHeads(ColumnFamilyOptions options) {
        configureIndex(options);
        try (var concatenation = new StringAppendOperator("")) {
            options.setMergeOperator(concatenation);
        }
    }

    /** Index entries are mostly hashes and checksums, which do not compress. */
    private static void configureIndex(ColumnFamilyOptions options) {
        options.setCompressionType(CompressionType.NO_COMPRESSION);
        RocksFamily.useUniversalCompaction(options, 6, 20, 60);
    }

    /** History only grows and is seldom read, so more sorted runs save rewrites. */
    private static void configureHistory(ColumnFamilyOptions options) {
        options.setCompressionType(CompressionType.NO_COMPRESSION);
        RocksFamily.useUniversalCompaction(options, 12, 20, 100);
    }

    /** On blocks above 16 KiB, zstd's level 1 takes as long as LZ4 and needs three fifths of its space. */
    private static void configurePayloads(ColumnFamilyOptions options) {
        options.setCompressionType(CompressionType.ZSTD_COMPRESSION);
        RocksFamily.useUniversalCompaction(options, 10, 20, 40);
    }

    /** Blob files are written once. RocksDB deletes one when {@link PackCollector} has deleted all of its packs. */
    private static void configurePacks(ColumnFamilyOptions options, CompressionType compression) {
        options.setCompressionType(CompressionType.NO_COMPRESSION)
                .setEnableBlobFiles(true)
                .setBlobCompressionType(compression)
                .setTargetFileSizeBase(1 << 20)
                .setMaxBytesForLevelBase(4 << 20);
    }
}
