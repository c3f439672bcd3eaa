package io.sentinelsync.gateway.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.rpc.TcpSendState;
import org.junit.jupiter.api.Test;

class DeliveryProgressTest {
    private final DeliveryProgress progress = new DeliveryProgress();

    @Test
    void advancesOnSocketThatIsNeverEmpty() {
        assertThat(addSample(10, 0, 100)).isZero();
        assertThat(addSample(20, 500, 100)).isEqualTo(10);
        assertThat(addSample(30, 900, 100)).isEqualTo(20);
    }

    @Test
    void waitsForEveryByteBeforeTheCheckpoint() {
        assertThat(addSample(10, 50, 0)).isEqualTo(10);
        assertThat(addSample(20, 50, 1000)).isEqualTo(10);
        assertThat(addSample(30, 1049, 500)).isEqualTo(10);
        assertThat(addSample(40, 1050, 499)).isEqualTo(20);
        assertThat(addSample(50, 1549, 0)).isEqualTo(50);
    }

    private long addSample(long writtenAtMillis, long acknowledgedBytes, long unacknowledgedBytes) {
        progress.addSample(writtenAtMillis, new TcpSendState(0, acknowledgedBytes, unacknowledgedBytes, 0));
        return progress.getSyncedAtMillis();
    }
}
