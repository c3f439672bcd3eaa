package io.sentinelsync.localcluster;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sentinelsync.admin.CertificateAuthority;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.admin.ClusterDescriptor.ServiceNode;
import io.sentinelsync.admin.ClusterDescriptor.SourceNode;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.FreePorts;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.raft.Member;
import io.sentinelsync.simulator.SimulatorConfig;
import io.sentinelsync.simulator.SourceBehavior;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates a cluster's secrets and configuration files. */
public final class ClusterFiles {
    private static final String HOST = "127.0.0.1";

    /** The addresses on which a service node listens. */
    public record NodeAddresses(Address sync, Address admin, Address rpc) {
        public static NodeAddresses allocate(Supplier<Address> addresses) {
            return new NodeAddresses(addresses.get(), addresses.get(), addresses.get());
        }
    }

    private ClusterFiles() {}

    static void createCluster(LocalClusterSettings settings) {
        Supplier<Address> loopback = createAddressSupplier(settings.basePort);
        List<NodeAddresses> addresses = Stream.generate(() -> NodeAddresses.allocate(loopback))
                .limit(settings.nodeCount)
                .toList();
        List<SimulatorConfig.Node> simulatorNodes = IntStream.range(0, settings.sourceNodeCount)
                .mapToObj(index -> allocateSourceNode(index, loopback))
                .toList();
        List<SourceNode> sourceNodes = IntStream.range(0, simulatorNodes.size())
                .mapToObj(index -> createSourceNode(settings, simulatorNodes, index))
                .toList();
        String sourceUri = settings.sourceUri != null ? settings.sourceUri : SimulatorConfig.formatUri(simulatorNodes);
        ClusterDescriptor descriptor = createDescriptor(sourceUri, settings.database, sourceNodes);
        JsonNode founders = Json.MAPPER.valueToTree(IntStream.range(0, Math.min(3, settings.nodeCount))
                .mapToObj(index ->
                        new Member(formatNodeId(index), addresses.get(index).rpc()))
                .toList());
        for (NodeAddresses nodeAddresses : addresses) {
            descriptor = createServiceNode(settings, descriptor, nodeAddresses, founders);
        }
        writePrivateJson(settings.directory.resolve(ClusterDescriptor.FILE_NAME), descriptor);
    }

