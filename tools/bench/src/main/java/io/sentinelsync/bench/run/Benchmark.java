package io.sentinelsync.bench.run;

import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.bench.BenchError;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.access.MongoLoader;
import io.sentinelsync.bench.access.ServiceControl;
import io.sentinelsync.bench.fault.ActionExecutor;
import io.sentinelsync.bench.fault.ActionOutcome;
import io.sentinelsync.bench.fault.ActionRunner;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.Shard;
import io.sentinelsync.bench.generator.GeneratorGroup;
import io.sentinelsync.bench.generator.GeneratorProcess;
import io.sentinelsync.bench.generator.ShardGenerator;
import io.sentinelsync.bench.generator.ShardPlan;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.measure.SampleRecorder;
import io.sentinelsync.bench.monitor.Resnapshot;
import io.sentinelsync.bench.report.Report;
import io.sentinelsync.bench.report.ReportBuilder;
import io.sentinelsync.bench.report.RunResult;
import io.sentinelsync.bench.tablet.Baseline;
import io.sentinelsync.bench.trace.TailAttribution;
import io.sentinelsync.bench.workload.Action;
import io.sentinelsync.bench.workload.Invariant;
import io.sentinelsync.bench.workload.Workload;
import io.sentinelsync.bench.workload.WorkloadFile;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Runs a workload from setup to result. Every process that it starts has ended when a method returns. */
public final class Benchmark {
    /** Reserves the rest of a limit of 20,000 file descriptors for request connections. */
    private static final int MAX_CONNECTIONS_PER_PROCESS = 15_000;

    private static final int MAX_TABLETS_IN_THIS_PROCESS = 1000;

    private interface Step {
        void run() throws IOException, InterruptedException;
    }

    private final BenchSettings settings;
    private final WorkloadFile workloadFile;
    private final Workload workload;
    private final Fleet fleet;
    private final int processCount;
    private final Measurements measurements = new Measurements();
    private final Map<String, Double> setupSeconds = new LinkedHashMap<>();

    private Benchmark(BenchSettings settings) throws IOException {
        settings.validateOptions(settings.workloadFile.parseWorkload());
        long freeDiskBytes =
                Files.getFileStore(Files.createDirectories(settings.directory)).getUsableSpace();
        this.settings = settings;
        this.workloadFile =
                settings.startsCluster() ? settings.workloadFile.fitToDisk(freeDiskBytes) : settings.workloadFile;
        this.workload = workloadFile.parseWorkload();
        this.fleet = new Fleet(workload);
        this.processCount = settings.processCount > 0
                ? settings.processCount
                : countRequiredProcesses(workload, settings.machineCount);
        int maxShardCount = Math.min(Shard.SETUP_INDEX, workload.population().tablets());
        BenchSettings.checkOption(
                processCount * settings.machineCount <= maxShardCount,
                "This run can have at most " + maxShardCount + " generator processes.");
    }

    /** Runs the workload and evaluates it. */
    public static Report runWorkload(BenchSettings settings) throws IOException, InterruptedException {
        return ReportBuilder.createReport(measureWorkload(settings));
    }

    /** Runs this machine's part of the workload. */
    public static RunResult measureWorkload(BenchSettings settings) throws IOException, InterruptedException {
        var benchmark = new Benchmark(settings);
        if (settings.runName == null) {
            return benchmark.measureRun(Optional.empty());
        }
        try (var synchronizer = new StartSynchronizer(settings, settings.runName)) {
            synchronizer.waitForTurn();
            return benchmark.measureRun(Optional.of(synchronizer));
        }
    }

    /** Loads a running source and deploys to a running cluster, so that runs from several machines can follow. */
    public static void prepareWorkload(BenchSettings settings) throws IOException, InterruptedException {
        BenchSettings.checkOption(
                settings.runningCluster != null || settings.sourceUri != null,
                "Preparation needs --cluster or --source-uri.");
        var benchmark = new Benchmark(settings);
        benchmark.loadMongoSource();
        if (settings.runningCluster != null) {
            try (var environment = new Environment(settings, benchmark.fleet, (node, direction, untilMicros) -> {});
                    var preparation = new Preparation(benchmark.fleet, environment, settings.listener)) {
                benchmark.replicateBaseData(environment, preparation);
            }
        }
    }

