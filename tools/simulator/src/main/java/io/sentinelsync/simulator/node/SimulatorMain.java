package io.sentinelsync.simulator.node;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.simulator.SimulatorConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one simulator node until the process is terminated. Termination needs no cleanup: the Raft log is durable. */
public final class SimulatorMain {
    private static final Logger LOG = LoggerFactory.getLogger(SimulatorMain.class);

    private SimulatorMain() {}

    /** The only argument is the path of a {@link SimulatorConfig} in JSON. */
    public static void main(String[] arguments) throws InterruptedException {
        if (arguments.length != 1) {
            System.err.println("Usage: SimulatorMain CONFIG.json");
            System.exit(2);
        }
        try {
            SimulatorConfig config =
                    Json.decode(Bytes.wrap(Files.readAllBytes(Path.of(arguments[0]))), SimulatorConfig.class);
            SimulatorNode.start(config, SimulatorMain::haltProcess);
            LOG.info(
                    "Simulator node={} accepts drivers on {}.",
                    config.nodeId(),
                    config.findLocalNode().wireAddress());
        } catch (IOException | ServiceException e) {
            System.err.printf("Cannot start the simulator from %s: %s%n", arguments[0], e);
            System.exit(1);
        }
        Thread.currentThread().join();
    }

    private static void haltProcess(Throwable failure) {
        LOG.error("The simulator node stops after a fatal error.", failure);
        Runtime.getRuntime().halt(1);
    }
}
