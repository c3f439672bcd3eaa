package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Streams;
import com.google.common.collect.Table;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.FreePorts;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.DelayRelay;
import io.sentinelsync.localcluster.JsonAdminClient;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.localcluster.LocalClusterSettings.ProcessOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/**
 * Cuts single links between five nodes during a migration. Each node resolves its peers' names to a loopback address of
 * its own, so each ordered pair of nodes has its own relay.
 */
@EnabledOnOs(OS.LINUX)
class PartialPartitionIT extends FaultClusterFixture {
    private static final int NODE_COUNT = 5;
    private static final List<Integer> ALL_NODES =
            IntStream.range(0, NODE_COUNT).boxed().toList();

    /** Twice the time after which a gateway that has lost a stream's leader fails its readiness. */
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(8);

    /** By the indexes of the calling and the called node. */
    private final Table<Integer, Integer, DelayRelay> relays = HashBasedTable.create();

    private final Map<String, String> advertisedAddresses = new HashMap<>();
    private int coordinator;

    /** The leader of a stream. It is not the coordinator, so a node that loses it can still read the metadata. */
    private int leader;

    private List<Integer> followers;
    private List<Integer> nonMembers;
    private boolean isCandidate;

    PartialPartitionIT() {
        super(NODE_COUNT);
    }

    @Override
    LocalClusterSettings createSettings(Path directory) throws IOException {
        for (int index : ALL_NODES) {
            Files.writeString(
                    directory.resolve("hosts-" + index),
                    "127.0.0.1 localhost\n%s relay.test\n".formatted(getRelayHost(index)));
        }
        return super.createSettings(directory)
                .setNodeOptions(index -> ProcessOptions.ofJvmOptions(
                        "-Xmx768m",
                        "-XX:ActiveProcessorCount=2",
                        "-Djdk.net.hosts.file=" + directory.resolve("hosts-" + index)))
                .addConfigEditor((index, config) -> {
                    ObjectNode section = config.withObjectProperty("cluster");
                    section.put("advertise", startRelays(index, section.required("listen")));
                    for (int founder = 0; founder < section.required("founders").size(); founder++) {
                        var entry = (ObjectNode) section.required("founders").get(founder);
                        entry.put("address", startRelays(founder, entry.required("address")));
                    }
                });
    }

    @BeforeAll
    void startMigration() {
        cluster.getAdmin()
                .deployRules(
                        RULE_SET,
                        RULES.replace("content FROM", "content, owner FROM"),
                        Map.of("manual", true, "migrationSeconds", 1));
        cluster.getAdmin()
                .waitForStatus(
                        TIMEOUT,
                        status -> Streams.stream(status.required("streams"))
                                        .filter(stream ->
                                                stream.path("state").asText().equals("streaming"))
                                        .count()
                                == 2);
        routeUsersToCandidate(true);
    }

    @BeforeEach
    void selectStream() {
        JsonNode status = cluster.getAdmin()
                .waitForStatus(
                        TIMEOUT,
                        current -> JsonAdminClient.hasRecovered(current)
                                && current.findValuesAsText("leader").stream()
                                                .distinct()
                                                .count()
                                        == 2);
        coordinator = Streams.stream(status.required("nodes"))
                .filter(node -> node.path("coordinator").asBoolean())
                .map(node -> getNodeIndex(node.required("id")))
                .findFirst()
                .orElseThrow();
        JsonNode stream = Streams.stream(status.required("streams"))
                .filter(candidate -> getNodeIndex(candidate.required("leader")) != coordinator)
                .min(Comparator.comparing(candidate -> listMembers(candidate).contains(coordinator)))
                .orElseThrow();
        isCandidate = stream.required("version").asInt() == 2;
        leader = getNodeIndex(stream.required("leader"));
        List<Integer> members = listMembers(stream);
        followers = sortCoordinatorLast(
                members.stream().filter(index -> index != leader).toList());
        nonMembers = sortCoordinatorLast(
                ALL_NODES.stream().filter(index -> !members.contains(index)).toList());
    }

    @AfterEach
    void healPartition() {
        relays.values().forEach(relay -> relay.setPartitioned(false));
        requestNodeIndexes = ALL_NODES;
        await().atMost(TIMEOUT).until(this::listReadyNodes, ALL_NODES::equals);
    }

    @AfterAll
    void closeRelays() throws IOException {
        for (DelayRelay relay : relays.values()) {
            relay.close();
        }
    }

