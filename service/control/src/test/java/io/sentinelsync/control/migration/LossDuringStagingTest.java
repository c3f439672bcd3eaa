package io.sentinelsync.control.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.RulesHistory;
import io.sentinelsync.control.migration.MigrationPlanner.StreamHealth;
import io.sentinelsync.core.StreamId;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which rules and version number the rebuild has if a stream is lost while a deployment is staged or held. */
class LossDuringStagingTest {
    private final FakeMetadata metadata = new FakeMetadata();
    private final RuleSets ruleSets =
            new RuleSets(metadata, (code, streamId, message) -> {}, name -> List.of(), new ScriptedPlanner(), "app");

    @BeforeEach
    void stageSecondVersion() {
        deployRules("first");
        deployRules("large");
    }

    @Test
    void rebuildsTheStagedRulesUnderTheirVersionOnceConfirmed() {
        assertRebuilt(rebuildStream(applyToHeldRebuild("confirm"), List.of()), "large", 2);
    }

    @Test
    void rebuildsTheServedRulesIfTheHeldRebuildIsAborted() {
        assertRebuilt(rebuildStream(applyToHeldRebuild("abort"), List.of()), "first", 3);
    }

    @Test
    void holdsTheStagedRulesAgainIfTheirHeldRebuildIsLostToo() {
        RuleSetState held = rebuildStream(getState(), List.of());
        Set<StreamId> lostIds =
                Set.of(held.active().id(), held.candidate().stream().id());

        RuleSetState rebuilt = runSteps(held, lostIds, state -> List.of());

        assertThat(rebuilt.getHoldReason()).contains("cannot be checked");
        assertThat(rebuilt.candidate().stream().id()).isNotIn(lostIds);
        assertThat(rebuilt.candidate().stream().rulesText()).contains("large");
    }

    @Test
    void rebuildsTheServedRulesIfTheStagedOnesFailTheChecks() {
        assertRebuilt(rebuildStream(getState(), List.of("Rows would be lost.")), "first", 3);
    }

    @Test
    void publishesNoUncheckedRulesAfterTheLossOfALog() {
        StreamId lostId = getState().active().id();

        RuleSetState rebuilt = rebuildStream(
                getState(), state -> state.active().id().equals(lostId) ? List.of() : List.of("Rows would be lost."));

        assertThat(rebuilt.active().rulesText()).contains("first");
    }

    @Test
    void skipsTheChecksOfStagedRulesThatAreConfirmed() {
        RuleSetState confirmed = getState().updateHistory(RulesHistory::withStagingConfirmed);

        assertRebuilt(rebuildStream(confirmed, List.of("Rows would be lost.")), "large", 2);
    }

    @Test
    void skipsTheVersionOfStagedRulesThatAreHeld() {
        RuleSetState held = getState()
                .updateHistory(history -> history.withHeld(
                        new RulesHistory.HeldRules(history.getStaging().rules().text(), "Rows would be lost.")));

        assertRebuilt(rebuildStream(held, List.of()), "first", 3);
    }

    @Test
    void skipsTheVersionOfAChangeInPlaceThatIsHeld() {
        deployRules("typo");

        assertRebuilt(rebuildStream(getState(), List.of()), "first", 3);
    }

    private RuleSetState applyToHeldRebuild(String action) {
        RuleSetState held = rebuildStream(getState(), List.of());
        assertThat(held.getHoldReason()).contains("Version 2 cannot be checked");
        assertThat(held.candidate().highestPermille()).isZero();
        return new MigrationCommand(action, null, null).applyTo(held, List.of());
    }

    private static void assertRebuilt(RuleSetState state, String expectedColumn, int expectedVersion) {
        assertThat(state.candidate()).isNull();
        assertThat(state.active().rulesText()).contains(expectedColumn);
        assertThat(state.active().version()).isEqualTo(expectedVersion);
    }

    /** Loses the active stream of {@code initial}, and returns the state 20 s later. Other rules get {@code holdReasons}. */
    private static RuleSetState rebuildStream(RuleSetState initial, List<String> holdReasons) {
        return rebuildStream(
                initial, state -> state.candidate().stream().rulesText().contains("first") ? List.of() : holdReasons);
    }

    private static RuleSetState rebuildStream(RuleSetState initial, Function<RuleSetState, List<String>> holdCheck) {
        return runSteps(initial, Set.of(initial.active().id()), holdCheck);
    }

    private static RuleSetState runSteps(
            RuleSetState initial, Set<StreamId> lostIds, Function<RuleSetState, List<String>> holdCheck) {
        var random = new Random(lostIds.size());
        var planner =
                new MigrationPlanner(() -> StreamId.generate(random), state -> Optional.of(holdCheck.apply(state)));
        RuleSetState state = initial;
        for (int step = 0; step < 20; step++) {
            state = planner.planStep(
                    state,
                    stream -> {
                        boolean isLost = lostIds.contains(stream.id());
                        return new StreamHealth(!isLost, false, false, isLost, OptionalLong.of(1));
                    },
                    1);
        }
        return state;
    }

    private void deployRules(String column) {
        ruleSets.deployRules("north", InPlaceCommandTest.createRequest(column, null, false), 0);
    }

    private RuleSetState getState() {
        return RuleSetState.findIn(metadata.getView(), "north").orElseThrow();
    }
}
