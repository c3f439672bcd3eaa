package io.sentinelsync.bench.fault;

import io.sentinelsync.bench.workload.FormatName;
import java.util.List;

/**
 * What became of an event or fault.
 *
 * @param second when it really started
 * @param targets the nodes or streams concerned
 */
public record ActionOutcome(
        String action, double second, double durationSeconds, Status status, List<String> targets, String details) {
    /** NOT_RUN means unsupported, which makes a run incomplete; FAILED fails it. SKIPPED means that the run ended first. */
    public enum Status implements FormatName {
        RUN,
        NOT_RUN,
        FAILED,
        SKIPPED
    }
}
