package io.sentinelsync.rocksdb;

import java.util.function.Consumer;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;

/**
 * Declares a column family, typically as a constant. The defaults are leveled compaction, LZ4 and a Bloom filter.
 *
 * @param blockBytes the uncompressed size of a data block: small for point reads, large for scans
 * @param optionsCustomizer overrides the defaults
 */
public record RocksFamily(String name, int blockBytes, Consumer<ColumnFamilyOptions> optionsCustomizer) {
    /** Exists in every store. */
    public static final RocksFamily DEFAULT = new RocksFamily("default");

    public RocksFamily(String name) {
        this(name, 4096, options -> {});
    }

    /**
     * Suits small flushes that span all keys, for every few of which leveled compaction would rewrite a whole level.
     *
     * @param sortedRunCount more runs cause fewer rewrites and slower reads
     * @param sizeRatioPercent by how much a run may exceed the newer ones and still be merged with them
     * @param extraSpacePercent the size of the newer runs, relative to the oldest, at which all are merged
     */
    public static void useUniversalCompaction(
            ColumnFamilyOptions options, int sortedRunCount, int sizeRatioPercent, int extraSpacePercent) {
        try (var universal = new CompactionOptionsUniversal()
                .setSizeRatio(sizeRatioPercent)
                .setMaxSizeAmplificationPercent(extraSpacePercent)) {
            options.setCompactionStyle(CompactionStyle.UNIVERSAL)
                    .setCompactionOptionsUniversal(universal)
                    .setLevel0FileNumCompactionTrigger(sortedRunCount)
                    .setLevel0SlowdownWritesTrigger(30)
                    .setLevel0StopWritesTrigger(50);
        }
    }
}
