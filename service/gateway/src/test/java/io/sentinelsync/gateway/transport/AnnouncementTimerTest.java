package io.sentinelsync.gateway.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.gateway.protocol.CheckpointLine;
import io.sentinelsync.gateway.protocol.SyncLine;
import java.util.List;
import org.junit.jupiter.api.Test;

class AnnouncementTimerTest {
    private final AnnouncementTimer timer = new AnnouncementTimer();

    @Test
    void datesRepeatedCheckpointByItsFirstAnnouncement() {
        assertThat(trackLines(1000, createAnnouncement(7))).isZero();
        assertThat(trackLines(2000, createAnnouncement(7))).isZero();
        assertThat(trackLines(3000, createAnnouncement(7), new SyncLine.Complete(7), createAnnouncement(8)))
                .isEqualTo(1000);
        assertThat(trackLines(4000, new SyncLine.Complete(8))).isEqualTo(3000);
    }

    private long trackLines(long nowMillis, SyncLine... lines) {
        return timer.trackLines(List.of(lines), () -> nowMillis);
    }

    private static SyncLine createAnnouncement(long checkpointId) {
        return new CheckpointLine(checkpointId, true, List.of(), List.of(), null);
    }
}
