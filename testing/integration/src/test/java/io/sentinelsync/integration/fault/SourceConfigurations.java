package io.sentinelsync.integration.fault;

import static io.sentinelsync.integration.fault.FaultClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.mongodb.client.MongoDatabase;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.localcluster.JsonAdminClient;
import io.sentinelsync.localcluster.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.bson.Document;

/** Restarts the nodes of a cluster with other sources, and checks how its status reports them. */
record SourceConfigurations(LocalCluster cluster) {
    /** Copies the sentinel too, as a dump and a restore do. */
    static void copyDatabase(MongoDatabase source, MongoDatabase target) {
        for (String name : source.listCollectionNames()) {
            target.getCollection(name)
                    .insertMany(source.getCollection(name).find().into(new ArrayList<>()));
        }
    }

    static List<Document> readSentinels(MongoDatabase database) {
        return database.getCollection("_sentinel_sync").find().into(new ArrayList<>());
    }

    void restartNodes(List<NodeId> nodeIds, String uri, String database) throws IOException {
        nodeIds.forEach(cluster::killNode);
        for (NodeId nodeId : nodeIds) {
            File file = cluster.getConfigFile(nodeId).toFile();
            var config = (ObjectNode) Json.MAPPER.readTree(file);
            config.withObjectProperty("source").put("uri", uri).put("database", database);
            Json.MAPPER.writeValue(file, config);
        }
        nodeIds.forEach(cluster::startNode);
        cluster.waitUntilJoined(nodeIds);
    }

    /** Asks {@code nodeId} itself, because the status of an earlier release can lack the condition. */
    JsonNode waitForRefusal(NodeId nodeId, String expectedText) {
        return createClient(nodeId)
                .waitForStatus(
                        TIMEOUT,
                        status -> status.path("conditions")
                                .valueStream()
                                .anyMatch(condition -> condition
                                                .path("node")
                                                .asText()
                                                .equals(nodeId.value())
                                        && condition.path("code").asText().equals("SOURCE_REFUSED")
                                        && condition.path("message").asText().contains(expectedText)));
    }

    /** Requires that only {@code nodeId} is refused, and waits until another node leads the stream. */
    void checkOnlyNodeRefused(NodeId nodeId, String expectedText) {
        assertThat(waitForRefusal(nodeId, expectedText).path("conditions").valueStream())
                .filteredOn(condition -> condition.path("code").asText().equals("SOURCE_REFUSED"))
                .hasSize(1);
        createClient(nodeId)
                .waitForStatus(
                        TIMEOUT,
                        status -> status.at("/streams/0/state").asText().equals("streaming")
                                && !status.at("/streams/0/leader").asText().equals(nodeId.value()));
    }

    private JsonAdminClient createClient(NodeId nodeId) {
        ClusterDescriptor descriptor = cluster.getDescriptor();
        return new JsonAdminClient(
                descriptor.nodes().stream()
                        .filter(node -> node.id().equals(nodeId))
                        .map(node -> URI.create(node.adminUrl()))
                        .toList(),
                descriptor.adminToken(),
                null);
    }
}
