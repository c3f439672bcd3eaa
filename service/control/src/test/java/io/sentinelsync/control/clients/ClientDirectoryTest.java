package io.sentinelsync.control.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.control.clients.ClientPage.ListedClient;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.gateway.ClientObservation;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientDirectoryTest {
    private static final NodeId NODE_ID = new NodeId("gateway");
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Queue<String> closedUsers = new ConcurrentLinkedQueue<>();

    @TempDir
    private Path directory;

    @Test
    void storesLastClosedConnectionsWhenItStops() {
        runGateway(FeatureLevel.LATEST, queries -> {
            assertThat(listUsers(queries)).isEmpty();
            closedUsers.add("ana");
        });

        runGateway(
                FeatureLevel.LATEST, queries -> assertThat(listUsers(queries)).containsExactly("ana"));
    }

    @Test
    void replacesDamagedDatabase() throws IOException {
        closedUsers.add("ana");
        runGateway(
                FeatureLevel.LATEST, queries -> assertThat(listUsers(queries)).containsExactly("ana"));
        Files.writeString(directory.resolve("clients/CURRENT"), "damaged");

        closedUsers.add("ben");

        runGateway(
                FeatureLevel.LATEST,
                queries -> await().atMost(TIMEOUT)
                        .untilAsserted(() -> assertThat(listUsers(queries)).containsExactly("ben")));
    }

    @Test
    void writesNoFileBelowFeatureLevel6() {
        closedUsers.add("ana");

        runGateway(FeatureLevel.LEVEL_5, queries -> {
            await().atMost(TIMEOUT).until(closedUsers::isEmpty);
            assertThatThrownBy(() -> queries.listStaleClients(0, 10, null)).hasMessageContaining("featureLevel=6");
        });

        assertThat(directory).isEmptyDirectory();
    }

    private static List<String> listUsers(ClientQueries queries) {
        return await()
                .atMost(TIMEOUT)
                .until(
                        () -> queries.listStaleClients(0, 10, null),
                        page -> page.missingNodes().isEmpty())
                .clients()
                .stream()
                .map(ListedClient::userId)
                .toList();
    }

    private void runGateway(FeatureLevel level, Consumer<ClientQueries> action) {
        try (Rpc rpc = Rpc.start(RpcSettings.forLoopback(0));
                var rocks = new RocksResources(8 << 20)) {
            var metadata = new FakeMetadata(level);
            metadata.update((view, changes) -> changes.put(
                            NodeRecord.TABLE.getKey(NODE_ID),
                            NodeRecord.createActive(NODE_ID, rpc.getAddress(), "", Set.of(Role.GATEWAY))))
                    .join();
            var cluster = new ClusterClient(NODE_ID, rpc, metadata, nodeId -> true);
            try (var unused = new ClientDirectory(
                    cluster,
                    new SimpleMeterRegistry(),
                    (streams, consumer) -> reportClosedUsers(consumer),
                    rocks,
                    new DiskBudget(),
                    directory.resolve("clients"))) {
                action.accept(new ClientQueries(cluster));
            }
        }
    }

    private void reportClosedUsers(Consumer<ClientObservation> consumer) {
        long timeMillis = System.currentTimeMillis() - 1000;
        for (String userId = closedUsers.poll(); userId != null; userId = closedUsers.poll()) {
            consumer.accept(new ClientObservation(
                    userId, "", "", "default", null, timeMillis, timeMillis, timeMillis, "offline", ""));
        }
    }
}
