package io.sentinelsync.bench.plan;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.io.MoreFiles;
import io.sentinelsync.admin.CertificateAuthority;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.bench.BenchError;
import io.sentinelsync.bench.balancer.LoadBalancerConfig;
import io.sentinelsync.bench.workload.Host;
import io.sentinelsync.bench.workload.Host.Role;
import io.sentinelsync.bench.workload.Workload;
import io.sentinelsync.bench.workload.WorkloadFile;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.localcluster.ClusterFiles;
import io.sentinelsync.localcluster.ClusterFiles.NodeAddresses;
import io.sentinelsync.raft.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Writes one directory for each host of a run. It starts nothing, and contacts no host. */
public final class PlanWriter {
    private static final int MAX_FOUNDER_COUNT = 3;
    private static final String WORKLOAD_FILE_NAME = "workload.yaml";
    private static final Duration CERTIFICATE_VALIDITY = Duration.ofDays(825);

    private record PlannedNode(NodeId id, Role role, HostFiles files, NodeAddresses addresses) {}

    private final WorkloadFile workloadFile;
    private final Path directory;
    private final Consumer<ObjectNode> configEditor;
    private final List<HostFiles> hosts;
    private final ListMultimap<Role, HostFiles> hostsByRole = LinkedListMultimap.create();

    /** {@code configEditor} edits the configuration of each service node before it is written. */
    public PlanWriter(
            List<Host> hosts,
            WorkloadFile workloadFile,
            Path directory,
            int basePort,
            Consumer<ObjectNode> configEditor) {
        this.workloadFile = workloadFile;
        this.directory = directory;
        this.configEditor = configEditor;
        this.hosts = hosts.stream()
                .map(host -> new HostFiles(host, directory, basePort))
                .toList();
        this.hosts.forEach(files -> files.host.roles().forEach(role -> hostsByRole.put(role, files)));
    }

    /** Writes the plan, and returns one line for each host that names its processes. */
    public List<String> writePlan() throws IOException {
        if (!MoreFiles.listFiles(Files.createDirectories(directory)).isEmpty()) {
            throw new ServiceException(
                    BenchError.INVALID_BENCH_OPTIONS,
                    "--output-directory=%s is not empty. Remedy: choose a new directory.".formatted(directory));
        }
        Workload workload = workloadFile.parseWorkload();
        SourcePlan source = hostsByRole.containsKey(Role.MONGODB)
                ? SourcePlan.addMongoDb(hostsByRole, workload)
                : SourcePlan.addSimulator(hostsByRole, workload);
        ClusterDescriptor cluster = addServiceNodes(
                ClusterFiles.createDescriptor(source.uri(), SourcePlan.DATABASE, source.controlNodes()), workload);
        List<String> loadBalancerOptions = addLoadBalancers(cluster);
        List<String> lines = new ArrayList<>();
        for (HostFiles host : hosts) {
            int machineIndex = hostsByRole.get(Role.GENERATOR).indexOf(host);
            host.writeScripts(listOptions(source, loadBalancerOptions, machineIndex));
            Files.writeString(host.directory.resolve(WORKLOAD_FILE_NAME), workloadFile.text());
            List<String> names = new ArrayList<>(host.listProcessNames());
            if (machineIndex >= 0) {
                ClusterFiles.writePrivateJson(host.directory.resolve(ClusterDescriptor.FILE_NAME), cluster);
                names.add("generator machine " + machineIndex);
            }
            lines.add("%s: %s".formatted(host.directory, String.join(", ", names)));
        }
        return lines;
    }

    private Map<String, List<String>> listOptions(
            SourcePlan source, List<String> loadBalancerOptions, int machineIndex) {
        return ImmutableMap.of(
                "workload_options",
                concatWords(
                        List.of("--workload", HostFiles.formatPath(WORKLOAD_FILE_NAME)),
                        workloadFile.overrides().listOptions()),
                "target_options",
                concatWords(
                        List.of("--cluster", HostFiles.formatPath(ClusterDescriptor.FILE_NAME)),
                        concatWords(source.commitLogOptions(), loadBalancerOptions)),
                "machine_options",
                machineIndex < 0
                        ? List.of()
                        : concatWords(
                                List.of(
                                        "--machine-index=" + machineIndex,
                                        "--machine-count="
                                                + hostsByRole
                                                        .get(Role.GENERATOR)
                                                        .size()),
                                source.monitorOptions()));
    }

