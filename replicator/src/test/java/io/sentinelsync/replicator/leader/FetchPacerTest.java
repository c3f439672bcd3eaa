package io.sentinelsync.replicator.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.StreamId;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.Stamp;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FetchPacerTest {
    private static final Duration INTERVAL = Duration.ofHours(1);

    private final FetchPacer pacer = new FetchPacer(INTERVAL);

    @Test
    void shortensIntervalUntilEveryAnnouncedStampHasArrived() {
        pacer.expectStamp(1, 0);
        pacer.expectStamp(2, 0);

        pacer.observeBump(
                new SentinelDocument(1, 1, 9, List.of(), List.of(new Stamp.CheckpointRequest("default", 7, 2))));
        assertThat(pacer.computeDelayNanos(0, 0)).isEqualTo(MILLISECONDS.toNanos(2));

        pacer.observeBump(new SentinelDocument(1, 2, 9, List.of(new Stamp.Barrier(new StreamId(1), 1)), List.of()));
        assertThat(pacer.computeDelayNanos(0, 0)).isEqualTo(INTERVAL.toNanos());
    }

    @Test
    void restoresIntervalWhenAnnouncedStampNeverArrives() {
        pacer.expectStamp(1, 0);
        long nowNanos = SECONDS.toNanos(1);

        assertThat(pacer.computeDelayNanos(nowNanos, nowNanos)).isEqualTo(INTERVAL.toNanos());
    }

    @Test
    @Timeout(60)
    void wakesWaitingFetcherOnAnnouncement() throws Exception {
        var fetch = new FutureTask<>(() -> {
            pacer.awaitNextFetch(System.nanoTime());
            return true;
        });
        var thread = new Thread(fetch);
        thread.start();
        await().forever().until(() -> thread.getState() == Thread.State.TIMED_WAITING);

        pacer.expectStamp(1, System.nanoTime() + INTERVAL.toNanos());

        assertThat(fetch.get()).isTrue();
    }
}
