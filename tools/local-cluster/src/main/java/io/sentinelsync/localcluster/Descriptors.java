package io.sentinelsync.localcluster;

import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.admin.ClusterDescriptor.Endpoints;
import io.sentinelsync.admin.ClusterDescriptor.ServiceNode;
import io.sentinelsync.admin.ClusterDescriptor.SourceNode;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.simulator.SimulatorConfig;
import io.sentinelsync.simulator.SimulatorControl;
import java.util.List;
import java.util.stream.Stream;

/** The operations on a {@link ClusterDescriptor} that only the tools need. */
public final class Descriptors {
    private Descriptors() {}

    public static SourceNode describeSourceNode(String dataDirectory, SimulatorConfig.Node node) {
        return new SourceNode(
                0,
                dataDirectory,
                new Endpoints(node.id(), node.wireAddress(), node.rpcAddress(), node.controlAddress()));
    }

    public static SimulatorConfig.Node toSimulatorNode(SourceNode source) {
        Endpoints node = source.endpoints();
        return new SimulatorConfig.Node(node.id(), node.wireAddress(), node.rpcAddress(), node.controlAddress());
    }

    public static SimulatorControl createSimulatorControl(ClusterDescriptor cluster) {
        return new SimulatorControl(
                cluster.sourceNodes().stream().map(Descriptors::toSimulatorNode).toList());
    }

    static ClusterDescriptor addNode(ClusterDescriptor cluster, ServiceNode added) {
        return replaceNodes(
                cluster,
                Stream.concat(cluster.nodes().stream(), Stream.of(added)).toList(),
                cluster.sourceNodes());
    }

    static ClusterDescriptor replacePid(ClusterDescriptor cluster, NodeId id, long pid) {
        return replaceNodes(
                cluster,
                cluster.nodes().stream()
                        .map(node -> node.id().equals(id)
                                ? new ServiceNode(id, pid, node.dataDirectory(), node.syncUrl(), node.adminUrl())
                                : node)
                        .toList(),
                cluster.sourceNodes().stream()
                        .map(node -> node.endpoints().id().equals(id)
                                ? new SourceNode(pid, node.dataDirectory(), node.endpoints())
                                : node)
                        .toList());
    }

    private static ClusterDescriptor replaceNodes(
            ClusterDescriptor cluster, List<ServiceNode> nodes, List<SourceNode> sourceNodes) {
        return new ClusterDescriptor(
                cluster.sourceUri(),
                cluster.database(),
                cluster.adminToken(),
                cluster.signingKey(),
                nodes,
                sourceNodes,
                cluster.adminAuthority());
    }
}
