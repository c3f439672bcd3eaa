package io.sentinelsync.control.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.control.migration.RuleSets.DeployRequest;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Database qualifiers in deployments, rollbacks and restores. */
class OtherDatabasesDeploymentTest {
    private final FakeMetadata metadata = new FakeMetadata();
    private final ScriptedPlanner planner = new ScriptedPlanner();

    @BeforeEach
    void enableLevel6() {
        setLevel(metadata, FeatureLevel.LEVEL_6);
    }

    @Test
    void checksSourceOnlyForDatabaseThatRuleSetDoesNotReadYet() {
        deployRules("app", "app.jobs");
        deployRules("app", "erp.parts");
        deployRules("app", "erp.stock");

        assertThat(planner.checkedDatabases).containsExactly("erp");
        assertThat(listCollections(metadata, "app")).containsExactly("$erp.stock");
    }

    @Test
    void keepsResolutionInRollback() {
        deployRules("app", "erp.parts");
        deployRules("app", "parts");

        createRuleSets("app").controlMigration("north", new MigrationCommand("rollback", null, null), () -> 0);

        assertThat(listCollections(metadata, "app")).containsExactly("$erp.parts");
    }

    /** A pipeline deploys the same file again, and the source can still have a stale database of that name. */
    @Test
    void refusesQualifierForEarlierNameOfSourceDatabase() {
        deployRules("app", "app.jobs");

        assertThatThrownBy(() -> deployRules("renamed", "app.jobs")).hasMessageContaining("Remove the qualifier");
        assertThat(listCollections(metadata, "renamed")).containsExactly("jobs");
    }

    @Test
    void refusesDeploymentBelowLevel6() {
        setLevel(metadata, FeatureLevel.LEVEL_5);

        assertThatThrownBy(() -> deployRules("app", "erp.parts")).hasMessageContaining("upgrade every node");
        deployRules("app", "app.parts");
    }

    @Test
    void restoresResolutionOnlyAtLevel6() {
        deployRules("app", "erp.parts");
        var restored = new FakeMetadata();
        Runnable restore = () -> restored.update(
                        (view, changes) -> RuleSetRestore.restoreRuleSets(metadata.getView(), Map.of(), view, changes))
                .join();

        setLevel(restored, FeatureLevel.LEVEL_5);
        assertThatThrownBy(restore::run).hasMessageContaining("upgrade every node");
        setLevel(restored, FeatureLevel.LEVEL_6);
        restore.run();

        assertThat(listCollections(restored, "app")).containsExactly("$erp.parts");
    }

    private void deployRules(String database, String table) {
        String rules = "{config: {edition: 3}, streams: {s: {query: 'SELECT _id AS id FROM %s'}}}".formatted(table);
        createRuleSets(database)
                .deployRules(
                        "north", new DeployRequest(rules, null, null, null, false, false, null, null, false, null), 0);
    }

    private RuleSets createRuleSets(String database) {
        return new RuleSets(metadata, (code, streamId, message) -> {}, name -> List.of(), planner, database);
    }

    private static Set<String> listCollections(FakeMetadata target, String database) {
        StreamRecord stream =
                RuleSetState.findIn(target.getView(), "north").orElseThrow().active();
        return stream.compileRules(stream.getLatestRules(), database).getCollectionNames();
    }

    private static void setLevel(FakeMetadata target, FeatureLevel level) {
        target.update((view, changes) -> changes.put(FeatureLevel.KEY, level)).join();
    }
}
