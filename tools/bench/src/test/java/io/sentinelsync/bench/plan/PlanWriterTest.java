package io.sentinelsync.bench.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.bench.TestWorkloads;
import io.sentinelsync.bench.workload.Host;
import io.sentinelsync.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanWriterTest {
    private static final String HOSTS = """
            hosts:
            - {addresses: [a1, a2], roles: [service, gateway], zone: a}
            - {addresses: [b, c], roles: service}
            - {addresses: db, roles: [mongodb, commit_log, generator]}
            """;

    @TempDir
    Path directory;

    @Test
    void foundsClusterInDistinctZonesAndGivesHostsOnlyTheirOwnKeys() throws IOException {
        writePlan(HOSTS);

        JsonNode gateway =
                Json.MAPPER.readTree(directory.resolve("plan/a2/gateway-2.yaml").toFile());
        assertThat(gateway.at("/cluster/founders").findValuesAsText("address"))
                .containsExactly("a1:12002", "b:12002", "c:12002");
        assertThat(gateway.at("/node/roles").toString()).isEqualTo("[\"gateway\"]");
        assertThat(gateway.at("/admin/tls/key").asText()).endsWith("gateway-2.key");
        assertThat(gateway.at("/node/zone").asText()).isEqualTo("a");
        assertThat(gateway.at("/gateway/listen").asText()).isEqualTo("a2:12003");
        assertThat(directory.resolve("plan/a2").toFile().list((parent, name) -> name.endsWith(".key")))
                .containsExactlyInAnyOrder("node-2.key", "gateway-2.key");
        assertThatThrownBy(() -> writePlan(HOSTS)).hasMessageContaining("is not empty");
    }

    @Test
    void namesLoadBalancersToGeneratorsAndProbesNodesWithTls() throws IOException {
        writePlan(HOSTS + "- {addresses: lb, roles: [load_balancer, load_balancer]}\n");

        assertThat(directory.resolve("plan/db/commands.sh"))
                .content()
                .contains("--load-balancer=lb:12000 --load-balancer=lb:12001");
        assertThat(directory.resolve("plan/lb/load-balancer-2.cfg"))
                .content()
                .contains(
                        "bind lb:12001", "server gateway-2 a2:12003\n", "server gateway-2 a2:12004 ssl verify none\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            [b, c]      | [b, a1]          | hosts.yaml:3: hosts[1].addresses[1]: duplicate address
            [b, c]      | [b, ../c]        | expected a DNS name or an IPv4 address
            zone: a     | site: a          | unknown field
            generator   | gateway          | the roles service and generator are required
            mongodb     | router           | the source needs the role voter or mongodb
            commit_log  | voter            | the role mongodb excludes voter and router
            commit_log  | gateway          | exactly one commit_log
            commit_log  | generator        | only once each
            """)
    void refusesInvalidHostsFile(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> writePlan(HOSTS.replace(original, replacement)))
                .hasMessageContaining(expectedMessage);
    }

    private void writePlan(String hosts) throws IOException {
        new PlanWriter(
                        Host.readFile(Files.writeString(directory.resolve("hosts.yaml"), hosts)),
                        TestWorkloads.createFile(TestWorkloads.SMALL),
                        directory.resolve("plan"),
                        12_000,
                        config -> {})
                .writePlan();
    }
}
