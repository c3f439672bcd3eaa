package io.sentinelsync.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.cli.Main;
import io.sentinelsync.localcluster.JavaCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The outcome of a child process, with standard output and standard error merged. */
public record CommandResult(int exitCode, String output) {
    /** Returns a builder for the sentinel-sync command; {@code arguments} are split at spaces. */
    static ProcessBuilder createCommand(String arguments) {
        var builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-XX:ActiveProcessorCount=2",
                "-D%s=%d"
                        .formatted(
                                ClusterDescriptor.PARENT_PID_PROPERTY,
                                ProcessHandle.current().pid()));
        builder.command().addAll(JavaCommand.listTestOptions());
        builder.command().add(Main.class.getName());
        builder.command().addAll(List.of(arguments.split(" ")));
        builder.environment().put("CLASSPATH", JavaCommand.getClassPath());
        return builder.redirectErrorStream(true);
    }

    static CommandResult runProcess(ProcessBuilder builder) throws IOException {
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new CommandResult(process.onExit().join().exitValue(), output);
    }

    /** Runs the sentinel-sync command, requires success and returns its output. */
    public static String runCommand(String arguments) throws IOException {
        return runProcess(createCommand(arguments)).getOutput(0);
    }

    public static String runFailingCommand(String arguments) throws IOException {
        return runProcess(createCommand(arguments)).getOutput(1);
    }

    String getOutput(int expectedExitCode) {
        assertThat(exitCode).as(output).isEqualTo(expectedExitCode);
        return output.strip();
    }
}
