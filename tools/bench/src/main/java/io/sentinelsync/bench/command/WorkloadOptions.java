package io.sentinelsync.bench.command;

import io.sentinelsync.bench.BenchError;
import io.sentinelsync.bench.workload.Overrides;
import io.sentinelsync.bench.workload.WorkloadFile;
import io.sentinelsync.core.ServiceException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select and adjust a workload. */
final class WorkloadOptions {
    @Option(names = "--workload", paramLabel = "FILE", description = "The workload file. Required.")
    private @Nullable Path file;

    @Option(names = "--scale-down", description = "Apply the file's scale_down section.")
    private boolean scaleDown;

    @Option(names = "--scale", paramLabel = "FACTOR", description = "Multiply tablets, regions, rates and counts.")
    private @Nullable Double scaleFactor;

    @Option(names = "--cold-data", paramLabel = "FACTOR", description = "Multiply the size of cold collections.")
    private @Nullable Double coldDataFactor;

    @Option(
            names = "--hot-data",
            paramLabel = "FACTOR",
            description = "Multiply the other documents of each tablet, crew and region.")
    private @Nullable Double hotDataFactor;

    @Option(names = "--warmup", paramLabel = "SECONDS", description = "Replace warmup_s.")
    private @Nullable Double warmupSeconds;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Replace duration_s.")
    private @Nullable Double durationSeconds;

    @Option(names = "--nodes", paramLabel = "COUNT", description = "Replace the number of service nodes.")
    private @Nullable Integer nodeCount;

    @Option(names = "--seed", paramLabel = "SEED", description = "Replace the seed.")
    private @Nullable Long seed;

    @Option(names = "--shards", paramLabel = "COUNT", description = "Replace the shards of every stream.")
    private @Nullable Integer shardCount;

    @Option(
            names = "--partial-checkpoints",
            description = "Deploy every stream with priorities and partial checkpoints.")
    private boolean partialCheckpoints;

    WorkloadFile readWorkloadFile() {
        if (file == null) {
            throw new ServiceException(BenchError.INVALID_BENCH_OPTIONS, "The option --workload is required.");
        }
        WorkloadFile workloadFile = WorkloadFile.readFile(
                file,
                new Overrides(
                        scaleDown,
                        scaleFactor,
                        coldDataFactor,
                        hotDataFactor,
                        warmupSeconds,
                        durationSeconds,
                        nodeCount,
                        seed,
                        shardCount,
                        partialCheckpoints));
        workloadFile.parseWorkload();
        return workloadFile;
    }
}
