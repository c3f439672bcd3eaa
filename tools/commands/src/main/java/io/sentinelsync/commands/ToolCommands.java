package io.sentinelsync.commands;

import io.sentinelsync.bench.command.BenchCommand;
import io.sentinelsync.cli.Tools;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.localcluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;

public final class ToolCommands implements Tools {
    @Override
    public void addCommands(CommandLine root) {
        List.of(DemoCommand.class, TokenCommand.class, BenchCommand.class, SimulatorCommand.class)
                .forEach(root::addSubcommand);
        CommandLine cluster = Objects.requireNonNull(root.getSubcommands().get("cluster"));
        cluster.addSubcommand(ClusterUpCommand.class);
        CommandLine.getCommandMethods(LocalClusterCommands.class, null).forEach(cluster::addSubcommand);
    }

    @Override
    public NodeId addLocalNode(Path directory) {
        LocalCluster cluster = LocalCluster.open(directory);
        NodeId nodeId = cluster.addNode();
        cluster.waitUntilJoined(List.of(nodeId));
        return nodeId;
    }
}
