package io.sentinelsync.source;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Tells a bulk load from an application's own inserts, by the growth of a document count in the last {@link #WINDOW}. The caller
 * supplies the samples and their times. Not thread-safe.
 */
public final class GrowthMeter {
    /** A load that pauses for this long has ended. journal/replication/reload-wait.md has the pauses of real loads. */
    public static final Duration WINDOW = Duration.ofSeconds(3);

    /** Slow samples overstate a rate by up to a factor of 3, and an application's own rate varies too. */
    private static final int MIN_LOAD_FACTOR = 4;

    private record Sample(long count, long endNanos) {}

    /** Oldest first. Only the first sample can be older than the window. */
    private final Deque<Sample> samples = new ArrayDeque<>();

    private long gain;
    private long spanNanos;

    /** Adds a {@code count} that was valid at some time from {@code startNanos} to {@code endNanos}. */
    public void addSample(long count, long startNanos, long endNanos) {
        samples.add(new Sample(count, endNanos));
        Sample base = samples.remove();
        while (!samples.isEmpty() && startNanos - samples.element().endNanos() >= WINDOW.toNanos()) {
            base = samples.remove();
        }
        samples.addFirst(base);
        gain = count - base.count();
        spanNanos = Math.max(0, startNanos - base.endNanos());
    }

    /** Returns whether the samples cover {@link #WINDOW}. Until then, slow growth does not show that a load has ended. */
    public boolean hasFullWindow() {
        return spanNanos >= WINDOW.toNanos();
    }

    /** Returns whether the count has risen clearly faster than {@code usualPerSecond}, over at least a whole window. */
    public boolean showsLoad(double usualPerSecond) {
        return gain > MIN_LOAD_FACTOR * usualPerSecond * Math.max(spanNanos, WINDOW.toNanos()) / 1e9;
    }
}
