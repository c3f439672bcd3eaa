package io.sentinelsync.bench.command;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Doubles;
import io.sentinelsync.bench.BenchError;
import io.sentinelsync.bench.report.Report;
import io.sentinelsync.bench.report.ReportBuilder;
import io.sentinelsync.bench.report.RunResult;
import io.sentinelsync.bench.workload.Interval;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that shape and store a report. */
final class ReportOptions {
    private static final int EXIT_FAILED = 1;
    private static final int EXIT_INCONCLUSIVE = 3;

    @Option(names = "--report", paramLabel = "FILE", description = "Write the JSON report here.")
    private @Nullable Path reportFile;

    @Option(names = "--window", paramLabel = "START:END", description = "Also report these seconds. Repeatable.")
    private List<String> windows = new ArrayList<>();

    @Option(
            names = "--failed-node",
            paramLabel = "ID",
            split = ",",
            description = "A node that is failed from outside. Windows report its tablets separately.")
    private List<String> failedNodes = new ArrayList<>();

    /** Fails before a run for anything that would lose its report afterwards. */
    void validateOptions() {
        windows.forEach(ReportOptions::parseWindow);
        checkWritable(reportFile);
    }

    static void checkWritable(@Nullable Path file) {
        if (file == null) {
            return;
        }
        try {
            MoreFiles.createParentDirectories(file);
            boolean existed = Files.exists(file);
            Files.write(file, new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            if (!existed) {
                Files.delete(file);
            }
        } catch (IOException e) {
            throw new ServiceException(BenchError.INVALID_BENCH_OPTIONS, "Cannot write %s: %s".formatted(file, e), e);
        }
    }

    private static Interval parseWindow(String text) {
        List<String> bounds = Splitter.on(':').splitToList(text);
        Double start = Doubles.tryParse(bounds.get(0));
        Double end = bounds.size() == 2 ? Doubles.tryParse(bounds.get(1)) : null;
        if (start == null || end == null || start >= end) {
            throw new ServiceException(
                    BenchError.INVALID_BENCH_OPTIONS,
                    "--window must be START:END in seconds with START below END, found " + text + ".");
        }
        return new Interval(start, end);
    }

    /** Writes and prints the report, and returns the exit code. */
    int publishReport(RunResult result, PrintWriter output) throws IOException {
        Report report =
                ReportBuilder.createReport(result, Lists.transform(windows, ReportOptions::parseWindow), failedNodes);
        if (reportFile != null) {
            report.writeFile(reportFile);
        }
        output.println(report.formatSummary());
        return switch (report.verdict()) {
            case PASSED -> 0;
            case FAILED -> EXIT_FAILED;
            case INVALID, INCOMPLETE -> EXIT_INCONCLUSIVE;
        };
    }
}
