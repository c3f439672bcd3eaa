package io.sentinelsync.storage.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import io.sentinelsync.rpc.ThrottledEndpoint;
import io.sentinelsync.storage.BucketPage;
import io.sentinelsync.storage.BucketRange;
import io.sentinelsync.storage.ReadPoint;
import io.sentinelsync.storage.placement.PartitionMap;
import io.sentinelsync.storage.protocol.StorageMethods;
import io.sentinelsync.storage.service.StorageClient;
import io.sentinelsync.stream.Operation;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReplicaRouterTest {
    @Test
    void returnsPageWhoseTransferExceedsReadTimeout() throws IOException {
        Bytes row = Bytes.wrap(new byte[6 * ThrottledEndpoint.BYTES_PER_SECOND]);
        var page = new BucketPage(
                "b", List.of(new Operation("b", 1, Operation.Kind.PUT, 1, Bytes.EMPTY, row)), 1, Bytes.EMPTY, false);
        try (var replica = new ThrottledEndpoint();
                Rpc rpc = Rpc.start(RpcSettings.forLoopback(0))) {
            replica.getRpc()
                    .register(
                            StorageMethods.READ_PAGES,
                            request -> CompletableFuture.completedFuture(List.of(Optional.of(page))));
            var node = NodeRecord.createActive(
                    new NodeId("storage"), replica.getRpc().getAddress(), "zone", Set.of(Role.STORAGE));
            var assignment = new PartitionMap.Assignment(List.of(node.id()), List.of());
            var metadata = new FakeMetadata();
            metadata.update((view, changes) -> {
                        changes.put(NodeRecord.TABLE.getKey(node.id()), node);
                        changes.put(
                                PartitionMap.KEY,
                                new PartitionMap(1, Collections.nCopies(Buckets.PARTITION_COUNT, assignment)));
                    })
                    .join();
            var client = new StorageClient(new ClusterClient(new NodeId("gateway"), rpc, metadata, id -> true));

            List<BucketPage> pages = client.readPages(
                            ReadPoint.forShard(new ShardId(1), 1, 1), List.of(new BucketRange("b", 0)), 1)
                    .join();

            assertThat(pages).containsExactly(page);
        }
    }
}
