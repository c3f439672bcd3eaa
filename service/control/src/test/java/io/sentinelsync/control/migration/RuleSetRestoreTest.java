package io.sentinelsync.control.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.cluster.metadata.MetadataBackup;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.RulesHold.DeployedRules;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.core.StreamId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RuleSetRestoreTest {
    private static final String RULES =
            "# é\n{config: {edition: 3}, streams: {s: {query: 'SELECT _id AS id, title FROM jobs'}}}\n";
    private static final TokenPolicy POLICY = TokenPolicy.ofAudience("clients");

    @Test
    void restoresSealedStreamUnsealedUnderNewStreamIdWithoutCandidate() {
        var active = new StreamRecord(new StreamId(7), "field", 4, RULES, true);
        var candidate = new StreamRecord(new StreamId(8), "field", 5, RULES.replace("title", "note"), false);
        var records = new MetadataChanges();
        new RuleSetState(POLICY, active, null, 99)
                .startMigration(new Migration.Deployment(candidate, false, new Migration.Pace(10, 5)))
                .writeTo(MetadataView.EMPTY, records);
        MetadataView backup =
                MetadataBackup.parseExport(MetadataBackup.exportMetadata(MetadataView.EMPTY.applyChanges(5, records)));
        assertThat(backup.list(StreamRecord.TABLE)).containsExactlyInAnyOrder(active, candidate);

        var changes = new MetadataChanges();
        assertThat(RuleSetRestore.restoreRuleSets(backup, Map.of("field", 4), MetadataView.EMPTY, changes))
                .map(RuleSetRestore.RestoredVersion::ruleSet)
                .containsExactly("field");

        MetadataView restored = MetadataView.EMPTY.applyChanges(1, changes);
        StreamId newId = restored.list(StreamRecord.TABLE).get(0).id();
        assertThat(newId).isNotIn(active.id(), candidate.id());
        assertThat(restored.list(StreamRecord.TABLE))
                .containsExactly(new StreamRecord(newId, "field", 4, RULES, false));
        assertThat(restored.list(RuleSetRecord.TABLE))
                .containsExactly(new RuleSetRecord("field", POLICY, newId, null, 0, 0, 99));
        assertThat(RuleSetRestore.restoreRuleSets(backup, Map.of(), restored, new MetadataChanges()))
                .isEmpty();
    }

    @Test
    void refusesExportOnlyIfItHasLaterRulesThanTheExistingRuleSet() {
        MetadataView earlier = createMetadata(1, RULES);
        MetadataView later = createMetadata(2, RULES.replace("title", "note"));

        var records = new MetadataChanges();
        RuleSetState.findIn(earlier, "field")
                .orElseThrow()
                .startMigration(new Migration.Deployment(
                        new StreamRecord(new StreamId(8), "field", 2, RULES.replace("title", "note"), false),
                        false,
                        new Migration.Pace(10, 5)))
                .writeTo(earlier, records, new DeployedRules(RULES.replace("title", "note"), POLICY));
        MetadataView withUnusedCandidate = earlier.applyChanges(2, records);

        for (MetadataView current : List.of(earlier, withUnusedCandidate)) {
            assertThatThrownBy(() -> RuleSetRestore.checkNotOutdated(later, Map.of(), current))
                    .hasMessageContainingAll("ruleSet=field", "version=2", "rules deploy");
        }
        assertThatNoException().isThrownBy(() -> {
            RuleSetRestore.checkNotOutdated(earlier, Map.of(), later);
            RuleSetRestore.checkNotOutdated(later, Map.of(), MetadataView.EMPTY);
            RuleSetRestore.checkNotOutdated(createMetadata(3, "# A comment\n" + RULES), Map.of(), earlier);
        });
        assertThat(RuleSetRestore.restoreRuleSets(later, Map.of(), earlier, new MetadataChanges()))
                .isEmpty();
        assertThat(RuleSetRestore.restoreRuleSets(earlier, Map.of(), later, new MetadataChanges()))
                .isEmpty();
        assertThat(RuleSetRestore.restoreRuleSets(createMetadata(3, RULES), Map.of(), earlier, new MetadataChanges()))
                .isEmpty();
    }

    private static MetadataView createMetadata(int version, String rulesText) {
        var records = new MetadataChanges();
        new RuleSetState(POLICY, new StreamRecord(new StreamId(7), "field", version, rulesText, false), null, 0)
                .writeTo(MetadataView.EMPTY, records);
        return MetadataView.EMPTY.applyChanges(1, records);
    }
}