    private static int countRequiredProcesses(Workload workload, int machineCount) {
        boolean leavesHalfOpenConnections =
                workload.cohorts().stream().anyMatch(cohort -> cohort.closeMode() == Workload.CloseMode.SILENT)
                        || workload.actions().stream()
                                .anyMatch(action -> action.parameters()
                                        .equals(new Action.Disconnection(Workload.CloseMode.SILENT)));
        boolean requestsOnConnection = workload.cohorts().stream()
                .anyMatch(cohort -> cohort.queuedWrites().computeMean() > 0);
        double connectionCount =
                workload.population().tablets() * (leavesHalfOpenConnections || requestsOnConnection ? 2.0 : 1.0);
        return (int) Math.ceil(connectionCount / machineCount / MAX_CONNECTIONS_PER_PROCESS);
    }

    private RunResult measureRun(Optional<StartSynchronizer> synchronizer) throws IOException, InterruptedException {
        loadMongoSource();
        settings.listener.onProgress("Starting %s with %d tablets in %s"
                .formatted(workload.name(), workload.population().tablets(), settings.directory));
        try (var generators = new GeneratorGroup();
                var environment = new Environment(settings, fleet, generators::blockNode);
                var monitoring = new Monitoring(settings, environment, new SampleRecorder(fleet, measurements));
                var actions = new ActionRunner(
                        fleet,
                        new ActionExecutor(fleet, environment.service, environment.simulator, environment.nodeFaults),
                        settings.listener,
                        action -> monitoring.streams.ifPresent(monitor -> monitor.recordAction(action)))) {
            List<Baseline> baselines = new ArrayList<>();
            try (var preparation = new Preparation(fleet, environment, settings.listener)) {
                if (settings.machineIndex == 0) {
                    replicateBaseData(environment, preparation);
                    monitoring.warmUpMeters();
                    synchronizer.ifPresent(StartSynchronizer::announcePreparation);
                }
                runStep("preload", () -> baselines.addAll(preparation.runPreload(actions)));
            }
            runStep("connect", () -> startGenerators(environment, baselines, generators));
            runLoad(selectStartMicros(synchronizer), environment, generators, monitoring, actions);
            List<ActionOutcome> outcomes = actions.collectOutcomes();
            List<Resnapshot> resnapshots = monitoring.finishMonitoring();
            TailAttribution tail = monitoring.traces.evaluateTraces(measurements, workload.durationSeconds());
            return new RunResult(
                    RunResult.FORMAT_VERSION,
                    workloadFile,
                    settings.machineIndex,
                    settings.machineCount,
                    measurements.getOriginMicros(),
                    listLabels(environment),
                    setupSeconds,
                    measurements.createTotals(),
                    outcomes,
                    resnapshots,
                    monitoring.resources.summarizeStages(),
                    tail,
                    environment.simulator.isPresent() ? List.of() : List.of(Invariant.NO_SILENT_RESNAPSHOT),
                    environment.service.map(ServiceControl::getLastStatus).orElseGet(Json.MAPPER::createObjectNode));
        }
    }

    private void loadMongoSource() throws IOException, InterruptedException {
        ClusterDescriptor cluster = settings.runningCluster;

        String uri = cluster != null && cluster.sourceNodes().isEmpty() ? cluster.sourceUri() : settings.sourceUri;
        String database = cluster != null ? cluster.database() : settings.database;
        if (uri != null && settings.machineIndex == 0) {
            runStep("load", () -> MongoLoader.loadBaseData(fleet, uri, database));
        }
    }

    private void replicateBaseData(Environment environment, Preparation preparation)
            throws IOException, InterruptedException {
        environment.simulator.ifPresent(simulator -> simulator.setBehavior(
                workload.source().behavior().withSnapshotReadLimit(0).withRetention(0, 0)));
        runStep("memberships", preparation::insertMemberships);
        if (environment.service.isPresent()) {
            runStep("snapshot", () -> preparation.replicateStreams(environment.service.orElseThrow()));
        }
    }

