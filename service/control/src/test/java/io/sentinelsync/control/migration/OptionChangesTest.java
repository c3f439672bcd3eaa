package io.sentinelsync.control.migration;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.RuleSetOptions;
import io.sentinelsync.cluster.metadata.RulesHold;
import io.sentinelsync.control.migration.RuleSets.DeployRequest;
import io.sentinelsync.control.migration.RuleSets.DeployResult;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OptionChangesTest {
    private static final String RULES = """
        config: {edition: 3}
        streams:
          own:
            priority: 1
            query: SELECT _id AS id, title FROM notes WHERE owner = auth.user_id()
          shared:
            query: SELECT _id AS id, title FROM notes WHERE reader = auth.user_id()
        """;

    private final FakeMetadata metadata = new FakeMetadata();
    private final RuleSets ruleSets =
            new RuleSets(metadata, (code, streamId, message) -> {}, name -> List.of(), new ScriptedPlanner(), "app");

    @BeforeEach
    void enableLevel() {
        setLevel(metadata, FeatureLevel.LEVEL_6);
    }

    @Test
    void changesOnlyWhenRequestedAndWithoutNewStream() {
        DeployResult first = deployRules(RULES, null);
        assertThat(metadata.getView().list(RuleSetOptions.TABLE)).isEmpty();

        assertThat(ruleSets.planDeployment("north", createRequest(RULES, true)).reason())
                .contains("Partial checkpoints are turned on");
        assertThat(isEnabled(metadata)).isFalse();
        DeployResult enabled = deployRules(RULES, true);
        assertThat(enabled.changed()).isTrue();
        assertThat(enabled.streamId()).isEqualTo(first.streamId());
        assertThat(enabled.warnings()).isEmpty();
        assertThat(deployRules(RULES, true).changed()).isFalse();

        deployRules(RULES.replace("title", "body"), null);
        assertThat(isEnabled(metadata)).isTrue();

        assertThat(deployRules(RULES.replace("title", "text"), false).message()).contains("turned off");
        assertThat(metadata.getView().list(RuleSetOptions.TABLE)).isEmpty();
    }

    @Test
    void isRefusedBelowItsFeatureLevel() {
        setLevel(metadata, FeatureLevel.LEVEL_5);
        long version = metadata.getView().getVersion();

        assertThatThrownBy(() -> ruleSets.planDeployment("north", createRequest(RULES, true)))
                .hasMessageContaining("needs feature level 6");
        assertThatThrownBy(() -> deployRules(RULES, true)).hasMessageContaining("needs feature level 6");
        assertThat(metadata.getView().getVersion()).isEqualTo(version);
    }

    @Test
    void warnsOfQueriesWithDifferentVersionsOfOneRow() {
        assertThat(deployRules(RULES.replaceFirst("title", "title, body"), true).warnings())
                .singleElement()
                .asString()
                .contains("own (line 5) and shared (line 7)");
    }

    @Test
    void isRestoredFromExportAndDeletedWithItsRuleSet() {
        deployRules(RULES, true);
        var restored = new FakeMetadata();
        setLevel(restored, FeatureLevel.LEVEL_6);
        restored.update((view, changes) -> RuleSetRestore.restoreRuleSets(metadata.getView(), Map.of(), view, changes))
                .join();
        assertThat(isEnabled(restored)).isTrue();

        ruleSets.deleteRuleSet("north");
        deployRules(RULES, null);
        assertThat(isEnabled(metadata)).isFalse();
    }

    @Test
    void doesNotKeepPartialCheckpointsOfBackup() {
        deployRules(RULES, true);
        metadata.update((view, changes) -> RulesHold.holdIfOutdated(view, changes, 9))
                .join();
        checkState(RulesHold.findActive(metadata.getView(), "north").isPresent(), "The rule set is not held.");

        DeployResult result = deployRules(RULES.replace("title", "summary"), null);

        assertThat(isEnabled(metadata)).isFalse();
        assertThat(result.message()).contains("Partial checkpoints are turned off.");

        deployRules(RULES.replace("title", "summary"), true);
        deployRules(RULES.replace("title", "name"), null);
        assertThat(isEnabled(metadata))
                .as("the value that was stated since the restore")
                .isTrue();
    }

    private static boolean isEnabled(FakeMetadata target) {
        return RuleSetOptions.readFrom(target.getView(), "north").partialCheckpoints();
    }

    private static void setLevel(FakeMetadata target, FeatureLevel level) {
        target.update((view, changes) -> changes.put(FeatureLevel.KEY, level)).join();
    }

    private DeployResult deployRules(String rules, Boolean partialCheckpoints) {
        return ruleSets.deployRules("north", createRequest(rules, partialCheckpoints), 0);
    }

    private static DeployRequest createRequest(String rules, Boolean partialCheckpoints) {
        return new DeployRequest(rules, null, null, null, false, false, null, null, false, null, partialCheckpoints);
    }
}
