package io.sentinelsync.sentinel.service;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.protocol.BumpScheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StandbyLimitTest {
    @Test
    void writerAndStandbyTogetherStartAtMost300BumpsInAnySecond() {
        SentinelSettings settings = SentinelSettings.createDefault();
        var writer = new BumpScheduler(settings.getMinBumpInterval(), settings.maxStampsPerBump());
        BumpScheduler standby = settings.createStandbyScheduler();
        var startsNanos = new ArrayList<Long>();
        int standbyCount = 0;
        for (long nowNanos = 0; nowNanos < SECONDS.toNanos(3); nowNanos += 20_000) {
            for (BumpScheduler scheduler : List.of(writer, standby)) {
                scheduler.addStamp(new Stamp.CheckpointRequest("default", 1, nowNanos));
                if (!scheduler.startBump(nowNanos).isEmpty()) {
                    scheduler.completeBump();
                    startsNanos.add(nowNanos);
                    standbyCount += scheduler.equals(standby) ? 1 : 0;
                }
            }
        }

        assertThat(standbyCount).isEqualTo(60);
        for (int index = 300; index < startsNanos.size(); index++) {
            assertThat(startsNanos.get(index) - startsNanos.get(index - 300)).isGreaterThan(SECONDS.toNanos(1));
        }
    }
}
