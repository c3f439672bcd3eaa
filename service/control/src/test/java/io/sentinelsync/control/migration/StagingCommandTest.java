package io.sentinelsync.control.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.control.migration.RuleSets.DeployResult;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.StreamStatus.StagingProgress;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The operator's commands and the coordinator's steps around a staged deployment. */
class StagingCommandTest {
    private static final long COMPLETED_OP_ID = 10;

    private final FakeMetadata metadata = new FakeMetadata();
    private final RuleSets ruleSets =
            new RuleSets(metadata, (code, streamId, message) -> {}, name -> List.of(), new ScriptedPlanner(), "app");

    @BeforeEach
    void stageSecondVersion() {
        deployRules("first", null, false);
        assertThat(deployRules("large", null, false).message()).contains("Started to stage version 2.");
    }

    @Test
    void servesThePreviousRulesUntilACheckpointHasTheScanAndTheChecksPass() {
        runStep(createProgress(0, false), COMPLETED_OP_ID, List.of());
        runStep(createProgress(COMPLETED_OP_ID, false), COMPLETED_OP_ID - 1, List.of());
        runStep(
                new StagingProgress(getLatest().revision() - 1, 0, 0, 1, COMPLETED_OP_ID, false, ""),
                COMPLETED_OP_ID,
                List.of());
        assertThat(getState().active().rulesText()).contains("first");

        completeScan(List.of());

        assertThat(getState().active().rulesText()).contains("large");
        assertThat(getState().active().version()).isEqualTo(2);
        assertThat(applyAction("rollback")).contains("in place to version 3");
        assertThat(getState().active().rulesText()).contains("first");
    }

    @Test
    void keepsTheStagedRowsWhileHeldAndSwitchesOnceConfirmed() {
        StreamId stagingId = getLatest().id();
        completeScan(List.of("Rows would be lost."));
        completeScan(List.of());
        assertThat(getState().getHeldRules().reason()).contains("Rows would be lost.");

        assertThat(applyAction("confirm"))
                .contains("Accepted any loss of rows in version 2.")
                .doesNotContain("Discarded");

        assertThat(getLatest().id()).isEqualTo(stagingId);
        completeScan(List.of("Rows would be lost."));
        assertThat(getState().active().rulesText()).contains("large");
    }

    @Test
    void checksHeldRulesAgainWhenTheyAreDeployedAgain() {
        StreamId stagingId = getLatest().id();
        completeScan(List.of("Rows would be lost."));

        assertThat(deployRules("large", null, false).message()).contains("is checked again");
        completeScan(List.of("Other rows would be lost."));
        assertThat(getState().getHeldRules().reason()).contains("Other rows");

        deployRules("large", null, false);
        assertThat(getLatest().id()).isEqualTo(stagingId);
        completeScan(List.of());
        assertThat(getState().active().rulesText()).contains("large");
    }

    @Test
    void continuesTheScanIfTheSameRulesAreDeployedAgain() {
        RuleSetState before = getState();

        DeployResult result = deployRules("large", null, false);

        assertThat(result.changed()).isFalse();
        assertThat(result.version()).isEqualTo(2);
        assertThat(getState()).isEqualTo(before);
    }

    @Test
    void cancelsTheStagingOnAbortAndOnAnyOtherDeployment() {
        for (Supplier<String> command : List.<Supplier<String>>of(
                () -> applyAction("abort"),
                () -> applyAction("rollback"),
                () -> deployRules("first", null, false).message(),
                () -> deployRules("typo", null, false).message(),
                () -> deployRules("first", List.of("north", "mobile"), false).message(),
                () -> deployRules("second", List.of("north", "mobile"), false).message(),
                () -> deployRules("third", List.of("north", "mobile"), true).message())) {
            deployRules("large", List.copyOf(getState().tokenPolicy().audiences()), false);
            int stagedRevision = getLatest().staging().rules().revision();

            assertThat(command.get()).contains("Discarded the staged version");

            assertThat(getLatest().staging()).isNull();
            assertThat(getLatest().revision())
                    .as("a revision that no bucket name has")
                    .isGreaterThan(stagedRevision);
            assertThat(getState().active().listRules()).map(StreamRules::id).doesNotHaveDuplicates();
            assertThat(getState().active().rulesText()).doesNotContain("large");
            metadata.update(getState().updateHistory(history -> history.withPublished(Integer.MAX_VALUE))::writeTo)
                    .join();
        }
    }

