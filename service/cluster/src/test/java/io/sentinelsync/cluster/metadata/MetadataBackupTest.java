package io.sentinelsync.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.StreamId;
import org.junit.jupiter.api.Test;

class MetadataBackupTest {
    @Test
    void restoresMissingRuleSetUnderNewStreamId() {
        var oldId = new StreamId(7);
        var records = new MetadataChanges();
        records.put(StreamRecord.TABLE.getKey(oldId), new StreamRecord(oldId, "field", 4, "streams: é\n", true));
        records.put(
                RuleSetRecord.TABLE.getKey("field"),
                new RuleSetRecord("field", TokenPolicy.ofAudience("clients"), oldId, new StreamId(8), 100, 100, 99));
        MetadataView backup =
                MetadataBackup.parseExport(MetadataBackup.exportMetadata(MetadataView.EMPTY.applyChanges(5, records)));

        var changes = new MetadataChanges();
        assertThat(MetadataBackup.restoreRuleSets(backup, MetadataView.EMPTY, changes))
                .containsExactly("field");
        MetadataView restored = MetadataView.EMPTY.applyChanges(1, changes);
        StreamId newId = restored.list(StreamRecord.TABLE).get(0).id();
        assertThat(newId).isNotEqualTo(oldId);
        assertThat(restored.list(StreamRecord.TABLE))
                .containsExactly(new StreamRecord(newId, "field", 4, "streams: é\n", false));
        assertThat(restored.list(RuleSetRecord.TABLE))
                .containsExactly(new RuleSetRecord("field", TokenPolicy.ofAudience("clients"), newId, null, 0, 0, 99));
        assertThat(MetadataBackup.restoreRuleSets(backup, restored, new MetadataChanges()))
                .isEmpty();
    }

    @Test
    void refusesOtherJsonAndUnknownVersion() {
        assertThatThrownBy(() -> MetadataBackup.parseExport(Bytes.fromUtf8("{}")))
                .hasMessageContaining("not a metadata export");
        assertThatThrownBy(() -> MetadataBackup.parseExport(Bytes.fromUtf8("{\"formatVersion\":2,\"records\":{}}")))
                .hasMessageContaining("format version 2");
    }
}
