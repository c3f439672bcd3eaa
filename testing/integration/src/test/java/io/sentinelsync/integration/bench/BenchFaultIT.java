package io.sentinelsync.integration.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.bench.fault.ActionOutcome;
import io.sentinelsync.bench.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs checked load against real processes while they fail. Speeds are not asserted. */
class BenchFaultIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void losesAndDuplicatesNothingWhenStreamLeaderAndSourcePrimaryAreKilled() throws Exception {
        Report report = runChecked("""
                duration_s: 14
                faults:
                - {at_s: 2, action: crash, target: "replicator_of:field", restart_after_s: 3}
                - {at_s: 8, action: crash, target: source_primary, restart_after_s: 3}
                """);

        assertThat(report.resnapshots()).isEmpty();
        assertThat(report.actions())
                .extracting(ActionOutcome::status)
                .containsExactly(ActionOutcome.Status.RUN, ActionOutcome.Status.RUN);
    }

    @Test
    void keepsInvariantsUnderRandomFaults() throws Exception {
        Report report = runChecked("""
                duration_s: 60
                random_faults:
                  gap_s: {distribution: uniform, min: 0.5, max: 2}
                  duration_s: {distribution: uniform, min: 0.5, max: 2.5}
                  overlap_probability: 0.3
                """);

        assertThat(report.actions()).hasSizeGreaterThan(1);
    }

    @Test
    void blocksAndInvalidatesStreamThatReadsSpools() throws Exception {
        Report report = runChecked("""
                duration_s: 12
                faults:
                - {at_s: 1, action: block_stream, streams: [field], duration_s: 4}
                - {at_s: 8, action: invalidate_stream, streams: [field]}
                pass_criteria: {resnapshots: {required: [field]}}
                """);

        assertThat(report.metrics().get("confirmation_ms").max()).isGreaterThan(3000);
        assertThat(report.resnapshots()).hasSize(1);
    }

    @Test
    void keepsInvariantsThroughMigrationMembershipChangesAndCrash() throws Exception {
        Report report = runChecked("""
                duration_s: 18
                preload:
                - {action: bulk_write, collection: work_orders, count: 300, operations: {insert: 1, update: 1, delete: 1}}
                - {action: expire_history}
                events:
                - {at_s: 0, action: change_membership, scope: crew, fraction: 0.5, over_s: 15}
                - {at_s: 0, action: change_membership, scope: region, fraction: 0.5, over_s: 15}
                - {at_s: 2, action: cutover, from_stream: field, to_stream: field_v2, percent: 60, over_s: 2}
                - {at_s: 3, action: stop_reading, fraction: 0.2, duration_s: 4}
                - {at_s: 5, action: cutover, from_stream: field_v2, to_stream: field, over_s: 2}
                - {at_s: 7, action: disconnect, fraction: 0.3, close_mode: silent, duration_s: 6, reconnect_over_s: 3}
                - {at_s: 8, action: cutover, from_stream: field, to_stream: field_v2, over_s: 4}
                - {at_s: 15, action: stop_stream, streams: [field]}
                faults:
                - {at_s: 9, action: crash, target: "replicator_of:field_v2", restart_after_s: 2}
                """);

        // A cutover waits for a lagging stream, so on a slow machine the 60 tablets move only during the drain.
        assertThat(report.windows().get(0).metrics().get("full_downloads").count())
                .isGreaterThanOrEqualTo(60);
    }

    private Report runChecked(String scenario) throws IOException, InterruptedException {
        return BenchWorkloads.runChecked(BenchWorkloads.extendLightLoad(scenario), directory);
    }
}
