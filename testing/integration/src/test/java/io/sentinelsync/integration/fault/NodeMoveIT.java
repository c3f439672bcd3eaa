package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.FreePorts;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.localcluster.JsonAdminClient;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.localcluster.LocalClusterSettings.ProcessOptions;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** The nodes resolve each other's names in a file that is never updated, like a DNS cache that stays stale. */
@EnabledOnOs(OS.LINUX)
class NodeMoveIT extends FaultClusterFixture {
    NodeMoveIT() {
        super(3);
    }

    @Override
    LocalClusterSettings createSettings(Path directory) throws IOException {
        Path hostsFile = Files.writeString(
                directory.resolve("hosts"), "127.0.0.1 localhost node-1.test node-2.test node-3.test\n");
        return super.createSettings(directory)
                .setNodeOptions(index -> ProcessOptions.ofJvmOptions(
                        "-Xmx768m", "-XX:ActiveProcessorCount=2", "-Djdk.net.hosts.file=" + hostsFile))
                .addConfigEditor((index, config) -> {
                    ObjectNode section = config.withObjectProperty("cluster");
                    section.put(
                            "advertise",
                            replaceHost(
                                    section.get("listen").asText(),
                                    config.at("/node/id").asText() + ".test"));
                    section.get("founders")
                            .forEach(founder -> ((ObjectNode) founder)
                                    .put(
                                            "address",
                                            replaceHost(
                                                    founder.get("address").asText(),
                                                    founder.get("id").asText() + ".test")));
                });
    }

    @Test
    void movedNodeReportsReadyOnlyWhenItCanConfirm() throws IOException {
        NodeId moved = listNodes().get(2);
        int port = Address.parse(
                        cluster.getAdmin().getStatus().at("/nodes/2/address").asText())
                .port();

        // At a port other than the advertised one, as behind NAT, the other nodes have no way to find the node.
        moveNode(moved, new Address("127.0.0.2", FreePorts.allocatePort()));
        URL probe = new URL(cluster.getDescriptor().nodes().get(2).syncUrl() + "/probes/readiness");
        await().atMost(TIMEOUT).until(() -> ((HttpURLConnection) probe.openConnection()).getResponseCode() == 503);

        moveNode(moved, new Address("127.0.0.2", port));
        cluster.getAdmin()
                .waitForStatus(TIMEOUT, status -> cluster.isServing(status) && JsonAdminClient.hasRecovered(status));

        // Consecutive requests go to different nodes, and none may need a retry.
        for (int count = 0; count < listNodes().size(); count++) {
            assertThat(requestCheckpoint(RULE_SET, USER_ID).join().statusCode()).isEqualTo(200);
        }
        // Every majority now includes the moved node.
        cluster.killNode(listNodes().get(0));
        confirmEdit();
        assertThat(countResnapshots()).isZero();
    }

    private void moveNode(NodeId node, Address listen) throws IOException {
        cluster.killNode(node);
        var config =
                (ObjectNode) Json.MAPPER.readTree(cluster.getConfigFile(node).toFile());
        config.withObjectProperty("cluster").put("listen", listen.toString());
        Json.MAPPER.writeValue(cluster.getConfigFile(node).toFile(), config);
        startNodes(List.of(node));
    }

    private static String replaceHost(String address, String host) {
        return new Address(host, Address.parse(address).port()).toString();
    }
}
