package io.sentinelsync.bench.run;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.bench.access.ServiceControl;
import io.sentinelsync.bench.access.Target;
import io.sentinelsync.bench.fault.Instrumentation;
import io.sentinelsync.bench.fault.NodeFaults;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.tablet.SyncEndpoint;
import io.sentinelsync.bench.workload.Workload;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.localcluster.JsonAdminClient;
import io.sentinelsync.localcluster.LocalCluster;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.localcluster.LocalClusterSettings.ProcessOptions;
import io.sentinelsync.simulator.SimulatorControl;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** The server under test and its source: a cluster that the run starts, one that is running, or another server. */
final class Environment implements AutoCloseable {
    /** The rest of a node's memory is for direct buffers, the JVM itself and the page cache. */
    private static final double HEAP_SHARE = 0.4;

    private static final double CACHE_SHARE = 0.25;

    final CoreAssignment cores;
    final Optional<ClusterDescriptor> descriptor;
    final Target target;
    final Optional<ServiceControl> service;
    final Optional<SimulatorControl> simulator;
    final Optional<NodeFaults> nodeFaults;
    private final Optional<LocalCluster> localCluster;
    private final Optional<Instrumentation> instrumentation;

    Environment(BenchSettings settings, Fleet fleet, NodeFaults.TabletNetwork tablets) throws IOException {
        cores = CoreAssignment.create(fleet.getWorkload().budget(), settings.pinsCores && settings.startsCluster());
        instrumentation = settings.startsCluster()
                ? Optional.of(new Instrumentation(fleet.getWorkload(), settings.directory))
                : Optional.empty();
        localCluster = instrumentation.map(faults -> startCluster(settings, fleet, cores, faults));
        nodeFaults = localCluster.map(cluster -> new NodeFaults(cluster, instrumentation.orElseThrow(), tablets));
        descriptor =
                localCluster.map(LocalCluster::getDescriptor).or(() -> Optional.ofNullable(settings.runningCluster));
        target = descriptor
                .map(cluster -> Target.fromDescriptor(cluster, settings.loadBalancers, settings.commitLogRelay))
                .orElseGet(() -> new Target(
                        requireNonNull(settings.sourceUri),
                        settings.database,
                        List.of(),
                        settings.syncUrls.stream()
                                .map(url -> new SyncEndpoint(String.valueOf(url.getAuthority()), url, false))
                                .toList(),
                        List.of(),
                        List.of(),
                        settings.signingKey,
                        settings.commitLogRelay));
        service = descriptor.map(cluster -> new ServiceControl(fleet, new JsonAdminClient(cluster)));
        simulator = target.createSimulatorControl();
    }

    private static LocalCluster startCluster(
            BenchSettings settings, Fleet fleet, CoreAssignment cores, Instrumentation instrumentation) {
        Workload workload = fleet.getWorkload();
        double nodeMib = workload.budget().memoryGibPerNode() * 1024;
        List<String> nodeOptions = Lists.newArrayList(
                "-Xmx%dm".formatted(Math.round(nodeMib * HEAP_SHARE)),
                limitProcessorCount(workload.budget().coresPerNode()));
        if (cores.isPinned()) {
            // The launcher does the same for a node of this size, which has its cores and memory to itself.
            nodeOptions.addAll(List.of(
                    "-Xms%dm".formatted(Math.min(4096, Math.round(nodeMib * HEAP_SHARE))),
                    "-XX:+AlwaysPreTouch",
                    "-XX:MinHeapFreeRatio=0",
                    "-XX:GCTimeRatio=1"));
        }
        nodeOptions.addAll(settings.nodeJvmOptions);
        List<String> sourceOptions = List.of(
                "-Xmx%dm".formatted(Math.round(Math.min(4096, Math.max(512, nodeMib / 2)))), limitProcessorCount(4));
        LocalClusterSettings cluster = new LocalClusterSettings(settings.directory)
                .setNodeCount(workload.budget().nodes())
                .setDatabase(settings.database)
                .setSourceNodes(workload.source().nodes(), workload.source().replicas())
                .setBaseData(fleet.getDocuments().getBaseData())
                .setRecordedFields(Target.RECORDED_FIELDS)
                .setNodeOptions(index -> new ProcessOptions(
                        cores.getNodePrefix(index),
                        nodeOptions,
                        instrumentation.createEnvironment(new NodeId("node-" + (index + 1)))))
                .setSourceOptions(index -> new ProcessOptions(
                        cores.getSourcePrefix(),
                        sourceOptions,
                        instrumentation.createEnvironment(new NodeId("source-" + (index + 1)))))
                .addConfigEditor((index, config) ->
                        config.withObjectProperty("node").put("cache_bytes", Math.round(nodeMib * CACHE_SHARE) << 20))
                .addConfigEditor(instrumentation::editNodeConfig);
        if (settings.sourceUri != null) {
            cluster.setSourceUri(settings.sourceUri);
        }
        settings.clusterEditor.accept(cluster);
        try {
            return takeOverUsedSource(LocalCluster.start(cluster));
        } catch (RuntimeException e) {
            instrumentation.close();
            throw e;
        }
    }

    /** A database can be reused, and then belongs to the cluster of the previous run. A running owner is not displaced. */
    private static LocalCluster takeOverUsedSource(LocalCluster cluster) {
        try {
            Predicate<JsonNode> isRefused =
                    status -> status.path("problems").toString().contains("SOURCE_OWNED");
            if (isRefused.test(
                    cluster.getAdmin().waitForStatus(Duration.ofMinutes(3), isRefused.or(cluster::isServing)))) {
                cluster.getAdmin().sendRequest("POST", AdminClient.formatPath("take-over"), null);
            }
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    private static String limitProcessorCount(int count) {
        return "-XX:ActiveProcessorCount="
                + Math.min(count, Runtime.getRuntime().availableProcessors());
    }

    /** Returns the current process IDs of the service nodes, or of the source nodes, that the run started. */
    Map<String, Long> listLocalPids(boolean ofSource) {
        Map<String, Long> pids = new HashMap<>();
        localCluster.map(LocalCluster::getDescriptor).ifPresent(cluster -> {
            if (ofSource) {
                cluster.sourceNodes()
                        .forEach(node -> pids.put(node.endpoints().id().value(), node.pid()));
            } else {
                cluster.nodes().forEach(node -> pids.put(node.id().value(), node.pid()));
            }
        });
        return pids;
    }

    @Override
    public void close() {
        localCluster.ifPresent(LocalCluster::close);
        instrumentation.ifPresent(Instrumentation::close);
    }
}
