package io.sentinelsync.gateway;

import java.util.Map;

/**
 * A gateway's current load, and its totals since it started.
 *
 * @param connectionsByStream sync streams by the ID of the stream that sent their last checkpoint
 */
public record GatewayStatistics(
        boolean ready,
        int connectionCount,
        Map<String, Integer> connectionsByStream,
        int pendingRequestCount,
        int subscribedBucketCount,
        long bufferedBytes,
        long confirmationCount,
        long checkpointCount,
        long sentBytes) {}
