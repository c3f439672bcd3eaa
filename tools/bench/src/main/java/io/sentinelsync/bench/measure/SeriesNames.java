package io.sentinelsync.bench.measure;

import io.sentinelsync.bench.workload.Metric;

/** The keys under which samples are recorded. */
public final class SeriesNames {
    public static final String SCHEDULING_DELAY_MS = "generator/scheduling_delay_ms";
    public static final String EVENT_LOOP_DELAY_MS = "generator/event_loop_delay_ms";
    public static final String EDIT_WRITE_MS = "generator/edit_write_ms";
    public static final String BACKEND_WRITE_MS = "generator/backend_write_ms";
    public static final String GENERATOR_CORES = "generator/cores";
    public static final String SOURCE_CORES = "source/cores";
    public static final String SOURCE_WRITES_PER_S = "source/writes_per_s";
    public static final String SOURCE_CPU_US_PER_WRITE = "source/cpu_us_per_write";
    public static final String TRACED_MS = "trace/total_ms";
    public static final String LIMIT_PREFIX = "limit/";

    private SeriesNames() {}

    public static String forCohort(Metric metric, String cohort) {
        return metric.getFormatName() + "/cohort/" + cohort;
    }

    public static String forNode(Metric metric, String nodeId) {
        return metric.getFormatName() + "/node/" + nodeId;
    }

    public static String forTraceStage(String stage) {
        return "trace/" + stage + "_ms";
    }

    /** Names the part of a confirmation that precedes and follows the service's trace. */
    public static String forClientShare(String cohort) {
        return "trace/client_ms/" + cohort;
    }

    /** Names a confirmation's latency without its waits for the source. */
    public static String forOwnShare(String cohort) {
        return "trace/own_share_ms/" + cohort;
    }

    /** Names the samples that pass a limit's filters; {@code cohort} is empty if the limit lists no cohorts. */
    public static String forLimit(int limitIndex, String cohort) {
        return LIMIT_PREFIX + limitIndex + "/" + cohort;
    }
}
