package io.sentinelsync.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.BackgroundBudget;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.storage.ModelStream;
import io.sentinelsync.storage.engine.BucketStore;
import io.sentinelsync.storage.engine.EngineLimits;
import io.sentinelsync.storage.engine.PartitionExport;
import io.sentinelsync.storage.engine.PartitionSets;
import io.sentinelsync.storage.protocol.StorageMethods;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopySourceTest {
    private static final int BYTES_PER_SECOND = 1000;
    private static final int ROW_BYTES = 100 * BYTES_PER_SECOND;

    @Test
    void answersWithoutRecordsWhileALargeRowKeepsTheThrottleInDebt(@TempDir Path directory) {
        var model = new ModelStream(1);
        model.putRow("manuals", 0, ROW_BYTES);
        Set<Integer> partitions = Set.of(Buckets.getPartition("manuals"));
        var throttle = new CopyThrottle(new BackgroundBudget(1, System.nanoTime()), BYTES_PER_SECOND);
        var source = new CopySource(throttle, BYTES_PER_SECOND);
        try (var resources = new RocksResources(16 << 20);
                BucketStore store = BucketStore.open(resources, directory, EngineLimits.DEFAULT)) {
            store.initializePartitions(PartitionSets.toBitSet(partitions));
            store.applyEntry(model.commitEntry(true));
            long sessionId = source.openSession(store, partitions).sessionId();
            try {
                assertThat(readChunk(source, sessionId, 0).length()).isGreaterThan(ROW_BYTES);
                assertThat(readChunk(source, sessionId, CopySource.KEEPALIVE_INDEX))
                        .isEqualTo(PartitionExport.NO_RECORDS);
                assertThat(readChunk(source, sessionId, 1)).isEqualTo(PartitionExport.NO_RECORDS);
            } finally {
                source.closeSessions(store);
            }
        }
    }

    private static Bytes readChunk(CopySource source, long sessionId, long chunkIndex) {
        return source.readChunk(new StorageMethods.ChunkRequest(new ShardId(1), sessionId, chunkIndex));
    }
}
