package io.sentinelsync.integration.sdk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A script of examples/field-ops in a Node.js child process, with line-based input and output. */
final class NodeScript implements AutoCloseable {
    static final Path EXAMPLE_DIRECTORY = Path.of(System.getProperty("project.root"), "examples", "field-ops");
    static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int LOG_TAIL_LENGTH = 4000;

    private final Path logFile;
    private final Process process;
    private final ExecutorService reader = Executors.newSingleThreadExecutor();

    /** Starts {@code script}, with its standard error in {@code logFile}. */
    NodeScript(Path logFile, Map<String, String> environment, String script, String... arguments) throws IOException {
        this.logFile = logFile;
        MoreFiles.createParentDirectories(logFile);
        var builder = new ProcessBuilder("node", script).directory(EXAMPLE_DIRECTORY.toFile());
        builder.command().addAll(List.of(arguments));
        builder.environment().putAll(environment);
        process = builder.redirectError(logFile.toFile()).start();
    }

    void writeLine(String line) {
        try {
            process.outputWriter(UTF_8).append(line).append('\n').flush();
        } catch (IOException e) {
            throw createFailure("does not accept input", e);
        }
    }

    /** Skips output up to the first line that contains {@code text}, and returns that line. */
    String readLineContaining(String text) {
        try {
            return Futures.getChecked(
                    reader.submit(() -> process.inputReader(UTF_8)
                            .lines()
                            .filter(line -> line.contains(text))
                            .findFirst()
                            .orElseThrow()),
                    IOException.class,
                    TIMEOUT);
        } catch (IOException | RuntimeException e) {
            throw createFailure("exited or timed out before it printed \"%s\"".formatted(text), e);
        }
    }

    void waitForSuccess() {
        int exitCode =
                process.onExit().orTimeout(TIMEOUT.toSeconds(), SECONDS).join().exitValue();
        if (exitCode != 0) {
            throw createFailure("failed with exitCode=" + exitCode, null);
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
        reader.shutdown();
    }

    private IllegalStateException createFailure(String problem, Throwable cause) {
        try {
            String log = Files.readString(logFile);
            String logTail = log.substring(Math.max(0, log.length() - LOG_TAIL_LENGTH));
            return new IllegalStateException(
                    "The script %s. %s ends with:%n%s".formatted(problem, logFile, logTail), cause);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
