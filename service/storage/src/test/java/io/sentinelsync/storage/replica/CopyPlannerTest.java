package io.sentinelsync.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.NodeId;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CopyPlannerTest {
    private static final NodeId FIRST = new NodeId("n1");
    private static final NodeId SECOND = new NodeId("n2");

    @Test
    void dividesPartitionsOverAllPeersThatHaveThem() {
        assertThat(CopyPlanner.planRequests(createRange(0, 9), createCopies(), List.of(FIRST)))
                .containsExactly(
                        new CopyPlanner.Request(SECOND, createSet(2, 4, 6)),
                        new CopyPlanner.Request(FIRST, createSet(0, 1)),
                        new CopyPlanner.Request(SECOND, createSet(3, 5, 7)));
    }

    @Test
    void asksNoPeerThatHasItsMaximumOfSessions() {
        assertThat(CopyPlanner.planRequests(createRange(0, 8), createCopies(), List.of(SECOND, SECOND, FIRST)))
                .containsExactly(new CopyPlanner.Request(FIRST, createRange(0, 4)));
    }

    private static Map<NodeId, BitSet> createCopies() {
        Map<NodeId, BitSet> copies = new LinkedHashMap<>();
        copies.put(FIRST, createRange(0, 4));
        copies.put(SECOND, createRange(2, 8));
        return copies;
    }

    private static BitSet createRange(int start, int end) {
        var partitions = new BitSet();
        partitions.set(start, end);
        return partitions;
    }

    private static BitSet createSet(int... members) {
        var partitions = new BitSet();
        for (int member : members) {
            partitions.set(member);
        }
        return partitions;
    }
}
