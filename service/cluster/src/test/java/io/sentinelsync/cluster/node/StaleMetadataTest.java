package io.sentinelsync.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.cluster.ClusterSettings;
import io.sentinelsync.cluster.metadata.ClusterError;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataPlacement;
import io.sentinelsync.cluster.metadata.NodeLifecycle;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.NodeTombstone;
import io.sentinelsync.cluster.metadata.ReplicatedMetadata;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.core.FreePorts;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.raft.Member;
import io.sentinelsync.raft.RaftHost;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Metadata that is older than a node's membership must not end that membership. */
@Execution(ExecutionMode.CONCURRENT)
class StaleMetadataTest {
    @TempDir
    Path directory;

    @Test
    void voterRefusesFounderWithDiskFromBeforeGrowth() throws IOException {
        try (var cluster = TestCluster.start(directory, 1)) {
            Path founderDirectory = cluster.getDataDirectory(0);
            Path backup = directory.resolve("backup");
            cluster.stopNodes(0);
            for (Path path : MoreFiles.fileTraverser().breadthFirst(founderDirectory)) {
                Files.copy(path, backup.resolve(founderDirectory.relativize(path)));
            }
            cluster.startNodes(0);
            addVoter(cluster);
            addVoter(cluster);
            Metadata metadata = cluster.getNode(1).getClient().metadata();
            metadata.readLatest().join();
            cluster.stopNodes(0, 2);
            cluster.wipeDisk(0);
            Files.move(backup, founderDirectory);

            // A Raft message from the remaining voter would keep the founder from resuming alone.
            cluster.getNode(1).getRaftHost().close();
            cluster.startNodes(0);

            assertThat(metadata.readLatest())
                    .failsWithin(TestCluster.TIMEOUT)
                    .withThrowableThat()
                    .withMessageContaining("from before the cluster grew");
            assertThat(metadata.getView().list(NodeRecord.TABLE)).hasSize(3);
        }
    }

    @Test
    void voterKeepsLogAtStartWithCopyFromBeforeItsMembership() throws IOException {
        try (var cluster = TestCluster.start(directory, 1)) {
            cluster.stopNodes(0);
            byte[] oldCopy = Files.readAllBytes(cluster.getDataDirectory(0).resolve("metadata/copy"));
            cluster.startNodes(0);
            addVoter(cluster);
            cluster.stopNodes(0, 1);
            Path voterDirectory = cluster.getDataDirectory(1);
            Files.write(voterDirectory.resolve("metadata/copy"), oldCopy);
            var nodeId = new NodeId("n1");

            try (Rpc rpc = Rpc.start(RpcSettings.forLoopback(FreePorts.allocatePort()));
                    RaftHost host = RaftHost.start(
                            nodeId, voterDirectory.resolve("raft"), rpc, cluster.getFatalErrors()::add)) {
                new ReplicatedMetadata(
                                nodeId,
                                voterDirectory.resolve("metadata"),
                                List.of(),
                                rpc,
                                host,
                                cluster.getFatalErrors()::add)
                        .close();

                assertThat(host.listStoredGroups()).contains(MetadataPlacement.GROUP_ID);
            }
        }
    }

    @Test
    void reportsRemovalOnlyForTombstone() {
        try (var cluster = TestCluster.start(directory, 1)) {
            Metadata metadata = cluster.getNode(0).getClient().metadata();
            var nodeId = new NodeId("n1");
            assertThat(NodeTombstone.findStopReason(metadata.getView(), nodeId).orElseThrow())
                    .matches(reason -> ServiceException.hasCode(reason, ClusterError.NODE_NOT_FOUND));
            cluster.addNode("edge", Set.of(Role.GATEWAY));

            Membership.setLifecycle(metadata, nodeId, NodeLifecycle.REMOVING).join();

            assertThat(await().atMost(TestCluster.TIMEOUT)
                            .until(() -> NodeTombstone.findStopReason(metadata.getView(), nodeId), Optional::isPresent)
                            .orElseThrow())
                    .matches(reason -> ServiceException.hasCode(reason, ClusterError.NODE_REMOVED));
        }
    }

    @Test
    void acceptsLeaderThatHasTombstonesOfFormerVoters() {
        checkReadOfRemovedNode(true, read -> assertThat(read).succeedsWithin(TestCluster.TIMEOUT));
    }

    /** A limit: a founder from before the cluster grew has the same node records and tombstones, and accepting it loses data. */
    @Test
    void refusesLeaderThatRemovedVotersWithoutTombstones() {
        checkReadOfRemovedNode(
                false,
                read -> assertThat(read)
                        .failsWithin(TestCluster.TIMEOUT)
                        .withThrowableThat()
                        .withMessageContaining("from before the cluster grew"));
    }

    private void checkReadOfRemovedNode(boolean hasTombstones, Consumer<CompletableFuture<?>> assertion) {
        try (var cluster = TestCluster.start(directory, 3)) {
            Metadata metadata = cluster.getNode(0).getClient().metadata();
            List<Member> founders =
                    metadata.getView().get(MetadataPlacement.KEY).orElseThrow().members();
            await().atMost(TestCluster.TIMEOUT)
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .until(() -> Files.readString(
                                    cluster.getDataDirectory(2).resolve("metadata/copy"), StandardCharsets.ISO_8859_1)
                            .contains("leavingMembers"));
            cluster.stopNodes(2);
            for (int index : List.of(2, 1)) {
                NodeId nodeId = founders.get(index).id();
                // No partition controller runs, which would remove this role.
                metadata.update((view, changes) -> view.get(NodeRecord.TABLE.getKey(nodeId))
                                .ifPresent(record ->
                                        changes.put(NodeRecord.TABLE.getKey(nodeId), record.withoutRole(Role.STORAGE))))
                        .join();
                Membership.setLifecycle(metadata, nodeId, NodeLifecycle.REMOVING)
                        .join();
                await().atMost(TestCluster.TIMEOUT)
                        .until(() -> metadata.getView()
                                .get(NodeRecord.TABLE.getKey(nodeId))
                                .isEmpty());
            }
            cluster.stopNodes(1);
            if (!hasTombstones) {
                metadata.update((view, changes) ->
                                founders.forEach(founder -> changes.remove(NodeTombstone.TABLE.getKey(founder.id()))))
                        .join();
            }

            Member removed = founders.get(2);
            try (Rpc rpc = Rpc.start(RpcSettings.forLoopback(removed.address().port()));
                    ClusterNode node = ClusterNode.open(
                            ClusterSettings.createDefault(removed.id(), cluster.getDataDirectory(2), founders),
                            rpc,
                            new SimpleMeterRegistry())) {
                assertion.accept(node.getClient().metadata().readLatest());
            }
        }
    }

    /** Returns once the new node is a voter and has flushed its state. */
    private static void addVoter(TestCluster cluster) {
        int index = cluster.addNode();
        await().atMost(TestCluster.TIMEOUT)
                .until(() -> Files.exists(cluster.getDataDirectory(index).resolve("metadata/state"))
                        && cluster.getNode(index)
                                .getRaftHost()
                                .findLog(MetadataPlacement.GROUP_ID)
                                .filter(log -> log.getMembers().size() == index + 1)
                                .isPresent());
    }
}
