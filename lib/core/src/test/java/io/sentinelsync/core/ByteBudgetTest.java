package io.sentinelsync.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.ByteBudget.Reservation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ByteBudgetTest {
    private final ByteBudget budget = new ByteBudget(100, Duration.ofDays(1));

    @Test
    void grantsOversizedReservationAloneAndInOrder() {
        Reservation first = budget.reserveBytes(40);
        Reservation second = budget.reserveBytes(60);
        Reservation oversized = budget.reserveBytes(500);
        Reservation last = budget.reserveBytes(1);
        assertThat(second.getGrant()).isDone();

        first.close();
        assertThat(oversized.getGrant()).isNotDone();
        assertThat(last.getGrant()).isNotDone();

        second.close();
        assertThat(oversized.getGrant()).isDone();
        assertThat(last.getGrant()).isNotDone();

        oversized.close();
        assertThat(last.getGrant()).isDone();
    }

    @Test
    void releasesNothingForRepeatedCloseOrWaitingReservation() {
        Reservation closed = budget.reserveBytes(50);
        budget.reserveBytes(50);
        Reservation cancelled = budget.reserveBytes(90);
        Reservation fitting = budget.reserveBytes(50);

        closed.close();
        closed.close();
        cancelled.close();

        assertThat(fitting.getGrant()).isDone();
        assertThat(budget.reserveBytes(1).getGrant()).isNotDone();
    }

    @Test
    void expiresReservationOfStalledHolder() {
        var expiring = new ByteBudget(100, Duration.ofMillis(1));
        expiring.reserveBytes(100);

        assertThat(expiring.reserveBytes(100).getGrant()).succeedsWithin(Duration.ofMinutes(1));
    }
}
