package io.sentinelsync.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.RulesHistory;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.index.Row;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.ScanPlan;
import io.sentinelsync.replicator.log.StagingState;
import io.sentinelsync.replicator.log.SweepPositions;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Pins what staged rules add to the metadata and to the document index. */
class StoredStagingTest {
    @Test
    void encodesSameRecords() throws IOException {
        var served = new StreamRules(new StreamId(1), 0, 1, "served", Map.of());
        RulesHistory history = new RulesHistory(List.of(served), null, null)
                .withStaging(new StreamRules(new StreamId(2), 5, 2, "staged", Map.of("a", "a|r5")), true, false);
        var plan = new ScanPlan(
                new Reason("CODE", "problem"),
                Map.of("jobs", "uuid"),
                List.of(new ScanPlan.PendingRange("jobs", KeyRange.ALL, 3, 130)),
                4,
                5,
                6);
        var state = new StagingState(4, plan, 7, true, Map.of());
        var reloading = new StagingState(4, plan, 0, false, Map.of("jobs", 9L));
        var positions = new SweepPositions(Map.of("jobs", DocumentKey.BEFORE_ALL));
        Bytes disputed = IndexRecords.encodeRows(
                List.of(IndexRecords.createDisputeRow("cause"), new Row("a[]", Bytes.fromUtf8("key"), Bytes.EMPTY, 8)));
        Bytes indexKey = IndexKeys.encodeDocumentKey("jobs", DocumentKey.BEFORE_ALL);

        assertThat(Json.decode(Json.encode(history), RulesHistory.class)).isEqualTo(history);
        assertThat(List.of(state, reloading))
                .allSatisfy(expected -> assertThat(
                                StagingState.decode(expected.toIndexChange().value()))
                        .isEqualTo(expected));
        StoredSamples.assertLinesUnchanged(
                "staging.txt",
                List.of(
                        Json.encode(history).toUtf8(),
                        state.toIndexChange().toString(),
                        positions.toIndexChange().toString(),
                        new IndexChange(IndexKeys.toDisputeKey(indexKey), IndexRecords.encodeDisputeCause(disputed))
                                .toString(),
                        new IndexChange(indexKey, disputed).toString(),
                        new IndexChange(indexKey, IndexRecords.PLACEHOLDER).toString(),
                        reloading.toIndexChange().toString()));
    }
}