    @Test
    void gatewayThatReachesOnlyFollowersFailsReadiness() throws IOException {
        routeUsersToCandidate(isCandidate);
        int gateway = nonMembers.get(0);

        partitionNodes(List.of(gateway), List.of(leader));

        await().atMost(TIMEOUT).until(() -> !listReadyNodes().contains(gateway));
        confirmEditOnNode(nonMembers.get(1));
    }

    @Test
    void clientsMoveToNodesThatReachTheLeader() throws IOException {
        routeUsersToCandidate(isCandidate);
        List<Integer> minoritySide = List.of(followers.get(1), nonMembers.get(0));
        confirmEditOnNode(nonMembers.get(0));

        partitionNodes(minoritySide, List.of(leader, followers.get(0)));

        // The client is still connected to the minority side, so it receives the edit only if that node disconnects it.
        requestNodeIndexes = List.of(nonMembers.get(1));
        confirmEdit();
        assertThat(listReadyNodes()).contains(nonMembers.get(1));
    }

    @Test
    void gatewayStopsFencingStreamThatOnlyItCannotReach() throws IOException {
        routeUsersToCandidate(!isCandidate);
        int gateway = nonMembers.get(0);

        partitionNodes(List.of(gateway, followers.get(1)), List.of(leader, followers.get(0)));

        requestNodeIndexes = List.of(gateway);
        await().atMost(TIMEOUT)
                .until(() -> requestCheckpoint(RULE_SET, USER_ID).join().statusCode() == 503);
        confirmEditOnNode(nonMembers.get(1));
    }

    @Test
    void streamWithoutQuorumLeavesGatewaysReady() {
        List<Integer> remaining = List.of(followers.get(1), nonMembers.get(0), nonMembers.get(1));

        partitionNodes(List.of(leader, followers.get(0)), ALL_NODES);

        await().atMost(TIMEOUT)
                .during(OBSERVATION_TIME)
                .failFast(() -> !listReadyNodes().containsAll(remaining))
                .until(() -> true);
    }

    private void confirmEditOnNode(int index) throws IOException {
        requestNodeIndexes = List.of(index);
        syncClient.close();
        syncClient = connectClient();
        confirmEdit();
    }

    private void routeUsersToCandidate(boolean routesToCandidate) {
        int percent = routesToCandidate ? 100 : 0;
        cluster.getAdmin().controlMigration(RULE_SET, Map.of("action", "set", "percent", percent));
        cluster.getAdmin()
                .waitForStatus(
                        TIMEOUT,
                        status -> Streams.stream(status.required("streams"))
                                .anyMatch(stream -> stream.path("version").asInt() == 2
                                        && stream.path("percent").asDouble() == percent));
    }

    private void partitionNodes(List<Integer> firstSide, List<Integer> secondSide) {
        for (int first : firstSide) {
            for (int second : secondSide) {
                relays.row(first).get(second).setPartitioned(true);
                relays.row(second).get(first).setPartitioned(true);
            }
        }
    }

    private List<Integer> listReadyNodes() {
        return ALL_NODES.stream().filter(this::isReady).toList();
    }

    private boolean isReady(int index) {
        URI probe = URI.create(cluster.getDescriptor().nodes().get(index).syncUrl() + "/probes/readiness");
        try {
            return ((HttpURLConnection) probe.toURL().openConnection()).getResponseCode() == 200;
        } catch (IOException e) {
            return false;
        }
    }

    private List<Integer> sortCoordinatorLast(List<Integer> indexes) {
        List<Integer> sorted = new ArrayList<>(indexes);
        sorted.sort(Comparator.comparing(index -> index == coordinator));
        return sorted;
    }

    private List<Integer> listMembers(JsonNode stream) {
        return Streams.stream(stream.required("members"))
                .map(this::getNodeIndex)
                .toList();
    }

    private int getNodeIndex(JsonNode nodeId) {
        return listNodes().indexOf(new NodeId(nodeId.asText()));
    }

    /** Starts every node's relay to the node {@code calledIndex} once, and returns the address that they share. */
    private String startRelays(int calledIndex, JsonNode listenAddress) {
        return advertisedAddresses.computeIfAbsent(listenAddress.asText(), address -> {
            int port = FreePorts.allocatePort();
            try {
                for (int index : ALL_NODES) {
                    InetAddress host = InetAddress.getByName(getRelayHost(index));
                    relays.put(
                            index,
                            calledIndex,
                            new DelayRelay(host, port, Address.parse(address).port(), () -> Duration.ZERO));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return "relay.test:" + port;
        });
    }

    private static String getRelayHost(int callingIndex) {
        return "127.0.0." + (callingIndex + 2);
    }
}
