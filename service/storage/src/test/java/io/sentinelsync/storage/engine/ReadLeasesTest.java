package io.sentinelsync.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.storage.BucketRange;
import io.sentinelsync.storage.BucketReader;
import io.sentinelsync.storage.ModelClient;
import io.sentinelsync.storage.ModelStream;
import io.sentinelsync.storage.StorageError;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadLeasesTest {
    private static final long LEASE_NANOS = BucketReader.LEASE_DURATION.toNanos();

    private final RocksResources resources = new RocksResources(64 << 20);
    private final ModelStream model = new ModelStream(1);
    private final ReadLeases leases = new ReadLeases();
    private BucketStore store;
    private Compactor compactor;
    private long firstCheckpointId;

    @BeforeEach
    void openStore(@TempDir Path directory) {
        store = BucketStore.open(resources, directory, EngineLimits.DEFAULT);
        store.initializePartitions(BucketStoreTest.getAllPartitions());
        compactor = new Compactor(store, leases);
        leases.setMaxBytes(100_000);
        rewriteRows("a", "b");
        firstCheckpointId = model.getHead().checkpointId();
    }

    @AfterEach
    void closeStore() {
        store.close();
        resources.close();
    }

    @Test
    void keepsOnlyLeasedBucketReadable() {
        leases.leaseBuckets(List.of("a"), firstCheckpointId, 0);

        rewriteRows("a", "b");

        assertThat(isReadable("a", firstCheckpointId)).isTrue();
        assertThat(isReadable("b", firstCheckpointId)).isFalse();
    }

    @Test
    void compactsAfterExpiryWithoutFurtherWrites() {
        leases.leaseBuckets(List.of("a", "b"), firstCheckpointId, 0);
        rewriteRows("a", "b");
        leases.leaseBuckets(List.of("b"), firstCheckpointId, 1);

        leases.removeExpiredLeases(LEASE_NANOS);
        compactStore();

        assertThat(isReadable("a", firstCheckpointId)).isFalse();
        assertThat(isReadable("b", firstCheckpointId)).isTrue();
    }

    @Test
    void endsOnlyTheLeaseOfBucketThatExceedsMaxBytes() {
        leases.leaseBuckets(List.of("a", "b"), firstCheckpointId, 0);
        rewriteRows("b");

        for (int count = 0; count < 12; count++) {
            rewriteRows("a");
        }

        assertThat(isReadable("a", firstCheckpointId)).isFalse();
        assertThat(isReadable("b", firstCheckpointId)).isTrue();
    }

    @Test
    void keepsLaterLeaseBesideOneThatCompactionHasPassed() {
        rewriteRows("a");
        long secondCheckpointId = model.getHead().checkpointId();
        leases.leaseBuckets(List.of("a"), firstCheckpointId, 0);
        leases.leaseBuckets(List.of("a"), secondCheckpointId, 0);

        rewriteRows("a");

        assertThat(isReadable("a", secondCheckpointId)).isTrue();
    }

    /** Writes 10 kB to each bucket, and compacts through the new checkpoint. */
    private void rewriteRows(String... buckets) {
        for (String bucket : buckets) {
            for (int rowId = 0; rowId < 10; rowId++) {
                model.putRow(bucket, rowId, 1000);
            }
        }
        store.applyEntry(model.commitEntry(true));
        compactStore();
    }

    private void compactStore() {
        compactor.compactBuckets(new CompactionBounds(model.getHead().checkpointId(), 0), Integer.MAX_VALUE);
    }

    /** The client compares its rows and checksum with the model. */
    private boolean isReadable(String bucket, long checkpointId) {
        try (StoreView view = store.openView()) {
            new ModelClient(bucket)
                    .syncToCheckpoint(
                            model,
                            checkpointId,
                            (BucketRange range) -> view.readPages(
                                            List.of(range), checkpointId, 2000, CompactionBounds.NONE)
                                    .get(0)
                                    .orElseThrow());
            return true;
        } catch (ServiceException e) {
            assertThat(e.getCode()).isEqualTo(StorageError.READ_POINT_COMPACTED.name());
            return false;
        }
    }
}
