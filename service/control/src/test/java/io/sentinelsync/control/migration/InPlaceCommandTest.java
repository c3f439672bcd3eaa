package io.sentinelsync.control.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.RulesHistory;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.control.migration.DeploymentPlan.Method;
import io.sentinelsync.control.migration.RuleSets.DeployRequest;
import io.sentinelsync.control.migration.RuleSets.DeployResult;
import io.sentinelsync.rules.RequestContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The operator's commands around changes in place. */
class InPlaceCommandTest {
    private final FakeMetadata metadata = new FakeMetadata();
    private final List<RequestContext> users = new ArrayList<>();
    private final RuleSets ruleSets =
            new RuleSets(metadata, (code, streamId, message) -> {}, name -> users, new ScriptedPlanner(), "app");

    @BeforeEach
    void deployFirstVersion() {

        deployRules("first");
    }

    @Test
    void plansWithoutChangingTheMetadata() {
        long metadataVersion = metadata.getView().getVersion();

        assertThat(Stream.of(
                                createRequest("first", null, false),
                                createRequest("second", null, false),
                                createRequest("second", null, true),
                                createRequest("second", List.of("other"), false))
                        .map(request ->
                                ruleSets.planDeployment("north", request).method()))
                .containsExactly(Method.UNCHANGED, Method.IN_PLACE, Method.MIGRATION, Method.MIGRATION);
        assertThat(metadata.getView().getVersion()).isEqualTo(metadataVersion);
    }

    @Test
    void keepsRevisionsUntilLaterOneIsPublished() {
        deployRules("second");
        assertThat(deployRules("third").version()).isEqualTo(3);
        RulesHistory history = getState().active().history();

        assertThat(history.withPublished(0).revisions())
                .map(StreamRules::version)
                .containsExactly(1, 2, 3);
        assertThat(history.withPublished(1).revisions())
                .map(StreamRules::version)
                .containsExactly(2, 3);
    }

    @Test
    void holdsRulesOutsideTheStreamUntilConfirmed() {
        assertThat(deployRules("typo").holdReason()).isNotNull();
        assertThat(getState().active().listRules()).hasSize(1);
        assertThatThrownBy(() -> applyAction("finish")).hasMessageContaining("is held");

        assertThat(applyAction("confirm")).contains("in place to version 2").doesNotContain("Discarded");
        assertThat(getState().active().rulesText()).contains("typo");
        assertThat(getState().getHeldRules()).isNull();
    }

    @Test
    void discardsHeldRulesOnAbortAndOnAnyDeployment() {
        for (Runnable command : List.<Runnable>of(
                () -> applyAction("abort"),
                () -> deployRules("first"),
                () -> deployRules("second"),
                () -> ruleSets.deployRules("north", createRequest("third", null, true), 0))) {
            deployRules("typo");
            assertThat(getState().getHeldRules()).isNotNull();
            command.run();
            assertThat(getState().getHeldRules()).isNull();
        }
    }

    @Test
    void rollsBackOnceAndNeverReturnsToTheRolledBackRules() {
        deployRules("bad");
        assertThatThrownBy(() -> applyAction("abort"))
                .hasMessageContaining("`rules migrate rollback --rule-set north`");

        assertThat(applyAction("rollback")).contains("in place to version 3");
        assertThatThrownBy(() -> applyAction("rollback")).hasMessageContaining("has no migration");
        assertThat(getState().active().rulesText()).contains("first");
    }

