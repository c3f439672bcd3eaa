package io.sentinelsync.bench.command;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import io.sentinelsync.bench.BenchError;
import io.sentinelsync.bench.BenchListener;
import io.sentinelsync.bench.access.Target;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.RuleGenerator;
import io.sentinelsync.bench.report.RunResult;
import io.sentinelsync.bench.run.BenchSettings;
import io.sentinelsync.bench.run.Benchmark;
import io.sentinelsync.bench.workload.Invariant;
import io.sentinelsync.bench.workload.Workload;
import io.sentinelsync.bench.workload.WorkloadFile;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Directories;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code bench} command and its subcommands. */
@Command(
        name = "bench",
        sortOptions = false,
        subcommands = {
            PlanCommand.class,
            MongoCommands.CommitLogCommand.class,
            MongoCommands.CpuCommand.class,
            MongoCommands.InitiateCommand.class
        },
        description = "Runs a workload and checks every answer.",
        footer = "Exit code: 0 passed, 1 violation or missed limit, 3 invalid or incomplete run.")
public final class BenchCommand implements Callable<Integer>, BenchListener {
    @Spec
    private CommandSpec spec;

    @Mixin
    private WorkloadOptions workloadOptions;

    @Mixin
    private ReportOptions reportOptions;

    @Mixin
    private TargetOptions targetOptions;

    @Option(
            names = "--directory",
            paramLabel = "DIR",
            description =
                    "Keep logs and data here. Default: a temporary directory; its logs stay if the run does not pass.")
    private @Nullable Path directory;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first port of the local cluster. Default: free ports.")
    private int basePort;

    @Option(names = "--no-pinning", description = "Do not pin the processes of a scaled-down run to cores.")
    private boolean noPinning;

    @Option(
            names = "--tls",
            description = "The local service nodes use TLS, and so compression, as they do on separate machines.")
    private boolean usesTls;

    @Option(
            names = "--node-jvm-option",
            paramLabel = "OPTION",
            description = "A JVM option for the local service nodes. Repeatable.")
    private List<String> nodeJvmOptions = new ArrayList<>();

    @Mixin
    private NodeSettingOptions nodeSettings;

    @Option(
            names = "--sync-url",
            paramLabel = "URL",
            split = ",",
            description = "Drive another server of the protocol at these URLs.")
    private List<URI> syncUrls = new ArrayList<>();

    @Option(names = "--signing-key", paramLabel = "KEY", description = "That server's HS256 secret, in Base64url.")
    private String signingKey = "";

    @Option(
            names = "--pid",
            paramLabel = "PID",
            split = ",",
            description = "Local processes whose CPU and memory are the service's.")
    private List<Long> pids = new ArrayList<>();

    @Option(
            names = "--processes",
            paramLabel = "COUNT",
            description = "Generator processes per machine. Default: one per 15,000 connections.")
    private int processCount;

    @Option(names = "--machine-index", paramLabel = "INDEX", description = "This generator machine, from 0.")
    private int machineIndex;

    @Option(names = "--machine-count", paramLabel = "COUNT", description = "The number of generator machines.")
    private int machineCount = 1;

    @Option(
            names = "--start-at",
            paramLabel = "EPOCH_SECONDS",
            description = "When the warm-up starts on every machine.")
    private @Nullable Long startEpochSeconds;

    @Option(
            names = "--run-name",
            paramLabel = "NAME",
            description = "Start once every machine with this new name is connected.")
    private @Nullable String runName;

    @Option(
            names = "--mongodb-cpu",
            paramLabel = "HOST:PORT",
            split = ",",
            converter = AddressConverter.class,
            description = "The `bench mongodb-cpu` of each member of the source.")
    private List<Address> mongoCpuMeters = new ArrayList<>();

