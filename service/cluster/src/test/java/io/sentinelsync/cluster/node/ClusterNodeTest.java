package io.sentinelsync.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.ClusterEvent;
import io.sentinelsync.cluster.metadata.ClusterError;
import io.sentinelsync.cluster.metadata.GenerationRecord;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataPlacement;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeLifecycle;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.SlowNodes;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.raft.LogStateMachine;
import io.sentinelsync.raft.Member;
import io.sentinelsync.raft.ReplicatedLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class ClusterNodeTest {
    private static final MetadataKey<Integer> COUNTER = new MetadataKey<>("counter", Integer.class);
    private static final ShardId STREAM_ID = new ShardId(1L << 44);

    @TempDir
    Path directory;

    @Test
    void coordinatorWithBlockedEventLoopFindsItselfSlowAndHandsOver() {
        try (var cluster = TestCluster.start(directory, 3)) {
            int slowIndex = cluster.awaitCoordinator();
            ClusterClient slow = cluster.getNode(slowIndex).getClient();

            PeriodicTasks.scheduleTask(
                    slow.rpc().getLivenessLoop(),
                    () -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(80)),
                    0,
                    10,
                    TimeUnit.MILLISECONDS);

            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> slow.liveness().findSlowness().isPresent()
                            && SlowNodes.isSlow(slow.metadata().getView(), slow.nodeId())
                            && cluster.awaitCoordinator() != slowIndex);
        }
    }

    @Test
    void reportsRecoveryAfterItsTimersWerePaused() {
        try (var cluster = TestCluster.start(directory, 1)) {
            ClusterClient client = cluster.getNode(0).getClient();

            long recoveryNanos = CompletableFuture.supplyAsync(
                            () -> {
                                Uninterruptibles.sleepUninterruptibly(FailureTimeouts.scaleMillis(600));
                                return client.liveness().getRecoveryNanos();
                            },
                            client.rpc().getLivenessLoop())
                    .join();

            assertThat(recoveryNanos).isPositive();
            await().atMost(TestCluster.TIMEOUT).until(() -> client.liveness().getRecoveryNanos() == 0);
        }
    }

    @Test
    void namesRegisteredAddressWhenAllNodesAreRestoredAtOtherAddresses() {
        try (var cluster = TestCluster.start(directory, 3)) {
            awaitCounter(cluster, incrementCounter(cluster.getNode(0)).join());
            String address = cluster.getNode(0).getClient().rpc().getAddress().toString();
            cluster.stopNodes(0, 1, 2);
            cluster.changeAddresses();

            assertThatThrownBy(() -> cluster.startNodes(0, 1, 2))
                    .matches(failure -> ServiceException.hasCode(failure, ClusterError.NODE_ID_CONFLICT))
                    .hasMessageContainingAll(address, "cluster.advertise");
        }
    }

    @Test
    void appliesConcurrentUpdatesExactlyOnceAcrossCoordinatorFailure() {
        try (var cluster = TestCluster.start(directory, 3)) {
            awaitCounter(cluster, incrementCounter(cluster.getNode(0)).join());
            int coordinator = cluster.awaitCoordinator();
            List<CompletableFuture<Integer>> updates = IntStream.range(0, 60)
                    .mapToObj(number -> incrementCounter(cluster.getNode((coordinator + 1 + number % 2) % 3)))
                    .toList();
            CompletableFuture.anyOf(updates.toArray(CompletableFuture<?>[]::new))
                    .join();
            cluster.stopNodes(coordinator);
            updates.forEach(CompletableFuture::join);
            ClusterNode runningNode = cluster.listNodes().get(0);
            assertThat(runningNode.getClient().metadata().readLatest().join().get(COUNTER))
                    .contains(61);
            var stoppedId = new NodeId("n" + coordinator);
            await().until(() -> !runningNode.getClient().liveness().isAlive(stoppedId));

            cluster.startNodes(coordinator);
            assertThat(cluster.getNode(coordinator)
                            .getClient()
                            .metadata()
                            .getView()
                            .get(COUNTER))
                    .contains(61);
            await().until(() -> runningNode.getClient().liveness().isAlive(stoppedId));
        }
    }

    @Test
    void keepsRecordsAndLatestEventsAcrossFullOutage() {
        try (var cluster = TestCluster.start(directory, 3)) {
            int gateway = cluster.addNode("edge", Set.of(Role.GATEWAY));
            var notifiedValue = new AtomicInteger();
            cluster.getNode(gateway)
                    .getClient()
                    .metadata()
                    .subscribe(metadataView -> metadataView.get(COUNTER).ifPresent(notifiedValue::set));
            incrementCounter(cluster.getNode(0)).join();
            await().until(() -> notifiedValue.get() == 1);
            for (int number = 1; number <= 700; number++) {
                cluster.getNode(gateway)
                        .getEventLog()
                        .recordEvent(CoreError.INTERNAL_ERROR, new StreamId(1), "event " + number);
            }
            await().until(() -> listMessages(cluster.getNode(1)).contains("event 700"));

            cluster.stopNodes(0, 1, 2, gateway);
            cluster.startNodes(1, 2, gateway);
            awaitCounter(cluster, 1);
            assertThat(listMessages(cluster.getNode(gateway)))
                    .hasSize(MetadataEventLog.MAX_EVENT_COUNT)
                    .containsSequence("event 699", "event 700");
            assertThat(cluster.getNode(gateway).getRaftHost().listStoredGroups())
                    .isEmpty();
        }
    }

    @Test
    void wipedSoleFounderRejoinsInsteadOfFoundingAnotherCluster() throws IOException {
        try (var cluster = TestCluster.start(directory, 1)) {
            addTwoVoters(cluster);
            cluster.stopNodes(0);
            cluster.wipeDisk(0);
            cluster.startNodes(0);
            assertThat(incrementCounter(cluster.getNode(0)).join()).isEqualTo(3);
            awaitCounter(cluster, 3);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void wipedMajorityWithLaterVotersCopiesSoleSurvivor(int survivor) throws IOException {
        try (var cluster = TestCluster.start(directory, 3)) {
            addTwoVoters(cluster);
            int[] wiped =
                    IntStream.range(0, 5).filter(index -> index != survivor).toArray();
            cluster.stopNodes(wiped);
            for (int index : wiped) {
                cluster.wipeDisk(index);
            }
            cluster.startNodes(wiped);
            assertThat(incrementCounter(cluster.getNode(3)).join()).isEqualTo(3);
            awaitCounter(cluster, 3);
        }
    }

    @Test
    void wipedSoleFounderThatStartedAloneStopsWhenItsClusterReturns() throws IOException {
        try (var cluster = TestCluster.start(directory, 1)) {
            addTwoVoters(cluster);
            cluster.stopNodes(0, 1, 2);
            cluster.wipeDisk(0);
            cluster.startNodes(0);
            cluster.startNodes(1, 2);
            await().until(() -> !cluster.getFatalErrors().isEmpty());
            assertThat(ServiceException.hasCode(cluster.getFatalErrors().remove(0), ClusterError.CLUSTER_MISMATCH))
                    .isTrue();
            assertThat(incrementCounter(cluster.getNode(1)).join()).isEqualTo(3);
        }
    }

    @Test
    void intactVoterWaitsForItsClusterAndWipedFounderRejoinsAfterRestart() throws IOException {
        try (var cluster = TestCluster.start(directory, 1)) {
            addTwoVoters(cluster);
            cluster.stopNodes(0, 1, 2);
            cluster.wipeDisk(0);
            cluster.startNodes(0);

            var intactStart = new CompletableFuture<Void>()
                    .completeAsync(
                            () -> {
                                cluster.startNodes(1);
                                return null;
                            },
                            task -> new Thread(task).start());

            // The first attempt to join fails after ten seconds.
            await().atMost(TestCluster.TIMEOUT)
                    .during(Duration.ofSeconds(12))
                    .failFast(intactStart::isDone)
                    .until(() -> !cluster.getFatalErrors().isEmpty());
            assertThat(cluster.getFatalErrors().remove(0)).hasMessageContaining("rejoins");
            cluster.stopNodes(0);
            cluster.startNodes(0, 2);
            intactStart.join();
            assertThat(incrementCounter(cluster.getNode(0)).join()).isEqualTo(3);

            // The other two voters can commit by themselves. The founder counts toward a restart's majority only once
            // its own log has caught up.
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> cluster.getNode(0)
                            .getRaftHost()
                            .findLog(MetadataPlacement.GROUP_ID)
                            .filter(ReplicatedLog::isCaughtUp)
                            .isPresent());
            cluster.stopNodes(0, 1, 2);
            cluster.startNodes(0, 1);
            awaitCounter(cluster, 3);
        }
    }

    @Test
    void refusesDataDirectoryOfAnotherCluster() throws IOException {
        try (var cluster = TestCluster.start(directory, 1)) {
            int gateway = cluster.addNode("edge", Set.of(Role.GATEWAY));
            cluster.stopNodes(0, gateway);
            cluster.wipeDisk(0);
            cluster.startNodes(0);
            assertThatThrownBy(() -> cluster.startNodes(gateway))
                    .matches(failure -> ServiceException.hasCode(failure, ClusterError.CLUSTER_MISMATCH));
        }
    }

    @Test
    void marksMembershipAsChangedAtGrowthButNotAtFounding() {
        try (var cluster = TestCluster.start(directory, 1)) {
            Supplier<GenerationRecord> record = () -> GenerationRecord.readFrom(
                    cluster.getNode(0).getClient().metadata().getView());
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> record.get().voters().size() == 1);
            assertThat(record.get().membershipPending()).isFalse();

            addTwoVoters(cluster);

            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> record.get().voters().size() == 3);
            assertThat(record.get().membershipPending()).isTrue();
        }
    }

    @Test
    void handsOverCoordinatorRoleBeforeStop() {
        try (var cluster = TestCluster.start(directory, 3)) {
            awaitCounter(cluster, incrementCounter(cluster.getNode(0)).join());
            int coordinator = cluster.awaitCoordinator();
            cluster.getNode(coordinator).getRaftHost().handOverLeadership().join();
            assertThat(cluster.awaitCoordinator()).isNotEqualTo(coordinator);
        }
    }

    @Test
    void refusesRemovalOfLastOrUnknownNode() {
        try (var cluster = TestCluster.start(directory, 1)) {
            Metadata metadata = cluster.getNode(0).getClient().metadata();
            assertThatThrownBy(() -> Membership.setLifecycle(metadata, new NodeId("n0"), NodeLifecycle.REMOVING)
                            .join())
                    .hasMessageContaining("last node");
            assertThatThrownBy(() -> Membership.setLifecycle(metadata, new NodeId("n7"), NodeLifecycle.DRAINING)
                            .join())
                    .hasMessageContaining("nodeId=n7 is not one of [n0]");
        }
    }

    @Test
    void stopsWhenMetadataCannotBeStored() throws IOException {
        try (var cluster = TestCluster.start(directory, 1)) {
            // A directory in place of the temporary file fails the write, as a full disk does.
            Path temporaryFile = cluster.getDataDirectory(0).resolve("metadata/copy.tmp");
            await().ignoreExceptions().until(() -> Files.isDirectory(Files.createDirectories(temporaryFile)));
            incrementCounter(cluster.getNode(0)).join();
            await().until(() -> !cluster.getFatalErrors().isEmpty());
            assertThat(cluster.getFatalErrors().remove(0)).hasMessageContaining("free space");
        }
    }

    @Test
    void refusesStartWithoutReplicatorRoleWhileAnotherMemberIsStopped() {
        try (var cluster = TestCluster.start(directory, 3)) {
            List<Member> members = placeStream(cluster);
            cluster.stopNodes(2);
            incrementCounter(cluster.getNode(0)).join();
            cluster.stopNodes(1);
            cluster.setRoles(1, Set.of(Role.STORAGE));

            assertThatThrownBy(() -> cluster.startNodes(1))
                    .matches(failure -> ServiceException.hasCode(failure, ClusterError.NODE_REMOVAL_REFUSED));

            cluster.startNodes(2);
            List<ReplicatedLog> logs =
                    List.of(openStreamLog(cluster.getNode(0), members), openStreamLog(cluster.getNode(2), members));
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> logs.stream().allMatch(ReplicatedLog::isCaughtUp)
                            && logs.stream().anyMatch(ReplicatedLog::isLeader));
            cluster.startNodes(1);
            assertThat(cluster.getNode(1).getClient().metadata().getView().list(NodeRecord.TABLE))
                    .map(node -> node.hasRole(Role.REPLICATOR))
                    .containsExactly(true, false, true);
        }
    }

    @Test
    void refusesStartWithoutReplicatorRoleWhileAnotherMemberLacksItsLog() {
        try (var cluster = TestCluster.start(directory, 3)) {
            List<Member> members = placeStream(cluster);
            List<ReplicatedLog> logs = cluster.listNodes().stream()
                    .map(node -> openStreamLog(node, members))
                    .toList();
            await().atMost(TestCluster.TIMEOUT).until(() -> logs.stream().allMatch(ReplicatedLog::isCaughtUp));
            cluster.stopNodes(1);
            incrementCounter(cluster.getNode(0)).join();
            cluster.setRoles(1, Set.of(Role.STORAGE));

            cluster.getNode(2).getRaftHost().deleteLog(STREAM_ID.value());
            assertThatThrownBy(() -> cluster.startNodes(1))
                    .matches(failure -> ServiceException.hasCode(failure, ClusterError.NODE_REMOVAL_REFUSED));

            cluster.getNode(2).getRaftHost().openLog(STREAM_ID.value(), members, false, new EmptyStateMachine());
            assertThatThrownBy(() -> cluster.startNodes(1))
                    .matches(failure -> ServiceException.hasCode(failure, ClusterError.NODE_REMOVAL_REFUSED));
        }
    }

    /** Records a stream with all nodes as members, and returns them. */
    private static List<Member> placeStream(TestCluster cluster) {
        Metadata metadata = cluster.getNode(0).getClient().metadata();
        List<Member> members = metadata.getView().list(NodeRecord.TABLE).stream()
                .map(NodeRecord::toMember)
                .toList();
        metadata.update((metadataView, changes) -> {
                    changes.put(
                            StreamRecord.TABLE.getKey(STREAM_ID),
                            new StreamRecord(STREAM_ID.getStreamId(), "default", 1, "", false));
                    changes.put(
                            StreamPlacement.TABLE.getKey(STREAM_ID),
                            StreamPlacement.createFounding(STREAM_ID, members));
                })
                .join();
        return members;
    }

    private static ReplicatedLog openStreamLog(ClusterNode node, List<Member> members) {
        return node.getRaftHost().openLog(STREAM_ID.value(), members, true, new EmptyStateMachine());
    }

    private static final class EmptyStateMachine implements LogStateMachine {
        @Override
        public long getDurableIndex() {
            return 0;
        }

        @Override
        public Bytes apply(long index, Bytes entry) {
            return entry;
        }

        @Override
        public long flush() {
            return 0;
        }

        @Override
        public long writeRaftSnapshot(Path directory) {
            return 0;
        }

        @Override
        public void installRaftSnapshot(Path directory) {}

        @Override
        public void reset() {}
    }

    /** Leaves the counter at 2. */
    private static void addTwoVoters(TestCluster cluster) {
        incrementCounter(cluster.getNode(0)).join();
        cluster.addNode();
        cluster.addNode();
        await().atMost(TestCluster.TIMEOUT)
                .until(() -> cluster.listNodes().stream()
                        .allMatch(node -> node.getRaftHost()
                                .findLog(MetadataPlacement.GROUP_ID)
                                .filter(log -> log.getMembers().size()
                                        == cluster.listNodes().size())
                                .isPresent()));
        awaitCounter(cluster, incrementCounter(cluster.getNode(0)).join());
    }

    private static CompletableFuture<Integer> incrementCounter(ClusterNode node) {
        return node.getClient()
                .metadata()
                .update((metadataView, changes) ->
                        changes.put(COUNTER, metadataView.get(COUNTER).orElse(0) + 1))
                .thenApply(metadataView -> metadataView.get(COUNTER).orElseThrow());
    }

    /** Waits until every copy has the value and every voter has applied it. */
    private static void awaitCounter(TestCluster cluster, int expected) {
        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(() -> assertThat(cluster.listNodes()).allSatisfy(node -> {
                    MetadataView metadataView = node.getClient().metadata().getView();
                    assertThat(metadataView.get(COUNTER)).contains(expected);
                    node.getRaftHost()
                            .findLog(MetadataPlacement.GROUP_ID)
                            .ifPresent(log -> assertThat(log.getAppliedIndex())
                                    .isGreaterThanOrEqualTo(metadataView.getVersion()));
                }));
    }

    private static List<String> listMessages(ClusterNode node) {
        return Lists.transform(node.getClient().metadata().getView().list(ClusterEvent.TABLE), ClusterEvent::message);
    }
}
