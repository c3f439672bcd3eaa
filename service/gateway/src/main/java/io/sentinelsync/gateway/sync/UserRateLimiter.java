package io.sentinelsync.gateway.sync;

import io.sentinelsync.gateway.GatewayError;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Limits each user's requests in fixed windows. Its memory is proportional to the users active in one window. */
final class UserRateLimiter {
    private static final Duration WINDOW = Duration.ofSeconds(10);

    private final int maxRequestsPerSecond;
    private Map<Long, Integer> requestCounts = new HashMap<>();
    private long windowStartNanos;

    UserRateLimiter(int maxRequestsPerSecond, long nowNanos) {
        this.maxRequestsPerSecond = maxRequestsPerSecond;
        this.windowStartNanos = nowNanos;
    }

    /** Counts requests, and throws LIMIT_EXCEEDED if the user has made too many. */
    void countRequests(long userKey, int requestCount, long nowNanos) {
        if (nowNanos - windowStartNanos >= WINDOW.toNanos()) {
            windowStartNanos = nowNanos;
            requestCounts = new HashMap<>();
        }
        if (requestCounts.merge(userKey, requestCount, Integer::sum) > maxRequestsPerSecond * WINDOW.toSeconds()) {
            throw GatewayError.LIMIT_EXCEEDED.createException(
                    "The user exceeds maxRequestsPerUserPerSecond=%d.".formatted(maxRequestsPerSecond));
        }
    }
}
