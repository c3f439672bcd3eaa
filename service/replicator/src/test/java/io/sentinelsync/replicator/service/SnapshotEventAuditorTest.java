package io.sentinelsync.replicator.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.ClusterEvent;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.StreamProgress;
import io.sentinelsync.replicator.service.SnapshotEventAuditor.Coverage;
import io.sentinelsync.stream.RulesRevisions;
import io.sentinelsync.stream.StreamState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotEventAuditorTest {
    private static final ShardId STREAM_ID = new ShardId(1);
    private static final long RESNAPSHOT_COUNT = 2;

    private final FakeMetadata metadata = new FakeMetadata();
    private final List<String> recordedCodes = new ArrayList<>();
    private final List<String> recordedMessages = new ArrayList<>();
    private final ClusterClient cluster = new ClusterClient(new NodeId("new"), null, metadata, nodeId -> true);

    /** An empty {@code coveredCount} stands for a stream that only earlier releases have led. */
    @ParameterizedTest
    @CsvSource({
        "RESNAPSHOTTING, , false, SNAPSHOT_COMPLETED, SENTINEL_GAP",
        "RESNAPSHOTTING, , false, SENTINEL_GAP SNAPSHOT_COMPLETED, SENTINEL_GAP",
        "RESNAPSHOTTING, , false, SNAPSHOT_COMPLETED SENTINEL_GAP, ''",
        "STREAMING, , false, SNAPSHOT_COMPLETED SENTINEL_GAP, SNAPSHOT_COMPLETED",
        "STREAMING, , false, SENTINEL_GAP SNAPSHOT_COMPLETED, ''",
        "STREAMING, , false, STREAM_RESUMED, ''",
        "STREAMING, 1, true, SENTINEL_GAP SNAPSHOT_COMPLETED, SENTINEL_GAP SNAPSHOT_COMPLETED",
        "STREAMING, 1, true, '', SENTINEL_GAP SNAPSHOT_COMPLETED",
        "STREAMING, 0, true, SNAPSHOT_COMPLETED, RESNAPSHOT_CAUSE_LOST SENTINEL_GAP SNAPSHOT_COMPLETED",
        "STREAMING, 2, false, '', SNAPSHOT_COMPLETED",
        "STREAMING, 2, true, '', ''",
        "RESNAPSHOTTING, 1, false, SENTINEL_GAP, SENTINEL_GAP",
        "RESNAPSHOTTING, 2, false, SENTINEL_GAP, ''"
    })
    void recordsEventsThatHistoryLacksAndStoresCoverage(
            StreamState state, Long coveredCount, boolean isEndCovered, String historyCodes, String expectedCodes) {
        metadata.update((metadataView, changes) -> {
            changes.put(
                    StreamRecord.TABLE.getKey(STREAM_ID),
                    new StreamRecord(STREAM_ID.getStreamId(), "default", 1, "", false));
            if (coveredCount != null) {
                changes.put(Coverage.TABLE.getKey(STREAM_ID), new Coverage(STREAM_ID, coveredCount, isEndCovered));
            }
            int index = 0;
            for (String code : Splitter.on(' ').omitEmptyStrings().split(historyCodes)) {
                changes.put(
                        ClusterEvent.TABLE.getKey(index++),
                        new ClusterEvent(Instant.EPOCH, new NodeId("old"), code, STREAM_ID.getStreamId(), ""));
            }
        });
        var progress = new StreamProgress(state, 1, 1, 1, RESNAPSHOT_COUNT, 0, 0, 0, null, RulesRevisions.INITIAL);
        var auditor = new SnapshotEventAuditor(
                cluster,
                (code, shardId, message) -> {
                    recordedCodes.add(code.name());
                    recordedMessages.add(message);
                },
                STREAM_ID,
                progress,
                Reason.of(ReplicatorError.SENTINEL_GAP, "The counter skipped a value."));

        auditor.advanceAudit(progress);
        auditor.advanceAudit(progress);

        assertThat(String.join(" ", recordedCodes)).isEqualTo(expectedCodes);
        assertThat(recordedMessages)
                .filteredOn(message -> message.contains("The counter skipped a value."))
                .hasSize(Collections.frequency(recordedCodes, "SENTINEL_GAP"))
                .allSatisfy(message -> assertThat(message)
                        .contains("resnapshotCount=2", "No further re-snapshot")
                        .doesNotContain("The stream re-snapshots"));
        await().untilAsserted(() -> assertThat(metadata.getView().list(Coverage.TABLE))
                .containsExactly(new Coverage(STREAM_ID, RESNAPSHOT_COUNT, state == StreamState.STREAMING)));
    }
}
