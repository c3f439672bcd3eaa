package io.sentinelsync.cluster.rocks;

import java.util.function.Consumer;
import org.rocksdb.ColumnFamilyOptions;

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
}
