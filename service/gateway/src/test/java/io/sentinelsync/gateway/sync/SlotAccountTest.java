package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlotAccountTest {
    private static final long TICK_NANOS = RuleSetActor.TICK_INTERVAL.toNanos();

    private final SlotAccount account = new SlotAccount();

    @ParameterizedTest
    @CsvSource({"5, 1", "10, 2", "20, 6", "100, 2", "300, 3", "5, 20"})
    void startsAsManyConnectsAsTheShareAllows(int share, int ticksPerBatch) {
        int tickCount = 0;
        int connectCount = 0;
        while (tickCount < 10_000) {
            int batchSize = account.getLimit(share);
            connectCount += batchSize;
            int elapsedTicks = batchSize == 0 ? 1 : ticksPerBatch;
            holdSlots(share, batchSize, elapsedTicks);
            tickCount += elapsedTicks;
        }

        int expectedCount = share * tickCount / ticksPerBatch;
        assertThat(connectCount).isBetween(expectedCount - share, expectedCount + SlotAccount.BATCH_SIZE);
    }

    @Test
    void pausesForAtMostFiveSecondsAfterSlowBatchAndThenKeepsToShare() {
        holdSlots(5, 5, 1);
        assertThat(account.getLimit(5)).isEqualTo(SlotAccount.BATCH_SIZE);

        holdSlots(5, SlotAccount.BATCH_SIZE, 50);
        assertThat(account.getLimit(5)).isZero();
        holdSlots(5, 0, 50);

        assertThat(account.getLimit(5)).isEqualTo(5);
    }

    private void holdSlots(int share, int heldCount, int tickCount) {
        for (int tick = 1; tick <= tickCount; tick++) {
            account.onTick(
                    share, heldCount, heldCount == 0 ? 0 : tick * TICK_NANOS, heldCount > 0 && tick == tickCount);
        }
    }
}
