package io.sentinelsync.sentinel.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.Stamp;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DeliveryTimerTest {
    private static final Stamp.CheckpointRequest REQUEST = new Stamp.CheckpointRequest("default", 1, 2);
    private static final SentinelDocument BUMP = new SentinelDocument(1, 1, 1, List.of(), List.of(REQUEST));

    private final Timer timer = new SimpleMeterRegistry().timer("delivery");
    private final DeliveryTimer deliveries = new DeliveryTimer(timer);
    private final CompletableFuture<Duration> writerTime = new CompletableFuture<>();

    @Test
    void recordsRoundTripLessWriterTimeForEachCursor() {
        deliveries.recordSubmission(REQUEST, MILLISECONDS.toNanos(100), writerTime);
        deliveries.recordDelivery(BUMP, MILLISECONDS.toNanos(104));
        writerTime.complete(Duration.ofMillis(5));
        deliveries.recordDelivery(BUMP, MILLISECONDS.toNanos(108));

        assertThat(timer.count()).isEqualTo(2);
        assertThat(timer.totalTime(MILLISECONDS)).isEqualTo(3);
    }

    @Test
    void ignoresStampsOfOtherNodes() {
        writerTime.complete(Duration.ZERO);
        deliveries.recordSubmission(new Stamp.CheckpointRequest("default", 1, 3), 0, writerTime);
        deliveries.recordDelivery(BUMP, 1);

        assertThat(timer.count()).isZero();
    }
}
