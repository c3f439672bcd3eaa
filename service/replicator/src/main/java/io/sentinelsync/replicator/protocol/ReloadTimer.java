package io.sentinelsync.replicator.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import org.jspecify.annotations.Nullable;

/**
 * Measures a {@link ReloadWait}. No event tells a restore from an application, so it classifies nothing and has only bounds.
 *
 * <p>Time advances only with samples, each of which is the arrival of a barrier. A cursor that lags or has failed therefore does not look like the end of a load.
 */
final class ReloadTimer {
    static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    /** A longer time between two samples is an outage of the source or a pause of the stream. */
    private static final long MAX_SAMPLE_NANOS = 2 * SAMPLE_INTERVAL_NANOS;

    /** A load has ended after this time without a drop or an insert. */
    private static final long QUIET_NANOS = SECONDS.toNanos(3);

    /** The most that ordinary jobs can delay checkpoints. */
    private static final long MAX_SLOW_NANOS = SECONDS.toNanos(30);

    /** Time is not slow while one collection has an insert in each such interval, on average over {@link #QUIET_NANOS}. */
    private static final long FAST_INSERT_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

    private final Multiset<String> insertsSinceSample = HashMultiset.create();
    private long waitNanos;
    private long slowNanos;
    private long quietNanos;

    /** The time for which earlier inserts still keep the load fast. */
    private long fastNanos;

    private boolean hasActivity;
    private @Nullable Long lastSampleNanos;

    ReloadTimer(long waitNanos, long slowNanos) {
        this.waitNanos = waitNanos;
        this.slowNanos = slowNanos;
    }

    /** Reports a drop, or an insert that cannot extend the wait beyond {@link #MAX_SLOW_NANOS}. */
    void observeActivity() {
        hasActivity = true;
    }

    void observeInsert(String collection) {
        hasActivity = true;
        insertsSinceSample.add(collection);
    }

    boolean isSampleDue(long nowNanos) {
        return lastSampleNanos == null || nowNanos - lastSampleNanos >= SAMPLE_INTERVAL_NANOS;
    }

    void addSample(long nowNanos) {
        long elapsedNanos = lastSampleNanos == null ? 0 : Math.min(nowNanos - lastSampleNanos, MAX_SAMPLE_NANOS);
        lastSampleNanos = nowNanos;
        long insertCount = insertsSinceSample.entrySet().stream()
                .mapToInt(Multiset.Entry::getCount)
                .max()
                .orElse(0);
        fastNanos = Math.min(QUIET_NANOS, fastNanos + insertCount * FAST_INSERT_INTERVAL_NANOS);
        slowNanos += fastNanos < elapsedNanos ? elapsedNanos : 0;
        fastNanos = Math.max(0, fastNanos - elapsedNanos);
        waitNanos += elapsedNanos;
        quietNanos = hasActivity ? 0 : quietNanos + elapsedNanos;
        hasActivity = false;
        insertsSinceSample.clear();
    }

    /** Counts no time until the next sample. */
    void stopTimer() {
        lastSampleNanos = null;
        quietNanos = 0;
    }

    boolean isQuiet() {
        return quietNanos >= QUIET_NANOS;
    }

    /** Returns whether the wait has outlasted that for a drop which no load follows. */
    boolean hasSeenLoad() {
        return waitNanos - quietNanos >= QUIET_NANOS / 2;
    }

    boolean isTooSlow() {
        return slowNanos >= MAX_SLOW_NANOS;
    }

    long getWaitNanos() {
        return waitNanos;
    }

    long getSlowNanos() {
        return slowNanos;
    }
}
