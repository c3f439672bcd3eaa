package io.sentinelsync.bench.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sentinelsync.bench.BenchError;
import io.sentinelsync.bench.generator.GeneratorMain.Command;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.workload.Action;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.localcluster.JavaCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A generator in a child process, which has its own file descriptor limit and heap. */
public final class GeneratorProcess implements Generator {
    /** A collection pause would be part of the measured latencies, so the collector is a concurrent one. */
    private static final List<String> JVM_OPTIONS = List.of("-XX:+UseZGC", "-Xmx4g", "-XX:SoftMaxHeapSize=2g");

    private final Process process;
    private final Path logFile;
    private final PrintWriter commands;

    /** Starts the process under {@code commandPrefix}, such as taskset. */
    public GeneratorProcess(ShardPlan plan, List<String> commandPrefix, Path logFile) throws IOException {
        List<String> command = new ArrayList<>(commandPrefix);
        command.addAll(JavaCommand.createCommand());
        command.addAll(JVM_OPTIONS);
        command.add(GeneratorMain.class.getName());
        var builder = new ProcessBuilder(command).redirectError(logFile.toFile());
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        this.logFile = logFile;
        this.process = builder.start();
        this.commands = new PrintWriter(process.outputWriter(UTF_8), true);
        sendLine(plan);
    }

    private void sendLine(Object value) {
        commands.println(Json.encode(value).toUtf8());
    }

    private String readReply() throws InterruptedException {
        try {
            String line = process.inputReader(UTF_8).readLine();
            // The JVM prints its own warnings on standard output.
            while (line != null && !line.equals(GeneratorMain.READY_LINE) && !line.startsWith("{")) {
                line = process.inputReader(UTF_8).readLine();
            }
            if (line == null) {
                String log = Files.readString(logFile);
                throw new ServiceException(
                        BenchError.GENERATOR_FAILED,
                        "A generator process exited with code %d. End of %s:%n%s"
                                .formatted(
                                        process.waitFor(), logFile, log.substring(Math.max(0, log.length() - 3000))));
            }
            return line;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void connectTablets() throws InterruptedException {
        readReply();
    }

    @Override
    public Measurements.Totals runLoad(long originMicros) throws InterruptedException {
        sendLine(new Command(originMicros, null, Action.Direction.BOTH));
        return Json.decode(Bytes.fromUtf8(readReply()), Measurements.Totals.class);
    }

    @Override
    public void blockNode(String nodeId, Action.Direction direction, long untilMicros) {
        sendLine(new Command(untilMicros, nodeId, direction));
    }

    @Override
    public long getPid() {
        return process.pid();
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
