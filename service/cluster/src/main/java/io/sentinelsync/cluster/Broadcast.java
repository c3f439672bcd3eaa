package io.sentinelsync.cluster;

import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Sends one request to several nodes. */
public final class Broadcast {
    private Broadcast() {}

    /** Returns the responses by node ID once every call has ended. Never fails: suspected nodes and failed calls are omitted. */
    public static <Q, R> CompletableFuture<NavigableMap<NodeId, R>> callLiveNodes(
            ClusterContext context, List<NodeRecord> nodes, RpcMethod<Q, R> method, Q request, Duration timeout) {
        Map<NodeId, R> responses = new ConcurrentHashMap<>();
        CompletableFuture<?>[] calls = nodes.stream()
                .filter(node -> context.getLiveness().isAlive(node.id()))
                .map(node -> context.getRpc()
                        .call(node.address(), method, request, timeout)
                        .thenAccept(response -> responses.put(node.id(), response)))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(calls).handle((unused, failure) -> new TreeMap<>(responses));
    }
}
