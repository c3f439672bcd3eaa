package io.sentinelsync.commands;

import io.sentinelsync.simulator.node.SimulatorMain;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "simulator", description = "Runs one node of the simulated source.")
final class SimulatorCommand implements Callable<Integer> {
    @Option(names = "--config", paramLabel = "FILE", required = true, description = "The node's JSON configuration.")
    private Path configFile;

    @Override
    public Integer call() throws Exception {
        SimulatorMain.main(new String[] {configFile.toString()});

        return 0;
    }
}
