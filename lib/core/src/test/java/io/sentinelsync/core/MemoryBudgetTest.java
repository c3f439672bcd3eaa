package io.sentinelsync.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryBudgetTest {
    @ParameterizedTest
    @ValueSource(longs = {128, 512, 1024, 1536, 3072, 6144, 65_536})
    void fitsAllBuffersInHeapAndLeavesSubscriptionsThreeTenths(long heapMebibytes) {
        long heapBytes = heapMebibytes << 20;
        long subscriptionBytes = MemoryBudget.computeSubscriptionBytes(heapBytes);

        assertThat(MemoryBudget.computeHeapUse(heapBytes) + subscriptionBytes).isLessThanOrEqualTo(heapBytes * 9 / 10);
        assertThat(subscriptionBytes).isBetween(heapBytes * 3 / 10, heapBytes / 2);
    }

    @Test
    void matchesDocumentedExample() {
        long heapBytes = 6L << 30;

        assertThat(MemoryBudget.computeSubscriptionBytes(heapBytes)).isEqualTo(heapBytes / 2);
        assertThat(MemoryBudget.computeProcessBytes(
                        heapBytes,
                        MemoryBudget.ROCKSDB_CACHE.computeBytes(heapBytes),
                        MemoryBudget.SOCKETS.computeBytes(heapBytes)))
                .isBetween(13_930L << 20, 13_980L << 20);
    }
}
