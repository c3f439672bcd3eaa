package io.sentinelsync.cluster;

import com.google.common.collect.ImmutableMap;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * How the node {@code nodeId} reaches other nodes: {@code metadata} has their addresses, {@code liveness} says which of
 * them respond, and {@code rpc} carries the calls. Thread-safe.
 */
public record ClusterClient(NodeId nodeId, Rpc rpc, Metadata metadata, Liveness liveness) {
    /** Calls {@code target}. If it has left the cluster, this node receives the call instead. */
    public <Q, R> CompletableFuture<R> callNodeOrSelf(
            NodeId target, RpcMethod<Q, R> method, Q request, Duration timeout) {
        Address address = metadata.getView()
                .get(NodeRecord.TABLE.getKey(target))
                .filter(unused -> !target.equals(nodeId))
                .map(NodeRecord::address)
                .orElse(rpc.getAddress());
        return rpc.call(address, method, request, timeout);
    }

    /** Returns the responses by node ID once every call has ended. Never fails: suspected nodes and failed calls are omitted. */
    public <Q, R> CompletableFuture<NavigableMap<NodeId, R>> callLiveNodes(
            List<NodeRecord> nodes, RpcMethod<Q, R> method, Q request, Duration timeout) {
        return Futures.collectResults(nodes.stream()
                        .filter(node -> liveness.isAlive(node.id()))
                        .map(node -> rpc.call(node.address(), method, request, timeout)
                                .thenApply(response -> Map.entry(node.id(), response))))
                .thenApply(responses -> new TreeMap<>(ImmutableMap.copyOf(responses)));
    }
}
