package io.sentinelsync.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.cluster.ClusterSettings;
import io.sentinelsync.cluster.metadata.ClusterError;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.raft.Member;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MembershipTest {
    private final List<Member> founders = Stream.of("a", "b", "c")
            .map(name -> new Member(new NodeId(name), new Address(name, 1)))
            .toList();
    private MetadataView metadata = MetadataView.EMPTY;

    @Test
    void numbersRestartsButNotFirstStarts() {
        IntStream.of(0, 1, 2, 1, 0).forEach(this::registerNode);

        assertThat(metadata.list(NodeRecord.TABLE))
                .extracting(NodeRecord::restartSequence)
                .containsExactly(2L, 1L, 0L);
    }

    @Test
    void restartWithoutReplicatorRoleChangesNothing() {
        IntStream.of(0, 1, 2, 1).forEach(this::registerNode);
        registerNode(1, Set.of(Role.GATEWAY, Role.STORAGE));
        List<NodeRecord> registered = metadata.list(NodeRecord.TABLE);

        registerNode(1, Set.of(Role.GATEWAY, Role.STORAGE));

        assertThat(metadata.list(NodeRecord.TABLE)).isEqualTo(registered);
    }

    @Test
    void raisesEarlierMetadataToMinimumLevelWhileOtherNodesAreAbsent() {
        registerNode(0);
        var changes = new MetadataChanges();
        changes.remove(FeatureLevel.KEY);
        metadata = metadata.applyChanges(metadata.getVersion() + 1, changes);

        registerNode(0);

        assertThat(metadata.getFeatureLevel()).isEqualTo(FeatureLevel.MINIMUM);
    }

    @Test
    void refusesStartWithoutReplicatorRoleOnlyIfStreamNeedsVote() {
        IntStream.of(0, 1, 2).forEach(this::registerNode);
        placeStream(founders);
        registerNode(2, Set.of(Role.STORAGE));
        placeStream(founders.subList(0, 2));

        assertThatThrownBy(() -> registerNode(1, Set.of(Role.STORAGE)))
                .matches(failure -> ServiceException.hasCode(failure, ClusterError.NODE_REMOVAL_REFUSED));

        registerNode(1, Set.of(Role.REPLICATOR));
        assertThat(metadata.list(NodeRecord.TABLE))
                .map(node -> node.hasRole(Role.REPLICATOR))
                .containsExactly(true, true, false);
    }

    @Test
    void refusesSecondStartWithoutReplicatorRoleBeforePlacementChanges() {
        IntStream.of(0, 1, 2).forEach(this::registerNode);
        placeStream(founders);
        registerNode(2, Set.of(Role.STORAGE));

        assertThatThrownBy(() -> registerNode(1, Set.of(Role.STORAGE)))
                .matches(failure -> ServiceException.hasCode(failure, ClusterError.NODE_REMOVAL_REFUSED));
    }

    @Test
    void refusesStartWithoutReplicatorRoleWhileAnotherMemberHasFailed() {
        IntStream.of(0, 1, 2).forEach(this::registerNode);
        placeStream(founders);
        NodeRecord failedNode = metadata.list(NodeRecord.TABLE).get(2).withFailed(true);
        var changes = new MetadataChanges();
        changes.put(NodeRecord.TABLE.getKey(failedNode.id()), failedNode);
        metadata = metadata.applyChanges(metadata.getVersion() + 1, changes);

        assertThatThrownBy(() -> registerNode(1, Set.of(Role.STORAGE)))
                .matches(failure -> ServiceException.hasCode(failure, ClusterError.NODE_REMOVAL_REFUSED));
    }

    @Test
    void refusesStartWithoutStorageRoleOnlyForLastStorageNodeOfClusterWithStreams() {
        IntStream.of(0, 1, 2).forEach(this::registerNode);
        IntStream.of(0, 1, 2).forEach(index -> registerNode(index, Set.of(Role.REPLICATOR)));
        IntStream.of(0, 1).forEach(this::registerNode);
        placeStream(founders);
        registerNode(1, Set.of(Role.REPLICATOR));

        assertThatThrownBy(() -> registerNode(0, Set.of(Role.REPLICATOR)))
                .matches(failure -> ServiceException.hasCode(failure, ClusterError.NODE_REMOVAL_REFUSED));

        registerNode(2);
        registerNode(0, Set.of(Role.REPLICATOR));
        assertThat(metadata.list(NodeRecord.TABLE))
                .map(node -> node.hasRole(Role.STORAGE))
                .containsExactly(false, false, true);
    }

    private void placeStream(List<Member> members) {
        var shardId = new ShardId(1);
        var changes = new MetadataChanges();
        changes.put(StreamPlacement.TABLE.getKey(shardId), StreamPlacement.createFounding(shardId, members));
        metadata = metadata.applyChanges(metadata.getVersion() + 1, changes);
    }

    private void registerNode(int index) {
        registerNode(index, EnumSet.allOf(Role.class));
    }

    private void registerNode(int index, Set<Role> roles) {
        Member member = founders.get(index);
        var changes = new MetadataChanges();
        Membership.registerNode(
                new ClusterSettings(
                        member.id(),
                        Path.of("unused"),
                        ClusterSettings.DEFAULT_ZONE,
                        roles,
                        founders,
                        ClusterSettings.DEFAULT_REPLACEMENT_TIMEOUT,
                        Duration.ofSeconds(1)),
                member.address(),
                founders.stream().map(Member::id).collect(Collectors.toSet()),
                metadata,
                changes);
        metadata = metadata.applyChanges(metadata.getVersion() + 1, changes);
    }
}
