package io.sentinelsync.gateway.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.NodeId;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RebalancePlannerTest {
    private static final NodeId PEER = new NodeId("peer");

    private final RebalancePlanner planner = new RebalancePlanner();

    @Test
    void movesExcessGraduallyToReturnedPeer() {
        int movedCount = 0;
        for (int round = 0; round < 30; round++) {
            int count = planner.planRound(24_000 - movedCount, Map.of(PEER, movedCount));
            assertThat(count).isLessThanOrEqualTo(1 + 12_000 / RebalancePlanner.ROUNDS_PER_EPISODE);
            movedCount += count;
        }

        assertThat(movedCount).isEqualTo(12_000);
    }

    @Test
    void stopsIfClientsComeBackAndStartsAgainAfterPeerWasUnavailable() {
        assertThat(sumRounds(1000, 0)).isEqualTo(1000);
        assertThat(sumRounds(1000, 0)).isZero();

        planner.planRound(1000, Map.of());

        assertThat(sumRounds(1000, 0)).isEqualTo(1000);
    }

    @Test
    void ignoresSmallDifferences() {
        assertThat(sumRounds(11_000, 9_000)).isZero();
        assertThat(sumRounds(60, 0)).isZero();
    }

    @Test
    void ignoresPeerThatKeepsFailing() {
        for (int round = 0; round < 30; round++) {
            assertThat(planner.planRound(1000, round % 3 == 0 ? Map.of() : Map.of(PEER, 0)))
                    .isZero();
        }
    }

    private int sumRounds(int ownCount, int peerCount) {
        return IntStream.range(0, 100)
                .map(round -> planner.planRound(ownCount, Map.of(PEER, peerCount)))
                .sum();
    }
}
