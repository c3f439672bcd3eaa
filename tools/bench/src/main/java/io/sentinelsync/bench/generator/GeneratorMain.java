package io.sentinelsync.bench.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.UncaughtExceptionHandlers;
import io.sentinelsync.bench.BenchListener;
import io.sentinelsync.bench.workload.Action;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of a generator process. It reads its plan and then commands from standard input, one JSON line each,
 * writes its replies to standard output, and ends when its input closes.
 */
public final class GeneratorMain {
    static final String READY_LINE = "ready";

    /** Starts the load at {@code timeMicros} or, with a {@code nodeId}, blocks that node until then. */
    record Command(long timeMicros, @Nullable String nodeId, Action.Direction direction) {}

    private GeneratorMain() {}

    @SuppressWarnings("SystemOut")
    public static void main(String[] arguments) throws IOException, InterruptedException {
        PrintStream replies = System.out;
        System.setOut(System.err);
        Thread.setDefaultUncaughtExceptionHandler(UncaughtExceptionHandlers.systemExit());
        var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        var generator =
                new ShardGenerator(Json.MAPPER.readValue(input.readLine(), ShardPlan.class), new BenchListener() {});
        var originMicros = new CompletableFuture<Long>();
        new Thread(() -> executeCommands(input, generator, originMicros), "bench-commands").start();
        generator.connectTablets();
        replies.println(READY_LINE);
        replies.writeBytes(Json.MAPPER.writeValueAsBytes(generator.runLoad(originMicros.join())));
        replies.println();
    }

    private static void executeCommands(
            BufferedReader input, Generator generator, CompletableFuture<Long> originMicros) {
        input.lines()
                .map(line -> Json.decode(Bytes.fromUtf8(line), Command.class))
                .forEach(command -> {
                    if (command.nodeId() == null) {
                        originMicros.complete(command.timeMicros());
                    } else {
                        generator.blockNode(command.nodeId(), command.direction(), command.timeMicros());
                    }
                });
        Runtime.getRuntime().halt(0);
    }
}
