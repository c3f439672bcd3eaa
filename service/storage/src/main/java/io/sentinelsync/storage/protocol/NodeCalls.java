package io.sentinelsync.storage.protocol;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.storage.StorageError;
import io.sentinelsync.storage.placement.CopyInventory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Calls storage nodes by ID. */
public final class NodeCalls {
    private static final Duration STATISTICS_TIMEOUT = FailureTimeouts.scaleMillis(2000);

    private NodeCalls() {}

    public static <Q, R> CompletableFuture<R> callNode(
            Rpc rpc, MetadataView metadata, NodeId nodeId, RpcMethod<Q, R> method, Q request, Duration timeout) {
        return metadata.get(NodeRecord.TABLE.getKey(nodeId))
                .map(node -> rpc.call(node.address(), method, request, timeout))
                .orElseGet(() -> CompletableFuture.failedFuture(new ServiceException(
                        StorageError.REPLICA_UNAVAILABLE, "node=%s is not in the cluster.".formatted(nodeId))));
    }

    /** Requests the statistics of every live storage node. Never fails: a node that does not respond is omitted. */
    public static CompletableFuture<CopyInventory> collectInventory(ClusterClient cluster, MetadataView metadata) {
        List<NodeRecord> storageNodes = metadata.list(NodeRecord.TABLE).stream()
                .filter(node -> node.hasRole(Role.STORAGE))
                .toList();
        return cluster.callLiveNodes(storageNodes, StorageMethods.GET_STATISTICS, true, STATISTICS_TIMEOUT)
                .thenApply(statistics -> new CopyInventory(metadata, statistics, cluster.liveness()));
    }
}
