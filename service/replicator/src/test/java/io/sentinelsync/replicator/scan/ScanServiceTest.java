package io.sentinelsync.replicator.scan;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.ClusterError;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.core.BackgroundBudget;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.replicator.protocol.ChunkRequest;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.Source;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScanServiceTest {
    /** The leader's first timeout for a worker. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    @AutoClose
    private final Rpc rpc = Rpc.start(RpcSettings.forLoopback(0));

    @AutoClose("shutdown")
    private final ExecutorService blockingPool = Executors.newCachedThreadPool();

    @Test
    void refusesUnknownRulesWithoutWaitingForUnreachableMetadata(@TempDir Path directory) {
        var pendingRead = new CompletableFuture<MetadataView>();
        Metadata metadata = Reflection.newProxy(
                Metadata.class,
                (proxy, method, arguments) ->
                        method.getName().equals("readLatest") ? pendingRead.copy() : MetadataView.EMPTY);
        Source source = Reflection.newProxy(Source.class, (proxy, method, arguments) -> {
            throw new UnsupportedOperationException(method.getName());
        });
        var request = new ScanMethods.ReadRequest(
                new ShardId(1),
                new ChunkRequest(
                        List.of(new PendingRange("orders", KeyRange.ALL, 1, 0)),
                        1,
                        false,
                        ChunkRequest.Priority.IMMEDIATE));
        try (ScanService service = ScanService.start(
                new ClusterClient(new NodeId("worker"), rpc, metadata, nodeId -> true),
                new SimpleMeterRegistry(),
                new BackgroundBudget(1, System.nanoTime()),
                source,
                ReplicatorSettings.createDefault(directory, "app"),
                blockingPool)) {
            assertThatThrownBy(
                            () -> service.callNode(service.getNodeId(), ScanMethods.READ_CHUNK, request, CALL_TIMEOUT)
                                    .join())
                    .matches(failure -> ServiceException.hasCode(failure, ClusterError.METADATA_UNAVAILABLE));
        } finally {
            pendingRead.cancel(false);
        }
    }
}
