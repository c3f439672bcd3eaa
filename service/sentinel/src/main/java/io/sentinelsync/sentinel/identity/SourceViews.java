package io.sentinelsync.sentinel.identity;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.sentinel.SourceAddress;
import io.sentinelsync.sentinel.SourceRecord;
import io.sentinelsync.sentinel.protocol.SentinelOwner;
import io.sentinelsync.sentinel.protocol.SourceView;
import io.sentinelsync.source.SentinelStore;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Exchanges {@link SourceView}s between the nodes. Thread-safe. */
public final class SourceViews {
    /** The marker of a node whose address is not recorded. Other nodes look for it by this ID. */
    static final String ADDRESS_MARKER_ID = "marker";

    /** The request is whether to read the sentinel. */
    private static final RpcMethod<Boolean, SourceView> GET_VIEW = new RpcMethod<>(
            "sentinel.getSourceView", TrafficClass.CONTROL, RpcMethod.ACKNOWLEDGEMENT, Codec.ofJson(SourceView.class));

    /** Returns whether the node has a recorded address and finds the request's nonce there. */
    private static final RpcMethod<Long, Boolean> FIND_MARKER = new RpcMethod<>(
            "sentinel.findMarker", TrafficClass.CONTROL, Codec.ofJson(Long.class), RpcMethod.ACKNOWLEDGEMENT);

    static final Duration TIMEOUT = FailureTimeouts.scaleMillis(2000);

    private final ClusterClient cluster;
    private final SourceAddress address;

    public SourceViews(ClusterClient cluster, SentinelStore store, SourceAddress address, Executor blockingPool) {
        this.cluster = cluster;
        this.address = address;
        cluster.rpc()
                .register(
                        GET_VIEW,
                        shouldRead -> CompletableFuture.supplyAsync(
                                () -> new SourceView(address, shouldRead ? findOwnId(store.readSentinel()) : null),
                                blockingPool));
        cluster.rpc()
                .register(
                        FIND_MARKER,
                        nonce -> CompletableFuture.supplyAsync(
                                () -> SourceRecord.readFrom(cluster.metadata().getView())
                                                .hasAddress(address)
                                        && store.hasMarker(ADDRESS_MARKER_ID, nonce),
                                blockingPool));
    }

    /** Returns whether any node finds the marker {@code nonce} at a recorded address. Blocks. */
    boolean isMarkerVisible(long nonce) {
        List<NodeRecord> nodes = cluster.metadata().getView().list(NodeRecord.TABLE);
        return cluster.callLiveNodes(nodes, FIND_MARKER, nonce, TIMEOUT).join().containsValue(true);
    }

    /** Returns the addresses of this node and of the peers that answer. Blocks. */
    NavigableMap<NodeId, SourceView> collectAddresses() {
        return collectViews(false, null);
    }

    /** Returns the running nodes that are not among {@code respondents}. */
    List<NodeId> listSilentNodes(Set<NodeId> respondents) {
        return cluster.metadata().getView().list(NodeRecord.TABLE).stream()
                .map(NodeRecord::id)
                .filter(id -> !respondents.contains(id) && cluster.liveness().isAlive(id))
                .toList();
    }

    /** Returns the view of this node, which has read {@code sentinel}, and those of the peers whose reads succeed. Blocks. */
    NavigableMap<NodeId, SourceView> collectSentinels(@Nullable Bytes sentinel) {
        return collectViews(true, findOwnId(sentinel));
    }

    /** Returns the ID of {@code sentinel} if this cluster wrote it, otherwise null. */
    @Nullable
    SentinelId findOwnId(@Nullable Bytes sentinel) {
        SentinelEpoch epoch = SentinelEpoch.readFrom(cluster.metadata().getView());
        return SentinelDocument.parse(sentinel) instanceof SentinelDocument document
                        && document.epoch() <= epoch.epoch()
                        && document.counter() <= epoch.ceiling()
                        && new SentinelOwner(cluster.metadata().getClusterId())
                                .findRefusal(sentinel, epoch)
                                .isEmpty()
                ? document.getId()
                : null;
    }

    private NavigableMap<NodeId, SourceView> collectViews(boolean shouldRead, @Nullable SentinelId ownId) {
        List<NodeRecord> peers = cluster.metadata().getView().list(NodeRecord.TABLE).stream()
                .filter(node -> !node.id().equals(cluster.nodeId()) && (!shouldRead || node.holdsData()))
                .toList();
        NavigableMap<NodeId, SourceView> views =
                cluster.callLiveNodes(peers, GET_VIEW, shouldRead, TIMEOUT).join();
        views.put(cluster.nodeId(), new SourceView(address, ownId));
        return views;
    }
}
