package io.sentinelsync.admin;

import io.sentinelsync.core.Address;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}: how to reach a running cluster. It contains secrets.
 *
 * @param signingKey the Base64url HS256 key that signs clients' tokens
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
    public static final String FILE_NAME = "cluster.json";

    /** The configuration of a node, in the subdirectory that has the node's ID. */
    public static final String CONFIG_FILE_NAME = "config.yaml";

    /** A process that has this system property exits when the process with that ID does. */
    public static final String PARENT_PID_PROPERTY = "sentinelsync.parentPid";

    public record ServiceNode(NodeId id, long pid, String dataDirectory, String syncUrl, String adminUrl) {}

    public record SourceNode(long pid, String dataDirectory, Endpoints endpoints) {}

    public record Endpoints(NodeId id, Address wireAddress, Address rpcAddress, Address controlAddress) {}

    public static boolean existsIn(Path directory) {
        return Files.exists(directory.resolve(FILE_NAME));
    }

    public static ClusterDescriptor readFromDirectory(Path directory) {
        return readFile(directory.resolve(FILE_NAME));
    }

    public static ClusterDescriptor readFile(Path file) {
        try {
            return Json.decode(Bytes.wrap(Files.readAllBytes(file)), ClusterDescriptor.class);
        } catch (NoSuchFileException e) {
            throw new ServiceException(
                    CoreError.INVALID_ARGUMENT,
                    "%s does not exist. Remedy: start a cluster there with `cluster up`.".formatted(file),
                    e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns a context that trusts {@code adminAuthority}, or the default one. */
    public SSLContext createAdminTlsContext() {
        return AdminClient.createTlsContext(adminAuthority);
    }

    public ClusterDescriptor withAdminAuthority(String certificate) {
        return new ClusterDescriptor(sourceUri, database, adminToken, signingKey, nodes, sourceNodes, certificate);
    }

    /** Returns the last known process ID of each service node, then of each source node. */
    public Map<NodeId, Long> listPids() {
        Map<NodeId, Long> pids = new LinkedHashMap<>();
        nodes.forEach(node -> pids.put(node.id(), node.pid()));
        sourceNodes.forEach(node -> pids.put(node.endpoints().id(), node.pid()));
        return pids;
    }

    @Override
    public String toString() {
        return "ClusterDescriptor[nodes=%s, sourceNodes=%s]".formatted(nodes, sourceNodes);
    }
}
