package io.sentinelsync.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.Resources;
import com.sun.net.httpserver.HttpServer;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.cli.rules.RulesCommand;
import io.sentinelsync.cli.status.StatusCommand;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.server.config.ConfigValues;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/**
 * Replays responses recorded from three-node clusters of earlier releases, each with a migration, a client and a killed
 * node. The expected text is what the commands of release 0.3.0 print for the same responses.
 */
class EarlierReleaseTest {
    private final Map<String, JsonNode> requests = new ConcurrentHashMap<>();
    private HttpServer server;

    @TempDir
    private Path directory;

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void commandsPrintResponsesOfFeatureLevel(int level) throws IOException {
        startServer(readResource("level-" + level + ".json"));
        String rulesFile =
                Files.writeString(directory.resolve("rules.yaml"), "").toString();

        String output = runCommand(new StatusCommand())
                + runCommand(new ClientCommand(), "inspect", "--user", "ann")
                + runCommand(new RulesCommand(), "deploy", rulesFile)
                + runCommand(new RulesCommand(), "migrate", "pause")
                + runCommand(new StreamCommand(), "resume");

        assertThat(output).isEqualTo(readResource("level-" + level + ".txt"));
        // Release 0.1.0 refuses a deployment with a field that it does not know.
        assertThat(requests.get("PUT /admin/rule-sets/default").fieldNames())
                .toIterable()
                .isSubsetOf("rules", "fileName", "audience", "manual", "migrationSeconds", "retireAfterSeconds");
    }

    @Test
    void statusPrintsConditionWithUnknownCode() throws IOException {
        startServer(readResource("level-3.json").replace("NODE_UNREACHABLE", "CODE_OF_LATER_RELEASE"));

        assertThat(runCommand(new StatusCommand())).contains("! warning (unknown code): Node node-3");
        assertThat(runCommand(new StatusCommand(), "--json")).contains("CODE_OF_LATER_RELEASE");
    }

    @Test
    void statusSucceedsOnNodeWhoseStartupProbeFails() throws IOException {
        JsonNode responses = Json.MAPPER.readTree(readResource("level-3.json"));
        responses.withObjectProperty("GET /probes/startup").put("error", "NODE_STARTING");
        startServer(responses.toString());

        runCommand(new StatusCommand());

        assertThat(requests).containsKeys("GET /admin/status", "GET /admin/events");
    }

    @Test
    void deploymentFailsIfItsMigrationIsAborted() throws IOException {
        assertDeploymentFails("\"retiresUnused\": false", "\"retiresUnused\": true");
    }

    /** The stream serves the deployment's version number, but a further plan shows that it lacks the deployment's rules. */
    @Test
    void deploymentFailsIfOtherRulesReplaceItsStagedOnes() throws IOException {
        assertDeploymentFails("\"method\": \"migration\"", "\"method\": \"staged\"");
    }

    private void assertDeploymentFails(String recordedText, String replacement) throws IOException {
        String responses = readResource("level-3.json");
        assertThat(responses).contains(recordedText);
        startServer(responses.replace(recordedText, replacement));
        Path rulesFile = Files.writeString(directory.resolve("rules.yaml"), "");

        assertThat(new CommandLine(new RulesCommand())
                        .registerConverter(Duration.class, ConfigValues::parseDuration)
                        .execute("deploy", rulesFile.toString(), "--directory=" + directory))
                .isEqualTo(1);
    }

    @Test
    void sendsNoSelectionOfVersionsThatTheNodeWouldIgnore() throws IOException {
        startServer(readResource("level-3.json"));
        Path export = Files.writeString(directory.resolve("export.json"), "{}");

        assertThat(new CommandLine(new MetadataCommand())
                        .registerConverter(Duration.class, ConfigValues::parseDuration)
                        .execute("restore", export.toString(), "--rules-version=default=2", "--directory=" + directory))
                .isEqualTo(1);
        assertThat(requests.keySet()).contains("GET /admin/status").noneMatch(route -> route.startsWith("PUT"));
    }

    private void startServer(String responsesByRoute) throws IOException {
        JsonNode responses = Json.MAPPER.readTree(responsesByRoute);
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            String route = exchange.getRequestMethod() + " " + exchange.getRequestURI();
            requests.put(route, Json.MAPPER.readTree(exchange.getRequestBody()));
            JsonNode response = responses.has(route) ? responses.get(route) : Json.MAPPER.createObjectNode();
            byte[] body = Json.encode(response).toArray();
            exchange.sendResponseHeaders(response.has("error") ? 404 : 200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        var node = new ClusterDescriptor.ServiceNode(
                new NodeId("node-1"),
                0,
                "",
                "",
                "http://127.0.0.1:" + server.getAddress().getPort());
        Files.write(
                directory.resolve(ClusterDescriptor.FILE_NAME),
                Json.encode(new ClusterDescriptor("", "", "token", "", List.of(node), List.of(), null))
                        .toArray());
    }

    private String runCommand(Object command, String... arguments) {
        PrintStream original = System.out;
        var output = new ByteArrayOutputStream();
        System.setOut(new PrintStream(output, true, UTF_8));
        try {
            int exitStatus = new CommandLine(command)
                    .registerConverter(Duration.class, ConfigValues::parseDuration)
                    .execute(ObjectArrays.concat(arguments, "--directory=" + directory));
            assertThat(exitStatus).isZero();
        } finally {
            System.setOut(original);
        }
        return output.toString(UTF_8);
    }

    private static String readResource(String name) throws IOException {
        return Resources.toString(Resources.getResource("admin-responses/" + name), UTF_8);
    }
}
