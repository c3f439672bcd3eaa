package io.sentinelsync.sentinel.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import io.sentinelsync.sentinel.SourceAddress;
import io.sentinelsync.sentinel.SourceRecord;
import io.sentinelsync.sentinel.identity.SourceCommands;
import io.sentinelsync.sentinel.identity.SourceViews;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One node with a new address, and a peer that does not report its address, like a release before 0.3.0. */
class SourceCommandsTest {
    private static final NodeId LOCAL_NODE = new NodeId("a");
    private static final NodeId PEER = new NodeId("b");
    private static final SourceAddress TARGET = new SourceAddress(List.of("source"), "staging");
    private static final SourceRecord INITIAL =
            SourceRecord.createFor(PEER, new SourceAddress(List.of("source"), "app"));

    private final Rpc localRpc = Rpc.start(RpcSettings.forLoopback(0));
    private final Rpc peerRpc = Rpc.start(RpcSettings.forLoopback(0));
    private final FakeMetadata metadata = new FakeMetadata();

    @AfterEach
    void closeRpc() {
        localRpc.close();
        peerRpc.close();
    }

    @Test
    void refusesMoveWhileRunningNodeDoesNotAnswer() {
        assertThatThrownBy(() -> moveSource(INITIAL, true)).hasMessageContaining("nodes=[b] are running");
        assertThat(SourceRecord.readFrom(metadata.getView())).isEqualTo(INITIAL);
    }

    @Test
    void keepsHoldThroughMove() {
        String message = moveSource(INITIAL.withHold("The collections are empty."), false);

        SourceRecord moved = SourceRecord.readFrom(metadata.getView());
        assertThat(moved.listAddresses()).containsExactly(TARGET);
        assertThat(moved.holdReason()).isNotNull();
        assertThat(message).contains("confirm-resnapshot --database staging");
    }

    private String moveSource(SourceRecord record, boolean isPeerRunning) {
        metadata.update((metadataView, changes) -> {
            changes.put(SourceRecord.KEY, record);
            changes.put(NodeRecord.TABLE.getKey(LOCAL_NODE), createNode(LOCAL_NODE, localRpc));
            changes.put(NodeRecord.TABLE.getKey(PEER), createNode(PEER, peerRpc));
        });
        var cluster = new ClusterClient(LOCAL_NODE, localRpc, metadata, nodeId -> isPeerRunning);
        var views = new SourceViews(
                cluster, new FakeSentinelStore(new FakeSentinelStore.Database()), TARGET, Runnable::run);
        return new SourceCommands(metadata, (code, shardId, message) -> {}, views).moveSource(TARGET.toString());
    }

    private static NodeRecord createNode(NodeId id, Rpc rpc) {
        return NodeRecord.createActive(id, rpc.getAddress(), "zone", Set.of(Role.values()));
    }
}