    @Test
    void endsRollbackOnFinish() {
        deployRules("second");

        assertThat(applyAction("finish")).contains("Version 2 can no longer be rolled back.");
        assertThatThrownBy(() -> applyAction("rollback")).hasMessageContaining("has no migration");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void opensNoEarlierRevisionToALaterAudience(int publishedRevision) {

        deployRules("second");
        metadata.update(getState().updateHistory(history -> history.withPublished(publishedRevision))::writeTo)
                .join();
        DeployRequest request = createRequest("second", List.of("north", "mobile"), false);

        assertThat(ruleSets.planDeployment("north", request).method()).isEqualTo(Method.UNCHANGED);
        assertThat(ruleSets.deployRules("north", request, 0).streamCreated()).isFalse();

        StreamRecord active = getState().active();
        assertThat(active.tokenPolicies())
                .isEqualTo(publishedRevision == 0 ? Map.of(0, TokenPolicy.ofAudience("north")) : null);
        assertThat(getState().getDeployedPolicy(active).audiences()).containsExactly("north", "mobile");
        assertThat(active.history().rollbackText()).isNull();
        assertThat(ruleSets.deployRules("north", request, 0).changed()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void correctsMistypedAudienceOfChangedStreamWithoutMigration(boolean isHeld) {

        deployRules("second");
        if (isHeld) {
            users.add(new RequestContext("{\"aud\": [\"north\"]}", "{}", true, List.of()));
        }
        ruleSets.deployRules("north", createRequest("second", List.of("nroth"), false), 0);
        assertThat(getState().getHeldPolicyChange() != null).isEqualTo(isHeld);

        ruleSets.deployRules("north", createRequest("second", List.of("north"), false), 0);

        assertThat(getState().getLatestVersion()).isEqualTo(getState().active());
        assertThat(getState().tokenPolicy()).isEqualTo(TokenPolicy.ofAudience("north"));
        assertThat(getState().getHeldPolicyChange()).isNull();
    }

    @Test
    void opensStreamThatEarlierReleaseChangedToFurtherTokensOnlyAfterTheUpgrade() {
        changeRulesAsEarlierRelease();
        deployRules("third");
        assertThat(getState().active().history().getLastUncheckedRevision()).isEqualTo(1);
        String rules = getState().active().rulesText();
        var restriction = new DeployRequest(rules, null, null, "staff=true", false, false, null, null, false, null);
        var opening = new DeployRequest(rules, null, null, "", false, false, null, null, false, null);

        assertThat(ruleSets.deployRules("north", restriction, 0).changed()).isTrue();
        assertThatThrownBy(() -> ruleSets.planDeployment("north", opening)).hasMessageContaining("upgrade every node");
        assertThatThrownBy(() -> ruleSets.deployRules("north", opening, 0)).hasMessageContaining("upgrade every node");

        setFeatureLevel(FeatureLevel.LEVEL_6);
        assertThat(ruleSets.deployRules("north", opening, 0).streamCreated()).isFalse();
        assertThat(getState().tokenPolicy()).isEqualTo(TokenPolicy.ofAudience("north"));
    }

    @Test
    void refusesConfirmationThatOpensStreamOfEarlierReleaseToAFurtherAudience() {
        changeRulesAsEarlierRelease();
        var held = new TokenPolicyChange(getState().tokenPolicy(), TokenPolicy.ofAudience("mobile"), null, "Held.");
        metadata.update(getState().withPolicyChange(held)::writeTo).join();

        assertThatThrownBy(() -> applyAction("confirm")).hasMessageContaining("upgrade every node");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rollback", "abort", "pause"})
    void opensNoStreamOfEarlierReleaseToAudienceOfDiscardedMigration(String action) {
        changeRulesAsEarlierRelease();
        ruleSets.deployRules("north", createRequest("third", List.of("north", "mobile"), false), 0);
        applyAction(action);

        assertThatThrownBy(() ->
                        ruleSets.deployRules("north", createRequest("second", List.of("north", "mobile"), false), 0))
                .hasMessageContaining("upgrade every node");
        assertThat(getState().getDeployedPolicy(getState().active())).isEqualTo(TokenPolicy.ofAudience("north"));
    }

    @Test
    void refusesChangeInPlaceToRulesThatPrecedeAnAddedAudience() {

        deployRules("second");
        ruleSets.deployRules("north", createRequest("second", List.of("north", "mobile"), false), 0);
        metadata.update(new RuleSetState(getState().tokenPolicy(), getState().getLatestVersion(), null, 0)::writeTo)
                .join();

        assertThatThrownBy(() -> deployRules("first")).hasMessageContaining("must name its values");
    }

    @Test
    void opensPreviousRulesToAudienceOfHeldChangeOnlyAtItsConfirmation() {

        deployRules("typo");
        applyAction("confirm");
        List<String> audiences = List.of("north", "mobile");
        ruleSets.deployRules("north", createRequest("second", audiences, false), 0);
        metadata.update(new RuleSetState(getState().tokenPolicy(), getState().getLatestVersion(), null, 0)::writeTo)
                .join();
        ruleSets.deployRules("north", createRequest("typo", audiences, false), 0);
        applyAction("abort");

        assertThatThrownBy(() -> deployRules("typo")).hasMessageContaining("must name its values");

        ruleSets.deployRules("north", createRequest("typo", audiences, false), 0);
        applyAction("confirm");
        assertThat(getState().active().rulesText()).contains("typo");
    }

    @Test
    void keepsPolicyOfEarlierRevisionUntilTheLaterOneIsPublished() {

        deployRules("second");
        String rules = getState().active().rulesText();

        ruleSets.deployRules(
                "north", new DeployRequest(rules, null, null, "staff=true", false, false, null, null, false, null), 0);

        assertThat(getState().active().tokenPolicies()).isEqualTo(Map.of(0, TokenPolicy.ofAudience("north")));
        assertThat(getState()
                        .updateHistory(history -> history.withPublished(1))
                        .active()
                        .tokenPolicies())
                .isNull();
        assertThatThrownBy(() -> applyAction("rollback")).hasMessageContaining("has no migration");
    }

    @Test
    void refusesConfirmationOfRulesThatAreAbortedWhileItIsPlanned() {
        deployRules("typo");
        DeploymentPlanner abortingPlanner = Reflection.newProxy(DeploymentPlanner.class, (proxy, method, arguments) -> {
            applyAction("abort");
            return method.invoke(new ScriptedPlanner(), arguments);
        });
        var otherNode =
                new RuleSets(metadata, (code, streamId, message) -> {}, name -> List.of(), abortingPlanner, "app");

        assertThatThrownBy(
                        () -> otherNode.controlMigration("north", new MigrationCommand("confirm", null, null), () -> 0))
                .hasMessageContaining("changed concurrently");
        assertThat(getState().active().rulesText()).contains("first");
    }

    @Test
    void derivesRollbackWindowFromTheRequestedDurationOfTheMove() {
        String rules = createRequest("second", null, false).rules();

        ruleSets.deployRules(
                "north", new DeployRequest(rules, null, null, null, false, false, 1800.0, null, false, null), 0);

        assertThat(getState().candidate().getRollbackSeconds()).isEqualTo(1800);
    }

    @Test
    void compilesAndReplacesQualifiedRulesAfterTheDatabaseIsRenamed() {
        String rules = createRequest("second", null, false).rules().replace("jobs", "app.jobs");
        ruleSets.deployRules(
                "north", new DeployRequest(rules, null, null, null, false, false, null, null, false, null), 0);
        var renamed = new RuleSets(
                metadata, (code, streamId, message) -> {}, name -> List.of(), new ScriptedPlanner(), "renamed");

        StreamRecord stream = getState().active();
        assertThat(stream.compileRules(stream.getLatestRules(), "renamed").getFingerprint())
                .isEqualTo(stream.compileRules(stream.getLatestRules(), "app").getFingerprint());
        assertThat(renamed.deployRules("north", createRequest("third", null, false), 0)
                        .version())
                .isEqualTo(3);
    }

    private void changeRulesAsEarlierRelease() {
        setFeatureLevel(FeatureLevel.LEVEL_5);
        deployRules("second");
        metadata.update(getState().updateHistory(history -> new RulesHistory(history.revisions(), null, null))::writeTo)
                .join();
    }

    private void setFeatureLevel(FeatureLevel level) {
        metadata.update((metadataView, changes) -> changes.put(FeatureLevel.KEY, level))
                .join();
    }

    private DeployResult deployRules(String column) {
        return ruleSets.deployRules("north", createRequest(column, null, false), 0);
    }

    static DeployRequest createRequest(String column, List<String> audiences, boolean migrates) {
        return new DeployRequest(
                "{config: {edition: 3}, streams: {s: {query: 'SELECT _id AS id, %s_column FROM jobs'}}}"
                        .formatted(column),
                null,
                audiences,
                null,
                false,
                false,
                null,
                null,
                migrates,
                null);
    }

    private String applyAction(String action) {
        return ruleSets.controlMigration("north", new MigrationCommand(action, null, null), () -> 0)
                .message();
    }

    private RuleSetState getState() {
        return RuleSetState.findIn(metadata.getView(), "north").orElseThrow();
    }
}
