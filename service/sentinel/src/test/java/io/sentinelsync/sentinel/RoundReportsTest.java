package io.sentinelsync.sentinel;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.RoundResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RoundReportsTest {
    private static final RoundResult HELD = new RoundResult(Set.of(1L), Set.of());

    private final List<Runnable> timeouts = new ArrayList<>();
    private final RoundReports reports = new RoundReports((delay, task) -> timeouts.add(task));

    @Test
    void holdsBumpUntilItsOwnOrLaterReportArrives() {
        reports.expectReports();
        CompletableFuture<?> first = awaitBump(5);
        CompletableFuture<?> second = awaitBump(7);

        reports.addReport(new RoundReport(6, 60, HELD, RoundOrder.BEFORE_BUMP));
        assertThat(first).isCompleted();
        assertThat(reports.findReport(50).result()).isEqualTo(RoundResult.EMPTY);
        assertThat(second).isNotDone();
        assertThat(awaitBump(4)).isCompleted();

        reports.addReport(new RoundReport(7, 70, HELD, RoundOrder.BEFORE_BUMP));
        assertThat(second).isCompleted();
        assertThat(reports.findReport(70).result()).isEqualTo(HELD);
    }

    @Test
    void holdsNothingWithoutRegistrationOrAfterTimeout() {
        assertThat(awaitBump(4)).isCompleted();
        reports.expectReports();
        CompletableFuture<?> wait = awaitBump(5);

        timeouts.forEach(Runnable::run);

        assertThat(wait).isCompleted();
        assertThat(awaitBump(6)).isCompleted();
        reports.addReport(new RoundReport(6, 60, HELD, RoundOrder.BEFORE_BUMP));
        assertThat(awaitBump(7)).isNotDone();
    }

    private CompletableFuture<?> awaitBump(long counter) {
        var bump = new SentinelDocument(
                1, counter, 10 * counter, List.of(), List.of(new Stamp.CheckpointRequest("default", 1, 2)));
        return reports.awaitReports(List.of(new ChangeEvent.SentinelChange(null, bump.toBytes())));
    }
}
