package io.sentinelsync.replicator.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.replicator.protocol.StreamHealth;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Samples of the sentinel's counter in the source, oldest first. They convert the number of bumps by which a stream is
 * behind into a lag in time. They are stored in the metadata, so the lag survives pauses, restarts and changes of
 * leader. No safety decision depends on them (I2).
 */
public record HeadTimeline(List<Sample> samples) {
    static final MetadataKey<HeadTimeline> KEY = new MetadataKey<>("head-timeline", HeadTimeline.class);

    private static final int MAX_SAMPLE_COUNT = 160;

    /** The source had {@code counter} at the wall-clock time {@code millis}. */
    public record Sample(long counter, long millis) {}

    public HeadTimeline {
        samples = List.copyOf(samples);
    }

    public static HeadTimeline readFrom(MetadataView metadata) {
        return metadata.get(KEY).orElseGet(() -> new HeadTimeline(List.of()));
    }

    /** Returns a time before which the source did not have {@code counter}: that of the last sample below it. */
    public OptionalLong findTimeBefore(long counter) {
        return samples.stream()
                .filter(sample -> sample.counter() < counter)
                .mapToLong(Sample::millis)
                .max();
    }

    /** Keeps the gaps between samples proportional to their age. A restored source or a clock that goes back drops later samples. */
    HeadTimeline addSample(Sample added) {
        List<Sample> kept = new ArrayList<>(samples);
        kept.removeIf(sample -> sample.counter() > added.counter() || sample.millis() >= added.millis());
        kept.add(added);
        if (kept.size() > MAX_SAMPLE_COUNT) {
            int densestIndex = IntStream.range(1, kept.size() - 2)
                    .boxed()
                    .min(Comparator.comparingDouble(
                            index -> (double) (kept.get(index + 1).millis()
                                            - kept.get(index - 1).millis())
                                    / (added.millis() - kept.get(index + 1).millis())))
                    .orElseThrow();
            kept.remove(densestIndex);
        }
        return new HeadTimeline(kept);
    }

    /**
     * Returns {@code measured}, which knows only the present term, with the times that the counters show. A barrier times a
     * short lag more exactly than the samples, so its time stands if it is within their bounds.
     *
     * @param loggedCounter the highest counter in the stream's log
     */
    StreamHealth correctHealth(StreamHealth measured, long loggedCounter, long nowMillis) {
        if (loggedCounter == 0) {
            return measured;
        }
        boolean isStalled = measured.stall() != null;
        long counter = isStalled ? loggedCounter : Math.max(measured.receivedCounter(), loggedCounter);
        long minLagNanos = computeMinLagNanos(counter, nowMillis);
        // The counter was written after the last sample that is below it.
        long maxLagNanos = samples.stream()
                .filter(sample -> sample.counter() < counter)
                .mapToLong(sample -> computeAgeNanos(sample, nowMillis))
                .min()
                .orElse(Math.max(minLagNanos, measured.lagNanos()));
        // Nothing may bump the counter while streams are stalled, although the source accepts other writes.
        long lagNanos = isStalled ? maxLagNanos : Math.max(minLagNanos, Math.min(maxLagNanos, measured.lagNanos()));
        return new StreamHealth(
                measured.stall(),
                lagNanos,
                Math.max(measured.tokenAgeNanos(), isStalled ? lagNanos : computeMinLagNanos(loggedCounter, nowMillis)),
                measured.sourceSilenceNanos(),
                measured.receivedCounter());
    }

    /** Returns for how long the source is known to have been beyond {@code counter}. */
    private long computeMinLagNanos(long counter, long nowMillis) {
        return samples.stream()
                .filter(sample -> sample.counter() > counter)
                .mapToLong(sample -> computeAgeNanos(sample, nowMillis))
                .max()
                .orElse(0);
    }

    private static long computeAgeNanos(Sample sample, long nowMillis) {
        return MILLISECONDS.toNanos(Math.max(0, nowMillis - sample.millis()));
    }
}
