package io.sentinelsync.cluster.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.SlowNodes;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.raft.Member;
import io.sentinelsync.raft.RaftHost;
import io.sentinelsync.raft.ReplicatedLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** This node leads a stream whose preferred leader is a stable follower. */
class GroupReconcilerTest {
    private static final NodeId LEADER = new NodeId("n0");
    private static final NodeId PREFERRED = new NodeId("n1");
    private static final List<Member> MEMBERS = Stream.of(PREFERRED, LEADER)
            .map(id -> new Member(id, new Address(id.value(), 1)))
            .toList();

    private final FakeMetadata metadata = new FakeMetadata();
    private final List<NodeId> transferTargets = new ArrayList<>();
    private boolean isReducingBacklog;

    private final ReplicatedLog log =
            Reflection.newProxy(ReplicatedLog.class, (proxy, method, arguments) -> switch (method.getName()) {
                case "isLeader", "isFollowerStable", "hasEntriesForAllReaders" -> true;
                case "isLost" -> false;
                case "isReducingBacklog" -> isReducingBacklog;
                case "getMembers" -> MEMBERS;
                case "transferLeadership" -> {
                    transferTargets.add((NodeId) arguments[0]);
                    yield completedFuture(null);
                }
                default -> throw new UnsupportedOperationException(method.getName());
            });
    private final GroupReconciler reconciler = new GroupReconciler(
            new ClusterClient(LEADER, null, metadata, null),
            Reflection.newProxy(RaftHost.class, (proxy, method, arguments) -> Optional.of(log)),
            null,
            id -> NodeHealth.STABLE,
            Duration.ofHours(1));

    @BeforeEach
    void createPlacement() {
        var shardId = new ShardId(1);
        metadata.update((view, changes) -> {
                    MEMBERS.forEach(member -> changes.put(
                            NodeRecord.TABLE.getKey(member.id()),
                            NodeRecord.createActive(member.id(), member.address(), "zone", EnumSet.allOf(Role.class))));
                    changes.put(
                            StreamPlacement.TABLE.getKey(shardId),
                            StreamPlacement.createFounding(shardId, MEMBERS).withTargetVotersOnly());
                })
                .join();
    }

    @Test
    void returnsToPreferredLeaderOnlyAfterBacklog() {
        isReducingBacklog = true;
        reconciler.reconcileGroups(metadata.getView());
        assertThat(transferTargets).isEmpty();

        isReducingBacklog = false;
        reconciler.reconcileGroups(metadata.getView());
        assertThat(transferTargets).containsExactly(PREFERRED);
    }

    @Test
    void returnsToPreferredLeaderOnlyOnceItIsNotSlow() {
        setPreferredNodeSlow(true);
        reconciler.reconcileGroups(metadata.getView());
        assertThat(transferTargets).isEmpty();

        setPreferredNodeSlow(false);
        reconciler.reconcileGroups(metadata.getView());
        assertThat(transferTargets).containsExactly(PREFERRED);
    }

    private void setPreferredNodeSlow(boolean isSlow) {
        metadata.update((view, changes) -> SlowNodes.setSlow(view, changes, PREFERRED, isSlow))
                .join();
    }
}
