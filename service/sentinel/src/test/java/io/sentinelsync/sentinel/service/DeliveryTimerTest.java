package io.sentinelsync.sentinel.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.sentinel.Stamp;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DeliveryTimerTest {
    private static final Stamp.CheckpointRequest REQUEST = new Stamp.CheckpointRequest("default", 1, 2);

    private final Timer timer = new SimpleMeterRegistry().timer("delivery");
    private final DeliveryTimer deliveries = new DeliveryTimer(timer);
    private final CompletableFuture<Duration> writerTime = new CompletableFuture<>();

    @Test
    void recordsRoundTripLessWriterTimeForEachStream() {
        deliveries.recordSubmission(REQUEST, MILLISECONDS.toNanos(100), writerTime);
        deliveries.recordDelivery(REQUEST, MILLISECONDS.toNanos(104));
        writerTime.complete(Duration.ofMillis(5));
        deliveries.recordDelivery(REQUEST, MILLISECONDS.toNanos(108));

        assertThat(timer.count()).isEqualTo(2);
        assertThat(timer.totalTime(MILLISECONDS)).isEqualTo(3);
    }

    @Test
    void ignoresStampsOfOtherNodes() {
        writerTime.complete(Duration.ZERO);
        deliveries.recordSubmission(new Stamp.CheckpointRequest("default", 1, 3), 0, writerTime);
        deliveries.recordDelivery(REQUEST, 1);

        assertThat(timer.count()).isZero();
    }
}
