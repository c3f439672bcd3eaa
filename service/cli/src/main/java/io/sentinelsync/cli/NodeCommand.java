package io.sentinelsync.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.OutputStreamAppender;
import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.cli.options.AdminOptions;
import io.sentinelsync.cluster.metadata.ClusterError;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.server.ServiceNode;
import io.sentinelsync.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "node", description = "Runs one node with --config, or changes the cluster's nodes.")
final class NodeCommand implements Callable<Integer> {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(25);
    private static final Duration REMOVAL_SILENCE_TIMEOUT = Duration.ofMinutes(1);

    @Spec
    private CommandLine.Model.CommandSpec spec;

    @Option(names = "--config", paramLabel = "FILE", description = "The node's YAML configuration.")
    private @Nullable Path configFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (configFile == null) {
            throw new CommandLine.ParameterException(spec.commandLine(), "Give --config or a subcommand.");
        }
        return runNode(NodeConfig.readFile(configFile, System.getenv()));
    }

    @Command(name = "add", description = "Adds a node. Its share of the data moves to it online.")
    int addNode(
            @Option(
                            names = "--directory",
                            paramLabel = "DIR",
                            description = "Starts one more process in this local cluster.")
                    @Nullable
                    Path directory,
            @Option(
                            names = "--config",
                            paramLabel = "FILE",
                            description = "Runs a new node here, which joins through cluster.founders.")
                    @Nullable
                    Path file)
            throws IOException, InterruptedException {
        if (directory != null) {
            Tools tools = Tools.findInstalled()
                    .orElseThrow(
                            () -> new IllegalArgumentException(
                                    "node add --directory needs the tools archive. Unpack it in this installation's directory."));
            System.out.println(tools.addLocalNode(directory));
            return 0;
        }
        if (file == null) {
            throw new IllegalArgumentException("Give --directory or --config.");
        }
        NodeConfig config = NodeConfig.readFile(file, System.getenv());
        if (config.cluster().founders().stream()
                .allMatch(founder -> founder.id().equals(config.cluster().nodeId()))) {
            throw new IllegalArgumentException("cluster.founders must list the founders of the cluster to join.");
        }
        return runNode(config);
    }

    @Command(
            name = "drain",
            description = "Moves a node's clients and leadership away for maintenance. It keeps its data.")
    void drainNode(
            @Mixin AdminOptions admin, @Option(names = "--node", paramLabel = "ID", required = true) String nodeId)
            throws IOException {
        admin.createClient().controlNode(nodeId, "drain");
        System.out.printf("Draining %s. `node activate --node %s` returns it to service.%n", nodeId, nodeId);
    }

    @Command(name = "activate", description = "Returns a drained node to service.")
    void activateNode(
            @Mixin AdminOptions admin, @Option(names = "--node", paramLabel = "ID", required = true) String nodeId)
            throws IOException {
        admin.createClient().controlNode(nodeId, "activate");
        System.out.printf("Returned %s to service.%n", nodeId);
    }

    @Command(
            name = "remove",
            description = "Moves everything off a node, running or not, and returns when it has left the cluster.")
    void removeNode(
            @Mixin AdminOptions admin, @Option(names = "--node", paramLabel = "ID", required = true) String nodeId)
            throws IOException {
        AdminClient client = admin.createClient();
        // The given URLs can all belong to the node that leaves.
        AdminClient observer = client.withClusterUrls(client.fetchStatus());
        client.controlNode(nodeId, "remove");
        System.out.printf("Moving the data of %s. This continues if you interrupt the command.%n", nodeId);
        observer.waitForRemoval(nodeId, REMOVAL_SILENCE_TIMEOUT);
    }

    /** After an error, such as a thread that cannot start, the node would answer heartbeats without doing its work. */
    private static void handleUncaughtFailure(Thread thread, Throwable failure) {
        if (failure instanceof Error) {
            haltOnFailure(failure);
        }
        LoggerFactory.getLogger(NodeCommand.class)
                .error("{}: thread={} failed.", CoreError.INTERNAL_ERROR, thread.getName(), failure);
    }

    private static int runNode(NodeConfig config) throws InterruptedException {
        configureLogging(config.log());
        Thread.setDefaultUncaughtExceptionHandler(NodeCommand::handleUncaughtFailure);
        ServiceNode node = ServiceNode.start(config, NodeCommand::haltOnFailure);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            CompletableFuture.runAsync(node::close)
                    .completeOnTimeout(null, STOP_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .join();
            Runtime.getRuntime().halt(0);
        }));
        Thread.currentThread().join();
        return 0;
    }

    /** Skips the graceful stop: state on disk is crash-safe, and a failed service must not run further. */
    private static void haltOnFailure(Throwable failure) {
        ServiceException coded = ServiceException.from(failure);
        LoggerFactory.getLogger(NodeCommand.class)
                .atError()
                .addKeyValue("code", coded.getCode())
                .setCause(coded.getCause())
                .log("The node stops: {}", coded.getMessage());
        Runtime.getRuntime().halt(ServiceException.hasCode(failure, ClusterError.NODE_REMOVED) ? 0 : 1);
    }

    private static void configureLogging(NodeConfig.LogSettings settings) {
        var root = (ch.qos.logback.classic.Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
        root.setLevel(Level.convertAnSLF4JLevel(settings.level()));
        if (settings.json()) {
            var encoder = new JsonEncoder();
            encoder.setWithFormattedMessage(true);
            encoder.setWithMessage(false);
            encoder.setWithArguments(false);
            encoder.setWithContext(false);
            encoder.setWithNanoseconds(false);
            encoder.setWithSequenceNumber(false);
            encoder.start();
            ((OutputStreamAppender<ILoggingEvent>) root.getAppender("console")).setEncoder(encoder);
        }
    }
}
