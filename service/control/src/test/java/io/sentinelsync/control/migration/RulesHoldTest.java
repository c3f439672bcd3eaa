package io.sentinelsync.control.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.GenerationRecord;
import io.sentinelsync.cluster.metadata.Generations;
import io.sentinelsync.cluster.metadata.MetadataBackup;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RulesHold;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.control.migration.RuleSets.DeployRequest;
import io.sentinelsync.control.migration.RuleSets.DeployResult;
import io.sentinelsync.core.StreamId;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which commands the rules generation counts, and what ends the hold of a restored rule set. */
class RulesHoldTest {
    private final FakeMetadata metadata = new FakeMetadata();
    private final RuleSets ruleSets =
            new RuleSets(metadata, (code, streamId, message) -> {}, name -> List.of(), new ScriptedPlanner(), "app");

    @BeforeEach
    void deployFirstVersions() {
        deployRules("north", "first", false);
        deployRules("south", "first", false);
        incrementPending();
    }

    @Test
    void countsEachCommandThatChangesRuleSet() {
        List<Runnable> commands = List.of(
                () -> deployRules("north", "second", false),
                () -> applyAction("rollback"),
                () -> ruleSets.deployRules("south", createRequest("first", List.of("other"), false), 0),
                () -> deployRules("north", "third", true),
                () -> applyAction("abort"),
                () -> ruleSets.deleteRuleSet("north"));
        for (Runnable command : commands) {
            long previous = Generations.readFrom(metadata.getView()).rules();
            command.run();
            assertThat(incrementPending()).isEqualTo(previous + 1);
        }

        ruleSets.deployRules("south", createRequest("first", List.of("other"), false), 0);
        assertThat(GenerationRecord.hasPendingChange(metadata.getView())).isFalse();
    }

    @Test
    void servesOnlyRuleSetThatIsDeployedAgainAndOnlyOnceItHasPublished() {
        holdRuleSets();

        assertThat(deployRules("north", "second", false).warnings())
                .singleElement()
                .asString()
                .contains("audiences=[north]");
        assertThat(isHeld("north")).isTrue();
        updateNorth(state -> state.updateHistory(history -> history.withPublished(1)));

        assertThat(isHeld("north")).isFalse();
        assertThat(isHeld("south")).isTrue();
        deployRules("north", "third", false);
        assertThat(isHeld("north")).isFalse();
        assertThat(metadata.getView().get(RulesHold.TABLE.getKey("north"))).isEmpty();
    }

    @Test
    void endsHoldByConfirmationOrByDeploymentOfSameRules() {
        holdRuleSets();

        assertThat(ruleSets.confirmRestore("north")).contains("version 1", "audiences=[north]");
        assertThat(isHeld("north")).isFalse();
        assertThat(isHeld("south")).isTrue();
        assertThatThrownBy(() -> ruleSets.confirmRestore("north")).hasMessageContaining("is not held");

        deployRules("south", "first", false);
        assertThat(isHeld("south")).isFalse();
    }

    @Test
    void countsEndOfHoldAlthoughNoRecordOfRuleSetChanges() {
        holdRuleSets();

        ruleSets.confirmRestore("north");
        assertThat(incrementPending()).isEqualTo(2);
        deployRules("south", "first", false);
        assertThat(incrementPending()).isEqualTo(3);
    }

    @Test
    void offersNoRollbackToRulesFromBeforeHold() {
        deployRules("north", "second", false);
        holdRuleSets();
        assertThatThrownBy(() -> applyAction("rollback")).hasMessageContaining("is held after a restore");

        deployRules("north", "third", false);
        updateNorth(state -> state.updateHistory(history -> history.withPublished(2)));

        assertThat(isHeld("north")).isFalse();
        assertThatThrownBy(() -> applyAction("rollback")).hasMessageContaining("has no migration");
    }

