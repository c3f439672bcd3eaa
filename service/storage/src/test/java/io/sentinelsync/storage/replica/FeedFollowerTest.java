package io.sentinelsync.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.core.BackgroundBudget;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.storage.FakeFeeds;
import io.sentinelsync.storage.ModelStream;
import io.sentinelsync.storage.StorageSettings;
import io.sentinelsync.storage.engine.BucketStore;
import io.sentinelsync.storage.engine.EngineLimits;
import io.sentinelsync.storage.engine.PartitionSets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class FeedFollowerTest {
    private static final int MIB = 1 << 20;

    /** The disk has 3.5 MiB above half of its reserve, and is neither sampled nor checked by a tick during the catch-up. */
    @Test
    void stopsApplyingOnceFlushesHaveUsedSpareSpace(@TempDir Path directory) throws InterruptedException {
        var diskBudget = new DiskBudget();
        diskBudget.recordSpace(8 * MIB, 4 * MIB);
        var model = new ModelStream(1);
        var replicaTasks = new LinkedBlockingQueue<Runnable>();
        Duration interval = Duration.ofDays(10_000);
        try (var resources = new RocksResources(64 * MIB);
                BucketStore store = BucketStore.open(resources, directory, EngineLimits.DEFAULT);
                var environment = new ReplicaEnvironment(
                        null,
                        null,
                        new SimpleMeterRegistry(),
                        diskBudget,
                        new BackgroundBudget(1, System.nanoTime()),
                        failure -> {},
                        new FakeFeeds(model, new AtomicLong()),
                        resources,
                        new StorageSettings(directory, 1, interval, interval, interval, 1, interval))) {
            store.initializePartitions(PartitionSets.toBitSet(Set.of(Buckets.getPartition("manuals"))));
            var maintenance = new StoreMaintenance(environment, store, failure -> {});
            var follower = new FeedFollower(
                    environment,
                    new ShardId(1),
                    store,
                    replicaTasks::add,
                    maintenance::recordAppliedEntry,
                    failure -> {});
            follower.updateSubscription();

            var logIndexes = new long[5];
            for (int rowIndex = 0; rowIndex < logIndexes.length; rowIndex++) {
                model.putRow("manuals", rowIndex, MIB);
                logIndexes[rowIndex] = model.commitEntry(true).head().position().index();
                // A closed subscription queues no task for the last entry.
                Runnable task = replicaTasks.poll(rowIndex < 4 ? 60_000 : 300, TimeUnit.MILLISECONDS);
                if (task != null) {
                    task.run();
                }
            }
            assertThat(store.getHead().position().index()).isEqualTo(logIndexes[3]);
            assertThat(store.getFlushedIndex()).isEqualTo(logIndexes[3]);

            diskBudget.recordSpace(64 * MIB, 56 * MIB);
            follower.updateSubscription();
            replicaTasks.take().run();
            follower.closeSubscription();
            assertThat(store.getHead().position().index()).isEqualTo(logIndexes[4]);
        }
    }

    @Test
    @ExpectedToFail(
            value =
                    "Storage stops at the same free space as the log; see journal/bugs/storage/bug-full-disks-leave-one-storage-copy.md",
            withExceptions = AssertionError.class)
    void appliesCheckpointThatWasCommittedBeforeDiskFilled(@TempDir Path directory) throws InterruptedException {
        var diskBudget = new DiskBudget();
        diskBudget.recordSpace(1024 * MIB, 65 * MIB);
        var model = new ModelStream(1);
        var replicaTasks = new LinkedBlockingQueue<Runnable>();
        Duration interval = Duration.ofDays(10_000);
        try (var resources = new RocksResources(64 * MIB);
                BucketStore store = BucketStore.open(resources, directory, EngineLimits.DEFAULT);
                var environment = new ReplicaEnvironment(
                        null,
                        null,
                        new SimpleMeterRegistry(),
                        diskBudget,
                        new BackgroundBudget(1, System.nanoTime()),
                        failure -> {},
                        new FakeFeeds(model, new AtomicLong()),
                        resources,
                        new StorageSettings(directory, 1, interval, interval, interval, 1, interval))) {
            store.initializePartitions(PartitionSets.toBitSet(Set.of(Buckets.getPartition("manuals"))));
            var follower =
                    new FeedFollower(environment, new ShardId(1), store, replicaTasks::add, entry -> {}, failure -> {});
            model.putRow("manuals", 0, 100);
            long committedIndex = model.commitEntry(true).head().position().index();
            follower.updateSubscription();
            Runnable applyBatch = replicaTasks.take();

            // Half of the reserve is 64 MiB.
            diskBudget.recordSpace(1024 * MIB, 63 * MIB);
            follower.updateSubscription();
            applyBatch.run();
            follower.closeSubscription();

            assertThat(store.getHead().position().index()).isEqualTo(committedIndex);
        }
    }
}
