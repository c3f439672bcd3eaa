package io.sentinelsync.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.cluster.ClusterSettings;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.node.ClusterNode;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.raft.Member;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import io.sentinelsync.sentinel.SourceAddress;
import io.sentinelsync.sentinel.SourceRecord;
import io.sentinelsync.source.Finding;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SentinelStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource({"1, WARNING, release 0.1.0", "1000, ERROR, 1000"})
    void reportsSentinelOfOtherReleaseThatNamesNoOwner(
            int version, Finding.Severity expectedSeverity, String expectedText, @TempDir Path directory) {
        var nodeId = new NodeId("n0");
        ClusterSettings settings = ClusterSettings.createDefault(
                nodeId, directory, List.of(new Member(nodeId, new Address("127.0.0.1", 1))));
        Bytes sentinel = RawBson.encodeDocument(BsonDocument.parse("""
                {_id: 'sentinel', version: %d, epoch: NumberLong(1), counter: NumberLong(5), complement: NumberLong(-5),
                 nonce: NumberLong(1), barriers: [], requests: []}""".formatted(version)));
        SentinelStore store = Reflection.newProxy(SentinelStore.class, (proxy, method, arguments) -> sentinel);

        Finding finding = SourceOwnerCheck.checkOwner(store, settings);

        assertThat(finding.severity()).as("%s", finding).isEqualTo(expectedSeverity);
        assertThat(finding.message()).contains(expectedText);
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
