package io.sentinelsync.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.bench.BenchError;
import io.sentinelsync.bench.fault.ActionOutcome;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.monitor.Resnapshot;
import io.sentinelsync.bench.monitor.StageHistograms;
import io.sentinelsync.bench.trace.TailAttribution;
import io.sentinelsync.bench.workload.Invariant;
import io.sentinelsync.bench.workload.WorkloadFile;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The raw, mergeable outcome of a run on one generator machine.
 *
 * @param originMicros the epoch time of second 0
 * @param setupSeconds the duration of each setup step
 * @param tail null in a result of a release without traces
 * @param serviceStatus the last operator status
 */
public record RunResult(
        int formatVersion,
        WorkloadFile workloadFile,
        int machineIndex,
        int machineCount,
        long originMicros,
        List<String> labels,
        Map<String, Double> setupSeconds,
        Measurements.Totals measurements,
        List<ActionOutcome> actions,
        List<Resnapshot> resnapshots,
        Map<String, StageHistograms.Stage> stages,
        @Nullable TailAttribution tail,
        List<Invariant> uncheckedInvariants,
        JsonNode serviceStatus) {
    public static final int FORMAT_VERSION = 1;

    /** The label of a run whose source is not the simulator. */
    public static final String MONGODB_LABEL = "MongoDB source";

    public static RunResult readFile(Path file) {
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
            RunResult result = Json.MAPPER.readValue(input, RunResult.class);
            if (result.formatVersion != FORMAT_VERSION) {
                throw new IOException(
                        "formatVersion=%d is unknown; expected %d".formatted(result.formatVersion, FORMAT_VERSION));
            }
            return result;
        } catch (IOException e) {
            throw new ServiceException(
                    BenchError.INVALID_BENCH_OPTIONS, "%s is not a file written by --result: %s".formatted(file, e), e);
        }
    }

    /** Writes gzip-compressed JSON. */
    public void writeFile(Path file) throws IOException {
        try (var output = new GZIPOutputStream(Files.newOutputStream(file))) {
            Json.MAPPER.writeValue(output, this);
        }
    }

    /** Merges the results of all machines of one run. Machine 0 has everything that concerns the service as a whole. */
    public static RunResult mergeResults(List<RunResult> results) {
        RunResult first = Collections.min(results, Comparator.comparingInt(RunResult::machineIndex));
        List<Integer> indexes =
                results.stream().map(RunResult::machineIndex).sorted().toList();
        if (!indexes.equals(IntStream.range(0, first.machineCount).boxed().toList())) {
            throw new ServiceException(
                    BenchError.INVALID_BENCH_OPTIONS,
                    "Expected one result for each of %d machines, found machine indexes %s."
                            .formatted(first.machineCount, indexes));
        }
        var merged = new Measurements();
        for (RunResult result : results) {
            boolean isSameWorkload = result.workloadFile.text().equals(first.workloadFile.text())
                    && result.workloadFile.overrides().equals(first.workloadFile.overrides());
            if (!isSameWorkload || result.originMicros != first.originMicros) {
                throw new ServiceException(
                        BenchError.INVALID_BENCH_OPTIONS,
                        "Machine %d ran another workload or start time than machine 0.".formatted(result.machineIndex));
            }
            merged.addAll(result.measurements);
        }
        return new RunResult(
                FORMAT_VERSION,
                first.workloadFile,
                0,
                1,
                first.originMicros,
                first.labels,
                first.setupSeconds,
                merged.createTotals(),
                first.actions,
                first.resnapshots,
                first.stages,
                first.tail,
                first.uncheckedInvariants,
                first.serviceStatus);
    }
}
