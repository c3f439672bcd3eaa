package io.sentinelsync.sentinel.protocol;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.service.SentinelSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BumpSchedulerTest {
    private static final long INTERVAL_NANOS = 10;
    private final BumpScheduler scheduler = new BumpScheduler(Duration.ofNanos(INTERVAL_NANOS), 2);

    @Test
    void defersStampToNextBumpEvenIfEqualStampIsInFlight() {
        scheduler.addStamp(createStamp(1));
        assertThat(scheduler.startBump(0)).containsExactly(createStamp(1));

        long sequence = scheduler.addStamp(createStamp(1));

        assertThat(scheduler.startBump(INTERVAL_NANOS)).isEmpty();
        assertThat(scheduler.completeBump()).isLessThan(sequence);
        assertThat(scheduler.startBump(INTERVAL_NANOS)).containsExactly(createStamp(1));
        assertThat(scheduler.completeBump()).isEqualTo(sequence);
    }

    @Test
    void retriesFailedStampsFirstAndAcknowledgesOnlyWrittenOnes() {
        scheduler.addStamp(createStamp(1));
        scheduler.startBump(0);
        long secondSequence = scheduler.addStamp(createStamp(2));
        scheduler.addStamp(createStamp(3));
        long lastSequence = scheduler.addStamp(createStamp(1));

        scheduler.failBump();

        assertThat(scheduler.getDelayNanos(4)).hasValue(INTERVAL_NANOS - 4);
        assertThat(scheduler.startBump(INTERVAL_NANOS)).containsExactly(createStamp(1), createStamp(2));
        assertThat(scheduler.completeBump()).isEqualTo(secondSequence);
        assertThat(scheduler.startBump(2 * INTERVAL_NANOS)).containsExactly(createStamp(3));
        assertThat(scheduler.completeBump()).isEqualTo(lastSequence);
    }

    @Test
    void writesLaterStampsWhileNoBumpIsAcknowledged() {
        for (int index = 0; index < 100; index++) {
            scheduler.addStamp(createStamp(index));
            assertThat(scheduler.getPendingCount()).isLessThanOrEqualTo(4);
            scheduler.startBump(index * INTERVAL_NANOS);
            scheduler.failBump();
        }

        assertThat(scheduler.startBump(100 * INTERVAL_NANOS)).contains(createStamp(99));
    }

    @Test
    void mergesFiftyThousandRequestsPerSecondIntoAtMost300Bumps() {
        SentinelSettings settings = SentinelSettings.createDefault();
        var defaultScheduler = new BumpScheduler(settings.getMinBumpInterval(), settings.maxStampsPerBump());
        int bumpCount = 0;
        for (long nowNanos = 0; nowNanos < SECONDS.toNanos(1); nowNanos += 20_000) {
            defaultScheduler.addStamp(createStamp(nowNanos));
            if (!defaultScheduler.startBump(nowNanos).isEmpty()) {
                defaultScheduler.completeBump();
                bumpCount++;
            }
        }

        assertThat(bumpCount).isBetween(250, 300);
        assertThat(defaultScheduler.getPendingCount()).isLessThan(200);
    }

    private static Stamp createStamp(long nonce) {
        return new Stamp.CheckpointRequest("default", 1, nonce);
    }
}
