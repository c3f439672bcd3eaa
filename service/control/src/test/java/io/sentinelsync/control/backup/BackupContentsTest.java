package io.sentinelsync.control.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.control.backup.BackupContents.LogRange;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.raft.LogIndexRange;
import io.sentinelsync.storage.ReplicaBackup;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupContentsTest {
    private static final ShardId SHARD_ID = new ShardId(7);

    @ParameterizedTest
    @CsvSource({"99, 200, true", "98, 150, false", "150, 201, false"})
    void acceptsOnlyReplicaThatIsWithinLog(long minIndex, long maxIndex, boolean isUsable) {
        Set<Integer> otherPartitions =
                IntStream.range(1, Buckets.PARTITION_COUNT).boxed().collect(Collectors.toSet());
        var contents = new BackupContents(
                List.of(
                        new ReplicaBackup(SHARD_ID, minIndex, maxIndex, Set.of(0)),
                        new ReplicaBackup(SHARD_ID, 150, 150, otherPartitions),
                        new ReplicaBackup(new ShardId(8), 150, 150, Set.of(0))),
                List.of(
                        new LogRange(SHARD_ID, new LogIndexRange(100, 200)),
                        new LogRange(new ShardId(8), new LogIndexRange(0, 1000))));

        assertThat(contents.findUnusablePartitions(SHARD_ID)).isEqualTo(isUsable ? List.of() : List.of(0));
    }
}
