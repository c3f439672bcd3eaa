package io.sentinelsync.integration.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.bench.BenchListener;
import io.sentinelsync.bench.fault.ActionOutcome;
import io.sentinelsync.bench.report.Report;
import io.sentinelsync.bench.report.ReportBuilder;
import io.sentinelsync.bench.report.RunResult;
import io.sentinelsync.bench.run.BenchSettings;
import io.sentinelsync.bench.run.Benchmark;
import io.sentinelsync.bench.workload.Overrides;
import io.sentinelsync.bench.workload.WorkloadFile;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.integration.NodeReleases;
import io.sentinelsync.integration.NodeReleases.Release;
import io.sentinelsync.localcluster.JsonAdminClient;
import io.sentinelsync.source.MongoServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Replaces real processes of an earlier release one by one, under checked load. */
class RollingUpgradeIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @EnumSource(names = {"VERSION_0_5", "VERSION_0_6"})
    void upgradesOnSimulator(Release previous) throws Exception {
        upgradeWithoutViolationOrResnapshot(previous, UnaryOperator.identity());
    }

    @ParameterizedTest
    @EnumSource(names = {"VERSION_0_5", "VERSION_0_6"})
    void upgradesOnMongoDb(Release previous) throws Exception {
        try (MongoServer mongo = MongoServer.startReplicaSet(Files.createDirectory(directory.resolve("mongo")))) {
            upgradeWithoutViolationOrResnapshot(previous, settings -> settings.setMongoSource(mongo.getUri(), "bench"));
        }
    }

    private void upgradeWithoutViolationOrResnapshot(Release previous, UnaryOperator<BenchSettings> sourceSelector)
            throws Exception {
        var releases = new NodeReleases(directory, previous);
        String workload = BenchWorkloads.extendLightLoad("""
                duration_s: 40
                events:
                - {at_s: 0, action: change_membership, scope: crew, fraction: 0.5, over_s: 35}
                faults:
                - {at_s: 2, action: rolling_restart, over_s: 24}
                - {at_s: 30, action: crash, target: "replicator_of:field", restart_after_s: 2}
                """);
        var upgrade = new BenchListener() {
            @Override
            public void onActionStarted(String action, List<String> targets, double second) {
                if (action.equals("rolling_restart")) {
                    IntStream.range(0, 3).forEach(releases::selectCurrent);
                } else if (action.equals("crash")) {
                    // Delays the crash, and so the end of the run, until the upgrade has ended on a slow machine too.
                    new JsonAdminClient(ClusterDescriptor.readFromDirectory(directory))
                            .waitForStatus(
                                    Duration.ofMinutes(3),
                                    status -> status.path("featureLevel").asInt() == FeatureLevel.LATEST.value());
                }
            }
        };

        RunResult result = Benchmark.measureWorkload(sourceSelector
                .apply(new BenchSettings(new WorkloadFile("light-load.yaml", workload, Overrides.NONE), directory))
                .setClusterEditor(releases::applyTo)
                .setListener(upgrade));

        Report report = ReportBuilder.createReport(result);
        String summary = report.formatSummary() + "\nLogs: " + directory;
        System.out.println(summary);
        assertThat(report.violations()).as(summary).isEmpty();
        assertThat(report.resnapshots()).as(summary).isEmpty();
        assertThat(report.actions()).as(summary).allMatch(action -> action.status() == ActionOutcome.Status.RUN);
        assertThat(report.metrics().keySet())
                .as(summary)
                .contains("confirmation_ms", "propagation_ms", "removal_ms")
                .noneMatch(name -> name.startsWith("unplanned_restarts") || name.startsWith("full_downloads"));
        assertThat(result.serviceStatus().path("featureLevel").asInt()).isEqualTo(FeatureLevel.LATEST.value());
        var logs = new StringBuilder();
        for (int number = 1; number <= 3; number++) {
            logs.append(Files.readString(directory.resolve("node-" + number).resolve("node.log")));
        }
        assertThat(logs).contains("FEATURE_LEVEL_RAISED").doesNotContain("UNKNOWN_FORMAT_VERSION", "MALFORMED_DATA");
    }
}
