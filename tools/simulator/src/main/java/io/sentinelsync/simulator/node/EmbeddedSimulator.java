package io.sentinelsync.simulator.node;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.core.Address;
import io.sentinelsync.core.FreePorts;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.simulator.BaseData;
import io.sentinelsync.simulator.DocumentGenerator;
import io.sentinelsync.simulator.SimulatorConfig;
import io.sentinelsync.simulator.SimulatorControl;
import io.sentinelsync.simulator.SourceBehavior;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A simulator cluster in this JVM, on free loopback ports, for tests. It records the standard fields of commits. */
public final class EmbeddedSimulator implements AutoCloseable {
    public static final String DATABASE = "app";
    private static final Logger LOG = LoggerFactory.getLogger(EmbeddedSimulator.class);

    private final List<SimulatorConfig.Node> nodes;
    private final Function<NodeId, SimulatorConfig> configFactory;
    private final Map<NodeId, SimulatorNode> runningNodes = new ConcurrentHashMap<>();
    private final SimulatorControl control;

    private EmbeddedSimulator(List<SimulatorConfig.Node> nodes, Function<NodeId, SimulatorConfig> configFactory) {
        this.nodes = nodes;
        this.configFactory = configFactory;
        control = new SimulatorControl(nodes);
    }

    /** Returns when every node serves. Each node stores its data in the subdirectory named by its ID. */
    public static EmbeddedSimulator start(
            Path directory, int nodeCount, int voterCount, SourceBehavior behavior, BaseData baseData) {
        List<SimulatorConfig.Node> nodes = allocateNodes(nodeCount);
        var simulator = new EmbeddedSimulator(
                nodes,
                nodeId -> new SimulatorConfig(
                        nodeId,
                        nodes,
                        voterCount,
                        directory.resolve(nodeId.value()).toString(),
                        DATABASE,
                        behavior,
                        baseData,
                        DocumentGenerator.STANDARD_FIELDS));
        try {
            nodes.forEach(node -> simulator.startNode(node.id()));
            simulator.control.waitUntilReady();
            return simulator;
        } catch (RuntimeException e) {
            simulator.close();
            throw e;
        }
    }

    /** Returns nodes whose loopback ports are free now. */
    public static List<SimulatorConfig.Node> allocateNodes(int nodeCount) {
        Iterator<Address> addresses =
                Stream.generate(FreePorts::allocateAddress).iterator();
        return IntStream.rangeClosed(1, nodeCount)
                .mapToObj(number -> new SimulatorConfig.Node(
                        new NodeId("source-" + number), addresses.next(), addresses.next(), addresses.next()))
                .toList();
    }

    public List<SimulatorConfig.Node> getNodes() {
        return nodes;
    }

    public String getUri() {
        return SimulatorConfig.formatUri(nodes);
    }

    public SimulatorControl getControl() {
        return control;
    }

    public void startNode(NodeId nodeId) {
        runningNodes.put(
                nodeId,
                SimulatorNode.start(
                        configFactory.apply(nodeId),
                        failure -> LOG.error("Simulator node={} failed.", nodeId, failure)));
    }

    public void stopNode(NodeId nodeId) {
        requireNonNull(runningNodes.remove(nodeId), "the node is not running").close();
    }

    @Override
    public void close() {
        runningNodes.keySet().forEach(this::stopNode);
    }
}
