package io.sentinelsync.admin;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the directory of a local cluster, which {@code cluster up} writes, for the commands' {@code --directory}. */
public final class ClusterDirectory {
    public static final String DESCRIPTOR_FILE_NAME = "cluster.json";
    public static final String CONFIG_FILE_NAME = "config.yaml";

    /** A process that has this system property exits when the process with that ID does. */
    public static final String PARENT_PID_PROPERTY = "sentinelsync.parentPid";

    private record Node(URI adminUrl) {}

    /** The fields of the descriptor that operator commands use. */
    private record Descriptor(
            String sourceUri,
            String database,
            String adminToken,
            List<Node> nodes,
            @Nullable String adminAuthority) {}

    private final Path directory;
    private final Descriptor descriptor;

    public ClusterDirectory(Path directory) {
        this.directory = directory;
        this.descriptor = readDescriptor(directory.resolve(DESCRIPTOR_FILE_NAME), Descriptor.class);
    }

    public static <T> T readDescriptor(Path file, Class<T> type) {
        try {
            return Json.decode(Bytes.wrap(Files.readAllBytes(file)), type);
        } catch (NoSuchFileException e) {
            throw new ServiceException(
                    CoreError.INVALID_ARGUMENT,
                    "%s does not exist. Remedy: start a cluster there with `cluster up`.".formatted(file),
                    e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public String getSourceUri() {
        return descriptor.sourceUri();
    }

    public String getDatabase() {
        return descriptor.database();
    }

    public Path getConfigFile(NodeId nodeId) {
        return directory.resolve(nodeId.value()).resolve(CONFIG_FILE_NAME);
    }

    public AdminClient createAdminClient() {
        return new AdminClient(
                descriptor.nodes().stream().map(Node::adminUrl).toList(),
                descriptor.adminToken(),
                AdminClient.createTlsContext(descriptor.adminAuthority()));
    }
}
