package io.sentinelsync.core;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.math.LongMath;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.math.RoundingMode;
import java.time.Duration;

/**
 * Derives every timeout that detects the failure of another node from the setting {@code cluster.failure_timeout}. The
 * timeouts depend on each other's order, so all are multiplied by the same factor. Heartbeat intervals and long polls
 * are not, so that nodes with different values can run together. The setting applies to the whole process.
 */
public final class FailureTimeouts {
    public static final Duration DEFAULT_SETTING = Duration.ofMillis(450);
    public static final Duration MAX_SETTING = Duration.ofSeconds(5);

    @GuardedBy("FailureTimeouts.class")
    private static Duration setting = DEFAULT_SETTING;

    @GuardedBy("FailureTimeouts.class")
    private static boolean isInUse;

    private FailureTimeouts() {}

    /** Must precede the first use of a timeout, because classes keep their timeouts in constants. */
    public static synchronized void applySetting(Duration newSetting) {
        checkState(!isInUse || newSetting.equals(setting), "A timeout was already derived from setting=%s.", setting);
        setting = newSetting;
    }

    /** Returns the timeout that is {@code defaultMillis} with the default setting. */
    public static Duration scaleMillis(int defaultMillis) {
        return Duration.ofMillis(scaleCount(defaultMillis));
    }

    /** Like {@link #scaleMillis}, for a timeout that is a count of ticks or of any other unit. */
    public static synchronized int scaleCount(int defaultCount) {
        isInUse = true;
        return Math.toIntExact(computeScaled(defaultCount, setting));
    }

    /** Returns what {@code defaultValue} becomes with {@code failureTimeout} as the setting. */
    public static long computeScaled(long defaultValue, Duration failureTimeout) {
        return LongMath.divide(
                defaultValue * failureTimeout.toMillis(), DEFAULT_SETTING.toMillis(), RoundingMode.HALF_UP);
    }
}
