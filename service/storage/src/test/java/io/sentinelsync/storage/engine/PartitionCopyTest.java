package io.sentinelsync.storage.engine;

import static io.sentinelsync.storage.engine.BucketStoreTest.countKeys;
import static io.sentinelsync.storage.engine.BucketStoreTest.getAllPartitions;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.storage.ModelClient;
import io.sentinelsync.storage.ModelStream;
import io.sentinelsync.stream.FeedEntry;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionCopyTest {
    private static final int CHUNK_BYTES = 64 << 10;
    private static final List<String> READERS =
            IntStream.range(0, 500).mapToObj("readers[%d]"::formatted).toList();

    private final RocksResources resources = new RocksResources(64 << 20);
    private final ModelStream model = new ModelStream(1);
    private BucketStore source;
    private BucketStore target;

    @TempDir
    Path directory;

    @BeforeEach
    void openStores() {
        source = openStore("source");
        target = openStore("target");
        source.initializePartitions(getAllPartitions());
    }

    @AfterEach
    void closeStores() {
        source.close();
        target.close();
        resources.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void snapshotAndCopyStoreSharedRowOnceUntilItsLastBucketLosesIt(boolean isInFirstSnapshot) {
        source.enableSharedRows();
        if (!isInFirstSnapshot) {
            source.applyEntry(model.commitEntry(true));
        }
        model.putSharedRow(READERS, 1, 50_000);
        source.applyEntry(model.commitEntry(true));

        assertThat(copyPartitions(getAllPartitions())).isLessThan(300_000);
        for (BucketStore store : List.of(source, target)) {
            store.flush();
            assertThat(store.getDiskBytes()).isLessThan(300_000);
            checkBucket(store, READERS.get(250));
        }

        removeRow(READERS.subList(0, 499));
        checkBucket(target, READERS.get(499));
        removeRow(READERS.subList(499, 500));
        assertThat(countKeys(target.getDatabase(), Families.PAYLOADS)).isZero();
        assertThat(countKeys(source.getDatabase(), Families.PAYLOADS)).isZero();
    }

    @Test
    void exportsFirstVersionUntilSharedRowsAreEnabled() {
        model.putSharedRow(READERS.subList(0, 10), 1, 5000);
        source.applyEntry(model.commitEntry(true));
        assertThat(countKeys(source.getDatabase(), Families.PAYLOADS)).isEqualTo(10);

        try (PartitionExport export = source.openExport(getAllPartitions(), Buckets.PARTITION_COUNT)) {
            assertThat(export.readChunk(CHUNK_BYTES).toArray()).startsWith(1).hasSizeGreaterThan(50_000);
        }
    }

    @Test
    void finishesAndAbortsConcurrentImportsSeparately() {
        model.putRow("a", 0, 10);
        model.putRow("b", 0, 10);
        source.applyEntry(model.commitEntry(true));
        target.beginImport(getPartitionOf("a"), model.getHead());

        copyPartitions(getPartitionOf("b"));
        assertThat(target.getPartitions().getComplete()).isEqualTo(getPartitionOf("b"));
        assertThat(target.getPartitions().getImporting()).isEqualTo(getPartitionOf("a"));

        target.abortImport(getPartitionOf("a"));
        assertThat(target.getPartitions().getSubscribed()).isEqualTo(getPartitionOf("b"));
        checkBucket(target, "b");
    }

    @Test
    void deletesIngestedFilesOfImportThatACrashInterrupted() {
        IntStream.range(0, 3000).forEach(row -> model.putRow("a", row, 1000));
        source.applyEntry(model.commitEntry(true));
        transferPartitions(getPartitionOf("a"));
        assertThat(target.getDiskBytes()).isGreaterThan(3_000_000);
        target.close();
        target = openStore("target");
        assertThat(countKeys(target.getDatabase(), Families.PAYLOADS)).isZero();

        copyPartitions(getPartitionOf("a"));
        checkBucket(target, "a");
    }

    @Test
    void keepsHeadShortWhileTheFeedAppendsToAnImportedBucket() {
        BitSet partitions = getPartitionOf("a");
        model.putRow("a", 0, 10);
        source.applyEntry(model.commitEntry(true));
        transferPartitions(partitions);
        for (int entryCount = 0; entryCount < 300; entryCount++) {
            IntStream.range(0, 100).forEach(row -> model.putRow("a", row, 10));
            target.applyEntry(model.commitEntry(true));
            assertThat(readTailLength("a")).isLessThan(2 * EngineLimits.DEFAULT.tailEntryCount());
            if (entryCount == 150) {
                target.applyStagedTails(partitions);
            }
        }

        target.finishImport(partitions);

        assertThat(readTailLength("a")).isLessThan(2 * EngineLimits.DEFAULT.tailEntryCount());
        checkBucket(target, "a");
        long checkpointId = model.getHead().checkpointId();
        new Compactor(target).compactBuckets(new CompactionBounds(checkpointId, checkpointId), Integer.MAX_VALUE);
        assertThat(countKeys(target.getDatabase(), Families.HISTORY)).isZero();
    }

    private int readTailLength(String bucket) {
        return BucketHead.readFrom(target.getDatabase(), new BucketKeys(bucket))
                .tail
                .size();
    }

    private BucketStore openStore(String name) {
        return BucketStore.open(resources, directory.resolve(name), EngineLimits.DEFAULT);
    }

    private static BitSet getPartitionOf(String bucket) {
        var partitions = new BitSet();
        partitions.set(Buckets.getPartition(bucket));
        return partitions;
    }

    private long copyPartitions(BitSet partitions) {
        long copiedBytes = transferPartitions(partitions);
        target.finishImport(partitions);
        return copiedBytes;
    }

    private long transferPartitions(BitSet partitions) {
        long copiedBytes = 0;
        try (PartitionExport export = source.openExport(partitions, Buckets.PARTITION_COUNT);
                var partitionImport = new PartitionImport(target)) {
            target.beginImport(partitions, export.getHead());
            Bytes chunk;
            do {
                chunk = export.readChunk(CHUNK_BYTES);
                partitionImport.importChunk(chunk);
                new SharedRowCollector(target).collectRows();
                copiedBytes += chunk.length();
            } while (chunk.length() > 0);
        }
        return copiedBytes;
    }

    private void removeRow(List<String> buckets) {
        buckets.forEach(bucket -> model.removeRow(bucket, 1));
        FeedEntry entry = model.commitEntry(true);
        for (BucketStore store : List.of(source, target)) {
            store.applyEntry(entry);
            new Compactor(store)
                    .compactBuckets(new CompactionBounds(entry.head().checkpointId(), 0), Integer.MAX_VALUE);
            new SharedRowCollector(store).collectRows();
        }
    }

    private void checkBucket(BucketStore store, String bucket) {
        long checkpointId = model.getHead().checkpointId();
        new ModelClient(bucket).syncToCheckpoint(model, checkpointId, range -> {
            try (StoreView view = store.openView()) {
                return view.readPages(List.of(range), checkpointId, CHUNK_BYTES, CompactionBounds.NONE)
                        .get(0)
                        .orElseThrow();
            }
        });
    }
}
