package io.sentinelsync.bench.report;

import io.sentinelsync.bench.fault.ActionOutcome;
import io.sentinelsync.bench.measure.Distribution;
import io.sentinelsync.bench.measure.Series;
import io.sentinelsync.bench.measure.SeriesNames;
import io.sentinelsync.bench.workload.ActionKind;
import io.sentinelsync.bench.workload.Interval;
import io.sentinelsync.bench.workload.Workload;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decides whether the simulator acknowledged writes as fast as the workload specifies. */
final class SourceLatencyCheck {
    /** The p99 limit of a source whose mean write latency is {@link #REFERENCE_MEAN_MILLIS} or less. */
    private static final double REFERENCE_LIMIT_MILLIS = 20;

    private static final double REFERENCE_MEAN_MILLIS = 3;

    /** The time after a source fault in which the source elects a primary and drains the writers' backlog. */
    private static final double RECOVERY_SECONDS = 10;

    private SourceLatencyCheck() {}

    /** Describes the miss, if any. A workload specifies no latency for MongoDB, so such a run has none. */
    static Optional<String> findProblem(Workload workload, RunResult result) {
        if (result.labels().contains(RunResult.MONGODB_LABEL)) {
            return Optional.empty();
        }
        List<ActionOutcome> faults = result.actions().stream()
                .filter(SourceLatencyCheck::isSourceFault)
                .toList();
        var writes = new Series();
        for (String name : List.of(SeriesNames.BACKEND_WRITE_MS, SeriesNames.EDIT_WRITE_MS)) {
            writes.addAll(result.measurements().series().getOrDefault(name, new Series()));
        }
        var samples = new Distribution();
        IntStream.range(0, (int) Math.ceil(workload.durationSeconds()))
                .filter(second -> faults.stream().noneMatch(fault -> affectsSecond(fault, second)))
                .forEach(second -> samples.addAll(writes.mergeWindow(new Interval(second, second + 1))));
        double meanMillis = workload.source().behavior().writeLatencyMillis().computeMean();
        double limitMillis = REFERENCE_LIMIT_MILLIS * Math.max(1, meanMillis / REFERENCE_MEAN_MILLIS);
        return Optional.of(samples.getPercentile(99))
                .filter(p99Millis -> p99Millis > limitMillis)
                .map(p99Millis -> "The source's write p99 is %.1f ms outside source faults, above %.0f"
                        .formatted(p99Millis, limitMillis));
    }

    private static boolean isSourceFault(ActionOutcome action) {
        boolean hasSourceKind = Stream.of(ActionKind.values())
                .anyMatch(kind -> kind.getSubject() == ActionKind.Subject.SOURCE
                        && kind.getFormatName().equals(action.action()));
        return action.status() == ActionOutcome.Status.RUN
                && (hasSourceKind || action.targets().stream().anyMatch(target -> target.matches("source-\\d+")));
    }

    /** A write that is due in the second before a fault can still be in flight when the fault starts. */
    private static boolean affectsSecond(ActionOutcome fault, int second) {
        return second >= Math.floor(fault.second()) - 1
                && second < fault.second() + fault.durationSeconds() + RECOVERY_SECONDS;
    }
}
