package io.sentinelsync.bench.workload;

/** A quantity on which a workload can set a limit. */
public enum Metric implements FormatName {
    CONFIRMATION_MS,
    PROPAGATION_MS,
    REMOVAL_MS,
    CATCH_UP_S,
    DOWNLOAD_AMPLIFICATION,
    FULL_DOWNLOADS,
    IDLE_BYTES_PER_TABLET_HOUR,
    SNAPSHOT_S,
    SNAPSHOT_READ_AMPLIFICATION,
    STATUS_DELAY_S,
    SENTINEL_WRITES_PER_S,
    SERVICE_CORES,
    SERVICE_MEMORY_MB,
    UNPLANNED_RESTARTS;

    public boolean isPerTablet() {
        return compareTo(SNAPSHOT_S) < 0;
    }

    /** Returns whether a sample includes a write to the source or the source's delivery of one. */
    public boolean includesSourceLatency() {
        return this == CONFIRMATION_MS || this == PROPAGATION_MS || this == REMOVAL_MS || this == CATCH_UP_S;
    }

    /** Returns whether the mean and the total are the sum of numerators divided by the sum of denominators. */
    public boolean isRatio() {
        return this == DOWNLOAD_AMPLIFICATION
                || this == SNAPSHOT_READ_AMPLIFICATION
                || this == IDLE_BYTES_PER_TABLET_HOUR;
    }

    /** Returns whether samples arise only from incidents, so that a window without samples meets every limit. */
    public boolean isIncidental() {
        return this == FULL_DOWNLOADS
                || this == UNPLANNED_RESTARTS
                || this == SNAPSHOT_S
                || this == SNAPSHOT_READ_AMPLIFICATION;
    }
}
