package io.sentinelsync.commands;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.bench.BenchListener;
import io.sentinelsync.bench.report.Report;
import io.sentinelsync.bench.run.BenchSettings;
import io.sentinelsync.bench.run.Benchmark;
import io.sentinelsync.bench.workload.Overrides;
import io.sentinelsync.bench.workload.WorkloadFile;
import io.sentinelsync.core.Directories;
import io.sentinelsync.localcluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description =
                "Runs tablets on a local cluster, prints each confirmed edit, and kills the stream's leader during the run.")
final class DemoCommand implements Callable<Integer> {
    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            defaultValue = "1m",
            description = "How long the tablets edit.")
    private Duration duration;

    @Override
    public Integer call() throws IOException, InterruptedException {
        double seconds = duration.toMillis() / 1000.0;
        checkArgument(seconds >= 1, "--duration must be at least 1s.");
        String workload = Resources.toString(Resources.getResource("demo-workload.yaml"), UTF_8)
                + """
                duration_s: %s
                faults: [{action: crash, target: "replicator_of:default", at_s: %s, restart_after_s: %s}]
                """.formatted(seconds, Math.min(20, seconds / 3), Math.min(10, seconds / 4));
        Path directory = Files.createTempDirectory("sentinel-sync-demo-");
        Runtime.getRuntime().addShutdownHook(new Thread(() -> removeCluster(directory)));
        Report report =
                Benchmark.runWorkload(new BenchSettings(new WorkloadFile("demo", workload, Overrides.NONE), directory)
                        .setListener(new ConsoleListener(directory)));
        Report.Statistics latency = report.metrics().get("confirmation_ms");
        if (latency == null
                || report.verdict() == Report.Verdict.FAILED
                || report.violationCount() > 0
                || !report.resnapshotProblems().isEmpty()) {
            System.out.println(report.formatSummary());
            return 1;
        }
        System.out.printf(
                "%n%d edits confirmed: median %.1f ms, slowest %.0f ms. Every checkpoint was checked against the source: 0 violations.%n",
                latency.count(), latency.p50(), latency.max());
        return 0;
    }

    private static void removeCluster(Path directory) {
        if (ClusterDescriptor.existsIn(directory)) {
            LocalCluster.open(directory).close();
        }
        try {
            Directories.deleteIfExists(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static final class ConsoleListener implements BenchListener {
        private final Path directory;
        private final AtomicBoolean hasPrintedDashboards = new AtomicBoolean();

        ConsoleListener(Path directory) {
            this.directory = directory;
        }

        @Override
        public void onProgress(String message) {
            System.out.println(message);
            if (ClusterDescriptor.existsIn(directory) && !hasPrintedDashboards.getAndSet(true)) {
                ClusterDescriptor cluster = ClusterDescriptor.readFromDirectory(directory);
                cluster.nodes()
                        .forEach(node -> System.out.printf(
                                "Dashboard on %s: %s/#token=%s%n", node.id(), node.adminUrl(), cluster.adminToken()));
            }
        }

        @Override
        public void onConfirmation(int tablet, String nodeId, double latencyMillis) {
            System.out.printf("tablet %3d on %s: edit confirmed in %6.1f ms%n", tablet, nodeId, latencyMillis);
        }

        @Override
        public void onActionStarted(String action, List<String> targets, double second) {
            System.out.printf("%n*** Killed the stream's leader, %s, with SIGKILL ***%n%n", String.join(", ", targets));
        }
    }
}
