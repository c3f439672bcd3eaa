package io.sentinelsync.control.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.cluster.ClusterSettings;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.node.ClusterNode;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.raft.Member;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeReporterTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void isNotReadyUntilAssignedLogIsDeletedOrLost(boolean isLost, @TempDir Path directory) {
        var nodeId = new NodeId("node-1");
        var stream = new StreamRecord(new StreamId(1), "default", 1, "", false);
        try (Rpc rpc = Rpc.start(RpcSettings.forLoopback(0));
                ClusterNode node = ClusterNode.start(
                        ClusterSettings.createDefault(nodeId, directory, List.of(new Member(nodeId, rpc.getAddress()))),
                        rpc,
                        new SimpleMeterRegistry(),
                        failure -> {});
                var reporter = new NodeReporter(
                        node.getClient(),
                        node.getRaftHost(),
                        new SimpleMeterRegistry(),
                        new NodeProfile(directory, "", 0, List.of()),
                        null,
                        () -> 0)) {
            Metadata metadata = node.getClient().metadata();
            metadata.update((metadataView, changes) -> changes.put(StreamRecord.TABLE.getKey(stream.id()), stream))
                    .join();
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> !metadata.getView().list(StreamPlacement.TABLE).isEmpty());

            assertThat(reporter.isReady()).isFalse();

            metadata.update((metadataView, changes) -> {
                        if (isLost) {
                            StreamPlacement placement =
                                    metadataView.list(StreamPlacement.TABLE).get(0);
                            changes.put(StreamPlacement.TABLE.getKey(stream.id()), placement.withLogLost());
                        } else {
                            changes.remove(StreamRecord.TABLE.getKey(stream.id()));
                        }
                    })
                    .join();
            await().atMost(Duration.ofMinutes(1)).until(reporter::isReady);
        }
    }
}
