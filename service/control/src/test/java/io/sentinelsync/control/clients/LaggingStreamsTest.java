package io.sentinelsync.control.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Json;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.replicator.service.HeadTimeline;
import io.sentinelsync.replicator.service.HeadTimeline.Sample;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.stream.StreamState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LaggingStreamsTest {
    private static final StreamId STREAM_ID = new StreamId(0x100);
    private static final HeadTimeline TIMELINE =
            new HeadTimeline(List.of(new Sample(10, 10_000), new Sample(20, 20_000), new Sample(30, 30_000)));

    private final LaggingStreams streams = new LaggingStreams();

    @Test
    void keepsTimeOfLastCheckpointThroughStallAndSnapshot() {
        assertThat(applyStatus(100_000, StreamState.STREAMING, 0)).isEmpty();
        assertThat(applyStatus(110_000, StreamState.STALLED, 60_000)).containsEntry(STREAM_ID, 100_000L);
        assertThat(applyStatus(120_000, StreamState.RESNAPSHOTTING, 0)).containsEntry(STREAM_ID, 100_000L);
        assertThat(applyStatus(130_000, StreamState.STREAMING, 5000)).containsEntry(STREAM_ID, 125_000L);
        assertThat(applyStatus(140_000, StreamState.STREAMING, 10)).isEmpty();
        assertThat(streams.describeLag(STREAM_ID)).isEmpty();
    }

    @Test
    void usesLagOfStreamThatStalledBeforeTheGatewayStarted() {
        assertThat(applyStatus(100_000, StreamState.STALLED, 60_000)).containsEntry(STREAM_ID, 40_000L);
        assertThat(streams.describeLag(STREAM_ID)).contains("stalled");
    }

    @Test
    void datesCheckpointOfStreamThatScannedBeforeTheGatewayStarted() {
        assertThat(applyStatus(200_000, StreamState.RESNAPSHOTTING, 0)).containsEntry(STREAM_ID, 20_000L);
    }

    @Test
    void takesNoTimeFromStatusWithoutAnswer() {
        StreamStatus unanswered =
                Json.MAPPER.convertValue(Map.of("id", STREAM_ID, "state", StreamState.STALLED), StreamStatus.class);

        assertThat(streams.applyStatuses(List.of(unanswered), TIMELINE, 190_000))
                .containsEntry(STREAM_ID, 0L);
        assertThat(applyStatus(200_000, StreamState.RESNAPSHOTTING, 0)).containsEntry(STREAM_ID, 20_000L);
    }

    private Map<StreamId, Long> applyStatus(long nowMillis, StreamState state, long lagMillis) {
        StreamStatus status = Json.MAPPER.convertValue(
                Map.of(
                        "id",
                        STREAM_ID,
                        "state",
                        state,
                        "lagMillis",
                        lagMillis,
                        "leader",
                        "node-1",
                        "checkpointId",
                        CheckpointIds.fromCounter(25)),
                StreamStatus.class);
        return streams.applyStatuses(List.of(status), TIMELINE, nowMillis);
    }
}
