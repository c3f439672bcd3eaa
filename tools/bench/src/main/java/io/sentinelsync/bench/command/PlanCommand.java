package io.sentinelsync.bench.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.sentinelsync.bench.plan.PlanWriter;
import io.sentinelsync.bench.workload.Host;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "plan",
        sortOptions = false,
        description = "Writes each machine's configuration, certificates and commands for a run on several machines.")
final class PlanCommand implements Callable<Integer> {
    private static final int MAX_BASE_PORT = 65_000;

    @Spec
    private CommandSpec spec;

    @Option(names = "--hosts", paramLabel = "FILE", required = true, description = "The machines and their roles.")
    private Path hostsFile;

    @Option(
            names = "--output-directory",
            paramLabel = "DIR",
            required = true,
            description = "Receives a directory for each host.")
    private Path outputDirectory;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description =
                    "The first port on each host; 0 selects ports that are free on this machine. Default: ${DEFAULT-VALUE}.")
    private int basePort = 12_000;

    @Mixin
    private WorkloadOptions workloadOptions;

    @Mixin
    private NodeSettingOptions nodeSettings;

    @Override
    public Integer call() throws IOException {
        checkArgument(
                basePort >= 0 && basePort <= MAX_BASE_PORT,
                "--base-port=%s must be from 0 to %s.",
                basePort,
                MAX_BASE_PORT);
        new PlanWriter(
                        Host.readFile(hostsFile),
                        workloadOptions.readWorkloadFile(),
                        outputDirectory,
                        basePort,
                        nodeSettings::applyTo)
                .writePlan()
                .forEach(spec.commandLine().getOut()::println);
        return 0;
    }
}
