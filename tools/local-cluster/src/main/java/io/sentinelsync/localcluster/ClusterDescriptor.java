package io.sentinelsync.localcluster;

import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.admin.ClusterDirectory;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.simulator.SimulatorConfig;
import io.sentinelsync.simulator.SimulatorControl;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}: how to reach a running cluster. It contains secrets.
 *
 * @param signingKey the Base64url HS256 key that signs tablets' tokens
 * @param sourceNodes the simulator's processes; empty for an external source
 * @param adminAuthority the PEM certificate that signs those of the admin API, if that uses TLS
 */
public record ClusterDescriptor(
        String sourceUri,
        String database,
        String adminToken,
        String signingKey,
        List<ServiceNode> nodes,
        List<SourceNode> sourceNodes,
        @Nullable String adminAuthority) {
    public static final String FILE_NAME = ClusterDirectory.DESCRIPTOR_FILE_NAME;

    public record ServiceNode(NodeId id, long pid, String dataDirectory, String syncUrl, String adminUrl) {}

    public record SourceNode(long pid, String dataDirectory, SimulatorConfig.Node endpoints) {}

    public static boolean existsIn(Path directory) {
        return Files.exists(directory.resolve(FILE_NAME));
    }

    public static ClusterDescriptor readFromDirectory(Path directory) {
        return readFile(directory.resolve(FILE_NAME));
    }

    public static ClusterDescriptor readFile(Path file) {
        return ClusterDirectory.readDescriptor(file, ClusterDescriptor.class);
    }

    public AdminClient createAdminClient() {
        return new AdminClient(
                nodes.stream().map(node -> URI.create(node.adminUrl())).toList(), adminToken, createAdminTlsContext());
    }

    /** Returns a context that trusts {@code adminAuthority}, or the default one. */
    public SSLContext createAdminTlsContext() {
        return AdminClient.createTlsContext(adminAuthority);
    }

    public ClusterDescriptor withAdminAuthority(String certificate) {
        return new ClusterDescriptor(sourceUri, database, adminToken, signingKey, nodes, sourceNodes, certificate);
    }

    public TokenIssuer createTokenIssuer() {
        return new TokenIssuer(signingKey);
    }

    public SimulatorControl createSimulatorControl() {
        return new SimulatorControl(
                sourceNodes.stream().map(SourceNode::endpoints).toList());
    }

    /** Returns the last known process ID of each service node, then of each source node. */
    public Map<NodeId, Long> listPids() {
        Map<NodeId, Long> pids = new LinkedHashMap<>();
        nodes.forEach(node -> pids.put(node.id(), node.pid()));
        sourceNodes.forEach(node -> pids.put(node.endpoints().id(), node.pid()));
        return pids;
    }

    ClusterDescriptor withNode(ServiceNode added) {
        return new ClusterDescriptor(
                sourceUri,
                database,
                adminToken,
                signingKey,
                Stream.concat(nodes.stream(), Stream.of(added)).toList(),
                sourceNodes,
                adminAuthority);
    }

    ClusterDescriptor withPid(NodeId id, long pid) {
        return new ClusterDescriptor(
                sourceUri,
                database,
                adminToken,
                signingKey,
                nodes.stream()
                        .map(node -> node.id().equals(id)
                                ? new ServiceNode(id, pid, node.dataDirectory(), node.syncUrl(), node.adminUrl())
                                : node)
                        .toList(),
                sourceNodes.stream()
                        .map(node -> node.endpoints().id().equals(id)
                                ? new SourceNode(pid, node.dataDirectory(), node.endpoints())
                                : node)
                        .toList(),
                adminAuthority);
    }

    @Override
    public String toString() {
        return "ClusterDescriptor[nodes=%s, sourceNodes=%s]".formatted(nodes, sourceNodes);
    }
}
