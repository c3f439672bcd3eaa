package io.sentinelsync.control.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.MetadataBackup;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.control.ServerError;
import io.sentinelsync.control.migration.MigrationPlanner.StreamHealth;
import io.sentinelsync.control.migration.RuleSets.CommandResult;
import io.sentinelsync.control.migration.RuleSets.DeployRequest;
import io.sentinelsync.control.migration.RuleSets.DeployResult;
import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.rules.RequestContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sequences of operator commands, with the planner running between them. A move takes 10 s and the rollback window 60 s. */
class DeploymentSequenceTest {
    private final FakeMetadata metadata = new FakeMetadata();
    private final List<ErrorCode> events = new ArrayList<>();
    private final Map<Set<StreamRecord>, MigrationPlanner> planners = new HashMap<>();
    private List<String> connectedAudiences = List.of("north");
    private List<String> holdReasons = List.of();
    private boolean isActiveLost;
    private final RuleSets ruleSets = new RuleSets(
            metadata,
            (code, streamId, message) -> events.add(code),
            name -> connectedAudiences.stream()
                    .map(audience ->
                            new RequestContext("{\"aud\": [\"%s\"]}".formatted(audience), "{}", true, List.of()))
                    .toList(),
            new ScriptedPlanner(),
            "app");

    @BeforeEach
    void deployFirstVersion() {
        deployRules("good");
        events.clear();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 20})
    void doesNotOpenPreviousRulesToAudienceOfMigrationInProgress(int elapsedSeconds) {
        deployRules("restricted", "north", "contractors");
        runSeconds(elapsedSeconds);

        assertThatThrownBy(() -> deployRules("good")).hasMessageContaining("must name its values");

        deployRules("good", "north");
        runSeconds(200);
        assertThat(getState().active().version()).isEqualTo(3);
        assertThat(getAudiences()).containsExactly("north");
    }

    @Test
    void restoresAudienceAtAbortAfterCorrectedAudienceAndRules() {
        connectedAudiences = List.of();
        deployRules("second", "feild");
        deployRules("second", "field");
        deployRules("third", "field");

        applyAction("abort");

        assertThat(getAudiences()).containsExactly("north");
    }

    @ParameterizedTest
    @ValueSource(strings = {"abort", "deployment", "confirm"})
    void restoresAudienceAtAbortAfterAFurtherAudienceWasHeld(String endOfHold) {
        connectedAudiences = List.of();
        deployRules("second", "mobile");
        runSeconds(4);
        connectedAudiences = List.of("mobile");
        assertThat(deployRules("second", "tablet").holdReason()).isNotNull();
        if (endOfHold.equals("deployment")) {
            deployRules("second", "mobile");
        } else {
            applyAction(endOfHold);
        }
        deployRules("third", endOfHold.equals("confirm") ? "tablet" : "mobile");

        applyAction("abort");
        runSeconds(20);

        assertThat(listVersionsOpenTo("north")).containsExactly(1);
    }

    @Test
    void restoresAudienceAtAbortOfHeldRulesThatReplacedTheRulesOfThatAudience() {
        connectedAudiences = List.of();
        deployRules("second", "north", "mobile");
        connectedAudiences = List.of("north");
        assertThat(deployRules("third", "tablet").holdReason()).isNotNull();

        applyAction("abort");

        assertThat(getAudiences()).containsExactly("north");
    }

    @Test
    void restoresNoAudienceAtAbortThatACorrectionRemoved() {
        connectedAudiences = List.of();
        deployRules("second", "north", "mobile");
        deployRules("second", "mobile");
        deployRules("third", "mobile");

        applyAction("abort");

        assertThat(listVersionsOpenTo("north")).isEmpty();
    }

    @Test
    void doesNotOpenPreviousRulesToAudienceOfEndedMigration() {
        deployRules("restricted", "north", "contractors");
        runSeconds(100);
        deployRules("later", "north", "contractors");
        runSeconds(100);
        assertThat(getState().candidate()).isNull();

        assertThatThrownBy(() -> ruleSets.planDeployment("north", createRequest("good")))
                .hasMessageContaining("must name its values");
        assertThatThrownBy(() -> deployRules("good")).hasMessageContaining("must name its values");

        deployRules("good", "north");
        runSeconds(100);
        assertThat(listVersionsOpenTo("north")).containsExactly(4);
        assertThat(listVersionsOpenTo("contractors")).isEmpty();
    }

    @Test
    void opensPreviousRulesToAudienceThatTheDeploymentNames() {
        deployRules("restricted", "north", "contractors");
        runSeconds(100);

        deployRules("good", "north", "contractors");

        assertThat(listVersionsOpenTo("contractors")).containsExactly(2, 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void doesNotOpenPreviousRulesToAudienceOfDiscardedDeployment(boolean isAborted) {
        deployRules("restricted", "north", "contractors");
        runSeconds(100);
        deployRules("good", "north", "contractors");
        if (isAborted) {
            applyAction("abort");
        } else {
            deployRules("corrected", "north", "contractors");
        }
        runSeconds(100);

        assertThatThrownBy(() -> deployRules("good")).hasMessageContaining("must name its values");
    }

    @Test
    void doesNotOpenEditedRulesToAnAudienceThatWasAddedAnyTimeBefore() {
        for (int index = 0; index < 110; index++) {
            deployRules("restricted" + index, "north", "contractors");
            runSeconds(80);
        }

        assertThatThrownBy(() -> deployRules("good_edited")).hasMessageContaining("must name its values");
        assertThat(deployRules("restricted109").changed()).isFalse();
    }

    @Test
    void keepsRemovedAudienceRemovedWhenPreviousRulesAreDeployed() {
        deployRules("good", "north", "contractors");
        deployRules("second", "north");
        runSeconds(100);

        deployRules("good");

        assertThat(getAudiences()).containsExactly("north");
    }

    @ParameterizedTest
    @ValueSource(strings = {"north", "contractors"})
    void doesNotOpenAbortedRulesToTheRestoredAudience(String connectedAudience) {
        deployRules("good", "north", "contractors");
        connectedAudiences = List.of(connectedAudience);
        deployRules("unrestricted", "north");
        applyAction("abort");
        runSeconds(1);

        assertThatThrownBy(() -> deployRules("unrestricted")).hasMessageContaining("must name its values");
    }

    @Test
    void doesNotOpenPreviousRulesToAddedAudienceAfterRestore() {
        deployRules("restricted", "north", "contractors");
        runSeconds(100);
        MetadataView backup = MetadataBackup.parseExport(MetadataBackup.exportMetadata(metadata.getView()));
        ruleSets.deleteRuleSet("north");
        metadata.update((current, changes) -> RuleSetRestore.restoreRuleSets(backup, Map.of(), current, changes))
                .join();

        assertThatThrownBy(() -> deployRules("good")).hasMessageContaining("must name its values");
    }

    @Test
    void queuesDeploymentUntilRollbackWindowEnds() {
        deployRules("second");
        runSeconds(20);
        DeployResult result = deployRules("third");
        assertThat(result.nextStep()).contains("for at least 50 s more", "Version 3 is queued");

        runSeconds(49);
        assertThat(getState().isSealing()).isFalse();
        assertThat(getState().active().version()).isEqualTo(1);
        runSeconds(2);
        assertThat(getState().listStreams()).map(StreamRecord::version).containsExactlyInAnyOrder(2, 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4, 20})
    void refusesFinishAfterRollbackAndReplacesThatVersion(int secondsBeforeRollback) {
        deployRules("bad");
        runSeconds(secondsBeforeRollback);
        assertThat(applyAction("rollback").nextStep()).doesNotContain("finish", "set --percent");
        assertThatThrownBy(() -> applyAction("finish")).hasMessageContaining("was rolled back");

        deployRules("corrected");
        for (int second = 0; second < 100; second++) {
            runSeconds(1);
            assertThat(getState().active().version()).isNotEqualTo(2);
        }
        assertThat(getState().listStreams()).map(StreamRecord::version).containsExactly(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"set", "finish"})
    void movesNoUserToVersionThatIsBeingDeleted(String action) {
        deployRules("bad");
        runSeconds(20);
        applyAction("rollback");
        deployRules("corrected");

        assertThatThrownBy(() -> applyAction(action)).hasMessageContaining("is deleting version=2");
    }

    @Test
    void keepsActiveStreamWhenItsRulesAreDeployedAfterRollback() {
        StreamRecord good = getState().active();
        deployRules("bad");
        runSeconds(20);
        applyAction("rollback");

        assertThat(deployRules("good").message()).contains("version 2 is deleted");
        runSeconds(20);
        assertThat(getState().listStreams()).containsExactly(good);
    }

    @Test
    void reportsHoldWhenHeldRulesAreDeployedAgain() {
        holdReasons = List.of("A table is empty.");
        deployRules("bad");
        runSeconds(1);

        assertThat(deployRules("bad").holdReason()).contains("`rules migrate confirm --rule-set north`");
    }

    @Test
    void checksManualMigrationAgainBeforeItsFirstMove() {
        deployRules("bad");
        ruleSets.controlMigration("north", new MigrationCommand("set", 0.0, null), () -> 0);
        runSeconds(5);
        holdReasons = List.of("A user who has connected since would lose a table.");
        applyAction("set");
        runSeconds(5);

        assertThat(getState().getHoldReason()).isNotNull();
        assertThat(getState().candidate().highestPermille()).isZero();
    }

    @Test
    void advisesAbortOnlyForTheHoldWhileRolledBackVersionIsKept() {
        deployRules("second");
        runSeconds(5);
        assertThat(deployRules("second", "nroth").holdReason()).isNotNull();
        applyAction("rollback");
        runSeconds(20);

        assertThat(RuleSetMessages.describeMigrationSteps(getState(), getState().candidate()))
                .contains("abort --rule-set north` discards it")
                .doesNotContain("deletes it");
        applyAction("abort");
        runSeconds(5);
        assertThat(RuleSetMessages.describeMigrationSteps(getState(), getState().candidate()))
                .contains("abort --rule-set north` deletes it");
    }

    @Test
    void holdsRulesWithTheirAudienceAndChecksThemAfterItsConfirmation() {
        assertThat(deployRules("second", "nroth").holdReason()).contains("refuse 1 of 1");
        runSeconds(5);
        assertThat(getState().candidate().highestPermille()).isZero();
        assertThat(getAudiences()).containsExactly("north");
        assertThatThrownBy(() -> applyAction("finish")).hasMessageContaining("is held");

        holdReasons = List.of("A table is empty.");
        applyAction("confirm");
        runSeconds(5);
        assertThat(getAudiences()).containsExactly("nroth");
        assertThat(getState().getHoldReason()).startsWith("A table is empty.");

        applyAction("abort");
        runSeconds(1);
        assertThat(getAudiences()).containsExactly("north");
        assertThat(getState().candidate()).isNull();
        assertThat(events).contains(ServerError.DEPLOYMENT_HELD, ServerError.TOKEN_POLICY_CHANGED);
    }

    @Test
    void discardsRulesWithTheirHeldAudience() {
        deployRules("second", "nroth");
        applyAction("abort");
        runSeconds(1);

        assertThat(getState().candidate()).isNull();
        assertThat(getState().policyChange()).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"second", "queued"})
    void continuesEarlierMigrationWhenHeldAudienceIsAborted(String rulesOfHeldDeployment) {
        deployRules("second");
        runSeconds(2);
        deployRules(rulesOfHeldDeployment, "nroth");
        applyAction("abort");
        runSeconds(100);

        assertThat(getState().listStreams()).map(StreamRecord::version).containsExactly(2);
        assertThat(getAudiences()).containsExactly("north");
    }

    @Test
    void replacesHeldAudienceWithCorrectedOne() {
        deployRules("second", "nroth");

        assertThat(deployRules("second", "north", "mobile").holdReason()).isNull();
        runSeconds(100);
        assertThat(getState().active().version()).isEqualTo(2);
        assertThatThrownBy(() -> applyAction("abort")).hasMessageContaining("has no migration");
        assertThat(getAudiences()).containsExactly("north", "mobile");
    }

    @Test
    void undoesAudienceThatWasAppliedWithoutConnectedUsers() {
        connectedAudiences = List.of();
        assertThat(deployRules("good", "nroth").changed()).isTrue();
        assertThat(deployRules("good", "nroth").changed()).isFalse();
        assertThat(events).containsExactly(ServerError.TOKEN_POLICY_CHANGED);

        applyAction("abort");
        assertThat(getAudiences()).containsExactly("north");
    }

    @Test
    void holdsAbortThatWouldRefuseUsersOfNewAudience() {
        deployRules("good", "north", "mobile");
        connectedAudiences = List.of("north", "mobile");

        assertThat(applyAction("abort").holdReason()).contains("refuse 1 of 2", "aud=[mobile]");
        assertThat(getAudiences()).containsExactly("north", "mobile");
    }

    @Test
    void refusesConfirmationOfAudienceThatAnotherRuleSetHasTaken() {
        deployRules("good", "south");
        ruleSets.deployRules("south", createRequest("good"), 0);

        assertThatThrownBy(() -> applyAction("confirm")).hasMessageContaining("belongs to ruleSet=south");
    }

    @Test
    void rebuildsActiveRulesWhenLossFollowsHeldAudience() {
        deployRules("second", "nroth");
        isActiveLost = true;
        runSeconds(30);

        assertThat(getState().listStreams()).map(StreamRecord::id).containsExactly(new StreamId(1));
        assertThat(getState().active().rulesText()).contains("good");
    }

    @Test
    void opensOnlyItsOwnRulesToAnAddedAudience() {
        deployRules("second");
        runSeconds(2);
        deployRules("queued", "north", "mobile");
        assertThat(listVersionsOpenTo("mobile")).containsExactly(3);
        assertThat(listVersionsOpenTo("north")).containsExactly(1, 2, 3);

        runSeconds(80);
        applyAction("rollback");
        runSeconds(20);
        assertThat(listVersionsOpenTo("mobile")).containsExactly(3);
    }

    @Test
    void keepsAudienceOfActiveRulesWhenTheyAreRebuilt() {
        holdReasons = List.of("A table is empty.");
        deployRules("second", "north", "mobile");
        runSeconds(1);
        holdReasons = List.of();
        isActiveLost = true;
        runSeconds(30);

        assertThat(getState().active().rulesText()).contains("good");
        assertThat(listVersionsOpenTo("mobile")).isEmpty();
    }

    @Test
    void restoresAudienceOfActiveRulesWhenAReplacedDeploymentIsAborted() {
        deployRules("second", "north", "mobile");
        deployRules("third", "north", "web");

        applyAction("abort");

        assertThat(getAudiences()).containsExactly("north");
    }

    @Test
    void restoresAudienceOfActiveRulesWhenTheyAreDeployedAgain() {
        deployRules("second", "north", "mobile");

        assertThatThrownBy(() -> deployRules("good")).hasMessageContaining("must name its values");
        deployRules("good", "north");
        applyAction("abort");

        assertThat(getAudiences()).containsExactly("north");
    }

    @Test
    void opensNoAbortedRulesToTheRestoredAudience() {
        deployRules("good", "north", "mobile");
        deployRules("second", "north");
        runSeconds(20);

        applyAction("abort");

        assertThat(listVersionsOpenTo("mobile")).containsExactly(1);
    }

    @Test
    void restoresNewRulesAndTheirAudienceOnceUnderANewStreamId() {
        deployRules("second");
        runSeconds(100);
        StreamId exportedId = deployRules("third", "north", "mobile").streamId();
        runSeconds(20);

        MetadataView restored = restoreExport(Map.of());

        RuleSetState state = RuleSetState.findIn(restored, "north").orElseThrow();
        assertThat(state)
                .isEqualTo(new RuleSetState(
                        getState().tokenPolicy(),
                        new StreamRecord(
                                state.active().id(),
                                "north",
                                3,
                                createRequest("third").rules(),
                                false),
                        null,
                        1));
        assertThat(state.active().id()).isNotEqualTo(exportedId);
        assertThat(RuleSetRestore.restoreRuleSets(metadata.getView(), Map.of(), restored, new MetadataChanges()))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restoresActiveRulesWithTheirOwnAudienceAfterRollback(boolean isExportOfLevel4) {
        deployRules("second", "north", "mobile");
        runSeconds(20);
        applyAction("rollback");
        if (isExportOfLevel4) {
            metadata.update(getState().withoutRevisionPolicies()::writeTo).join();
        }

        RuleSetState state =
                RuleSetState.findIn(restoreExport(Map.of()), "north").orElseThrow();

        assertThat(state.active().version()).isEqualTo(1);
        assertThat(state.tokenPolicy().audiences()).containsExactly("north");
    }

    @ParameterizedTest
    @ValueSource(strings = {"unchecked", "divided", "queued"})
    void restoresUndecidedMigrationOnlyWithASelectedVersion(String situation) {
        deployRules("second");
        if (!situation.equals("unchecked")) {
            runSeconds(2);
        }
        if (situation.equals("divided")) {
            applyAction("set");
        } else if (situation.equals("queued")) {
            deployRules("third");
        }

        assertThatThrownBy(() -> restoreExport(Map.of())).hasMessageContaining("--rules-version north=VERSION");
        assertThatThrownBy(() -> restoreExport(Map.of("north", 9))).hasMessageContaining("not version=9");
        assertThat(restoreExport(Map.of("north", 2)).list(StreamRecord.TABLE))
                .map(StreamRecord::version)
                .containsExactly(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rolled back", "held", "queued"})
    void inheritsNoAudienceFromAReplacedVersion(String situation) {
        if (situation.equals("queued")) {
            deployRules("earlier");
            runSeconds(2);
        }
        holdReasons = situation.equals("held") ? List.of("A table is empty.") : List.of();
        deployRules("restricted", "north", "contractors");
        runSeconds(20);
        if (situation.equals("rolled back")) {
            applyAction("rollback");
        }

        assertThatThrownBy(() -> deployRules("unrestricted")).hasMessageContaining("Remedy: pass --audience");
        int version = deployRules("unrestricted", "north").version();
        assertThat(listVersionsOpenTo("contractors")).doesNotContain(version);
    }

    @ParameterizedTest
    @ValueSource(strings = {"unrestricted", "corrected"})
    void releasesNoRulesWithoutTheirHeldAudience(String column) {
        deployRules("good", "north", "contractors");
        connectedAudiences = List.of("north", "contractors");
        assertThat(deployRules("unrestricted", "north").holdReason()).isNotNull();

        assertThatThrownBy(() -> deployRules(column)).hasMessageContaining("Remedy: pass --audience");
        runSeconds(20);
        assertThat(getState().candidate().highestPermille()).isZero();
    }

    @Test
    void inheritsNoAudienceWhileVersionsOfMigrationDiffer() {
        deployRules("second", "north", "mobile");
        runSeconds(2);

        assertThatThrownBy(() -> deployRules("third")).hasMessageContaining("must name its values");
        deployRules("third", "north", "mobile");

        assertThat(listVersionsOpenTo("mobile")).containsExactly(2, 3);
    }

    @Test
    void migratesToRolledBackRulesThatAreDeployedAgain() {
        deployRules("second");
        runSeconds(20);
        applyAction("rollback");

        assertThat(deployRules("second").changed()).isTrue();
        runSeconds(100);
        assertThat(getState().candidate()).isNull();
        assertThat(getState().active().rulesText()).contains("second");
    }

    @Test
    void releasesHeldMigrationWhoseRulesAreDeployedWithAcceptedRowLoss() {
        holdReasons = List.of("A table is empty.");
        deployRules("second");
        runSeconds(1);

        var request = new DeployRequest(
                createRequest("second").rules(), null, null, null, false, true, null, null, false, null);
        assertThat(ruleSets.deployRules("north", request, 0).holdReason()).isNull();
        runSeconds(100);
        assertThat(getState().active().version()).isEqualTo(2);
    }

    @Test
    void plansChangeOfAudienceWithUnchangedRules() {
        assertThat(ruleSets.planDeployment("north", createRequest("good", "mobile"))
                        .reason())
                .contains("The deployment sets", "mobile");
    }

    @ParameterizedTest
    @ValueSource(strings = {"abort", "abort of a further audience", "deployment", "restore"})
    void keepsAudienceRemovedThatWasRemovedDuringAMigration(String nextStep) {
        deployRules("good", "north", "partner");
        holdReasons = List.of("A table is empty.");
        deployRules("second", "north", "partner");
        runSeconds(1);
        deployRules("second", "north");

        switch (nextStep) {
            case "restore" ->
                assertThat(RuleSetState.findIn(restoreExport(Map.of()), "north")
                                .orElseThrow()
                                .tokenPolicy()
                                .audiences())
                        .containsExactly("north");
            case "deployment" ->
                assertThatThrownBy(() -> deployRules("good")).hasMessageContaining("must name its values");
            default -> {
                deployRules(
                        "corrected", nextStep.equals("abort") ? new String[] {"north"} : new String[] {"north", "web"});
                applyAction("abort");
                runSeconds(1);
                deployRules("third");
            }
        }

        assertThat(getAudiences()).containsExactly("north");
    }

    @ParameterizedTest
    @ValueSource(strings = {"moved", "corrected", "queued"})
    void restoresReplacedAudienceWithTheActiveRules(String situation) {
        connectedAudiences = List.of();
        holdReasons = situation.equals("corrected") ? List.of("A table is empty.") : List.of();
        deployRules("second", "mobile");
        runSeconds(20);
        if (situation.equals("moved")) {
            connectedAudiences = List.of("mobile");
        } else {
            deployRules("third", "mobile");
        }

        applyAction("abort");
        runSeconds(20);

        assertThat(listVersionsOpenTo("north")).containsExactly(1);
    }

    @Test
    void keepsAudienceOfPromotedRulesWhenTheQueuedDeploymentIsAborted() {
        connectedAudiences = List.of();
        deployRules("second", "mobile");
        runSeconds(20);
        deployRules("third", "mobile");
        runSeconds(55);

        applyAction("abort");
        runSeconds(20);

        assertThat(getAudiences()).containsExactly("mobile");
        assertThat(listVersionsOpenTo("mobile")).containsExactly(2);
    }

    @Test
    void recordsAudiencesOfMigrationThatBeganBelowLevel5() {
        deployRules("second", "north", "mobile");
        RuleSetState state = getState();

        assertThat(state.withoutRevisionPolicies().withDeployedPolicies()).isEqualTo(state);
        assertThat(state.withDeployedPolicies()).isEqualTo(state);
    }

    @Test
    void restoresAudienceAndClaimWithTheFileThatStatesThem() {
        connectedAudiences = List.of();
        DeployRequest first = createFileRequest("good", "audience: north, required_claim: role=staff");
        assertThat(ruleSets.deployRules("north", first, 0).streamCreated()).isFalse();
        ruleSets.deployRules(
                "north", createFileRequest("restricted", "audience: [north, partner], required_claim: none"), 0);
        runSeconds(100);
        assertThat(getState().tokenPolicy()).isEqualTo(new TokenPolicy(List.of("north", "partner"), null));

        assertThat(ruleSets.planDeployment("north", first).method()).isEqualTo(DeploymentPlan.Method.MIGRATION);
        ruleSets.deployRules("north", first, 0);
        runSeconds(100);

        assertThat(getState().active().version()).isEqualTo(3);
        assertThat(getState().tokenPolicy()).isEqualTo(new TokenPolicy(List.of("north"), "role=staff"));
    }

    @Test
    void keepsRequiredClaimThatFileOmits() {
        connectedAudiences = List.of();
        ruleSets.deployRules("north", createFileRequest("good", "required_claim: role=staff"), 0);

        ruleSets.deployRules("north", createFileRequest("second", "audience: mobile"), 0);

        assertThat(getState().tokenPolicy()).isEqualTo(new TokenPolicy(List.of("mobile"), "role=staff"));
    }

    @Test
    void refusesOptionThatContradictsTheFile() {
        String rules = createFileRequest("second", "audience: [north, web], required_claim: none")
                .rules();

        for (DeployRequest request : List.of(
                new DeployRequest(rules, null, List.of("north"), null, false, false, null, null, false, null),
                new DeployRequest(rules, null, null, "role=staff", false, false, null, null, false, null))) {
            assertThatThrownBy(() -> ruleSets.planDeployment("north", request))
                    .hasMessageContaining("differs from the file");
            assertThatThrownBy(() -> ruleSets.deployRules("north", request, 0))
                    .hasMessageContaining("differs from the file");
        }
        var agreeing =
                new DeployRequest(rules, null, List.of("web", "north"), "", false, false, null, null, false, null);
        assertThat(ruleSets.deployRules("north", agreeing, 0).changed()).isTrue();
    }

    @Test
    void refusesFileWithAudienceBelowFeatureLevel6() {
        metadata.update((metadataView, changes) -> changes.put(FeatureLevel.KEY, FeatureLevel.LEVEL_5))
                .join();

        assertThatThrownBy(() -> ruleSets.deployRules("north", createFileRequest("second", "audience: north"), 0))
                .hasMessageContaining("upgrade every node");
    }

    @Test
    void ignoresOutdatedAudienceOfStoredTextInRollback() {
        ruleSets.deployRules("north", createFileRequest("second", "audience: [north, partner]"), 0);
        runSeconds(100);
        ruleSets.deployRules("north", createFileRequest("second", "audience: north"), 0);
        assertThat(ruleSets.deployRules("north", createFileRequest("third", "audience: north"), 0)
                        .inPlace())
                .isTrue();

        applyAction("rollback");

        assertThat(getState().active().rulesText()).contains("partner");
        assertThat(listVersionsOpenTo("partner")).isEmpty();
    }

    private static DeployRequest createFileRequest(String column, String settings) {
        String rules = createRequest(column).rules().replace("edition: 3", "edition: 3, " + settings);
        return new DeployRequest(rules, null, null, null, false, false, null, null, false, null);
    }

    private MetadataView restoreExport(Map<String, Integer> versions) {
        MetadataView backup = MetadataBackup.parseExport(MetadataBackup.exportMetadata(metadata.getView()));
        return new FakeMetadata()
                .update((current, changes) -> RuleSetRestore.restoreRuleSets(backup, versions, current, changes))
                .join();
    }

    private List<Integer> listVersionsOpenTo(String audience) {
        return getState().listVersions().stream()
                .filter(stream -> getAudiences().contains(audience)
                        && stream.findLatestTokenPolicy()
                                .map(policy -> policy.audiences().contains(audience))
                                .orElse(true))
                .map(StreamRecord::version)
                .toList();
    }

    private DeployResult deployRules(String column, String... audiences) {
        return ruleSets.deployRules("north", createRequest(column, audiences), 0);
    }

    private static DeployRequest createRequest(String column, String... audiences) {
        return new DeployRequest(
                "{config: {edition: 3}, streams: {s: {query: 'SELECT _id AS id, %s FROM jobs'}}}".formatted(column),
                null,
                audiences.length == 0 ? null : List.of(audiences),
                null,
                false,
                false,
                10.0,
                60.0,
                false,
                null);
    }

    private CommandResult applyAction(String action) {
        return ruleSets.controlMigration("north", new MigrationCommand(action, 50.0, null), () -> 0);
    }

    private RuleSetState getState() {
        return RuleSetState.findIn(metadata.getView(), "north").orElseThrow();
    }

    private List<String> getAudiences() {
        return getState().tokenPolicy().audiences();
    }

    private void runSeconds(int seconds) {
        for (int second = 0; second < seconds; second++) {
            RuleSetState next = planners.computeIfAbsent(
                            getState().listStreams(),
                            streams -> new MigrationPlanner(() -> new StreamId(1), state -> Optional.of(holdReasons)))
                    .planStep(getState(), this::getHealth, 1);
            metadata.update(next::writeTo).join();
        }
    }

    private StreamHealth getHealth(StreamRecord stream) {
        boolean isLost = isActiveLost && stream.version() == 1;
        return new StreamHealth(
                !isLost, false, false, isLost, stream.sealRequested() ? OptionalLong.of(1) : OptionalLong.empty());
    }
}
