package io.sentinelsync.integration;

import static io.sentinelsync.integration.CommandResult.runProcess;

import io.sentinelsync.admin.CertificateAuthority;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.admin.ClusterDescriptor.ServiceNode;
import io.sentinelsync.core.FreePorts;
import io.sentinelsync.core.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The three nodes of docs/installation.md on loopback. Each runs the command of deploy/sentinel-sync.service with
 * deploy/config.yaml and deploy/environment, in which only addresses, paths, secrets and the heap's size differ.
 */
final class InstalledCluster implements AutoCloseable {
    static final List<Integer> ALL_NODES = List.of(0, 1, 2);
    static final String READ_ONLY_TOKEN = "read-only-token-of-this-test";

    private static final String ADMIN_TOKEN = "admin-token-of-this-test";
    private static final Path ROOT = Path.of(System.getProperty("project.root"));

    private final Path directory;
    private final Map<String, String> environment = new HashMap<>();
    private final Map<Integer, Process> processes = new HashMap<>();
    private final ClusterDescriptor descriptor;

    /** Unpacks a release archive and writes the nodes' files, with their certificates in {@code directory}/tls. */
    InstalledCluster(Path directory, String sourceUri, String jwksUrl) throws IOException {
        this.directory = directory;
        var unpack = new ProcessBuilder(
                "bash", "-c", "tar -xzf \"$(\"$0/bin/release\" .)\" --strip-components 1", ROOT.toString());
        runProcess(unpack.directory(directory.toFile()).redirectErrorStream(true))
                .getOutput(0);
        Files.readAllLines(ROOT.resolve("deploy/environment")).stream()
                .filter(line -> line.matches("[A-Z].*"))
                .map(line -> line.split("=", 2))
                .forEach(entry -> environment.put(entry[0], entry[1]));
        environment.replace("SOURCE_URI", sourceUri);
        environment.replace("JWKS_URL", jwksUrl);
        environment.replace("SENTINEL_SYNC_ADMIN_TOKEN", ADMIN_TOKEN);
        environment.replace("SENTINEL_SYNC_READ_ONLY_TOKEN", READ_ONLY_TOKEN);
        environment.replace(
                "JAVA_OPTS",
                "-Xmx1g -XX:ActiveProcessorCount=2 -D%s=%d"
                        .formatted(
                                ClusterDescriptor.PARENT_PID_PROPERTY,
                                ProcessHandle.current().pid()));

        List<String> clusterAddresses =
                ALL_NODES.stream().map(unused -> allocateAddress()).toList();
        List<ServiceNode> nodes = new ArrayList<>();
        for (int index : ALL_NODES) {
            nodes.add(installNode(index, clusterAddresses));
        }
        descriptor = new ClusterDescriptor(
                sourceUri,
                environment.get("SOURCE_DATABASE"),
                ADMIN_TOKEN,
                "",
                nodes,
                List.of(),
                Files.readString(directory.resolve("tls/ca.crt")));
    }

    ClusterDescriptor getDescriptor() {
        return descriptor;
    }

    void startNode(int index) throws IOException {
        String command = Files.readString(ROOT.resolve("deploy/sentinel-sync.service"))
                .replaceAll("(?s).*\nExecStart=([^\n]*).*", "$1")
                .replace("/opt/sentinel-sync", directory.toString())
                .replace("/etc/sentinel-sync", getNodeDirectory(index).toString());
        var builder = new ProcessBuilder(command.split(" "))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        getNodeDirectory(index).resolve("node.log").toFile()));
        builder.environment().putAll(environment);
        builder.environment().put("NODE_ID", "sync-" + index);
        processes.put(index, builder.start());
    }

    void killNode(int index) {
        processes.remove(index).destroyForcibly().onExit().join();
    }

    void signalNodes(String signal, List<Integer> indexes) throws IOException {
        sendSignal(
                signal,
                indexes.stream().map(index -> processes.get(index).toHandle()).toList());
    }

    static void sendSignal(String signal, List<ProcessHandle> targets) throws IOException {
        var builder = new ProcessBuilder("sh", "-c", "kill -s \"$0\" \"$@\"", signal);
        targets.forEach(target -> builder.command().add(Long.toString(target.pid())));
        runProcess(builder).getOutput(0);
    }

    @Override
    public void close() {
        List.copyOf(processes.keySet()).forEach(this::killNode);
    }

    private ServiceNode installNode(int index, List<String> clusterAddresses) throws IOException {
        String name = "sync-" + index;
        Path nodeDirectory = Files.createDirectories(getNodeDirectory(index));
        new CertificateAuthority(directory.resolve("tls"))
                .issueCertificate(name, List.of("127.0.0.1"), Duration.ofDays(90));
        String syncAddress = allocateAddress();
        String adminAddress = allocateAddress();
        String config = Files.readString(ROOT.resolve("deploy/config.yaml"))
                .replace("/var/lib/sentinel-sync", nodeDirectory.resolve("data").toString())
                .replace("/etc/sentinel-sync", directory.toString())
                .replace("tls/node.", "tls/" + name + ".")
                .replace("0.0.0.0:8080", syncAddress)
                .replace("0.0.0.0:8081", adminAddress)
                .replace("0.0.0.0:8082", clusterAddresses.get(index))
                .replace("${NODE_ID}.${DOMAIN}:8082", clusterAddresses.get(index));
        for (int founderIndex : ALL_NODES) {
            config = config.replace(
                    "sync-%d.${DOMAIN}:8082".formatted(founderIndex), clusterAddresses.get(founderIndex));
        }
        Files.writeString(nodeDirectory.resolve("config.yaml"), config);
        return new ServiceNode(new NodeId(name), 0, "", "https://" + syncAddress, "https://" + adminAddress);
    }

    private Path getNodeDirectory(int index) {
        return directory.resolve("sync-" + index);
    }

    private static String allocateAddress() {
        return "127.0.0.1:" + FreePorts.allocatePort();
    }
}
