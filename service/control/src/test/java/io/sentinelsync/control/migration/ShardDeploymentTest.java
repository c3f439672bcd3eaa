package io.sentinelsync.control.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.control.migration.DeploymentPlan.Method;
import io.sentinelsync.control.migration.RuleSets.DeployRequest;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.raft.Member;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The shard count in deployments, rebuilds and restores. */
class ShardDeploymentTest {
    private static final String RULES = """
        config: {edition: 3}
        streams:
          own:
            query: SELECT _id AS id, title FROM notes WHERE owner = auth.user_id()
          shared:
            query: SELECT _id AS id, title FROM notes WHERE reader = auth.user_id()
        """;
    private static final String CHANGED_RULES = RULES.replace("title", "body");
    private static final String ORDER_DEPENDENT_RULES = RULES.replaceFirst("title", "title, body");

    private final FakeMetadata metadata = new FakeMetadata();
    private final RuleSets ruleSets =
            new RuleSets(metadata, (code, streamId, message) -> {}, name -> List.of(), new ScriptedPlanner(), "app");

    @BeforeEach
    void enableLevel6() {
        setLevel(metadata, FeatureLevel.LEVEL_6);
    }

    @Test
    void storesNoCountForOneShard() {
        deployRules(RULES, null);
        assertThat(getState().active().shardCount()).isOne();
        assertThat(Json.encode(getState().active()).toUtf8()).doesNotContain("shard", "Shard");
    }