    private void startGenerators(Environment environment, List<Baseline> baselines, GeneratorGroup generators)
            throws IOException, InterruptedException {
        boolean runsInThisProcess = settings.processCount == 0
                && workload.population().tablets() <= MAX_TABLETS_IN_THIS_PROCESS
                && !environment.cores.isPinned();
        int coreCount = environment.cores.isPinned()
                ? workload.budget().generatorCores()
                : Runtime.getRuntime().availableProcessors();
        int threadCount = Math.max(1, Math.min(4, coreCount / processCount / 2));
        for (int process = 0; process < processCount; process++) {
            int shardIndex = settings.machineIndex * processCount + process;
            var plan = new ShardPlan(
                    workloadFile,
                    environment.target,
                    shardIndex,
                    settings.machineCount * processCount,
                    threadCount,
                    baselines);
            generators.addGenerator(
                    runsInThisProcess
                            ? new ShardGenerator(plan, settings.listener)
                            : new GeneratorProcess(
                                    plan,
                                    environment.cores.getGeneratorPrefix(),
                                    settings.directory.resolve("generator-" + shardIndex + ".log")));
        }
        generators.connectTablets();
    }

    private long selectStartMicros(Optional<StartSynchronizer> synchronizer) throws InterruptedException {
        long earliestMicros = synchronizer.isPresent()
                ? synchronizer.orElseThrow().waitForStartMicros()
                : EpochClock.getMicros() + EpochClock.toMicros(0.5);
        return settings.startTime == null ? earliestMicros : settings.startTime.toEpochMilli() * 1000;
    }

    private void runLoad(
            long startMicros,
            Environment environment,
            GeneratorGroup generators,
            Monitoring monitoring,
            ActionRunner actions)
            throws InterruptedException {
        if (startMicros < EpochClock.getMicros()) {
            throw new ServiceException(
                    BenchError.BENCH_SETUP_FAILED,
                    "Setup ended %.0f s after the start time. Remedy: choose a later --start-at, or synchronize the machines' clocks."
                            .formatted(EpochClock.toSeconds(EpochClock.getMicros() - startMicros)));
        }
        long originMicros = startMicros + EpochClock.toMicros(workload.warmupSeconds());
        measurements.setMeasuredPeriod(originMicros, workload.durationSeconds());
        if (settings.machineIndex == 0) {
            environment.simulator.ifPresent(
                    simulator -> simulator.setBehavior(workload.source().behavior()));
            monitoring.startPolling(generators.listPids());
            actions.scheduleActions(originMicros);
        }
        settings.listener.onProgress("Warming up for %.0f s, then measuring for %.0f s from %s"
                .formatted(
                        workload.warmupSeconds(),
                        workload.durationSeconds(),
                        Instant.ofEpochMilli(originMicros / 1000)));
        generators.runLoad(originMicros).forEach(measurements::addAll);
        long drainEndMicros = originMicros + EpochClock.toMicros(workload.durationSeconds() + workload.drainSeconds());
        EpochClock.waitUntil(() -> actions.isFinished() && !monitoring.hasPendingSnapshot(), drainEndMicros);
    }

    private void runStep(String name, Step step) throws IOException, InterruptedException {
        long startMicros = EpochClock.getMicros();
        step.run();
        double seconds = EpochClock.toSeconds(EpochClock.getMicros() - startMicros);
        setupSeconds.put(name, seconds);
        settings.listener.onProgress("Setup step \"%s\" took %.1f s".formatted(name, seconds));
    }

    private List<String> listLabels(Environment environment) {
        List<String> labels = new ArrayList<>(workloadFile.describeOverrides());
        if (workloadFile.overrides().scaleDown() && settings.startsCluster() && !environment.cores.isPinned()) {
            labels.add("cores not pinned");
        }
        if (environment.simulator.isEmpty()) {
            labels.add(RunResult.MONGODB_LABEL);
        }
        return labels;
    }
}
