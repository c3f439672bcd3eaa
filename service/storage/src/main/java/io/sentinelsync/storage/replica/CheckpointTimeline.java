package io.sentinelsync.storage.replica;

import com.google.common.collect.Iterables;
import io.sentinelsync.core.Codec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Records which checkpoint was current one {@code window} ago, with a precision of a 64th of the window. Within that
 * precision it returns the older checkpoint.
 */
final class CheckpointTimeline {
    record Sample(long timeMillis, long checkpointId) {}

    static final Codec<List<Sample>> SAMPLES_CODEC = new Codec<>(
            (samples, writer) -> writer.writeList(
                    samples,
                    (sample, output) -> output.writeLong(sample.timeMillis()).writeLong(sample.checkpointId())),
            reader -> reader.readList(input -> new Sample(input.readLong(), input.readLong())));
    private static final int SAMPLES_PER_WINDOW = 64;

    private final long windowMillis;
    private final List<Sample> samples;

    CheckpointTimeline(Duration window, List<Sample> samples) {
        windowMillis = window.toMillis();
        this.samples = new ArrayList<>(samples);
    }

    /** Notes that {@code checkpointId} was published by {@code nowMillis}, and returns whether that added a sample. */
    boolean recordCheckpoint(long nowMillis, long checkpointId) {
        while (samples.size() > 1 && isExpired(samples.get(1), nowMillis)) {
            samples.remove(0);
        }
        Sample last = samples.isEmpty() ? null : Iterables.getLast(samples);
        boolean isDue = last == null
                ? checkpointId > 0
                : checkpointId > last.checkpointId()
                        && nowMillis - last.timeMillis() >= windowMillis / SAMPLES_PER_WINDOW;
        return isDue && samples.add(new Sample(nowMillis, checkpointId));
    }

    /** Returns the highest checkpoint that was recorded at least one window before {@code nowMillis}, or 0. */
    long findTrailingCheckpoint(long nowMillis) {
        return samples.stream()
                .takeWhile(sample -> isExpired(sample, nowMillis))
                .mapToLong(Sample::checkpointId)
                .max()
                .orElse(0);
    }

    List<Sample> getSamples() {
        return List.copyOf(samples);
    }

    private boolean isExpired(Sample sample, long nowMillis) {
        return nowMillis - sample.timeMillis() >= windowMillis;
    }
}
