package io.sentinelsync.integration.fault;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.core.FreePorts;
import io.sentinelsync.core.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A Prometheus process with deploy/prometheus.yaml and deploy/alerts.yaml. */
public final class PrometheusServer implements AutoCloseable {
    private final String address = "127.0.0.1:" + FreePorts.allocatePort();
    private final Process process;

    /** Changes only addresses and paths if the cluster has TLS. Otherwise it also scrapes without TLS, and every second. */
    public PrometheusServer(Path directory, ClusterDescriptor cluster, String readOnlyToken) throws IOException {
        List<String> targets = cluster.nodes().stream()
                .map(node -> URI.create(node.adminUrl()).getAuthority())
                .toList();
        Path deployDirectory = Path.of(System.getProperty("project.root"), "deploy");
        Files.copy(deployDirectory.resolve("alerts.yaml"), directory.resolve("alerts.yaml"));
        Files.writeString(directory.resolve("sentinel-sync-token"), readOnlyToken + "\n");
        String config = Files.readString(deployDirectory.resolve("prometheus.yaml"))
                .replace("/etc/prometheus", directory.toString())
                .replaceAll("targets: .*", "targets: " + Json.encode(targets).toUtf8());
        if (cluster.adminAuthority() == null) {
            config = config.replaceAll("(scheme|tls_config): .*", "").replace("interval: 5s", "interval: 1s");
        } else {
            Files.writeString(directory.resolve("sentinel-sync-ca.crt"), cluster.adminAuthority());
        }
        process = new ProcessBuilder(
                        "prometheus",
                        "--config.file=" + Files.writeString(directory.resolve("prometheus.yaml"), config),
                        "--storage.tsdb.path=" + directory.resolve("prometheus"),
                        "--web.listen-address=" + address)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("prometheus.log").toFile())
                .start();
    }

    /** Returns the labels of the alerts whose expression holds now, including those whose {@code for} has not passed. */
    public List<JsonNode> listActiveAlerts() throws IOException {
        try (var input =
                URI.create("http://%s/api/v1/alerts".formatted(address)).toURL().openStream()) {
            return Json.MAPPER.readTree(input).requiredAt("/data/alerts").findValues("labels");
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
