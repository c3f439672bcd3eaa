package io.sentinelsync.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.core.BackgroundBudget;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.storage.ModelStream;
import io.sentinelsync.storage.StorageSettings;
import io.sentinelsync.storage.engine.BucketStore;
import io.sentinelsync.storage.engine.EngineLimits;
import io.sentinelsync.storage.engine.PartitionSets;
import io.sentinelsync.storage.engine.SnapshotSpan;
import io.sentinelsync.stream.FeedEntry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreMaintenanceTest {
    private static final int ROW_BYTES = 1 << 20;
    private static final int ROW_COUNT = 4;
    private static final long FREE_BYTES = 3 << 20;

    @Test
    void flushesOrStopsLogBeforeUnflushedRowsExceedFreeSpace(@TempDir Path directory) {
        var diskBudget = new DiskBudget();
        diskBudget.recordSpace(2 * FREE_BYTES, FREE_BYTES);
        var model = new ModelStream(1);
        try (var resources = new RocksResources(64 << 20);
                BucketStore store = BucketStore.open(resources, directory, EngineLimits.DEFAULT);
                var environment = createEnvironment(diskBudget, resources, directory)) {
            store.initializePartitions(PartitionSets.toBitSet(Set.of(Buckets.getPartition("manuals"))));
            long initialFlushedIndex = store.getFlushedIndex();
            var maintenance = new StoreMaintenance(environment, store, failure -> {});

            for (int rowIndex = 0; rowIndex < ROW_COUNT; rowIndex++) {
                model.putRow("manuals", rowIndex, ROW_BYTES);
                FeedEntry entry = model.commitEntry(true);
                store.applyEntry(entry);
                maintenance.recordAppliedEntry(entry);
                maintenance.startDueTasks(0, Long.MAX_VALUE);
            }
            awaitBackgroundTasks(environment);

            assertThat(store.getFlushedIndex() > initialFlushedIndex || !diskBudget.admitsWrites())
                    .as("the store has flushed, or the budget refuses log writes")
                    .isTrue();
        }
    }

    @Test
    void flushesManySmallEntriesBeforeLongInterval(@TempDir Path directory) {
        var model = new ModelStream(1);
        try (var resources = new RocksResources(64 << 20);
                BucketStore store = BucketStore.open(resources, directory, EngineLimits.DEFAULT);
                var environment = createEnvironment(new DiskBudget(), resources, directory)) {
            store.initializePartitions(PartitionSets.toBitSet(Set.of(Buckets.getPartition("manuals"))));
            var maintenance = new StoreMaintenance(environment, store, failure -> {});
            for (int entryIndex = 0; entryIndex < 1024; entryIndex++) {
                FeedEntry entry = model.commitEntry(true);
                store.applyEntry(entry);
                maintenance.recordAppliedEntry(entry);
            }

            try {
                await().pollInSameThread().atMost(Duration.ofSeconds(45)).until(() -> {
                    maintenance.startDueTasks(0, Long.MAX_VALUE);
                    return store.getFlushedIndex() == store.getHead().position().index();
                });
            } finally {
                awaitBackgroundTasks(environment);
            }
        }
    }

    @Test
    void sweepsSpanOnlyDuringSnapshotAndOnceEnabled(@TempDir Path directory) {
        var model = new ModelStream(1);
        try (var resources = new RocksResources(64 << 20);
                BucketStore store = BucketStore.open(resources, directory, EngineLimits.DEFAULT);
                var environment = createEnvironment(new DiskBudget(), resources, directory, Duration.ofMillis(1))) {
            store.initializePartitions(PartitionSets.toBitSet(Set.of(Buckets.getPartition("manuals"))));
            var maintenance = new StoreMaintenance(environment, store, failure -> {});
            Function<Boolean, SnapshotSpan> applyEntry = publishes -> {
                model.putRow("manuals", 0, 10);
                store.applyEntry(model.commitEntry(publishes));
                maintenance.startDueTasks(0, Long.MAX_VALUE);
                // Lets compactionDelay pass.
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
                maintenance.startDueTasks(0, Long.MAX_VALUE);
                return maintenance.getBounds().snapshotSpan();
            };

            try {
                assertThat(applyEntry.apply(false)).isEqualTo(SnapshotSpan.NONE);
                maintenance.enableSpanSweeps();
                assertThat(applyEntry.apply(true)).isEqualTo(SnapshotSpan.NONE);
                assertThat(applyEntry.apply(false))
                        .isEqualTo(new SnapshotSpan(
                                model.getHead().checkpointId(), model.getHead().lastOpId()));

                long commonId = model.getHead().checkpointId();
                assertThat(applyEntry.apply(true)).isEqualTo(SnapshotSpan.NONE);
                var skipped = new SnapshotSpan(commonId, model.getHead().checkpointId());
                maintenance.setSkippedCheckpoints(skipped);
                assertThat(applyEntry.apply(true))
                        .as("the span while another shard scans")
                        .isEqualTo(skipped);
            } finally {
                awaitBackgroundTasks(environment);
            }
        }
    }

    private static ReplicaEnvironment createEnvironment(
            DiskBudget diskBudget, RocksResources resources, Path directory) {
        return createEnvironment(diskBudget, resources, directory, Duration.ofDays(10_000));
    }

    private static ReplicaEnvironment createEnvironment(
            DiskBudget diskBudget, RocksResources resources, Path directory, Duration compactionDelay) {
        Duration interval = Duration.ofDays(10_000);
        return new ReplicaEnvironment(
                null,
                null,
                new SimpleMeterRegistry(),
                diskBudget,
                new BackgroundBudget(1, System.nanoTime()),
                failure -> {},
                null,
                resources,
                new StorageSettings(directory, 1, interval, compactionDelay, interval, 1, interval));
    }

    private static void awaitBackgroundTasks(ReplicaEnvironment environment) {
        for (ExecutorService executor : List.of(environment.backgroundExecutor, environment.compactionExecutor)) {
            executor.shutdown();
            Uninterruptibles.awaitTerminationUninterruptibly(executor);
        }
    }
}
