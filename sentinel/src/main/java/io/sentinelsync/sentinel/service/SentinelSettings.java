package io.sentinelsync.sentinel.service;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * Limits of the sentinel writer and of its failure detection.
 *
 * @param maxBumpsPerSecond the most writes that one writer sends to the source in any second
 * @param heartbeatInterval how long a stamp stays unacknowledged before heartbeats to the writer start, and their period
 * @param heartbeatTimeout how long a heartbeat stays unanswered before the next node becomes the writer
 */
public record SentinelSettings(
        int maxBumpsPerSecond, int maxStampsPerBump, Duration heartbeatInterval, Duration heartbeatTimeout) {
    /** Spaces bumps further apart than the limit requires, because network jitter shortens some intervals at the source. */
    private static final Duration PACING_WINDOW = Duration.ofMillis(1080);

    public SentinelSettings {
        checkArgument(maxBumpsPerSecond > 0, "maxBumpsPerSecond=%s is not positive", maxBumpsPerSecond);
        checkArgument(maxStampsPerBump > 0, "maxStampsPerBump=%s is not positive", maxStampsPerBump);
    }

    public static SentinelSettings createDefault() {
        return new SentinelSettings(300, 1024, Duration.ofMillis(50), Duration.ofMillis(300));
    }

    public Duration getMinBumpInterval() {
        return PACING_WINDOW.dividedBy(maxBumpsPerSecond);
    }
}
