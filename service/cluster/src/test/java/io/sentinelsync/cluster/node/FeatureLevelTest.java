package io.sentinelsync.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rpc.RpcError;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeatureLevelTest {
    private record Item(int id) {}

    private record Sample(int count, Item nested, List<Item> items) {}

    private static final FeatureLevel NEXT_LEVEL = new FeatureLevel(FeatureLevel.LATEST.value() + 1);

    @TempDir
    Path directory;

    private final NodeRecord self = createNode("self");
    private final NodeRecord other = createNode("other");

    @Test
    void onlyCoordinatorRaisesLevelOnceEveryNodeSupportsIt() {
        NodeRecord earlier = other.withSupportedFeatureLevel(FeatureLevel.MINIMUM);

        assertThat(runStep(true, self, earlier).getFeatureLevel()).isEqualTo(FeatureLevel.MINIMUM);
        assertThat(runStep(true, self, earlier.withFailed(true)).getFeatureLevel())
                .isEqualTo(FeatureLevel.MINIMUM);
        assertThat(runStep(false, self, other).getFeatureLevel()).isEqualTo(FeatureLevel.MINIMUM);
        assertThat(runStep(true, self, other.withSupportedFeatureLevel(NEXT_LEVEL))
                        .getFeatureLevel())
                .isEqualTo(FeatureLevel.LATEST);
    }

    @Test
    void keepsMinimumLevelUntilNodeOfFirstReleaseHasRegisteredAgain() {
        NodeRecord stored = Json.MAPPER.convertValue(
                Json.MAPPER.<ObjectNode>valueToTree(other).without("supportedFeatureLevel"), NodeRecord.class);

        assertThat(stored.supportedFeatureLevel()).isEqualTo(FeatureLevel.LEVEL_1);
        assertThat(runStep(true, self, stored).getFeatureLevel()).isEqualTo(FeatureLevel.MINIMUM);
    }

    @Test
    void updateKeepsFieldsOfLaterRelease() {
        var rawKey = new MetadataKey<>("sample", JsonNode.class);
        var key = new MetadataKey<>("sample", Sample.class);
        try (TestCluster cluster = TestCluster.start(directory, 1)) {
            Metadata metadata = cluster.getNode(0).getClient().metadata();
            assertThat(metadata.getView().getFeatureLevel()).isEqualTo(FeatureLevel.LATEST);
            metadata.update((metadataView, changes) -> changes.put(rawKey, parseJson("""
                    {"count": 1, "added": [1], "nested": {"id": 1, "added": 2},
                     "items": [{"id": 1, "added": 3}, {"id": 2, "added": 4}]}
                    """)))
                    .join();

            MetadataView updated = metadata.update((metadataView, changes) ->
                            changes.put(key, new Sample(2, new Item(5), List.of(new Item(2), new Item(3)))))
                    .join();

            assertThat(updated.get(rawKey).orElseThrow()).isEqualTo(parseJson("""
                    {"count": 2, "added": [1], "nested": {"id": 5, "added": 2},
                     "items": [{"id": 2, "added": 4}, {"id": 3}]}
                    """));
        }
    }

    @Test
    void refusesOwnDataAtLevelOfLaterRelease() {
        try (TestCluster cluster = TestCluster.start(directory, 1)) {
            // Local calls are not encoded, so a single node stores the level as a later release would.
            cluster.getNode(0)
                    .getClient()
                    .metadata()
                    .update((metadataView, changes) -> changes.put(FeatureLevel.KEY, NEXT_LEVEL))
                    .join();
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> Files.readAllBytes(cluster.getDataDirectory(0).resolve("metadata/copy"))[Long.BYTES]
                            == NEXT_LEVEL.value());
            cluster.stopNodes(0);

            assertThatThrownBy(() -> cluster.startNodes(0)).matches(FeatureLevelTest::isRefusal);
        }
    }

    @Test
    void refusesToJoinClusterAtLevelOfLaterRelease() {
        try (TestCluster cluster = TestCluster.start(directory, 1)) {
            cluster.getNode(0)
                    .getClient()
                    .metadata()
                    .update((metadataView, changes) -> changes.put(FeatureLevel.KEY, NEXT_LEVEL))
                    .join();

            assertThatThrownBy(cluster::addNode).matches(FeatureLevelTest::isRefusal);
            assertThat(cluster.getNode(0)
                            .getClient()
                            .metadata()
                            .readLatest()
                            .join()
                            .list(NodeRecord.TABLE))
                    .hasSize(1);
        }
    }

    private static boolean isRefusal(Throwable failure) {
        return ServiceException.hasCode(failure, RpcError.FEATURE_LEVEL_UNSUPPORTED);
    }

    private MetadataView runStep(boolean isCoordinator, NodeRecord... nodes) {
        var changes = new MetadataChanges();
        changes.put(FeatureLevel.KEY, FeatureLevel.MINIMUM);
        List.of(nodes).forEach(node -> changes.put(NodeRecord.TABLE.getKey(node.id()), node));
        FeatureLevelController.planStep(isCoordinator, MetadataView.EMPTY.applyChanges(1, changes), changes);
        return MetadataView.EMPTY.applyChanges(2, changes);
    }

    private static NodeRecord createNode(String name) {
        return NodeRecord.createActive(new NodeId(name), new Address(name, 1), "zone", Set.of(Role.GATEWAY));
    }

    private static JsonNode parseJson(String json) {
        return Json.decode(Bytes.fromUtf8(json), JsonNode.class);
    }
}
