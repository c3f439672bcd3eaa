package io.sentinelsync.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.Stamp;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SourceLatencyProbeTest {
    private final SourceLatencyProbe probe = new SourceLatencyProbe(7);

    @Test
    void probesOnlyWhileClientsRequestCheckpointsAndOncePerInterval() {
        assertThat(observeBarrier(new Stamp.Barrier(Stamp.READER_ID, 0), 0)).isEmpty();
        Stamp.Barrier barrier = observeRequest(0).orElseThrow();
        observeBarrier(barrier, 100);

        assertThat(observeRequest(1900)).isEmpty();
        assertThat(observeRequest(2000)).isPresent().get().isNotEqualTo(barrier);
    }

    @Test
    void ignoresOneOutlierAndRepeatedBarrierAndReportsNothingOnceProbesStop() {
        Stamp.Barrier first = observeRequest(0).orElseThrow();
        observeBarrier(first, 100);
        observeBarrier(first, 900);
        assertThat(probe.computeLatencyNanos(toNanos(900))).isEqualTo(toNanos(100));

        observeBarrier(observeRequest(2000).orElseThrow(), 7000);
        observeBarrier(observeRequest(8000).orElseThrow(), 8120);

        assertThat(probe.computeLatencyNanos(toNanos(9000))).isEqualTo(toNanos(120));
        assertThat(probe.computeLatencyNanos(toNanos(12_200))).isZero();
    }

    @Test
    void replacesLostBarrier() {
        observeRequest(0);

        assertThat(observeRequest(10_000)).isEmpty();
        assertThat(observeRequest(40_000)).isPresent();
    }

    private Optional<Stamp.Barrier> observeRequest(long nowMillis) {
        var request = new Stamp.CheckpointRequest("default", 1, 2);
        return probe.observeBump(new SentinelDocument(1, 1, 1, List.of(), List.of(request)), toNanos(nowMillis));
    }

    private Optional<Stamp.Barrier> observeBarrier(Stamp.Barrier barrier, long nowMillis) {
        return probe.observeBump(new SentinelDocument(1, 1, 1, List.of(barrier), List.of()), toNanos(nowMillis));
    }

    private static long toNanos(long millis) {
        return MILLISECONDS.toNanos(millis);
    }
}
