package io.sentinelsync.bench.workload;

import io.sentinelsync.bench.BenchError;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Command-line adjustments of a workload.
 *
 * @param scaleDown whether to apply the file's {@code scale_down}
 * @param scaleFactor replaces {@code scale_down.factor}; applies without {@code scaleDown} too
 * @param coldDataFactor multiplies {@code documents_per_owner} of cold collections
 * @param hotDataFactor multiplies {@code documents_per_owner} of the other collections of tablets, crews and regions
 */
public record Overrides(
        boolean scaleDown,
        @Nullable Double scaleFactor,
        @Nullable Double coldDataFactor,
        @Nullable Double hotDataFactor,
        @Nullable Double warmupSeconds,
        @Nullable Double durationSeconds,
        @Nullable Integer nodeCount,
        @Nullable Long seed,
        @Nullable Integer shardCount,
        boolean partialCheckpoints) {
    public static final Overrides NONE = new Overrides(false, null, null, null, null, null, null, null, null, false);

    public Overrides {
        checkMinimum("--scale", scaleFactor, 1e-6);
        checkMinimum("--cold-data", coldDataFactor, 0);
        checkMinimum("--hot-data", hotDataFactor, 1e-6);
        checkMinimum("--warmup", warmupSeconds, 0);
        checkMinimum("--duration", durationSeconds, 1);
        checkMinimum("--nodes", nodeCount, 1);
        if (shardCount != null && !ShardId.isValidCount(shardCount)) {
            throw new ServiceException(
                    BenchError.INVALID_BENCH_OPTIONS,
                    "--shards must be a power of two from 1 to %d, found %d.".formatted(ShardId.MAX_COUNT, shardCount));
        }
    }

    private static void checkMinimum(String option, @Nullable Number value, double minimum) {
        if (value != null && (!Double.isFinite(value.doubleValue()) || value.doubleValue() < minimum)) {
            throw new ServiceException(
                    BenchError.INVALID_BENCH_OPTIONS,
                    "%s must be at least %s, found %s.".formatted(option, minimum, value));
        }
    }

    /** Returns the command-line options that give these overrides. */
    public List<String> listOptions() {
        return Stream.of(
                        Optional.of("--scale-down").filter(option -> scaleDown),
                        formatOption("--scale", scaleFactor),
                        formatOption("--cold-data", coldDataFactor),
                        formatOption("--hot-data", hotDataFactor),
                        formatOption("--warmup", warmupSeconds),
                        formatOption("--duration", durationSeconds),
                        formatOption("--nodes", nodeCount),
                        formatOption("--seed", seed),
                        formatOption("--shards", shardCount),
                        Optional.of("--partial-checkpoints").filter(option -> partialCheckpoints))
                .flatMap(Optional::stream)
                .toList();
    }

    private static Optional<String> formatOption(String option, @Nullable Number value) {
        return Optional.ofNullable(value).map(number -> option + "=" + number);
    }

    Overrides withColdDataFactor(double factor) {
        return new Overrides(
                scaleDown,
                scaleFactor,
                factor,
                hotDataFactor,
                warmupSeconds,
                durationSeconds,
                nodeCount,
                seed,
                shardCount,
                partialCheckpoints);
    }
}