    /** Writes the files of one more service node, which has the founders of the first. */
    static ClusterDescriptor addServiceNode(LocalClusterSettings settings, ClusterDescriptor descriptor) {
        try {
            JsonNode founders = Json.MAPPER
                    .readTree(getProcess(settings.directory, formatNodeId(0))
                            .getConfigFile()
                            .toFile())
                    .at("/cluster/founders");
            return createServiceNode(settings, descriptor, NodeAddresses.allocate(createAddressSupplier(0)), founders);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static NodeProcess getProcess(Path directory, NodeId nodeId) {
        return new NodeProcess(directory.resolve(nodeId.value()));
    }

    /** Rewrites cluster.json under a lock that excludes other threads and processes. */
    static synchronized ClusterDescriptor updateDescriptor(Path directory, UnaryOperator<ClusterDescriptor> update) {
        Path file = directory.resolve(ClusterDescriptor.FILE_NAME);
        try (FileChannel lockFile = FileChannel.open(
                directory.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lockFile.lock();
            ClusterDescriptor updated = update.apply(ClusterDescriptor.readFile(file));
            writePrivateJson(file, updated);
            return updated;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Atomically replaces {@code file} with one that only its owner can read. */
    public static void writePrivateJson(Path file, Object value) {
        try {
            Path temporaryFile =
                    Files.createTempFile(Files.createDirectories(requireNonNull(file.getParent())), ".", ".tmp");
            Files.writeString(
                    temporaryFile, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static SourceNode createSourceNode(
            LocalClusterSettings settings, List<SimulatorConfig.Node> nodes, int index) {
        SimulatorConfig.Node node = nodes.get(index);
        NodeProcess process = getProcess(settings.directory, node.id());
        String dataDirectory = process.getDataDirectory().toString();
        process.writeFiles(
                "simulator",
                new SimulatorConfig(
                        node.id(),
                        nodes,
                        settings.sourceVoterCount,
                        dataDirectory,
                        settings.database,
                        settings.sourceBehavior,
                        settings.baseData,
                        settings.recordedFields),
                settings.sourceOptions.apply(index));
        return Descriptors.describeSourceNode(dataDirectory, node);
    }

    private static ClusterDescriptor createServiceNode(
            LocalClusterSettings settings, ClusterDescriptor cluster, NodeAddresses addresses, JsonNode founders) {
        int index = cluster.nodes().size();
        NodeId nodeId = formatNodeId(index);
        NodeProcess process = getProcess(settings.directory, nodeId);
        String dataDirectory = process.getDataDirectory().toString();
        ObjectNode config =
                createNodeConfig(cluster, nodeId, dataDirectory, addresses, founders, settings.sourceBehavior);
        if (settings.usesClusterTls) {
            addClusterTls(config, settings.directory.resolve("certificates"), nodeId);
        }
        settings.configEditors.forEach(editor -> editor.accept(index, config));
        process.writeFiles("node", config, settings.nodeOptions.apply(index));
        return addToDescriptor(cluster, config);
    }

    private static void addClusterTls(ObjectNode config, Path authorityDirectory, NodeId nodeId) {
        ObjectNode tls = config.withObjectProperty("cluster").putObject("tls");
        try {
            new CertificateAuthority(authorityDirectory)
                    .issueCertificate(nodeId.value(), List.of(HOST), Duration.ofDays(825))
                    .forEach((key, file) -> tls.put(key, file.toString()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the configuration of a service node with all roles and without TLS. */
    public static ObjectNode createNodeConfig(
            ClusterDescriptor cluster,
            NodeId nodeId,
            String dataDirectory,
            NodeAddresses addresses,
            JsonNode founders,
            SourceBehavior sourceBehavior) {
        ObjectNode config = Json.MAPPER.createObjectNode();
        config.putObject("node").put("id", nodeId.value()).put("data_directory", dataDirectory);
        config.putObject("cluster").put("listen", addresses.rpc().toString()).set("founders", founders.deepCopy());
        config.putObject("source").put("uri", cluster.sourceUri()).put("database", cluster.database());
        if (!cluster.sourceNodes().isEmpty() && sourceBehavior.retentionSeconds() > 0) {
            config.withObjectProperty("source")
                    .put("retention", Math.round(sourceBehavior.retentionSeconds() * 1000) + "ms");
        }
        config.putObject("gateway")
                .put("listen", addresses.sync().toString())
                .putArray("inline_keys")
                .addPOJO(TokenIssuer.createJwk(cluster.signingKey()));
        config.putObject("admin").put("listen", addresses.admin().toString()).put("token", cluster.adminToken());
        return config;
    }

    /** Returns {@code cluster} with the service node that {@code config} describes. */
    public static ClusterDescriptor addToDescriptor(ClusterDescriptor cluster, ObjectNode config) {
        return Descriptors.addNode(
                cluster,
                new ServiceNode(
                        new NodeId(config.at("/node/id").asText()),
                        0,
                        config.at("/node/data_directory").asText(),
                        "http://" + config.at("/gateway/listen").asText(),
                        (config.at("/admin").has("tls") ? "https://" : "http://")
                                + config.at("/admin/listen").asText()));
    }

    /** Returns consecutive ports from {@code basePort} or, if that is 0, ports that are free on this machine. */
    public static IntSupplier createPortSupplier(int basePort) {
        return basePort == 0 ? FreePorts::allocatePort : new AtomicInteger(basePort)::getAndIncrement;
    }

    private static Supplier<Address> createAddressSupplier(int basePort) {
        IntSupplier ports = createPortSupplier(basePort);
        return () -> new Address(HOST, ports.getAsInt());
    }

    public static SimulatorConfig.Node allocateSourceNode(int index, Supplier<Address> addresses) {
        return new SimulatorConfig.Node(
                new NodeId("source-" + (index + 1)), addresses.get(), addresses.get(), addresses.get());
    }

    /** Returns a descriptor with new secrets and no service node. */
    public static ClusterDescriptor createDescriptor(String sourceUri, String database, List<SourceNode> sourceNodes) {
        return new ClusterDescriptor(
                sourceUri, database, generateSecret(), generateSecret(), List.of(), sourceNodes, null);
    }

    private static NodeId formatNodeId(int index) {
        return new NodeId("node-" + (index + 1));
    }

    private static String generateSecret() {
        byte[] secret = new byte[32];
        new SecureRandom().nextBytes(secret);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
    }
}
