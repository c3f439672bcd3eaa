package io.sentinelsync.storage.engine;

import com.google.common.collect.ImmutableList;
import io.sentinelsync.cluster.rocks.RocksFamily;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.StringAppendOperator;

/** The column families of a stream's database. The keys of all but {@link #STATE} start with the partition. */
final class Families {
    static final RocksFamily STATE = RocksFamily.DEFAULT;
    static final RocksFamily HEADS = new RocksFamily("heads", 4096, Families::configureHeads);
    static final RocksFamily SEGMENTS = new RocksFamily("segments", 8192, Families::disableCompression);
    static final RocksFamily HISTORY = new RocksFamily("history");
    static final RocksFamily PAYLOADS = new RocksFamily("payloads", 16384, options -> {});

    /** The order is part of the copy protocol. */
    static final ImmutableList<RocksFamily> PARTITIONED = ImmutableList.of(PAYLOADS, SEGMENTS, HISTORY, HEADS);

    private Families() {}

    private static void configureHeads(ColumnFamilyOptions options) {
        disableCompression(options);
        try (var concatenation = new StringAppendOperator("")) {
            options.setMergeOperator(concatenation);
        }
    }

    /** Index entries are mostly hashes and checksums, which do not compress. */
    private static void disableCompression(ColumnFamilyOptions options) {
        options.setCompressionType(CompressionType.NO_COMPRESSION);
    }
}
