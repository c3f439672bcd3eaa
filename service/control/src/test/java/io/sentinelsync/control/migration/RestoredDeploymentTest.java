package io.sentinelsync.control.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.RulesHistory;
import io.sentinelsync.cluster.metadata.RulesHold;
import io.sentinelsync.control.migration.MigrationPlanner.StreamHealth;
import io.sentinelsync.control.migration.RuleSets.DeployRequest;
import io.sentinelsync.core.StreamId;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** One deployment of the current rules ends a {@link RulesHold}, whichever deployment was in progress in the backup (I12). */
class RestoredDeploymentTest {
    /** The restored migrations take a day to move their users, and keep the old version for another day. */
    private static final double DAY_SECONDS = 86_400;

    /** Each step takes 1 s. */
    private static final int MAX_STEP_COUNT = 20;

    /** The commands that precede the backup. See {@link #runCommand}. */
    private static final List<String> BACKUP_HISTORIES = List.of(
            "stage",
            "stage hold",
            "stage confirm",
            "stage switch",
            "stage abort",
            "migrate",
            "migrate pause",
            "migrate move=500",
            "migrate move=500 pause",
            "migrate move=1000",
            "migrate move=1000 seal",
            "migrate move=500 rollback",
            "migrate move=500 rollback pause",
            "migrate move=500 abort",
            "migrate move=500 abort pause",
            "migrate move=500 queue",
            "migrate move=1000 queue",
            "migrate move=500 queue pause",
            "migrate move=500 queue set=50",
            "migrate move=500 rollback queue",
            "manual",
            "manual set=50",
            "manual set=50 move=500",
            "manual set=100 move=1000",
            "manual set=100 move=1000 set=10",
            "manual set=50 move=500 set=0 move=0");

    private final FakeMetadata metadata = new FakeMetadata();
    private final RuleSets ruleSets =
            new RuleSets(metadata, (code, streamId, message) -> {}, name -> List.of(), new ScriptedPlanner(), "app");
    private final Random random = new Random(1);

    static Stream<Arguments> listCases() {
        return BACKUP_HISTORIES.stream()
                .flatMap(history ->
                        Stream.of("first", "large", "queued", "later").map(column -> Arguments.of(history, column)));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void servesOnlyTheDeployedRulesAfterOneDeployment(String backupHistory, String column) {
        restoreBackup(backupHistory);

        // ScriptedPlanner would stage `large` again, where SourceDeploymentPlanner migrates a held rule set.
        boolean migrates = column.equals("large") && !backupHistory.matches("stage( hold| confirm)?");
        ruleSets.deployRules("north", createRequest(column, migrates, false, null), 0);

        var planner = new MigrationPlanner(() -> StreamId.generate(random), state -> Optional.of(List.of()));
        for (int step = 0; step < MAX_STEP_COUNT; step++) {
            if (!isHeld()) {
                assertThat(getState().listServingTexts()).containsExactly(formatRules(column));
            }
            updateState(state -> planner.planStep(
                            state, stream -> new StreamHealth(true, false, false, false, OptionalLong.of(1)), 1)
                    .updateHistory(history -> history.withPublished(Integer.MAX_VALUE)));
        }
        assertThat(isHeld()).isFalse();
        assertThat(getState().listServingTexts()).containsExactly(formatRules(column));
    }

    @Test
    void keepsNoRollbackWindowForTheRestoredRules() {
        restoreBackup("stage abort");

        var result = ruleSets.deployRules("north", createRequest("later", true, false, null), 0);

        assertThat(result.nextStep()).isEqualTo("Version 1 is deleted once it has no users.");
    }

    @Test
    void keepsManualControlIfTheDeploymentAsksForIt() {
        restoreBackup("manual set=50 move=500");
        RuleSetState restored = getState();

        ruleSets.deployRules("north", createRequest("large", true, true, null), 0);

        assertThat(getState()).isEqualTo(restored);
        assertThat(isHeld()).isTrue();
    }

    private void restoreBackup(String history) {
        ruleSets.deployRules("north", createRequest("first", false, false, null), 0);
        Arrays.stream(history.split(" ", -1)).forEach(this::runCommand);
        metadata.update((view, changes) -> RulesHold.holdIfOutdated(view, changes, 9));
        assertThat(isHeld()).isTrue();
    }

    /** Runs a deployment, a step of the coordinator or an action of {@code rules migrate}. */
    private void runCommand(String command) {
        String[] parts = command.split("=", -1);
        switch (parts[0]) {
            case "stage" -> ruleSets.deployRules("north", createRequest("large", false, false, null), 0);
            case "migrate" -> ruleSets.deployRules("north", createRequest("large", true, false, DAY_SECONDS), 0);
            case "manual" -> ruleSets.deployRules("north", createRequest("large", true, true, DAY_SECONDS), 0);
            case "queue" -> ruleSets.deployRules("north", createRequest("queued", true, true, DAY_SECONDS), 0);
            case "hold" ->
                updateState(state -> state.updateHistory(history ->
                        history.withHeld(new RulesHistory.HeldRules(formatRules("large"), "Rows would be lost."))));
            case "switch" -> updateState(state -> state.updateHistory(RulesHistory::withStagingPublished));
            case "move" ->
                updateState(state -> state.withCandidate(state.candidate().withPermille(Integer.parseInt(parts[1]))));
            case "seal" -> updateState(state -> state.withActive(state.active().withSealRequested()));
            default ->
                ruleSets.controlMigration(
                        "north",
                        new MigrationCommand(parts[0], parts.length > 1 ? Double.valueOf(parts[1]) : null, null),
                        () -> 0);
        }
    }

    private boolean isHeld() {
        return RulesHold.findActive(metadata.getView(), "north").isPresent();
    }

    private RuleSetState getState() {
        return RuleSetState.findIn(metadata.getView(), "north").orElseThrow();
    }

    private void updateState(UnaryOperator<RuleSetState> update) {
        metadata.update(update.apply(getState())::writeTo).join();
    }

    private static DeployRequest createRequest(String column, boolean migrates, boolean isManual, Double seconds) {
        return new DeployRequest(
                formatRules(column), null, null, null, isManual, false, seconds, seconds, migrates, null);
    }

    private static String formatRules(String column) {
        return "{config: {edition: 3}, streams: {s: {query: 'SELECT _id AS id, %s_column FROM jobs'}}}"
                .formatted(column);
    }
}
