package io.sentinelsync.control.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.GenerationRecord;
import io.sentinelsync.cluster.metadata.MetadataBackup;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RulesDigest;
import io.sentinelsync.cluster.metadata.RulesHold;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.control.migration.MigrationPlanner.StreamHealth;
import io.sentinelsync.control.migration.RuleSets.DeployRequest;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.StreamStatus.StagingProgress;
import io.sentinelsync.rules.RequestContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Single cases of the invariant of {@link RequestedDeployment}, which {@link DeploymentModelTest} checks for all sequences. */
class RequestedDeploymentTest {
    private final FakeMetadata metadata = new FakeMetadata();
    private final List<RequestContext> users = new ArrayList<>();
    private final ScriptedPlanner planner = new ScriptedPlanner();
    private final RuleSets ruleSets =
            new RuleSets(metadata, (code, streamId, message) -> {}, name -> users, planner, "app");

    @Test
    void refusesWriteThatOpensRulesWithoutACommand() {
        deployRules("first");
        RuleSetState state = getState();
        var otherRules = new StreamRecord(new StreamId(9), "north", 2, "other rules", false);

        for (RuleSetState next : List.of(
                state.withActive(otherRules),
                state.withTokenPolicy(
                        TokenPolicy.ofAudience("other"), state.active().id()))) {
            assertThatThrownBy(() -> metadata.update(next::writeStep)).hasMessageContaining("no command has requested");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"second", "large"})
    void refusesRulesWithoutAudienceWhileItsRemovalIsHeld(String column) {
        deployRules("first", "north", "contractors");
        users.add(new RequestContext("{\"aud\": \"contractors\"}", "{}", true, List.of()));
        deployRules("first", "north");

        assertThatThrownBy(
                        () -> ruleSets.planDeployment("north", InPlaceCommandTest.createRequest(column, null, false)))
                .hasMessageContaining("must name its values");
        assertThatThrownBy(() -> deployRules(column)).hasMessageContaining("must name its values");
    }

    @ParameterizedTest
    @ValueSource(strings = {"large", "typo"})
    void endsRollbackAtADeploymentThatIsDiscarded(String column) {
        deployRules("first");
        deployRules("second");
        deployRules(column);
        applyAction("rollback", null);

        assertThatThrownBy(() -> applyAction("rollback", null)).hasMessageContaining("has no migration");
        assertThat(getState().active().rulesText()).contains("second");
    }

    @ParameterizedTest
    @ValueSource(strings = {"staged", "confirmed", "migrating"})
    void refusesRollbackOfARollback(String situation) {
        deployRules("large");
        deployRules("second");
        applyAction("rollback", situation.equals("migrating") ? 10.0 : null);
        if (situation.equals("confirmed")) {
            runStagingStep(true);
            applyAction("confirm", null);
            runStagingStep(false);
        }

        assertThatThrownBy(() -> applyAction("rollback", null)).hasMessageContaining("Remedy");
        assertThat(RequestedDeployment.fromState(getState()).rules().text()).contains("large");
    }

    @Test
    void rollsBackWithAMigrationDuringAnOutageOnlyOnRequest() {
        deployRules("first");
        deployRules("second");
        RuleSetState before = getState();
        planner.isSourceDown = true;

        assertThatThrownBy(() -> applyAction("rollback", null))
                .hasMessageContainingAll("The source is down.", "--migrate-over");
        assertThat(getState()).isEqualTo(before);

        applyAction("rollback", 10.0);
        assertThat(getState().candidate().stream().rulesText()).contains("first");
    }

    @Test
    void restoresStagedRulesOfAnExportOnlyIfTheyAreConfirmedOrSelected() {
        deployRules("first");
        deployRules("large");
        assertThatThrownBy(() -> restoreExport(Map.of())).hasMessageContaining("versions=[1, 2]");
        assertThat(restoreExport(Map.of("north", 1)).rulesText()).contains("first");
        assertThat(restoreExport(Map.of("north", 2)).rulesText()).contains("large");

        applyAction("confirm", null);

        assertThat(restoreExport(Map.of()).rulesText()).contains("large");
    }

    @Test
    void includesStagedRulesInTheDigest() {
        deployRules("first");
        long servedDigest = RulesDigest.computeDigest(metadata.getView(), 5);

        deployRules("large");

        assertThat(RulesDigest.computeDigest(metadata.getView(), 5)).isNotEqualTo(servedDigest);
    }