    @Test
    void cancelsTheStagingAndReportsTheCauseIfItsScanFails() {
        runStep(createProgress(0, true), 0, List.of());

        assertThat(getLatest().staging()).isNull();
        assertThat(getState().active().rulesText()).contains("first");
        assertThat(getState().getHeldRules().reason()).contains("has failed", "logs is a view.");
    }

    @Test
    void stillChecksRulesThatAreConfirmedAfterTheirStagingHasFailed() {
        runStep(createProgress(0, true), 0, List.of());

        assertThat(applyAction("confirm")).contains("Started to stage version 2.");
        completeScan(List.of("Rows would be lost."));

        assertThat(getState().getHeldRules().reason()).contains("Rows would be lost.");
    }

    @Test
    void cancelsTheStagingBeforeADiskReachesItsReserve() {
        var disk = new ClusterResources.Disk(new NodeId("node1"), 5L << 30, 100L << 30);
        assertThat(StagingCosts.findDiskShortage(List.of(disk), 1L << 30)).isEmpty();
        assertThat(StagingCosts.findDiskShortage(Collections.nCopies(6, disk), 2L << 30))
                .isEmpty();
        String shortage = StagingCosts.findDiskShortage(List.of(disk), 2L << 30).orElseThrow();

        RuleSetState next = StagingPlanner.planStep(
                getState(),
                new StagingPlanner.Observation(createProgress(0, false), 0, shortage),
                state -> Optional.empty());

        assertThat(next.active().getLatestRules().staging()).isNull();
        assertThat(next.getHeldRules().reason()).contains("node1");
    }

    /** Removals are operations too, and a stream whose disks are in their reserve cannot log them. */
    @Test
    void requiresTwiceTheDiskReserveForAStagingThatAddsNoRows() {
        long totalBytes = 100L << 30;
        long requiredBytes = 2 * DiskBudget.computeReserveBytes(totalBytes);
        var nodeId = new NodeId("node1");

        assertThat(StagingCosts.findDiskShortage(
                        List.of(new ClusterResources.Disk(nodeId, requiredBytes, totalBytes)), 0))
                .isEmpty();
        assertThat(StagingCosts.findDiskShortage(
                        List.of(new ClusterResources.Disk(nodeId, requiredBytes - 1, totalBytes)), 0))
                .isPresent();
    }

    @Test
    void cancelsAHeldStagingBeforeADiskReachesItsReserve() {
        completeScan(List.of("Rows would be lost."));

        RuleSetState next = StagingPlanner.planStep(
                getState(),
                new StagingPlanner.Observation(
                        createProgress(COMPLETED_OP_ID, false), COMPLETED_OP_ID, "The disk is nearly full."),
                state -> Optional.empty());

        assertThat(next.active().getLatestRules().staging()).isNull();
    }

    @Test
    void recommendsAPacedMigrationOnlyIfTheSwitchSendsMoreThanOneDoesInAMinute() {
        assertThat(StagingCosts.formatPaceAdvice(400_000, () -> 0.05)).isEmpty();
        assertThat(StagingCosts.formatPaceAdvice(400_000, () -> 0.1)).contains("--migrate-over 800s");
    }

    private void completeScan(List<String> holdReasons) {
        runStep(createProgress(COMPLETED_OP_ID, false), COMPLETED_OP_ID, holdReasons);
    }

    private StagingProgress createProgress(long completedOpId, boolean hasFailed) {
        return new StagingProgress(
                getLatest().revision(), 0, 0, 0, completedOpId, hasFailed, hasFailed ? "logs is a view." : "");
    }

    private void runStep(StagingProgress progress, long checkpointId, List<String> holdReasons) {
        metadata.update(StagingPlanner.planStep(
                        getState(),
                        new StagingPlanner.Observation(progress, checkpointId, null),
                        state -> Optional.of(holdReasons))::writeTo)
                .join();
    }

    private DeployResult deployRules(String column, List<String> audiences, boolean migrates) {
        return ruleSets.deployRules("north", InPlaceCommandTest.createRequest(column, audiences, migrates), 0);
    }

    private String applyAction(String action) {
        return ruleSets.controlMigration("north", new MigrationCommand(action, null, null), () -> 0)
                .message();
    }

    private StreamRules getLatest() {
        return getState().active().getLatestRules();
    }

    private RuleSetState getState() {
        return RuleSetState.findIn(metadata.getView(), "north").orElseThrow();
    }
}
