package io.sentinelsync.storage.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.storage.NodeStatistics;
import io.sentinelsync.storage.ReplicaStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CopyInventoryTest {
    private static final ShardId STREAM_ID = new ShardId(1);
    private static final Set<Integer> ALL_PARTITIONS =
            IntStream.range(0, Buckets.PARTITION_COUNT).boxed().collect(Collectors.toSet());

    @Test
    void countsReplicaOnEmptyDiskAsMissingUnlessStreamIsNew() {
        assertThat(countUnderReplicatedPartitions(90, 80, 0)).isEqualTo(Buckets.PARTITION_COUNT);
        assertThat(countUnderReplicatedPartitions(90, 80, 70)).isZero();
        assertThat(countUnderReplicatedPartitions(0, 0, 0)).isZero();
    }

    /** Each node reports all partitions as complete, at its element of {@code appliedIndexes}. */
    private static int countUnderReplicatedPartitions(long... appliedIndexes) {
        var changes = new MetadataChanges();
        changes.put(
                StreamRecord.TABLE.getKey(STREAM_ID),
                new StreamRecord(STREAM_ID.getStreamId(), "default", 1, "", false));
        Map<NodeId, NodeStatistics> statistics = new HashMap<>();
        for (long appliedIndex : appliedIndexes) {
            var id = new NodeId("n" + statistics.size());
            changes.put(
                    NodeRecord.TABLE.getKey(id),
                    NodeRecord.createActive(id, new Address(id.value(), 1), "", Set.of(Role.STORAGE)));
            var replica = new ReplicaStatistics(
                    STREAM_ID, 1, appliedIndex, 0, false, 0, 0, ALL_PARTITIONS, Set.of(), 0, 0, 0);
            statistics.put(id, new NodeStatistics(id, 1, List.of(replica)));
        }
        return new CopyInventory(MetadataView.EMPTY.applyChanges(1, changes), statistics, id -> true)
                .countUnderReplicatedPartitions(3);
    }
}
