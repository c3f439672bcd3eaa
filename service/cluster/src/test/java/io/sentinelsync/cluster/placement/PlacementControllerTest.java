package io.sentinelsync.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.cluster.ClusterEvent;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataPlacement;
import io.sentinelsync.cluster.metadata.NodeLifecycle;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.SlowNodes;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.node.ClusterNode;
import io.sentinelsync.cluster.node.Membership;
import io.sentinelsync.cluster.node.TestCluster;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.raft.ListStateMachine;
import io.sentinelsync.raft.Member;
import io.sentinelsync.raft.ReplicatedLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class PlacementControllerTest {
    private static final List<StreamId> STREAM_IDS = List.of(new StreamId(1), new StreamId(2), new StreamId(3));
    private static final Duration REPLACEMENT_TIMEOUT = Duration.ofSeconds(2);
    private static final Bytes ENTRY = Bytes.fromUtf8("entry");

    private final Map<ReplicatedLog, ListStateMachine> states = new ConcurrentHashMap<>();
    private final AtomicLong lowestReaderIndex = new AtomicLong(Long.MAX_VALUE);

    @TempDir
    Path directory;

    @Test
    void growsFromOneNodeThenRemovesTheFounder() {
        try (var cluster = TestCluster.start(directory, 1)) {
            createStreams(cluster);
            followPlacements(cluster, cluster.addNode());
            followPlacements(cluster, cluster.addNode());
            awaitMembers(cluster, 0, 1, 2);
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> cluster.listNodes().stream()
                            .allMatch(node -> listLogs(node)
                                            .filter(ReplicatedLog::isLeader)
                                            .count()
                                    == 1));

            followPlacements(cluster, cluster.addNode());
            Metadata metadata = cluster.getNode(3).getClient().metadata();
            MetadataKey<NodeRecord> founderKey = NodeRecord.TABLE.getKey("n0");
            Membership.setLifecycle(metadata, new NodeId("n0"), NodeLifecycle.REMOVING)
                    .join();
            metadata.update((metadataView, changes) -> changes.put(
                            founderKey,
                            metadataView.get(founderKey).orElseThrow().withoutRole(Role.STORAGE)))
                    .join();
            awaitMembers(cluster, 1, 2, 3);
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> metadata.getView().get(founderKey).isEmpty()
                            && cluster.getNode(0)
                                    .getRaftHost()
                                    .listStoredGroups()
                                    .isEmpty());
        }
    }

    @Test
    void coordinatorMovesLeadersOffSlowNodeOnceTheyHaveNoBacklog() {
        try (var cluster = TestCluster.start(directory, 3)) {
            createStreams(cluster);
            awaitMembers(cluster, 0, 1, 2);
            ClusterNode slow = cluster.getNode(0);
            await().atMost(TestCluster.TIMEOUT).until(() -> listLogs(slow).anyMatch(ReplicatedLog::isLeader));
            states.values().forEach(state -> state.isReducingBacklog = true);

            PeriodicTasks.scheduleTask(
                    slow.getClient().rpc().getLivenessLoop(),
                    () -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(80)),
                    0,
                    10,
                    TimeUnit.MILLISECONDS);
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> SlowNodes.isSlow(
                                    slow.getClient().metadata().getView(),
                                    slow.getClient().nodeId())
                            && cluster.awaitCoordinator() != 0);
            states.values().forEach(state -> state.isReducingBacklog = false);

            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> Stream.of(1, 2)
                                    .flatMap(index -> listLogs(cluster.getNode(index)))
                                    .filter(ReplicatedLog::isLeader)
                                    .count()
                            == STREAM_IDS.size());
        }
    }

    @Test
    void recordsThatSoleVoterHasAddedNobodyUntilJoiningMemberAnswers() {
        try (var cluster = TestCluster.start(directory, 1)) {
            createStreams(cluster);
            int joinerIndex = cluster.addNode();
            await().atMost(TestCluster.TIMEOUT)
                    .during(Duration.ofSeconds(1))
                    .until(() -> listPlacements(cluster).stream().allMatch(StreamPlacement::awaitsSecondVoter));

            followPlacements(cluster, joinerIndex);

            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> listLogs(cluster.getNode(0))
                            .allMatch(log -> log.getMembers().size() == 2));
            assertThat(listPlacements(cluster)).noneMatch(StreamPlacement::awaitsSecondVoter);
        }
    }

    @Test
    void replacesDeadNodeAfterTimeout() {
        try (var cluster = TestCluster.start(directory, 3, REPLACEMENT_TIMEOUT)) {
            createStreams(cluster);
            awaitMembers(cluster, 0, 1, 2);
            cluster.stopNodes(0);
            followPlacements(cluster, cluster.addNode());
            awaitMembers(cluster, 1, 2, 3);
            await().untilAsserted(() -> assertThat(
                            cluster.getNode(3).getClient().metadata().getView().list(ClusterEvent.TABLE))
                    .map(ClusterEvent::code)
                    .contains("NODE_FAILED"));
        }
    }

    @Test
    void reportsLogThatEveryMemberHasLostInsteadOfFoundingItAgain() {
        try (var cluster = TestCluster.start(directory, 1)) {
            createStreams(cluster);
            awaitMembers(cluster, 0);
            cluster.stopNodes(0);
            cluster.startNodes(0);
            cluster.getNode(0).getRaftHost().deleteLog(1);
            followPlacements(cluster, 0);
            await().atMost(TestCluster.TIMEOUT)
                    .untilAsserted(() -> assertThat(cluster.getNode(0)
                                    .getClient()
                                    .metadata()
                                    .getView()
                                    .list(StreamPlacement.TABLE))
                            .map(StreamPlacement::logLost)
                            .containsExactly(true, false, false));
        }
    }

    @Test
    void marksLogLostOnlyWhenFailedMajorityIsRemoved() {
        try (var cluster = TestCluster.start(directory, 3, REPLACEMENT_TIMEOUT)) {
            createStreams(cluster);
            awaitMembers(cluster, 0, 1, 2);
            addStorageNodes(cluster, 2);
            cluster.stopNodes(1, 2);

            removeFailedNode(cluster, 1);
            assertNoLogLost(cluster);
            removeFailedNode(cluster, 2);

            awaitLogsLost(cluster);
        }
    }

    @Test
    void marksLogLostWhenOneOfTwoVotersIsRemovedDespiteJoiningMembers() {
        try (var cluster = TestCluster.start(directory, 2, REPLACEMENT_TIMEOUT)) {
            createStreams(cluster);
            awaitMembers(cluster, 0, 1);
            addStorageNodes(cluster, 1);
            cluster.stopNodes(1);
            followPlacements(cluster, cluster.addNode());

            removeFailedNode(cluster, 1);

            awaitLogsLost(cluster);
        }
    }

    @Test
    void keepsLogWhenOneVoterAndOneJoiningMemberAreRemoved() {
        try (var cluster = TestCluster.start(directory, 3, REPLACEMENT_TIMEOUT)) {
            createStreams(cluster);
            awaitMembers(cluster, 0, 1, 2);
            cluster.stopNodes(2);
            // It opens no stream's log, so it never becomes a voter.
            int joiner = cluster.addNode();
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> listPlacements(cluster).stream()
                            .allMatch(placement -> placement.hasMember(new NodeId("n" + joiner))));
            awaitMetadataVoters(cluster, 4);
            addStorageNodes(cluster, 1);
            cluster.stopNodes(joiner);

            removeFailedNode(cluster, 2);
            removeFailedNode(cluster, joiner);

            awaitMembers(cluster, 0, 1);
            assertNoLogLost(cluster);
        }
    }

    @Test
    void drainedLeaderHandsOverToFollowersThatAreNeverStable() {
        try (var cluster = TestCluster.start(directory, 3)) {
            createStreams(cluster);
            awaitMembers(cluster, 0, 1, 2);
            ClusterNode drained = await().atMost(TestCluster.TIMEOUT)
                    .until(
                            () -> cluster.listNodes().stream()
                                    .filter(node -> listLogs(node).anyMatch(ReplicatedLog::isLeader))
                                    .findAny(),
                            Optional::isPresent)
                    .orElseThrow();
            states.values().forEach(state -> state.canLead = false);

            Membership.setLifecycle(
                            drained.getClient().metadata(), drained.getClient().nodeId(), NodeLifecycle.DRAINING)
                    .join();

            // The followers can lead during every other interval.
            await().atMost(TestCluster.TIMEOUT)
                    .pollInterval(Duration.ofSeconds(1))
                    .until(() -> {
                        states.values().forEach(state -> state.canLead = !state.canLead);
                        return listLogs(drained).noneMatch(ReplicatedLog::isLeader);
                    });
        }
    }

    @Test
    void removesVoterAlthoughFailedNodeNeverBecameOne() {
        try (var cluster = TestCluster.start(directory, 2, REPLACEMENT_TIMEOUT)) {
            createStreams(cluster);
            awaitMembers(cluster, 0, 1);
            // It opens no stream's log, so it never becomes a voter.
            int joiner = cluster.addNode();
            addStorageNodes(cluster, 1);
            cluster.stopNodes(joiner);

            Membership.setLifecycle(cluster.getNode(0).getClient().metadata(), new NodeId("n1"), NodeLifecycle.REMOVING)
                    .join();

            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> listPlacements(cluster).stream()
                            .noneMatch(placement -> placement.hasMember(new NodeId("n1"))));
        }
    }

    @Test
    void keepsLeavingMemberUntilReadersHavePassedRaftSnapshotOfSuccessor() {
        try (var cluster = TestCluster.start(directory, 1)) {
            createStreams(cluster);
            ReplicatedLog founderLog =
                    cluster.getNode(0).getRaftHost().findLog(1).orElseThrow();
            // Fills the first segment, so that the successor needs a Raft snapshot.
            founderLog.append(Bytes.wrap(new byte[10 << 20])).join();
            long lastIndex = Long.parseLong(founderLog.append(ENTRY).join().toUtf8());
            await().atMost(TestCluster.TIMEOUT).until(() -> founderLog.getFirstIndex() > 1);
            lowestReaderIndex.set(lastIndex - 1);
            followPlacements(cluster, cluster.addNode());
            var founderId = new NodeId("n0");

            Membership.setLifecycle(cluster.getNode(1).getClient().metadata(), founderId, NodeLifecycle.REMOVING)
                    .join();

            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> listLogs(cluster.getNode(1))
                                    .filter(ReplicatedLog::isLeader)
                                    .count()
                            == 3);
            await().during(Duration.ofSeconds(2))
                    .atMost(TestCluster.TIMEOUT)
                    .untilAsserted(() -> assertThat(listPlacements(cluster))
                            .map(placement -> placement.hasMember(founderId))
                            .containsExactly(true, false, false));
            lowestReaderIndex.set(lastIndex);
            awaitMembers(cluster, 1);
        }
    }

    /** Adds metadata voters, so that the metadata keeps its majority when a stream loses it. */
    private static void addStorageNodes(TestCluster cluster, int count) {
        for (int addedCount = 0; addedCount < count; addedCount++) {
            awaitMetadataVoters(cluster, cluster.addNode("storage", Set.of(Role.STORAGE)) + 1);
        }
    }

    private static void awaitMetadataVoters(TestCluster cluster, int voterCount) {
        await().atMost(TestCluster.TIMEOUT)
                .until(() -> cluster.listNodes().stream()
                        .allMatch(node -> node.getRaftHost()
                                .findLog(MetadataPlacement.GROUP_ID)
                                .filter(log -> log.getMembers().size() == voterCount)
                                .isPresent()));
        // getMembers includes a joint configuration, which needs a majority of the former voters until it is committed.
        cluster.listNodes().get(0).getClient().metadata().readLatest().join();
    }

    private static void removeFailedNode(TestCluster cluster, int index) {
        Metadata metadata = cluster.getNode(0).getClient().metadata();
        var nodeId = new NodeId("n" + index);
        await().atMost(TestCluster.TIMEOUT)
                .until(() -> metadata.getView()
                        .get(NodeRecord.TABLE.getKey(nodeId))
                        .orElseThrow()
                        .failed());
        Membership.setLifecycle(metadata, nodeId, NodeLifecycle.REMOVING).join();
    }

    private static void assertNoLogLost(TestCluster cluster) {
        await().during(Duration.ofSeconds(2))
                .atMost(TestCluster.TIMEOUT)
                .until(() -> listPlacements(cluster).stream().noneMatch(StreamPlacement::logLost));
    }

    private static void awaitLogsLost(TestCluster cluster) {
        await().atMost(TestCluster.TIMEOUT)
                .until(() -> listPlacements(cluster).stream().allMatch(StreamPlacement::logLost));
    }

    private static List<StreamPlacement> listPlacements(TestCluster cluster) {
        return cluster.getNode(0).getClient().metadata().getView().list(StreamPlacement.TABLE);
    }

    /** Creates the streams and commits {@link #ENTRY} to each. */
    private void createStreams(TestCluster cluster) {
        IntStream.range(0, cluster.listNodes().size()).forEach(index -> followPlacements(cluster, index));
        cluster.getNode(0)
                .getClient()
                .metadata()
                .update((metadataView, changes) -> STREAM_IDS.forEach(
                        id -> changes.put(StreamRecord.TABLE.getKey(id), new StreamRecord(id, "rules", 1, "", false))))
                .join();
        for (StreamId id : STREAM_IDS) {
            await().atMost(TestCluster.TIMEOUT)
                    .ignoreExceptions()
                    .untilAsserted(() -> cluster.listNodes().stream()
                            .flatMap(node -> node.getRaftHost().findLog(id.value()).stream())
                            .filter(ReplicatedLog::isLeader)
                            .findAny()
                            .orElseThrow()
                            .append(ENTRY)
                            .join());
        }
    }

    /** Opens and deletes logs as a replicator does. */
    private void followPlacements(TestCluster cluster, int index) {
        ClusterNode node = cluster.getNode(index);
        node.getClient().metadata().subscribe(metadataView -> {
            for (StreamPlacement placement : metadataView.list(StreamPlacement.TABLE)) {
                long groupId = placement.shardId().value();
                if (!placement.hasMember(node.getClient().nodeId())) {
                    node.getRaftHost().deleteLog(groupId);
                } else if (node.getRaftHost().findLog(groupId).isEmpty()) {
                    try {
                        var state = new ListStateMachine(
                                cluster.getDataDirectory(index).resolve("state-" + groupId));
                        state.lowestReaderIndex = lowestReaderIndex::get;
                        states.put(
                                placement.openLog(
                                        node.getRaftHost(), node.getClient().nodeId(), state),
                                state);
                    } catch (IOException e) {
                        node.reportFatalError(e);
                    }
                }
            }
        });
    }

    private void awaitMembers(TestCluster cluster, int... indexes) {
        List<ClusterNode> nodes =
                Arrays.stream(indexes).mapToObj(cluster::getNode).toList();
        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(() -> assertThat(nodes).allSatisfy(node -> {
                    assertThat(node.getClient().metadata().getView().list(StreamPlacement.TABLE))
                            .allMatch(placement -> placement.equals(placement.withTargetVotersOnly()));
                    assertThat(listLogs(node)).hasSameSizeAs(STREAM_IDS).allSatisfy(log -> {
                        assertThat(log.getMembers())
                                .map(Member::id)
                                .isEqualTo(Lists.transform(
                                        nodes, member -> member.getClient().nodeId()));
                        assertThat(states.get(log).getHashes()).contains(ENTRY.computeHash());
                    });
                }));
    }

    private static Stream<ReplicatedLog> listLogs(ClusterNode node) {
        return STREAM_IDS.stream().flatMap(id -> node.getRaftHost().findLog(id.value()).stream());
    }
}
