package io.sentinelsync.sentinel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.sentinel.SourceAddress;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SourceElectionTest {
    private static final SourceAddress ORIGINAL = new SourceAddress(List.of("original"), "app");
    private static final SourceAddress COPY = new SourceAddress(List.of("copy"), "app");
    private static final SourceAddress TYPO = new SourceAddress(List.of("original"), "ap");
    private static final Set<NodeId> ALL_NODES = Set.of(new NodeId("n0"), new NodeId("n1"), new NodeId("n2"));

    @Test
    void selectsMostCommonNameAndThenLowestNodeForNewCluster() {
        assertThat(SourceElection.selectForNewCluster(
                        numberViews(createView(TYPO, 0), createView(COPY, 0), createView(ORIGINAL, 0))))
                .isEqualTo(COPY);
        assertThat(SourceElection.selectForNewCluster(
                        numberViews(createView(COPY, 0), createView(ORIGINAL, 0), createView(ORIGINAL, 0))))
                .isEqualTo(ORIGINAL);
    }

    @Test
    void prefersHighestSentinelToMajorityAfterUpgrade() {
        assertThat(selectAmongLiveNodes(createView(COPY, 7), createView(COPY, 7), createView(ORIGINAL, 8)))
                .contains(ORIGINAL);
        assertThat(selectAmongLiveNodes(createView(TYPO, 0), createView(TYPO, 0), createView(ORIGINAL, 8)))
                .contains(ORIGINAL);
    }

    @Test
    void selectsAmongExactCopiesOnlyByMajority() {
        assertThat(selectAmongLiveNodes(createView(COPY, 8), createView(ORIGINAL, 8), createView(ORIGINAL, 8)))
                .contains(ORIGINAL);
        assertThat(selectAmongLiveNodes(createView(COPY, 8), createView(ORIGINAL, 8)))
                .isEmpty();
    }

    @Test
    void selectsNoDatabaseWithoutSentinelOfCluster() {
        assertThat(selectAmongLiveNodes(createView(TYPO, 0), createView(TYPO, 0), createView(TYPO, 0)))
                .isEmpty();
    }

    @Test
    void waitsForMajorityAndForRunningNodeOfEarlierRelease() {
        assertThat(selectAmongLiveNodes(createView(COPY, 8))).isEmpty();
        assertThat(SourceElection.selectAfterUpgrade(
                        numberViews(createView(COPY, 8), createView(COPY, 8)), ALL_NODES, ALL_NODES))
                .isEmpty();
    }

    private static Optional<SourceAddress> selectAmongLiveNodes(SourceView... views) {
        NavigableMap<NodeId, SourceView> numbered = numberViews(views);
        return SourceElection.selectAfterUpgrade(numbered, numbered.keySet(), ALL_NODES);
    }

    private static SourceView createView(SourceAddress address, long counter) {
        return new SourceView(address, counter == 0 ? null : new SentinelId(1, counter, 0));
    }

    private static NavigableMap<NodeId, SourceView> numberViews(SourceView... views) {
        NavigableMap<NodeId, SourceView> numbered = new TreeMap<>();
        for (SourceView view : views) {
            numbered.put(new NodeId("n" + numbered.size()), view);
        }
        return numbered;
    }
}