    @Test
    void keepsTheCountUnlessTheDeploymentNamesAnother() {
        deployRules(RULES, 4);
        assertThat(deployRules(RULES, null).changed()).isFalse();
        assertThat(deployRules(RULES, 4).changed()).isFalse();
        assertThat(deployRules(CHANGED_RULES, null).inPlace()).isTrue();
        ruleSets.deployRules(
                "north", new DeployRequest(RULES, null, null, null, false, false, null, null, true, null), 0);
        assertThat(getState().listVersions()).map(StreamRecord::shardCount).containsExactly(4, 4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void migratesToAnotherCount(boolean changesRules) {
        deployRules(RULES, null);
        String rules = changesRules ? CHANGED_RULES : RULES;
        DeploymentPlan plan = ruleSets.planDeployment("north", createRequest(rules, 4));
        assertThat(plan.method()).isEqualTo(Method.MIGRATION);
        assertThat(plan.reason()).contains("from 1 to 4", "every client", "download all their buckets again");
        assertThat(deployRules(rules, 4).streamCreated()).isTrue();
        assertThat(deployRules(rules, null).changed()).isFalse();
        assertThat(getState().listVersions()).map(StreamRecord::shardCount).containsExactly(1, 4);
    }

    @Test
    void forgetsTheCountOfAnAbortedMigration() {
        deployRules(RULES, 2);
        deployRules(RULES, 8);
        ruleSets.controlMigration("north", new MigrationCommand("abort", null, null), () -> 0);
        deployRules(CHANGED_RULES, null);
        assertThat(getState().getLatestVersion().shardCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {-4, 0, 3, 128})
    void refusesAnInvalidCount(int shardCount) {
        assertRefused(RULES, shardCount, "power of two from 1 to 64");
        deployRules(RULES, 1);
        assertRefused(RULES, shardCount, "power of two from 1 to 64");
    }

    @Test
    void refusesRulesThatShardsCannotOrderAlsoInPlace() {
        assertRefused(ORDER_DEPENDENT_RULES, 2, "own (line 4) and shared (line 6)");
        deployRules(RULES, 2);
        assertRefused(ORDER_DEPENDENT_RULES, null, "different columns");
        assertThat(deployRules(ORDER_DEPENDENT_RULES.replaceFirst("notes", "notes AS own_notes"), null)
                        .inPlace())
                .isTrue();
        assertThat(deployRules(ORDER_DEPENDENT_RULES, 1).streamCreated()).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            notes AS items     | memos AS items     | own (line 4) and shared (line 6)
            notes              | memos AS notes     | own (line 4) and shared (line 6)
            "notes_%"          | memos AS notes_old | own (line 4) and shared (line 6)
            "notes_%" AS items | memos              | In own (line 4),
            """)
    void refusesTableThatHasRowsOfSeveralCollections(String first, String second, String expectedRules) {
        assertRefused(replaceCollections(first, second), 2, expectedRules);
        assertThat(deployRules(replaceCollections(first, second), 1).streamCreated())
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            notes AS items | notes AS items
            notes AS items | memos AS notes
            notes          | notes AS notes
            "notes_%"      | "notes_%"
            "notes_%"      | notes_old
            """)
    void acceptsTablesThatHaveRowsOfOneCollection(String first, String second) {
        assertThat(deployRules(replaceCollections(first, second), 2).streamCreated())
                .isTrue();
    }

    @Test
    void refusesShardsBelowLevel6() {
        setLevel(metadata, FeatureLevel.LEVEL_5);
        assertRefused(RULES, 2, "needs feature level 6");
    }

    @Test
    void rebuildsEveryShardAfterTheLossOfOne() {
        deployRules(RULES, 4);
        ShardId lostId = getState().active().listShards().get(2);
        StreamPlacement placement =
                StreamPlacement.createFounding(lostId, List.of(new Member(new NodeId("n1"), new Address("model", 1))));
        metadata.update((view, changes) -> changes.put(StreamPlacement.TABLE.getKey(lostId), placement.withLogLost()))
                .join();
        RuleSetState next = new MigrationPlanner(() -> new StreamId(9), state -> Optional.empty())
                .planStep(
                        getState(),
                        stream -> new MigrationPlanner.StreamHealth(
                                false,
                                false,
                                false,
                                StreamLoss.readFrom(metadata.getView(), stream.id()) == StreamLoss.LOG,
                                OptionalLong.empty()),
                        1);
        assertThat(next.listVersions()).map(StreamRecord::shardCount).containsExactly(4, 4);
    }

    @Test
    void retiresAboveTheHighestCheckpointOnceEveryShardIsSealed() {
        StreamHead early = new StreamHead(new LogPosition(1, 1), 10, 10, 1, StreamState.RETIRED);
        StreamHead late = new StreamHead(new LogPosition(1, 1), 30, 30, 1, StreamState.RETIRED);
        StreamHead unsealed = new StreamHead(new LogPosition(1, 1), 20, 20, 1, StreamState.STREAMING);
        assertThat(MigrationController.computeFinalCheckpointId(List.of(early, late, unsealed)))
                .isEmpty();
        assertThat(MigrationController.computeFinalCheckpointId(List.of(early, late, early)))
                .hasValue(30);
    }

    @Test
    void restoresTheCountFromAnExport() {
        deployRules(RULES, 4);
        var restored = new FakeMetadata();
        setLevel(restored, FeatureLevel.LEVEL_6);
        restored.update((view, changes) -> RuleSetRestore.restoreRuleSets(metadata.getView(), Map.of(), view, changes))
                .join();
        assertThat(restored.getView().list(StreamRecord.TABLE))
                .map(StreamRecord::shardCount)
                .containsExactly(4);
    }

    @Test
    void advisesOnlyAHigherCount() {
        assertThat(ShardCounts.formatAdvice(1, 5_000_000_000L, 30_000)).contains("writes/s, --shards 4 is recommended");
        assertThat(ShardCounts.formatAdvice(4, 5_000_000_000L, 30_000)).isEmpty();
    }

    private static String replaceCollections(String first, String second) {
        return RULES.replace("notes WHERE owner", first + " WHERE owner")
                .replace("notes WHERE reader", second + " WHERE reader");
    }

    private void assertRefused(String rules, Integer shardCount, String message) {
        long metadataVersion = metadata.getView().getVersion();
        assertThatThrownBy(() -> ruleSets.planDeployment("north", createRequest(rules, shardCount)))
                .hasMessageContaining(message);
        assertThatThrownBy(() -> deployRules(rules, shardCount)).hasMessageContaining(message);
        assertThat(metadata.getView().getVersion()).isEqualTo(metadataVersion);
    }

    private static void setLevel(FakeMetadata target, FeatureLevel level) {
        target.update((view, changes) -> changes.put(FeatureLevel.KEY, level)).join();
    }

    private RuleSets.DeployResult deployRules(String rules, Integer shardCount) {
        return ruleSets.deployRules("north", createRequest(rules, shardCount), 0);
    }

    private static DeployRequest createRequest(String rules, Integer shardCount) {
        return new DeployRequest(rules, null, null, null, false, false, null, null, false, shardCount);
    }

    private RuleSetState getState() {
        return RuleSetState.findIn(metadata.getView(), "north").orElseThrow();
    }
}