    private static List<String> concatWords(List<String> first, List<String> second) {
        return ImmutableList.copyOf(Iterables.concat(first, second));
    }

    private ClusterDescriptor addServiceNodes(ClusterDescriptor emptyCluster, Workload workload) throws IOException {
        List<PlannedNode> nodes = Stream.of(
                        allocateNodes(Role.SERVICE, "node-"), allocateNodes(Role.GATEWAY, "gateway-"))
                .flatMap(List::stream)
                .toList();
        JsonNode founders = Json.MAPPER.valueToTree(selectFounders(nodes));
        Path authorityDirectory = directory.resolve(".authority");
        var authority = new CertificateAuthority(authorityDirectory);
        ClusterDescriptor cluster = emptyCluster;
        for (PlannedNode node : nodes) {
            String name = node.id().value();
            ObjectNode config = ClusterFiles.createNodeConfig(
                    cluster,
                    node.id(),
                    name,
                    node.addresses(),
                    founders,
                    workload.source().behavior());
            config.withObjectProperty("node").put("zone", node.files().host.zone());
            if (node.role() == Role.GATEWAY) {
                config.withObjectProperty("node").putArray("roles").add("gateway");
            }
            ObjectNode tls = config.withObjectProperty("cluster").putObject("tls");
            for (Map.Entry<String, Path> file : authority
                    .issueCertificate(name, List.of(node.files().host.address()), CERTIFICATE_VALIDITY)
                    .entrySet()) {
                Files.copy(
                        file.getValue(),
                        Files.createDirectories(node.files().directory)
                                .resolve(file.getValue().getFileName()),
                        StandardCopyOption.REPLACE_EXISTING,
                        StandardCopyOption.COPY_ATTRIBUTES);
                tls.put(file.getKey(), "${PLAN_DIRECTORY}/" + file.getValue().getFileName());
            }
            config.withObjectProperty("admin").set("tls", tls.deepCopy().retain("certificate", "key"));
            configEditor.accept(config);
            node.files().addProcess(name, config, HostFiles.SERVICE_LAUNCHER, "node");
            cluster = ClusterFiles.addToDescriptor(cluster, config);
        }
        return cluster.withAdminAuthority(Files.readString(authorityDirectory.resolve("ca.crt")));
    }

    /** Returns the options that name the load balancers to a generator. */
    private List<String> addLoadBalancers(ClusterDescriptor cluster) throws IOException {
        List<String> options = new ArrayList<>();
        for (HostFiles host : hostsByRole.get(Role.LOAD_BALANCER)) {
            String name = "load-balancer-" + (options.size() + 1);
            String address = host.allocateAddress().toString();
            // host.sh sets both variables, and HAProxy expands them.
            var config = new LoadBalancerConfig(address, "\"$PLAN_DIRECTORY\"", "\"$PLANNED_PROCESS\"", false);
            Files.createDirectories(host.directory);
            Files.writeString(host.directory.resolve(LoadBalancerConfig.SCRIPT_NAME), LoadBalancerConfig.readScript());
            Files.writeString(host.directory.resolve(name + ".cfg"), config.formatConfig(cluster.nodes()));
            host.addProcess(name, List.of(HostFiles.HAPROXY, "-db", "-f", HostFiles.formatPath(name + ".cfg")));
            options.add("--load-balancer=" + address);
        }
        return options;
    }

    private List<PlannedNode> allocateNodes(Role role, String idPrefix) {
        List<PlannedNode> nodes = new ArrayList<>();
        for (HostFiles host : hostsByRole.get(role)) {
            nodes.add(new PlannedNode(
                    new NodeId(idPrefix + (nodes.size() + 1)),
                    role,
                    host,
                    NodeAddresses.allocate(host::allocateAddress)));
        }
        return nodes;
    }

    /** Prefers nodes in distinct zones. */
    private static List<Member> selectFounders(List<PlannedNode> nodes) {
        Set<String> zones = new HashSet<>();
        List<PlannedNode> candidates =
                nodes.stream().filter(node -> node.role() == Role.SERVICE).toList();
        return Stream.concat(
                        candidates.stream()
                                .filter(node -> zones.add(node.files().host.zone())),
                        candidates.stream())
                .distinct()
                .limit(MAX_FOUNDER_COUNT)
                .map(node -> new Member(node.id(), node.addresses().rpc()))
                .toList();
    }
}
