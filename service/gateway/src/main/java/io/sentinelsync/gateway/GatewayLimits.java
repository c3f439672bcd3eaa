package io.sentinelsync.gateway;

import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.MemoryBudget;
import io.sentinelsync.core.ServiceException;
import java.time.Duration;

/**
 * The limits of one gateway process.
 *
 * @param maxConnections sync streams, further limited by the process's file descriptors
 * @param maxConnectionsPerUser sync streams of one user in one rule set
 * @param maxBuckets the bucket subscriptions of all sync streams, each counted by its memory in KiB
 * @param maxBucketsPerUser the same for one user in one rule set
 * @param maxWorkPerSecond work units that the node spends on large bucket resolutions
 * @param maxWorkPerUserPerSecond work units that one user in one rule set causes, averaged over 5 s
 * @param maxRequestsPerUserPerSecond stream and checkpoint requests of one user in one rule set, averaged over 10 s
 * @param maxPendingRequests unanswered checkpoint requests of one rule set
 * @param maxRequestBytes the size of a request body or WebSocket message
 * @param maxBufferedBytes response bytes that sockets have not accepted yet, over all connections
 * @param maxTokenLifetime the largest accepted {@code exp - iat}
 * @param checkpointRequestTimeout the time after which an unanswered checkpoint request gets status 503
 */
public record GatewayLimits(
        int maxConnections,
        int maxConnectionsPerUser,
        long maxBuckets,
        int maxBucketsPerUser,
        int maxWorkPerSecond,
        int maxWorkPerUserPerSecond,
        int maxRequestsPerUserPerSecond,
        int maxPendingRequests,
        int maxRequestBytes,
        long maxBufferedBytes,
        Duration maxTokenLifetime,
        Duration checkpointRequestTimeout) {
    public GatewayLimits {
        checkPositive("maxConnections", maxConnections);
        checkPositive("maxConnectionsPerUser", maxConnectionsPerUser);
        checkPositive("maxBuckets", maxBuckets);
        checkPositive("maxBucketsPerUser", maxBucketsPerUser);
        checkPositive("maxWorkPerSecond", maxWorkPerSecond);
        checkPositive("maxWorkPerUserPerSecond", maxWorkPerUserPerSecond);
        checkPositive("maxRequestsPerUserPerSecond", maxRequestsPerUserPerSecond);
        checkPositive("maxPendingRequests", maxPendingRequests);
        checkPositive("maxRequestBytes", maxRequestBytes);
        checkPositive("maxBufferedBytes", maxBufferedBytes);
        checkPositive("maxTokenLifetime", maxTokenLifetime.toSeconds());
        checkPositive("checkpointRequestTimeout", checkpointRequestTimeout.toMillis());
    }

    public static GatewayLimits createDefault() {
        return new GatewayLimits(
                100_000,
                1_000,
                MemoryBudget.computeSubscriptionBytes(MemoryBudget.getHeapBytes()) / 1024,
                50_000,
                1_000_000,
                100_000,
                1_000,
                50_000,
                4 << 20,
                MemoryBudget.SOCKETS.getBytes(),
                Duration.ofDays(1),
                Duration.ofSeconds(20));
    }

    static void checkPositive(String name, long value) {
        if (value <= 0) {
            throw new ServiceException(
                    CoreError.INVALID_ARGUMENT, "The gateway setting %s=%d must be positive.".formatted(name, value));
        }
    }
}
