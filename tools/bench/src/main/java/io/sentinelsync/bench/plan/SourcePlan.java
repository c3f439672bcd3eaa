package io.sentinelsync.bench.plan;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimap;
import io.sentinelsync.admin.ClusterDescriptor.SourceNode;
import io.sentinelsync.bench.access.Target;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.workload.Host.Role;
import io.sentinelsync.bench.workload.Workload;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Json;
import io.sentinelsync.localcluster.ClusterFiles;
import io.sentinelsync.localcluster.Descriptors;
import io.sentinelsync.simulator.BaseData;
import io.sentinelsync.simulator.SimulatorConfig;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The source of a planned run.
 *
 * @param controlNodes the simulator nodes that serve the generators' control requests and commit order
 * @param commitLogOptions the options with which a generator finds MongoDB's commit order
 * @param monitorOptions the options with which it finds MongoDB's CPU use
 */
record SourcePlan(
        String uri, List<SourceNode> controlNodes, List<String> commitLogOptions, List<String> monitorOptions) {
    static final String DATABASE = "bench";
    private static final String REPLICA_SET = "bench";

    /**
     * By default WiredTiger evicts once 5% of its cache is dirty, so scattered updates rewrite a page for nearly every
     * write. With these percentages, pages stay dirty until the checkpoint. See
     * journal/measurements/mongodb-at-peak.md.
     */
    private static final String EVICTION_SETTINGS =
            "eviction_dirty_target=60,eviction_dirty_trigger=75,eviction_updates_target=30,eviction_updates_trigger=40";

    /** Adds the simulator's processes. Drivers use the routers and checkers the commit_log nodes, where there are any. */
    static SourcePlan addSimulator(Multimap<Role, HostFiles> hosts, Workload workload) {
        ListMultimap<Role, SimulatorConfig.Node> nodesByRole = LinkedListMultimap.create();
        Map<SimulatorConfig.Node, HostFiles> hostsByNode = new LinkedHashMap<>();
        for (Role role : List.of(Role.VOTER, Role.ROUTER, Role.COMMIT_LOG)) {
            for (HostFiles host : hosts.get(role)) {
                SimulatorConfig.Node node = ClusterFiles.allocateSourceNode(hostsByNode.size(), host::allocateAddress);
                nodesByRole.put(role, node);
                hostsByNode.put(node, host);
            }
        }
        BaseData baseData = new Fleet(workload).getDocuments().getBaseData();
        hostsByNode.forEach((node, host) -> host.addProcess(
                node.id().value(),
                new SimulatorConfig(
                        node.id(),
                        List.copyOf(hostsByNode.keySet()),
                        hosts.get(Role.VOTER).size(),
                        node.id().value(),
                        DATABASE,
                        workload.source().behavior(),
                        baseData,
                        Target.RECORDED_FIELDS),
                HostFiles.LAUNCHER,
                "simulator"));
        Role driverRole = hosts.containsKey(Role.ROUTER) ? Role.ROUTER : Role.VOTER;
        return new SourcePlan(
                SimulatorConfig.formatUri(nodesByRole.get(driverRole)),
                nodesByRole.get(hosts.containsKey(Role.COMMIT_LOG) ? Role.COMMIT_LOG : driverRole).stream()
                        .map(node -> Descriptors.describeSourceNode(node.id().value(), node))
                        .toList(),
                List.of(),
                List.of());
    }

    /** Adds the members of a replica set with their CPU meters, and the relay of its commit order. */
    static SourcePlan addMongoDb(Multimap<Role, HostFiles> hosts, Workload workload) {
        List<String> members = new ArrayList<>();
        List<String> monitorOptions = new ArrayList<>();
        for (HostFiles host : hosts.get(Role.MONGODB)) {
            String name = "mongodb-" + (members.size() + 1);
            Address member = host.allocateAddress();
            Address meter = host.allocateAddress();
            host.addProcess(name, createMemberConfig(name, member, workload), HostFiles.MONGOD);
            host.addProcess(
                    name + "-cpu",
                    List.of(HostFiles.LAUNCHER, "bench", "mongodb-cpu", "--member=" + member, "--listen=" + meter));
            members.add(member.toString());
            monitorOptions.add("--mongodb-cpu=" + meter);
        }
        String memberList = String.join(",", members);
        // A generator repeats its writes itself. A retryable write would also update its session's record.
        String uri = "mongodb://%s/?replicaSet=%s&retryWrites=false".formatted(memberList, REPLICA_SET);
        HostFiles relayHost = hosts.get(Role.COMMIT_LOG).iterator().next();
        Address relay = relayHost.allocateAddress();
        relayHost.addProcess(
                "mongodb-initiate",
                List.of(
                        HostFiles.LAUNCHER,
                        "bench",
                        "mongodb-initiate",
                        "--name=" + REPLICA_SET,
                        "--members=" + memberList));
        relayHost.addProcess(
                "commit-log",
                List.of(
                        HostFiles.LAUNCHER,
                        "bench",
                        "commit-log",
                        "\"${workload_options[@]}\"",
                        "--source-uri='%s'".formatted(uri),
                        "--database=" + DATABASE,
                        "--file=commit-log/commits",
                        "--listen=" + relay));
        return new SourcePlan(uri, List.of(), List.of("--commit-log=" + relay), monitorOptions);
    }

    private static ObjectNode createMemberConfig(String name, Address member, Workload workload) {
        ObjectNode config = Json.MAPPER.createObjectNode();
        ObjectNode wiredTiger = config.putObject("storage").put("dbPath", name).putObject("wiredTiger");
        wiredTiger
                .putObject("engineConfig")
                .put("configString", EVICTION_SETTINGS)
                .put("journalCompressor", "none");
        // Writers wait while a page that has reached this size is written out, which took 170 ms at the default of 10
        // MB.
        wiredTiger.putObject("collectionConfig").put("configString", "memory_page_max=1m");
        config.putObject("setParameter")
                // Nothing reads old snapshots, and five minutes of versions would be written to disk at every eviction.
                .put("minSnapshotHistoryWindowInSeconds", 5)
                .put("tcmallocReleaseRate", 0)
                // These are the defaults of MongoDB 6. With fewer, as 7 chooses, each write of a batch queues again.
                .put("wiredTigerConcurrentWriteTransactions", 128)
                .put("wiredTigerConcurrentReadTransactions", 128);
        config.putObject("net")
                .put("bindIp", member.host())
                .put("port", member.port())
                .putObject("unixDomainSocket")
                .put("enabled", false);
        // An overloaded member would otherwise spend CPU time on logging most of its commands.
        config.putObject("operationProfiling").put("slowOpThresholdMs", 5000);
        ObjectNode replication = config.putObject("replication").put("replSetName", REPLICA_SET);
        long retentionBytes = workload.source().behavior().retentionBytes();
        if (retentionBytes > 0) {
            replication.put("oplogSizeMB", Math.max(1, retentionBytes >> 20));
        }
        return config;
    }
}