    @Test
    void offersNoAbortToTheAudienceOfABackup() {
        deployRules("first", "north", "contractors");
        metadata.update((view, changes) -> RulesHold.holdIfOutdated(view, changes, 9));
        assertThatThrownBy(() -> deployRules("first")).hasMessageContaining("must name its values");

        deployRules("first", "north");

        assertThatThrownBy(() -> applyAction("abort", null)).hasMessageContaining("has no migration");
        assertThat(getState().tokenPolicy().audiences()).containsExactly("north");
    }

    @Test
    @ExpectedToFail(
            value = "A backup that has only had the default policy shows nothing of a later one.",
            withExceptions = AssertionError.class)
    void refusesOmittedAudienceAfterARestoreThatLostItsFirstChange() {
        deployRules("first");
        MetadataView backup = metadata.getView();
        deployRules("first", "staff");
        metadata.restoreBackup(backup);
        metadata.update((view, changes) -> RulesHold.holdIfOutdated(view, changes, 9));

        assertThatThrownBy(() -> deployRules("first")).hasMessageContaining("must name its values");
    }

    @Test
    @ExpectedToFail(
            value = "TokenPolicyHistory cannot tell a mistyped audience from one that a rules file is meant for.",
            withExceptions = ServiceException.class)
    void acceptsOmittedAudienceAfterAMistypedOneWasAborted() {
        deployRules("first");
        users.add(new RequestContext("{\"aud\": \"north\"}", "{}", true, List.of()));
        deployRules("first", "nroth");
        applyAction("abort", null);

        deployRules("second");

        assertThat(getState().active().rulesText()).contains("second");
    }

    /** A node of release 0.6 would copy the unknown field into the next deployment's record. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storesNoRollbackFlagBelowFeatureLevel7(boolean migrates) {
        deployRules("large");
        deployRules("second");
        metadata.update((view, changes) -> changes.put(FeatureLevel.KEY, FeatureLevel.LEVEL_6));

        applyAction("rollback", migrates ? 10.0 : null);
        if (!migrates) {
            runStagingStep(true);
        }

        assertThat(
                        migrates
                                ? getState().candidate().migration().isRollback()
                                : getState().getHeldRules().isRollback())
                .isFalse();
    }

    /** A node of release 0.6 would keep the unknown field when it replaces the hold after a further restore. */
    @Test
    void storesNoConfirmedFlagBelowFeatureLevel7() {
        deployRules("first");
        deployRules("large");
        metadata.update((view, changes) -> {
            changes.put(FeatureLevel.KEY, FeatureLevel.LEVEL_6);
            RulesHold.holdIfOutdated(view, changes, 9);
        });

        ruleSets.confirmRestore("north");

        assertThat(RulesHold.findActive(metadata.getView(), "north")
                        .orElseThrow()
                        .confirmed())
                .isFalse();
        runStagingStep(false);
        metadata.update(getState().updateHistory(history -> history.withPublished(Integer.MAX_VALUE))::writeStep);
        assertThat(RulesHold.findActive(metadata.getView(), "north")).isEmpty();
    }

    @Test
    void refusesConfirmationOfRulesThatWereHeldInABackup() {
        deployRules("first");
        deployRules("typo");
        metadata.update((view, changes) -> RulesHold.holdIfOutdated(view, changes, 9));

        assertThatThrownBy(() -> applyAction("confirm", null)).hasMessageContaining("is held after a restore");
    }

    @Test
    void servesAConfirmedBackupFromAStagingOnlyAfterItsSwitch() {
        deployRules("first");
        deployRules("large");
        metadata.update((view, changes) -> RulesHold.holdIfOutdated(view, changes, 9));

        assertThat(ruleSets.confirmRestore("north")).contains("once its deployment in progress");
        assertThat(RestoredMigrations.isStagingHeld(metadata.getView(), getState()))
                .isFalse();
        runStagingStep(false);
        assertThat(RulesHold.findActive(metadata.getView(), "north")).isPresent();
        metadata.update(getState().updateHistory(history -> history.withPublished(Integer.MAX_VALUE))::writeStep);

        assertThat(RulesHold.findActive(metadata.getView(), "north")).isEmpty();
    }

    @Test
    void keepsHoldAtRepeatedConfirmationOfARestoreWhoseStagingHasFailed() {
        deployRules("first");
        deployRules("large");
        metadata.update((view, changes) -> RulesHold.holdIfOutdated(view, changes, 9));
        ruleSets.confirmRestore("north");
        runStagingStep(true);

        assertThat(ruleSets.confirmRestore("north")).contains("rules migrate confirm", "rules migrate abort");
        assertThat(RulesHold.findActive(metadata.getView(), "north")).isPresent();

        applyAction("abort", null);
        assertThat(RulesHold.findActive(metadata.getView(), "north")).isEmpty();
    }

