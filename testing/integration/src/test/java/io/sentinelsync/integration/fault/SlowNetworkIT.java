package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.DelayRelay;
import io.sentinelsync.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/** Runs a cluster with a larger {@code cluster.failure_timeout}, whose round trips between nodes take 125 to 250 ms. */
class SlowNetworkIT extends FaultClusterFixture {
    private static final Duration RESPONSE_DELAY = Duration.ofMillis(125);

    private final Map<String, DelayRelay> relaysByAddress = new HashMap<>();

    SlowNetworkIT() {
        super(3);
    }

    @Override
    LocalClusterSettings createSettings(Path directory) throws IOException {
        return super.createSettings(directory).addConfigEditor((index, config) -> {
            ObjectNode section = config.withObjectProperty("cluster");
            section.put("failure_timeout", "1800ms").put("advertise", getRelayAddress(section.required("listen")));
            for (JsonNode founder : section.required("founders")) {
                ((ObjectNode) founder).put("address", getRelayAddress(founder.required("address")));
            }
        });
    }

    @AfterAll
    void closeRelays() throws IOException {
        for (DelayRelay relay : relaysByAddress.values()) {
            relay.close();
        }
    }

    @Test
    void confirmsEditsBeforeAndAfterPauseOfLeader() throws IOException {
        listNodes().forEach(unused -> confirmEdit());
        var leader = new NodeId(waitForState("streaming").required("leader").asText());
        requestNodeIndexes = IntStream.range(0, listNodes().size())
                .filter(index -> !listNodes().get(index).equals(leader))
                .boxed()
                .toList();
        syncClient.close();
        syncClient = connectClient();

        cluster.pauseNode(leader);
        try {
            confirmEdit();
        } finally {
            cluster.resumeNode(leader);
        }

        confirmEdit();
        assertThat(countResnapshots()).isZero();
    }

    private String getRelayAddress(JsonNode listenAddress) {
        DelayRelay relay = relaysByAddress.computeIfAbsent(listenAddress.asText(), address -> {
            try {
                return new DelayRelay(Address.parse(address).port(), () -> RESPONSE_DELAY);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return "127.0.0.1:" + relay.getPort();
    }
}
