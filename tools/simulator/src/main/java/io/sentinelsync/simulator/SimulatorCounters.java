package io.sentinelsync.simulator;

import java.util.Map;

/**
 * Cluster-wide totals, which survive failovers.
 *
 * @param commitIndex the index of the last change
 * @param truncatedIndex the index of the last change that retention removed
 * @param serviceWriteCount write commands of the service, all of which concern the sentinel
 * @param scannedBytesByStream bytes that the service's scans examined, by their {@code comment}
 * @param tokenErrorCountsByStream how often a change stream failed because its position was expired or invalidated
 */
public record SimulatorCounters(
        long commitIndex,
        long truncatedIndex,
        long retainedBytes,
        long serviceWriteCount,
        Map<String, Long> scannedBytesByStream,
        Map<String, Long> tokenErrorCountsByStream) {}
