package io.sentinelsync.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.simulator.node.EmbeddedSimulator;
import io.sentinelsync.simulator.node.SimulatorMain;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A simulator cluster with one process per node. */
final class SimulatorProcesses implements AutoCloseable {
    private final Path directory;
    private final List<SimulatorConfig.Node> nodes;
    private final List<String> jvmOptions;
    private final Map<NodeId, Process> processes = new ConcurrentHashMap<>();

    /** Writes the configurations of three voters and further nodes, without starting them. */
    SimulatorProcesses(
            Path directory, int nodeCount, SourceBehavior behavior, BaseData baseData, List<String> jvmOptions)
            throws IOException {
        this.directory = Files.createDirectories(directory);
        this.jvmOptions = jvmOptions;
        nodes = EmbeddedSimulator.allocateNodes(nodeCount);
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        for (SimulatorConfig.Node node : nodes) {
            var config = new SimulatorConfig(
                    node.id(),
                    nodes,
                    3,
                    directory.resolve(node.id().value()).toString(),
                    "app",
                    behavior,
                    baseData,
                    List.of("owner", "version"));
            Files.write(
                    directory.resolve(node.id() + ".json"), Json.encode(config).toArray());
        }
    }

    List<SimulatorConfig.Node> getNodes() {
        return nodes;
    }

    SimulatorControl startAll() {
        nodes.forEach(node -> startNode(node.id()));
        var control = new SimulatorControl(nodes);
        control.waitUntilReady();
        return control;
    }

    void startNode(NodeId nodeId) {
        List<String> command = Lists.newArrayList(
                Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(jvmOptions);
        command.addAll(List.of(
                "-cp",
                System.getProperty("java.class.path"),
                SimulatorMain.class.getName(),
                directory.resolve(nodeId + ".json").toString()));
        try {
            processes.put(
                    nodeId,
                    new ProcessBuilder(command)
                            .redirectErrorStream(true)
                            .redirectOutput(ProcessBuilder.Redirect.appendTo(
                                    directory.resolve(nodeId + ".log").toFile()))
                            .start());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void killNode(NodeId nodeId) {
        processes.remove(nodeId).destroyForcibly().onExit().join();
    }

    void sendSignal(NodeId nodeId, String signal) throws IOException {
        Process kill = new ProcessBuilder(
                        "sh",
                        "-c",
                        "kill -%s %d".formatted(signal, processes.get(nodeId).pid()))
                .start();
        assertThat(kill.onExit().join().exitValue()).isZero();
    }

    Duration readCpuTime(NodeId nodeId) {
        return processes.get(nodeId).info().totalCpuDuration().orElseThrow();
    }

    @Override
    public void close() {
        processes.keySet().forEach(this::killNode);
    }
}
