package io.sentinelsync.localcluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.core.Json;
import io.sentinelsync.localcluster.LocalClusterSettings.ProcessOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** The files and the operating system process of one local service or simulator node. */
record NodeProcess(Path directory) {
    private static final String MAIN_CLASS = "io.sentinelsync.cli.Main";

    private record Launch(String subcommand, ProcessOptions options) {}

    Path getConfigFile() {
        return directory.resolve(ClusterDescriptor.CONFIG_FILE_NAME);
    }

    Path getDataDirectory() {
        return directory.resolve("data");
    }

    Path getLogFile() {
        return directory.resolve("node.log");
    }

    /** Writes {@code config} as JSON, which is valid YAML. */
    void writeFiles(String subcommand, Object config, ProcessOptions options) {
        ClusterFiles.writePrivateJson(getConfigFile(), config);
        ClusterFiles.writePrivateJson(getLaunchFile(), new Launch(subcommand, options));
    }

    /** Starts the node and returns its process ID. Unless {@code isDetached}, it ends with this JVM. */
    long startProcess(boolean isDetached) {
        try {
            Launch launch = Json.MAPPER.readValue(getLaunchFile().toFile(), Launch.class);
            List<String> command = new ArrayList<>(launch.options().commandPrefix());

            command.addAll(JavaCommand.createCommand());
            command.addAll(launch.options().jvmOptions());
            if (!isDetached) {
                command.add("-D%s=%d"
                        .formatted(
                                ClusterDescriptor.PARENT_PID_PROPERTY,
                                ProcessHandle.current().pid()));
            }
            command.addAll(List.of(
                    MAIN_CLASS, launch.subcommand(), "--config", getConfigFile().toString()));
            var builder = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(
                            ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
            // An argument would push the configuration path out of the prefix that ProcessHandle.Info reports.
            builder.environment().put("CLASSPATH", JavaCommand.getClassPath());
            builder.environment().putAll(launch.options().environment());
            return builder.start().pid();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the process {@code pid} if it is this node, and not a zombie or another program that reuses the ID. */
    Optional<ProcessHandle> findProcess(long pid) {
        return ProcessHandle.of(pid)
                .filter(process -> process.info()
                        .commandLine()
                        .orElse("")
                        .endsWith(getConfigFile().toString()));
    }

    /** Returns whether the process ended within {@code timeout}. */
    boolean waitForExit(ProcessHandle process, Duration timeout) {
        boolean hasExited = waitUntil(() -> findProcess(process.pid()).isEmpty(), timeout);
        // The command line disappears before the sockets close. isAlive stays true for an unreaped zombie process.
        waitUntil(() -> !hasExited || !process.isAlive(), Duration.ofSeconds(2));
        return hasExited;
    }

    String readLogTail() {
        try {
            List<String> lines =
                    new String(Files.readAllBytes(getLogFile()), UTF_8).lines().toList();
            return String.join("\n", lines.subList(Math.max(0, lines.size() - 20), lines.size()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path getLaunchFile() {
        return directory.resolve("launch.json");
    }

    private static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
        }
        return true;
    }
}
