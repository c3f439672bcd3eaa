package io.sentinelsync.integration;

import static io.sentinelsync.integration.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import io.sentinelsync.bench.command.BenchCommand;
import io.sentinelsync.core.Json;
import io.sentinelsync.integration.bench.BenchWorkloads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Runs plans with their own scripts. Two names of the loopback address stand for two machines. */
class BenchPlanIT {
    private static final Path PROJECT_ROOT = Path.of(System.getProperty("project.root"));
    private static final List<String> HOSTS = List.of("127.0.0.1", "localhost");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private Path launcher;
    private Path serviceLauncher;

    @BeforeEach
    void installBuild() throws IOException {
        launcher = installRelease("current", PROJECT_ROOT.resolve("tools/commands/target/lib"));
        serviceLauncher = launcher;
    }

    @AfterEach
    void killProcesses() {
        HOSTS.forEach(host -> runScript(host, "kill").getOutput(0));
    }

    @Test
    void runsServiceOfAnotherBuildBehindLoadBalancer() throws IOException {
        var build =
                new ProcessBuilder(PROJECT_ROOT.resolve("bin/build-revision").toString(), "f8019b9");
        serviceLauncher = installRelease(
                "previous", Path.of(runProcess(build).getOutput(0).strip()));
        startPlan("""
                - {addresses: 127.0.0.1, roles: [service, voter, generator]}
                - {addresses: localhost, roles: [gateway, router, commit_log, generator, load_balancer, load_balancer]}
                """, "", true);

        JsonNode report = runAndMerge();

        assertThat(report.at("/serviceStatus/nodes").findValuesAsText("zone"))
                .containsExactlyInAnyOrderElementsOf(HOSTS);
        assertThat(directory.resolve("the plan/127.0.0.1/commands.sh"))
                .content()
                .contains("--load-balancer=localhost:");
        String pid = runScript("localhost", "status", "gateway-1")
                .getOutput(0)
                .replaceFirst("gateway-1", "")
                .strip();
        assertThat(Files.readString(Path.of("/proc", pid, "cmdline")))
                .contains(directory.resolve("previous/lib").toString());
        assertThat(runScript(HOSTS.get(0), "run", "first").getOutput(1)).contains("choose a new name");
        runScript("localhost", "stop", "gateway-1").getOutput(0);
        assertThat(runScript("localhost", "status").getOutput(0))
                .containsOnlyOnce("stopped")
                .contains("gateway-1 stopped");
    }

    @Test
    void runsAgainstReplicaSetAndReportsItsCpuByClient() throws IOException {
        // The last writer updates a few documents so often that batches repeat them.
        startPlan("""
                - {addresses: 127.0.0.1, roles: [service, mongodb, generator]}
                - {addresses: localhost, roles: [mongodb, commit_log, generator]}
                """, """
                events:
                - {at_s: 0, action: change_membership, scope: crew, fraction: 0.5, over_s: 6}
                - {at_s: 1, action: bulk_write, collection: manuals, count: 200, over_s: 0.1}
                pass_criteria: {limits: [{metric: sentinel_writes_per_s, statistic: mean, at_most: 300}]}
                """, false);

        JsonNode report = runAndMerge();

        assertThat(report.at("/tail/tracedCount").asInt()).isPositive();
        assertThat(report.at("/limits/0/value").asDouble()).isPositive();
        assertThat(List.of(
                        "source/writes_per_s",
                        "source/cores/member/127.0.0.1",
                        "source/cores/member/localhost",
                        "source/cpu_us_per_write/sentinel-sync",
                        "source/cpu_us_per_write/bench",
                        "source/cpu_us_per_write/bench-commit-log"))
                .allSatisfy(name -> assertThat(
                                report.get("metrics").path(name).path("mean").asDouble())
                        .as(name)
                        .isPositive());
    }

    /** Lays out {@code libraries} like a release archive, and returns its launcher. */
    private Path installRelease(String name, Path libraries) throws IOException {
        Path bin = Files.createDirectories(directory.resolve(name).resolve("bin"));
        Files.createSymbolicLink(bin.resolveSibling("lib"), libraries);
        for (Path file : MoreFiles.listFiles(PROJECT_ROOT.resolve("bin"))) {
            Files.copy(file, bin.resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
        }
        return bin.resolve("sentinel-sync");
    }

    private void startPlan(String hosts, String scenario, boolean usesLoadBalancer) throws IOException {
        Path hostsFile = Files.writeString(directory.resolve("hosts.yaml"), "hosts:\n" + hosts);
        Path workloadFile = Files.writeString(
                directory.resolve("workload.yaml"),
                BenchWorkloads.extendLightLoad("duration_s: 600\n" + scenario)
                        .replace("client: {", "client: {load_balancer: %s, ".formatted(usesLoadBalancer)));
        // The process that selects the ports reserves them against other tests only until it exits, so it must be this
        // one.
        int exitCode = new CommandLine(new BenchCommand())
                .execute(
                        "plan",
                        "--hosts=" + hostsFile,
                        "--workload=" + workloadFile,
                        "--duration=8",
                        "--base-port=0",
                        "--output-directory=" + directory.resolve("the plan"));
        assertThat(exitCode).isZero();
        HOSTS.forEach(host -> runScript(host, "start").getOutput(0));
    }

    private JsonNode runAndMerge() throws IOException {
        List<CompletableFuture<CommandResult>> machines = HOSTS.stream()
                .map(host -> CompletableFuture.supplyAsync(
                        () -> runScript(host, "run", "first"), task -> new Thread(task).start()))
                .toList();
        machines.forEach(machine -> machine.join().getOutput(0));
        Path reportFile = directory.resolve("report.json");
        CommandResult merge = runScript(
                HOSTS.get(0),
                "merge",
                directory.resolve("logs/first-127.0.0.1.json.gz").toString(),
                directory.resolve("logs/first-localhost.json.gz").toString(),
                "--report=" + reportFile);

        // A busy machine makes a run invalid.
        assertThat(merge.exitCode()).as("%s", merge).isIn(0, 3);
        JsonNode report = Json.MAPPER.readTree(reportFile.toFile());
        assertThat(report.get("violations")).isEmpty();
        assertThat(report.at("/counters/tablets").asInt()).isEqualTo(60);
        assertThat(report.at("/metrics/confirmation_ms/count").asInt()).isPositive();
        assertThat(report.at("/metrics/service_cores/mean").asDouble()).isPositive();
        return report;
    }

    private CommandResult runScript(String host, String... arguments) {
        var builder = new ProcessBuilder(Lists.asList(
                directory.resolve("the plan").resolve(host).resolve("host.sh").toString(), arguments));
        builder.environment()
                .putAll(Map.of(
                        "LAUNCHER", launcher.toString(),
                        "SERVICE_LAUNCHER", serviceLauncher.toString(),
                        "LOG_DIRECTORY", directory.resolve("logs").toString(),
                        "JAVA_OPTS", "-Xmx768m -XX:ActiveProcessorCount=2"));
        try {
            return runProcess(builder.redirectErrorStream(true));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
