package io.sentinelsync.bench.workload;

import io.sentinelsync.bench.BenchError;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The text of a workload with its overrides: everything from which a process derives the same {@link Workload}. */
public record WorkloadFile(String fileName, String text, Overrides overrides) {
    private static final int DISK_BYTES_PER_SOURCE_BYTE = 6;

    public static WorkloadFile readFile(Path path, Overrides overrides) {
        try {
            return new WorkloadFile(path.toString(), Files.readString(path), overrides);
        } catch (IOException e) {
            throw new ServiceException(
                    BenchError.INVALID_WORKLOAD, "Cannot read workload %s: %s".formatted(path, e), e);
        }
    }

    /** Throws INVALID_WORKLOAD with the file, line, field and cause of the first error. */
    public Workload parseWorkload() {
        return new WorkloadParser(this).parseWorkload();
    }

    /** Describes how a run differs from the file at full scale. */
    public List<String> describeOverrides() {
        Scaling scaling = new WorkloadParser(this).getScaling();
        return Stream.of(
                        Optional.of(scaling.factor())
                                .filter(factor -> factor != 1)
                                .map(factor -> "scale " + factor),
                        Optional.of("reduced data")
                                .filter(label -> scaling.coldDataFactor() < 1 || scaling.hotDataFactor() < 1),
                        Optional.ofNullable(overrides.coldDataFactor()).map(factor -> "cold data " + factor),
                        Optional.ofNullable(overrides.hotDataFactor()).map(factor -> "hot data " + factor),
                        Optional.ofNullable(overrides.warmupSeconds()).map(seconds -> "warm-up " + seconds + " s"),
                        Optional.ofNullable(overrides.durationSeconds()).map(seconds -> "duration " + seconds + " s"),
                        Optional.ofNullable(overrides.nodeCount()).map(count -> count + " nodes"),
                        Optional.ofNullable(overrides.seed()).map(seed -> "seed " + seed))
                .flatMap(Optional::stream)
                .toList();
    }

    /** Applies {@code cold_data_fallback_factor} if the scaled source is too large for {@code freeDiskBytes}. */
    public WorkloadFile fitToDisk(long freeDiskBytes) {
        var parser = new WorkloadParser(this);
        Workload workload = parser.parseWorkload();
        double sourceBytes = DataParser.estimateSourceBytes(workload.population(), workload.collections());
        double fallbackFactor = parser.getScaling().coldDataFallbackFactor();
        boolean isTooLarge = sourceBytes * DISK_BYTES_PER_SOURCE_BYTE > freeDiskBytes;
        return isTooLarge && overrides.coldDataFactor() == null && fallbackFactor < 1
                ? new WorkloadFile(fileName, text, overrides.withColdDataFactor(fallbackFactor))
                : this;
    }
}