    @Option(names = "--result", paramLabel = "FILE", description = "Write the raw result here, for `bench merge`.")
    private @Nullable Path resultFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        WorkloadFile workloadFile = workloadOptions.readWorkloadFile();
        reportOptions.validateOptions();
        ReportOptions.checkWritable(resultFile);
        if (machineCount > 1 && resultFile == null) {
            throw new ServiceException(BenchError.INVALID_BENCH_OPTIONS, "Several machines need --result.");
        }
        Path runDirectory = directory != null ? directory : Files.createTempDirectory("sentinel-sync-bench-");
        int exitCode = 1;
        try {
            RunResult result = Benchmark.measureWorkload(createSettings(workloadFile, runDirectory));
            if (resultFile != null) {
                result.writeFile(resultFile);
            }
            exitCode =
                    machineCount == 1 ? reportOptions.publishReport(result, getOutput()) : reportPartialResult(result);
            return exitCode;
        } finally {
            if (directory == null) {
                cleanDirectory(runDirectory, exitCode != 0);
            }
        }
    }

    private int reportPartialResult(RunResult result) {
        Map<Invariant, Long> violationCounts = result.measurements().violationCounts();
        getOutput()
                .println("Machine %d finished with violations %s. `bench merge` evaluates the limits."
                        .formatted(machineIndex, violationCounts));
        return violationCounts.isEmpty() ? 0 : 1;
    }

    private BenchSettings createSettings(WorkloadFile workloadFile, Path runDirectory) {
        BenchSettings settings = targetOptions
                .applyTo(new BenchSettings(workloadFile, runDirectory))
                .setListener(this)
                .setPinsCores(!noPinning)
                .setNodeJvmOptions(nodeJvmOptions)
                .setClusterEditor(cluster -> cluster.setBasePort(basePort)
                        .setUsesClusterTls(usesTls)
                        .addConfigEditor((index, config) -> nodeSettings.applyTo(config)))
                .setOtherServer(syncUrls, signingKey)
                .setServicePids(pids)
                .setRunName(runName)
                .setMongoCpuMeters(mongoCpuMeters)
                .setProcessCount(processCount)
                .setMachine(machineIndex, machineCount);
        return startEpochSeconds == null ? settings : settings.setStartTime(Instant.ofEpochSecond(startEpochSeconds));
    }

    /** Deletes a temporary directory or, with {@code keepsLogs}, only the nodes' data in it. */
    private static void cleanDirectory(Path runDirectory, boolean keepsLogs) throws IOException {
        List<Path> children = MoreFiles.listFiles(runDirectory);
        for (Path path : keepsLogs && !children.isEmpty()
                ? Lists.transform(children, child -> child.resolve("data"))
                : List.of(runDirectory)) {
            Directories.deleteIfExists(path);
        }
    }

    @Command(
            name = "prepare",
            description = "Loads a running source and replicates the workload's streams, without a run.")
    void prepareWorkload(@Mixin WorkloadOptions workload, @Mixin TargetOptions target)
            throws IOException, InterruptedException {
        Benchmark.prepareWorkload(target.applyTo(new BenchSettings(workload.readWorkloadFile(), Path.of("")))
                .setListener(this));
    }

    @Command(name = "merge", description = "Merges the raw results of one run into a report.")
    int mergeResults(
            @Mixin ReportOptions report,
            @Parameters(paramLabel = "RESULT", arity = "1..*", description = "One file per machine.") List<Path> files)
            throws IOException {
        report.validateOptions();
        return report.publishReport(
                RunResult.mergeResults(
                        files.parallelStream().map(RunResult::readFile).toList()),
                getOutput());
    }

    @Command(name = "rules", description = "Prints the generated sync rules of each stream.")
    void printRules(@Mixin WorkloadOptions workload) {
        var fleet = new Fleet(workload.readWorkloadFile().parseWorkload());
        getOutput()
                .println(fleet.getViews().stream()
                        .map(view -> RuleGenerator.generateRules(fleet, view))
                        .collect(joining("---\n")));
    }

    @Command(
            name = "source-config",
            description = "Prints the fields that a simulator's configuration needs for the workload.")
    void printSourceConfig(@Mixin WorkloadOptions options) {
        Workload workload = options.readWorkloadFile().parseWorkload();
        getOutput()
                .println(Json.encode(new TreeMap<>(Map.of(
                                "voterCount", workload.source().replicas(),
                                "behavior", workload.source().behavior(),
                                "baseData", new Fleet(workload).getDocuments().getBaseData(),
                                "recordedFields", Target.RECORDED_FIELDS)))
                        .toUtf8());
    }

    @Override
    public void onProgress(String message) {
        spec.commandLine().getErr().println(message);
    }

    @Override
    public void onActionStarted(String action, List<String> targets, double second) {
        onProgress("%7.1f s  %s %s".formatted(second, action, String.join(", ", targets)));
    }

    private PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }
}
