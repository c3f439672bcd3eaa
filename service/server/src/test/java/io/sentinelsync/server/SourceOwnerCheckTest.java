package io.sentinelsync.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.cluster.ClusterSettings;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.node.ClusterNode;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.raft.Member;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import io.sentinelsync.sentinel.SourceAddress;
import io.sentinelsync.sentinel.SourceRecord;
import io.sentinelsync.source.Finding;
import io.sentinelsync.source.SentinelStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceOwnerCheckTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final String REFUSAL_KEY_NAME = "foreign-owner";

    /** Has the JSON fields of {@code ForeignOwnerRecord}, whose key is package-private. */
    record StoredRefusal(List<SourceAddress> addresses, String message) {}

    @Test
    void reportsRecordedForeignOwnerAfterSentinelIsDeleted(@TempDir Path directory) {
        ClusterSettings settings = createRefusedNode(directory);
        SentinelStore emptyStore = Reflection.newProxy(SentinelStore.class, (proxy, method, arguments) -> null);

        Finding finding = SourceOwnerCheck.checkOwner(emptyStore, settings);

        assertThat(finding.severity()).as("%s", finding).isEqualTo(Finding.Severity.ERROR);
    }

    /** Returns the settings of a stopped node whose copy of the metadata records a foreign owner. */
    private static ClusterSettings createRefusedNode(Path directory) {
        var nodeId = new NodeId("n0");
        var address = new SourceAddress(List.of("source.invalid"), "app");
        var refusal = new StoredRefusal(List.of(address), "The source database belongs to another cluster.");
        try (Rpc rpc = Rpc.start(RpcSettings.forLoopback(0))) {
            ClusterSettings settings =
                    ClusterSettings.createDefault(nodeId, directory, List.of(new Member(nodeId, rpc.getAddress())));
            Path copyFile = settings.getMetadataDirectory().resolve("copy");
            try (ClusterNode node = ClusterNode.start(settings, rpc, new SimpleMeterRegistry(), failure -> {})) {
                await().atMost(TIMEOUT).ignoreExceptions().until(() -> {
                    node.getClient()
                            .metadata()
                            .update((view, changes) -> {
                                changes.put(SourceRecord.KEY, SourceRecord.createFor(nodeId, address));
                                changes.put(new MetadataKey<>(REFUSAL_KEY_NAME, StoredRefusal.class), refusal);
                            })
                            .join();
                    return Files.readString(copyFile, ISO_8859_1).contains(REFUSAL_KEY_NAME);
                });
            }
            return settings;
        }
    }
}
