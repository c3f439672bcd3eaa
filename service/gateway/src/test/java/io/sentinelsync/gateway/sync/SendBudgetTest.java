package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The simulated clients charge nothing to the budget, so each test sets its use. */
class SendBudgetTest {
    private static final int MAX_BYTES = 1 << 20;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedClient ana = simulation.connectClient("ana");

    @Test
    void holdsEveryConfirmationOnceTheReserveIsUsed() {
        simulation.sendBudget.addBytes(MAX_BYTES + MAX_BYTES / 4);

        confirmJobs(1, 10);
        assertThat(ana.client.getRows()).isEmpty();

        simulation.sendBudget.addBytes(-1);
        simulation.deliverMessages();
        assertThat(ana.client.getRows()).hasSize(1);
    }

    @Test
    void countsLargeRowsBeyondTheirShare() {
        simulation.sendShares.getShare(1).addBytes(2 * MAX_BYTES, 2 * MAX_BYTES);

        confirmJobs(1, 10);

        assertThat(ana.client.getRows()).isEmpty();
    }

    /** Slow downloads of large rows keep the budget at the highest use that they can reach. */
    @Test
    void confirmsLargeEditWhileLargerDownloadsThatConfirmationsAwaitFillTheirLimit() {
        while (simulation.sendBudget.allowsLines(800_000, 0, true)) {
            simulation.sendBudget.addBytes(1_000);
        }

        confirmJobs(1, 100_000);

        assertThat(ana.client.getRows()).hasSize(1);
    }

    @Test
    void keepsMostOfTheReserveFromDownloadThatConfirmationAwaits() {
        simulation.sendBudget.addBytes(MAX_BYTES + MAX_BYTES / 8);

        confirmJobs(100, 10_000);
        assertThat(ana.client.getOperationCount()).isLessThan(20);

        simulation.sendBudget.addBytes(-MAX_BYTES / 8);
        simulation.advanceTime(60_000);
        assertThat(ana.client.getRows()).hasSize(100);
    }

    /** The connection compresses a download, but compares only each single write of a live checkpoint with its threshold. */
    @Test
    void sendsLargeLiveCheckpointOfSmallBucketsAsDownload() {
        IntStream.range(0, 20)
                .forEach(index -> simulation.source.writeDocument("memberships", "id" + index, "ana", "crew" + index));
        simulation.publishCheckpoint();
        ana.receivedPriorities.clear();

        IntStream.range(0, 20)
                .forEach(index ->
                        simulation.source.writeDocument("shifts", "id" + index, "crew" + index, "x".repeat(10_000)));
        simulation.publishCheckpoint();

        assertThat(ana.receivedPriorities).isNotEmpty().containsOnly(SessionOutput.Priority.BULK);
    }

    private void confirmJobs(int jobCount, int contentLength) {
        IntStream.range(0, jobCount)
                .forEach(index ->
                        simulation.source.writeDocument("jobs", "id" + index, "ana", "x".repeat(contentLength)));
        simulation.requestCheckpoint("ana");
        simulation.publishCheckpoint();
    }
}
