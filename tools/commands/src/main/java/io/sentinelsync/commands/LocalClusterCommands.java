package io.sentinelsync.commands;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.localcluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The subcommands of {@code cluster} that stop and start the processes of a local cluster. */
public final class LocalClusterCommands {
    private LocalClusterCommands() {}

    @Command(name = "down", description = "Stops all processes and keeps their data.")
    public static void stopCluster(@Option(names = "--directory", paramLabel = "DIR", required = true) Path directory) {
        LocalCluster.open(directory).close();
        System.out.printf("Stopped the cluster in %s.%n", directory);
    }

    @Command(name = "start-node", description = "Starts a stopped service or source node on its data.")
    public static void startNode(
            @Option(names = "--directory", paramLabel = "DIR", required = true) Path directory,
            @Option(names = "--node", paramLabel = "ID", required = true) String nodeId) {
        LocalCluster cluster = LocalCluster.open(directory);
        cluster.startNode(new NodeId(nodeId));
        if (!cluster.waitUntilJoined(List.of(new NodeId(nodeId)), Duration.ofSeconds(15))) {
            System.out.printf("%s is running and waits for a majority of the cluster.%n", nodeId);
        } else {
            System.out.printf("Started %s.%n", nodeId);
        }
    }
}
