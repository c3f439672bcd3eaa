package io.sentinelsync.sentinel.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.micrometer.core.instrument.Timer;
import io.sentinelsync.core.Futures;
import io.sentinelsync.sentinel.Stamp;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Times the delivery stage with this node's clock: from sending a stamp until a cursor of this node fetches it, less the
 * time that the writer reports for its own stages. Thread-safe.
 */
final class DeliveryTimer {
    private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
    private static final int MAX_SAMPLES = 1024;

    private record Sample(long sentAtNanos, CompletableFuture<Duration> writerTime) {}

    private final Timer timer;

    @GuardedBy("this")
    private final Map<Stamp, Sample> samples = new LinkedHashMap<>();

    @GuardedBy("this")
    private long lastSampleNanos;

    DeliveryTimer(Timer timer) {
        this.timer = timer;
    }

    synchronized void recordSubmission(Stamp stamp, long sentAtNanos, CompletableFuture<Duration> writerTime) {
        if (samples.isEmpty() || sentAtNanos - lastSampleNanos >= SAMPLE_INTERVAL_NANOS) {
            lastSampleNanos = sentAtNanos;
            samples.putIfAbsent(stamp, new Sample(sentAtNanos, writerTime));
            if (samples.size() > MAX_SAMPLES) {
                samples.remove(samples.keySet().iterator().next());
            }
        }
    }

    /** Keeps the samples, because several streams of this node can await {@code stamp}. */
    synchronized void recordDelivery(Stamp stamp, long fetchedAtNanos) {
        Sample sample = samples.get(stamp);
        if (sample != null) {
            long roundTripNanos = fetchedAtNanos - sample.sentAtNanos();
            // The event can precede the write's acknowledgement.
            Futures.onSuccess(
                    sample.writerTime(),
                    time -> timer.record(Math.max(0, roundTripNanos - time.toNanos()), NANOSECONDS));
        }
    }
}
