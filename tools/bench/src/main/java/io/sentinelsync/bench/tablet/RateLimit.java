package io.sentinelsync.bench.tablet;

import io.sentinelsync.bench.EpochClock;
import java.util.concurrent.atomic.AtomicLong;

/** A rate that one or more {@link ReadGate}s share. Thread-safe. */
public final class RateLimit {
    /** A timer that is up to this late does not lower the rate. */
    private static final long TIMER_SLACK_MICROS = 20_000;

    /** A smaller buffer is charged but pauses no gate, so that short replies do not queue behind other connections' transfers. */
    private static final int MIN_PAUSING_BYTES = 1024;

    private final double mbPerSecond;
    private final AtomicLong busyUntilMicros = new AtomicLong();

    public RateLimit(double mbPerSecond) {
        this.mbPerSecond = mbPerSecond;
    }

    /** Returns until when the gate that has passed {@code byteCount} must pause, or 0. */
    long chargeBytes(int byteCount) {
        long minStartMicros = EpochClock.getMicros() - TIMER_SLACK_MICROS;
        long endMicros = busyUntilMicros.updateAndGet(
                startMicros -> Math.max(startMicros, minStartMicros) + Math.round(byteCount / mbPerSecond));
        return byteCount < MIN_PAUSING_BYTES ? 0 : endMicros;
    }
}
