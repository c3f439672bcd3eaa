package io.sentinelsync.cli;

import io.sentinelsync.bench.cluster.LocalCluster;
import io.sentinelsync.core.NodeId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "cluster",
        description = "Runs a cluster of processes on this machine.",
        subcommands = ClusterUpCommand.class)
final class ClusterCommand {
    @Command(name = "down", description = "Stops all processes and keeps their data.")
    void stopCluster(@Option(names = "--directory", paramLabel = "DIR", required = true) Path directory) {
        LocalCluster.open(directory).close();
    }

    @Command(name = "start-node", description = "Starts a stopped service or source node on its data.")
    void startNode(
            @Option(names = "--directory", paramLabel = "DIR", required = true) Path directory,
            @Option(names = "--node", paramLabel = "ID", required = true) String nodeId) {
        LocalCluster cluster = LocalCluster.open(directory);
        cluster.startNode(new NodeId(nodeId));
        if (!cluster.waitUntilJoined(List.of(new NodeId(nodeId)), Duration.ofSeconds(15))) {
            System.out.printf("%s is running and waits for a majority of the cluster.%n", nodeId);
        }
    }
}
