package io.sentinelsync.control.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.storage.placement.PartitionMap;
import io.sentinelsync.storage.placement.PartitionMap.Assignment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StorageDiskStallTest {
    private static final PartitionMap PARTITIONS =
            new PartitionMap(1, List.of(createAssignment("0", "1"), createAssignment("1", "2")));

    /** {@code disks} has a letter for each node: F for a full disk, S for one with space, and U for an unreachable node. */
    @ParameterizedTest
    @CsvSource({
        "STORAGE_LAGGING, FFS, DISK_FULL, 'nodes=[0, 1]'",
        "STORAGE_LAGGING, SFU, DISK_FULL, 'nodes=[1]'",
        "STORAGE_LAGGING, FSF, STORAGE_LAGGING, original",
        "STORAGE_LAGGING, UUS, STORAGE_LAGGING, original",
        "STREAM_PAUSED, FFF, STREAM_PAUSED, original"
    })
    void namesDisksOnlyIfEveryReachableCopyOfPartitionIsFull(
            String reasonCode, String disks, String expectedCode, String expectedText) {
        Map<NodeId, NodeReport> reports = new HashMap<>();
        for (int index = 0; index < disks.length(); index++) {
            if (disks.charAt(index) != 'U') {
                var fields = Map.of("totalDiskBytes", 800, "freeDiskBytes", disks.charAt(index) == 'F' ? 40 : 400);
                reports.put(new NodeId(Integer.toString(index)), Json.MAPPER.convertValue(fields, NodeReport.class));
            }
        }
        StreamStatus status =
                Json.MAPPER.convertValue(Map.of("reasonCode", reasonCode, "reason", "original"), StreamStatus.class);

        StreamStatus explained = StorageDiskStall.explainLag(status, PARTITIONS, reports);

        assertThat(explained.reasonCode()).isEqualTo(expectedCode);
        assertThat(explained.reason()).contains(expectedText);
    }

    private static Assignment createAssignment(String... nodeIds) {
        return new Assignment(Stream.of(nodeIds).map(NodeId::new).toList(), List.of());
    }
}
