package io.sentinelsync.sentinel.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.GenerationRecord;
import io.sentinelsync.cluster.metadata.Generations;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import io.sentinelsync.sentinel.SentinelGenerations;
import io.sentinelsync.sentinel.SourceAddress;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Nodes of which some, or all, cannot reach the source. No stream requests bumps. */
class GenerationPublisherTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final FakeSentinelStore.Database database = new FakeSentinelStore.Database();
    private final FakeMetadata metadata = new FakeMetadata();
    private final List<Node> nodes = new ArrayList<>();
    private final Node replicator = new Node("a", Role.REPLICATOR, true);

    @AfterEach
    void stopNodes() {
        nodes.forEach(Node::stopNode);
    }

    @Test
    void servesAndConfirmsCommandOnGatewayWithoutRouteToSource() {
        var gateway = new Node("b", Role.GATEWAY, false);
        await().atMost(TIMEOUT).until(gateway::isServing);
        metadata.update(GenerationRecord::markRulesChanged);

        assertThat(gateway.service.awaitGenerationBump()).isEmpty();

        assertThat(readSentinel()).isEqualTo(new Generations(1, 0));
    }

    @Test
    void servesNobodyAfterRestartOfAllNodesUntilOneReachesSource() {
        assertThat(replicator.service.awaitGenerationBump()).isEmpty();
        replicator.stopNode();
        var restarted = new Node("a", Role.REPLICATOR, false);
        var gateway = new Node("b", Role.GATEWAY, false);

        await().during(Duration.ofMillis(500)).until(() -> !restarted.isServing() && !gateway.isServing());
        restarted.setReachable(true);

        await().atMost(TIMEOUT).until(() -> restarted.isServing() && gateway.isServing());
    }

    @Test
    void warnsDuringOutageOfSourceAndRecordsChangeAfterIt() {
        assertThat(replicator.service.awaitGenerationBump()).isEmpty();
        replicator.setReachable(false);
        metadata.update(GenerationRecord::markRulesChanged);

        assertThat(replicator.service.awaitGenerationBump()).get().asString().startsWith("CHANGE_NOT_RECORDED");
        assertThat(replicator.isServing()).isTrue();

        replicator.stopNode();
        new Node("a", Role.REPLICATOR, true);
        await().atMost(TIMEOUT).until(() -> readSentinel().rules() == 1);
    }

    @Test
    void recordsChangeThatNoCommandAwaits() {
        for (List<NodeId> voters : List.of(List.of(new NodeId("a")), List.of(new NodeId("a"), new NodeId("b")))) {
            metadata.update((view, changes) -> changes.put(
                    GenerationRecord.KEY, GenerationRecord.readFrom(view).withVoters(voters)));
        }

        await().atMost(TIMEOUT).until(() -> readSentinel().equals(new Generations(0, 1)));
    }

    private Generations readSentinel() {
        return SentinelGenerations.readFrom(database.getSentinel());
    }

    private final class Node {
        private final Rpc rpc = Rpc.start(RpcSettings.forLoopback(0));
        private final FakeSentinelStore store = new FakeSentinelStore(database);
        private final SentinelService service;

        Node(String name, Role role, boolean isReachable) {
            var id = new NodeId(name);
            setReachable(isReachable);
            NodeRecord record = NodeRecord.createActive(id, rpc.getAddress(), "zone", Set.of(role));
            metadata.update((view, changes) -> changes.put(NodeRecord.TABLE.getKey(id), record));
            service = SentinelService.start(
                    new ClusterClient(id, rpc, metadata, nodeId -> true),
                    (code, shardId, message) -> {},
                    new SimpleMeterRegistry(),
                    new TraceLog(),
                    store,
                    new SourceAddress(List.of("source"), "app"),
                    (shardId, maxCount) -> maxCount,
                    SentinelSettings.createDefault());
            nodes.add(this);
        }

        void setReachable(boolean isReachable) {
            Runnable check = () -> {
                if (!isReachable) {
                    throw new SourceException(SourceError.SOURCE_UNAVAILABLE, "Injected failure.");
                }
            };
            store.reachable = isReachable;
            store.beforeRead = check;
            store.beforeWrite = check;
        }

        boolean isServing() {
            return service.findClientRefusal("default").isEmpty();
        }

        void stopNode() {
            service.close();
            rpc.close();
        }
    }
}