    @Test
    void holdsDeletedRuleSetThatIsRestoredFromOwnExport() {
        MetadataView export = exportMetadata();
        deployRules("north", "second", false);
        ruleSets.deleteRuleSet("north");

        metadata.update((view, changes) -> RuleSetRestore.restoreRuleSets(export, Map.of(), view, changes));

        assertThat(isHeld("north")).isTrue();
        assertThat(isHeld("south")).isFalse();
    }

    @Test
    void holdsWhileMigrationRoutesAnyUserToRestoredRules() {
        holdRuleSets();
        deployRules("north", "second", true);

        for (int permille : List.of(0, 999, 1000, 999)) {
            updateNorth(state -> state.withCandidate(state.candidate().withPermille(permille)));
            assertThat(isHeld("north")).as("permille=%d", permille).isEqualTo(permille < 1000);
        }
    }

    @Test
    void keepsHoldThroughHeldDeploymentAndRebuildOfStream() {
        holdRuleSets();

        assertThat(deployRules("north", "typo", false).holdReason()).isNotNull();
        assertThat(isHeld("north")).isTrue();

        updateNorth(state -> state.withActive(
                new StreamRecord(new StreamId(77), "north", 1, state.active().rulesText(), false)));
        assertThat(isHeld("north")).isTrue();
    }

    @Test
    void holdsRestoredExportOnlyIfSentinelWasAheadOfItOrItWasHeld() {
        MetadataView earlier = exportMetadata();
        deployRules("north", "second", false);
        long sentinelGeneration = incrementPending();
        MetadataView current = exportMetadata();
        holdRuleSets();
        MetadataView held = exportMetadata();

        assertThat(isHeldAfterRestore(earlier, sentinelGeneration)).isTrue();
        assertThat(isHeldAfterRestore(current, sentinelGeneration)).isFalse();
        assertThat(isHeldAfterRestore(earlier, 0)).isFalse();
        assertThat(isHeldAfterRestore(held, sentinelGeneration)).isTrue();
    }

    private static boolean isHeldAfterRestore(MetadataView export, long sentinelGeneration) {
        var successor = new FakeMetadata();
        successor.update((view, changes) -> changes.put(
                GenerationRecord.KEY,
                GenerationRecord.readFrom(view).adoptGenerations(new Generations(sentinelGeneration, 0))));
        successor.update((view, changes) -> RuleSetRestore.restoreRuleSets(export, Map.of(), view, changes));
        // Otherwise a second restore of the same export would be held.
        assertThat(GenerationRecord.hasPendingChange(successor.getView())).isFalse();
        return RulesHold.findActive(successor.getView(), "south").isPresent();
    }

    private MetadataView exportMetadata() {
        return MetadataBackup.parseExport(MetadataBackup.exportMetadata(metadata.getView()));
    }

    private long incrementPending() {
        metadata.update((view, changes) -> changes.put(GenerationRecord.KEY, GenerationRecord.incrementPending(view)));
        return Generations.readFrom(metadata.getView()).rules();
    }

    private void holdRuleSets() {
        metadata.update((view, changes) -> RulesHold.holdIfOutdated(view, changes, 9));
    }

    private boolean isHeld(String ruleSet) {
        return RulesHold.findActive(metadata.getView(), ruleSet).isPresent();
    }

    private void updateNorth(UnaryOperator<RuleSetState> update) {
        metadata.update((view, changes) ->
                update.apply(RuleSetState.findIn(view, "north").orElseThrow()).writeTo(view, changes));
    }

    private void applyAction(String action) {
        ruleSets.controlMigration("north", new MigrationCommand(action, null, null), () -> 0);
    }

    private DeployResult deployRules(String ruleSet, String column, boolean migrates) {
        return ruleSets.deployRules(ruleSet, createRequest(column, null, migrates), 0);
    }

    private static DeployRequest createRequest(String column, List<String> audiences, boolean migrates) {
        String rules = "{config: {edition: 3}, streams: {s: {query: 'SELECT _id AS id, %s_column FROM jobs'}}}";
        return new DeployRequest(
                rules.formatted(column), null, audiences, null, false, false, null, null, migrates, null);
    }
}
