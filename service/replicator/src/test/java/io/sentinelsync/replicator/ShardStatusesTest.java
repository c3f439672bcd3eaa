package io.sentinelsync.replicator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.StreamState;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardStatusesTest {
    @Test
    void showsTheShardWithoutALeaderBeforeAnyOther() {
        var statuses = new ShardStatuses(List.of(
                createStatus("n1", StreamState.STREAMING, 30, 9000),
                createStatus("n2", StreamState.STALLED, 20, 0),
                createStatus(null, StreamState.STALLED, 25, 0),
                createStatus("n1", StreamState.RESNAPSHOTTING, 10, 0)));
        StreamStatus merged = statuses.mergeStatuses();
        assertThat(statuses.findSlowestIndex()).isEqualTo(2);
        assertThat(merged.leader()).isNull();
        assertThat(merged.reason()).isEqualTo("In shards [1, 2] of 4: stalled");
        assertThat(merged.checkpointId()).isEqualTo(10);
        assertThat(merged.lagMillis()).isEqualTo(9000);
    }

    @Test
    void countsEachChangeAndResnapshotOnceAndSumsTheRest() {
        StreamStatus merged = new ShardStatuses(List.of(
                        createStatus("n1", StreamState.STREAMING, 30, 5),
                        createStatus("n2", StreamState.STREAMING, 30, 70)))
                .mergeStatuses();
        assertThat(merged.leader()).isEqualTo(new NodeId("n2"));
        assertThat(merged.resnapshotCount()).isOne();
        assertThat(merged.rejectedDocumentCount()).isEqualTo(6);
        assertThat(merged.counters()).isEqualTo(new StreamStatus.Counters(100, 20, 10, 14, 18));
    }

    @Test
    void isRetiredOnlyWithEveryShard() {
        StreamStatus retired = createStatus(null, StreamState.RETIRED, 5, 0);
        assertThat(new ShardStatuses(List.of(retired, createStatus("n1", StreamState.STREAMING, 30, 0)))
                        .mergeStatuses()
                        .state())
                .isEqualTo(StreamState.STREAMING);
        assertThat(new ShardStatuses(List.of(retired, retired)).mergeStatuses().state())
                .isEqualTo(StreamState.RETIRED);
    }

    private static StreamStatus createStatus(String leader, StreamState state, long checkpointId, long lagMillis) {
        String reason = state == StreamState.STREAMING ? "" : state.toString();
        return new StreamStatus(
                new StreamId(1),
                leader == null ? null : new NodeId(leader),
                state,
                reason,
                reason,
                checkpointId,
                1,
                "",
                lagMillis,
                0,
                0,
                true,
                0,
                null,
                3,
                List.of(),
                new StreamStatus.Counters(100, 10, 5, 7, 9),
                null);
    }
}
