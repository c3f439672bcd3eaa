package io.sentinelsync.bench.tablet;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.bench.workload.Workload.Alternation;
import io.sentinelsync.bench.workload.Workload.Link;
import io.sentinelsync.simulator.RandomValue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LinkModelTest {
    private final LinkModel link = new LinkModel(new SplittableRandom(1));

    @Test
    void queuesTransfersAndAddsHalfTheRoundTrip() {
        link.setLink(new Link(60, 0, 8000, 800, null), 0);

        assertThat(link.receiveBytes(100_000, 0)).isEqualTo(130_000);
        assertThat(link.receiveBytes(100_000, 0)).isEqualTo(230_000);
        assertThat(link.sendBytes(1000, 0)).isEqualTo(40_000);
    }

    @Test
    void transfersNothingDuringStalls() {
        link.setLink(
                new Link(
                        0,
                        0,
                        8000,
                        8000,
                        new Alternation(RandomValue.createConstant(1), RandomValue.createConstant(2))),
                0);

        assertThat(link.receiveBytes(2_500_000, 0)).isEqualTo(6_500_000);
    }
}
