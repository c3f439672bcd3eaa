package io.sentinelsync.bench;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Epoch time that advances monotonically within one process. */
public final class EpochClock {
    public static final long MICROS_PER_SECOND = 1_000_000;

    @SuppressWarnings("TimeInStaticInitializer") // The offset must stay the same for the life of the process.
    private static final long OFFSET_MICROS =
            ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - System.nanoTime() / 1000;

    private EpochClock() {}

    public static long getMicros() {
        return OFFSET_MICROS + System.nanoTime() / 1000;
    }

    public static long toMicros(double seconds) {
        return Math.round(seconds * MICROS_PER_SECOND);
    }

    public static double toSeconds(long micros) {
        return (double) micros / MICROS_PER_SECOND;
    }

    public static void sleepUntil(long timeMicros) throws InterruptedException {
        TimeUnit.MICROSECONDS.sleep(timeMicros - getMicros());
    }

    public static void sleepSeconds(double seconds) throws InterruptedException {
        TimeUnit.MICROSECONDS.sleep(toMicros(seconds));
    }

    /** Polls {@code condition}, and returns whether it held before {@code deadlineMicros}. */
    public static boolean waitUntil(BooleanSupplier condition, long deadlineMicros) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            if (getMicros() > deadlineMicros) {
                return false;
            }
            Thread.sleep(100);
        }
        return true;
    }
}
