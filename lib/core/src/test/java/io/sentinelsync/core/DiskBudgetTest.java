package io.sentinelsync.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The disk has 8,000 bytes, so the reserve is 1,000. */
class DiskBudgetTest {
    private final DiskBudget budget = new DiskBudget();

    @Test
    void leavesEachStateAboveItsThreshold() {
        checkState(1000, false, false);
        checkState(999, true, false);
        checkState(499, true, true);
        checkState(749, true, true);
        checkState(750, true, false);
        checkState(1249, true, false);
        checkState(1250, false, false);
    }

    @Test
    void countsWritesUntilSecondSampleAfterThem() {
        budget.recordSpace(8000, 800);

        budget.recordWrite(300);
        assertThat(budget.admitsWrites()).isTrue();
        budget.recordWrite(1);
        assertThat(budget.admitsWrites()).isFalse();
        budget.recordSpace(8000, 800);
        assertThat(budget.admitsWrites()).isFalse();
        budget.recordSpace(8000, 800);
        assertThat(budget.admitsWrites()).isTrue();
    }

    @Test
    void limitsReserveWritesToQuarterOfFreeSpaceAboveTwoMebibytes() {
        budget.recordSpace(256 << 20, 10 << 20);
        assertThat(budget.admitsWrites()).isFalse();
        assertThat(budget.admitsReserveWrites((2 << 20) - 1)).isTrue();
        assertThat(budget.admitsReserveWrites(2 << 20)).isFalse();

        budget.recordSpace(256 << 20, 2 << 20);
        assertThat(budget.admitsReserveWrites(0)).isFalse();
    }

    @Test
    void logsThatGrowToTheirSharesTakeOneThirdOfSpaceAboveReserve() {
        int logCount = 12;
        long logBytes = 0;
        do {
            logBytes++;
            budget.recordSpace(8000, 4600 - logCount * logBytes);
        } while (logBytes < budget.getLogShareBytes(logCount));

        assertThat(logCount * logBytes).isEqualTo(1200);
    }

    private void checkState(long freeBytes, boolean isLow, boolean isExhausted) {
        budget.recordSpace(8000, freeBytes);
        assertThat(budget.isLow()).as("isLow at freeBytes=%d", freeBytes).isEqualTo(isLow);
        assertThat(budget.isExhausted())
                .as("isExhausted at freeBytes=%d", freeBytes)
                .isEqualTo(isExhausted);
    }
}
