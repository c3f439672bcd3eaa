package io.sentinelsync.sentinel.service;

import static com.google.common.base.Preconditions.checkArgument;

import io.sentinelsync.sentinel.protocol.BumpScheduler;
import java.time.Duration;

/**
 * Limits of the sentinel writer and of its failure detection.
 *
 * @param maxBumpsPerSecond the most writes that one writer and its standby together send to the source in any second
 * @param heartbeatInterval how long a stamp stays unacknowledged before heartbeats to the writer start, and their period
 * @param heartbeatTimeout how long a heartbeat stays unanswered before the next node becomes the writer
 */
public record SentinelSettings(
        int maxBumpsPerSecond, int maxStampsPerBump, Duration heartbeatInterval, Duration heartbeatTimeout) {
    /** Spaces bumps further apart than the limit requires, because network jitter shortens some intervals at the source. */
    private static final Duration PACING_WINDOW = Duration.ofMillis(1080);

    /** With 20 bumps in a window, a standby covers the default {@code heartbeatTimeout} of a writer that has died. */
    private static final Duration STANDBY_INTERVAL = Duration.ofMillis(15);

    public SentinelSettings {
        checkArgument(maxBumpsPerSecond > 0, "maxBumpsPerSecond=%s is not positive", maxBumpsPerSecond);
        checkArgument(maxStampsPerBump > 0, "maxStampsPerBump=%s is not positive", maxStampsPerBump);
    }

    public static SentinelSettings createDefault() {
        return new SentinelSettings(300, 1024, Duration.ofMillis(50), Duration.ofMillis(300));
    }

    public Duration getMinBumpInterval() {
        return PACING_WINDOW.dividedBy(maxBumpsPerSecond - getMaxStandbyBumps());
    }

    /** Returns the standby's part of {@code maxBumpsPerSecond}. With a very low limit it is 0, and there is no standby. */
    int getMaxStandbyBumps() {
        return maxBumpsPerSecond / 15;
    }

    BumpScheduler createStandbyScheduler() {
        return new BumpScheduler(STANDBY_INTERVAL, maxStampsPerBump, Math.max(1, getMaxStandbyBumps()), PACING_WINDOW);
    }
}
