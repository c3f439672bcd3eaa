package io.sentinelsync.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CollectionPolicyTest {
    private static final EngineLimits LIMITS = new EngineLimits(8, 8, 8, 8, 100, 1000);

    @Test
    void collectsNothingWhileUnpackedPayloadsKeepGarbageWithinBudget() {
        List<Extent> extents = List.of(new Extent(1, 1000, 900, false));

        assertThat(CollectionPolicy.selectExtents(extents, 10_000, LIMITS)).isEmpty();
        assertThat(CollectionPolicy.selectExtents(extents, 0, LIMITS)).isEqualTo(extents);
    }

    @Test
    void selectsRelocatedExtentWithMostGarbageAndItsSmallPredecessor() {
        List<Extent> extents = List.of(
                new Extent(1, 1000, 100, true),
                new Extent(2, 50, 0, true),
                new Extent(3, 1000, 900, true),
                new Extent(4, 1000, 500, false));

        assertThat(CollectionPolicy.selectExtents(extents, 0, LIMITS)).isEqualTo(extents.subList(1, 3));
    }

    @Test
    void selectsOldestNewExtentEvenIfItHasNoGarbage() {
        List<Extent> extents = List.of(new Extent(1, 1000, 0, false), new Extent(2, 1000, 1000, false));

        assertThat(CollectionPolicy.selectExtents(extents, 0, LIMITS)).isEqualTo(extents.subList(0, 1));
    }
}