    @Test
    void keepsHoldAtConfirmationOfARestoreWhoseMigrationIsHeldByItsRepeatedCheck() {
        deployRules("first");
        ruleSets.deployRules("north", InPlaceCommandTest.createRequest("second", null, true), 0);
        metadata.update((view, changes) -> RulesHold.holdIfOutdated(view, changes, 9));
        RuleSetState.Candidate candidate = getState().candidate();
        metadata.update(getState()
                .withCandidate(candidate.withMigration(candidate.migration().withHold("No user.", false)))::writeStep);

        assertThat(ruleSets.confirmRestore("north")).contains("No user.");
        assertThat(RulesHold.findActive(metadata.getView(), "north")).isPresent();

        applyAction("confirm", null);
        runMigrationStep();
        assertThat(RulesHold.findActive(metadata.getView(), "north")).isEmpty();
    }

    @Test
    void servesARollbackAfterAConfirmedRestoreOfAMigration() {
        deployRules("first");
        ruleSets.deployRules("north", InPlaceCommandTest.createRequest("second", null, true), 0);
        metadata.update((view, changes) -> RulesHold.holdIfOutdated(view, changes, 9));
        ruleSets.confirmRestore("north");
        runMigrationStep();

        applyAction("rollback", null);
        runMigrationStep();

        assertThat(getState().listServingTexts()).singleElement().asString().contains("first");
        assertThat(RulesHold.findActive(metadata.getView(), "north")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"second", "large"})
    void refusesACostlierMethodThanThePlannedOne(String column) {
        deployRules("first");
        RuleSetState before = getState();
        DeployRequest request = InPlaceCommandTest.createRequest(column, null, column.equals("second"));

        assertThatThrownBy(() -> ruleSets.deployRules("north", request, 0, DeploymentPlan.Method.IN_PLACE))
                .hasMessageContaining("was planned with method=in-place");
        assertThat(getState()).isEqualTo(before);
        assertThat(ruleSets.deployRules("north", request, 0, DeploymentPlan.Method.MIGRATION)
                        .changed())
                .isTrue();
    }

    @Test
    void countsTheEndOfAMigrationThatChangesOnlyShardsAndAudience() {
        deployRules("first", "north", "contractors");
        String rules = getState().active().rulesText();
        ruleSets.deployRules(
                "north", new DeployRequest(rules, null, List.of("north"), null, false, false, null, null, false, 2), 0);
        metadata.update((view, changes) -> changes.put(GenerationRecord.KEY, GenerationRecord.incrementPending(view)));

        while (getState().candidate() != null) {
            runMigrationStep();
        }

        assertThat(GenerationRecord.hasPendingChange(metadata.getView())).isTrue();
    }

    @Test
    void refusesAbortWhileALostCandidateWithUsersIsSealed() {
        deployRules("first");
        deployRules("second", "north", "contractors");
        runMigrationStep();
        metadata.update(getState().withCandidate(getState().candidate().withSealRequested())::writeStep);

        assertThatThrownBy(() -> applyAction("abort", null)).hasMessageContaining("no migration that can still change");
    }

    private void runMigrationStep() {
        metadata.update(
                new MigrationPlanner(() -> new StreamId(1), state -> Optional.of(List.of()))
                        .planStep(
                                getState(),
                                stream -> new StreamHealth(true, false, false, false, OptionalLong.of(1)),
                                60)::writeStep);
    }

    private void runStagingStep(boolean hasFailed) {
        var progress = new StagingProgress(getState().active().getLatestRules().revision(), 0, 0, 0, 1, hasFailed, "");
        metadata.update(
                StagingPlanner.planStep(
                                getState(),
                                new StagingPlanner.Observation(progress, 1, null),
                                state -> Optional.of(List.of()))::writeStep);
    }

    private StreamRecord restoreExport(Map<String, Integer> versions) {
        MetadataView export = MetadataBackup.parseExport(MetadataBackup.exportMetadata(metadata.getView()));
        MetadataView restored = new FakeMetadata()
                .update((view, changes) -> RuleSetRestore.restoreRuleSets(export, versions, view, changes))
                .join();
        return RuleSetState.findIn(restored, "north").orElseThrow().active();
    }

    private void deployRules(String column, String... audiences) {
        ruleSets.deployRules(
                "north",
                InPlaceCommandTest.createRequest(column, audiences.length == 0 ? null : List.of(audiences), false),
                0);
    }

    private void applyAction(String action, Double migrationSeconds) {
        ruleSets.controlMigration("north", new MigrationCommand(action, null, migrationSeconds), () -> 0);
    }

    private RuleSetState getState() {
        return RuleSetState.findIn(metadata.getView(), "north").orElseThrow();
    }
}
