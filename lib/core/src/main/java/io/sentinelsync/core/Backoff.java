package io.sentinelsync.core;

import com.google.common.collect.Comparators;
import java.time.Duration;

/** A timeout or delay that each failure multiplies by {@code factor} and extends by {@code step}, up to {@code max}. */
public record Backoff(Duration initial, int factor, Duration step, Duration max) {
    public static Backoff createExponential(Duration initial, int factor, Duration max) {
        return new Backoff(initial, factor, Duration.ZERO, max);
    }

    public static Backoff createLinear(Duration initial, Duration step, Duration max) {
        return new Backoff(initial, 1, step, max);
    }

    /** Returns the duration that follows a failure with {@code current}. */
    public Duration computeNext(Duration current) {
        return Comparators.min(max, current.multipliedBy(factor).plus(step));
    }
}
