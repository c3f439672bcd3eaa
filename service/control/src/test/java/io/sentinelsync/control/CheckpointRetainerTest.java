package io.sentinelsync.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.RetainedCheckpoint;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.CommonHead;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.RulesRevisions;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;

class CheckpointRetainerTest {
    private final FakeMetadata metadata = new FakeMetadata();
    private final Map<StreamId, CompletableFuture<CommonHead>> reads = new HashMap<>();
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final CheckpointRetainer retainer = new CheckpointRetainer(
            metadata,
            stream -> {
                var read = new CompletableFuture<CommonHead>();
                assertThat(reads.put(stream.id(), read)).as("pending read").isNull();
                return read;
            },
            executor);

    CheckpointRetainerTest() {
        executor.shutdownNow();
    }

    @Test
    void raisesEachShardedStreamIndependently() {
        StreamId unsharded = addStream(1, 1);
        StreamId slow = addStream(2, 4);
        StreamId healthy = addStream(3, 4);
        for (long checkpointId : List.of(20L, 30L, 10L)) {
            retainer.raiseCheckpoints();
            completeRead(healthy, checkpointId);
        }
        assertThat(reads).containsKey(slow).doesNotContainKey(unsharded);
        assertThat(metadata.getView().list(RetainedCheckpoint.TABLE))
                .containsExactly(new RetainedCheckpoint(healthy, 30));
    }

    @Test
    void retriesAFailedReadAndStoresNothingForADeletedStream() {
        StreamId streamId = addStream(1, 2);
        retainer.raiseCheckpoints();
        reads.remove(streamId).completeExceptionally(new IllegalStateException("A shard has no leader."));
        retainer.raiseCheckpoints();
        metadata.update((view, changes) -> changes.remove(StreamRecord.TABLE.getKey(streamId)))
                .join();
        completeRead(streamId, 20);
        assertThat(metadata.getView().list(RetainedCheckpoint.TABLE)).isEmpty();
    }

    @Test
    void storesSkippedCheckpointsOnlyWhileTheShardThatIsBehindScans() {
        StreamId streamId = addStream(1, 2);

        assertThat(observeShards(streamId, StreamState.STREAMING, 20, 50))
                .isEqualTo(new RetainedCheckpoint(streamId, 20));
        assertThat(observeShards(streamId, StreamState.RESNAPSHOTTING, 20, 60))
                .isEqualTo(new RetainedCheckpoint(streamId, 20, 60));
        assertThat(observeShards(streamId, StreamState.RESNAPSHOTTING, 20, 70))
                .isEqualTo(new RetainedCheckpoint(streamId, 20, 70));
        assertThat(observeShards(streamId, StreamState.STREAMING, 80, 90))
                .isEqualTo(new RetainedCheckpoint(streamId, 80));
    }

    /** The second shard is streaming, and ahead of the first. */
    private RetainedCheckpoint observeShards(
            StreamId streamId, StreamState firstState, long firstCheckpointId, long secondCheckpointId) {
        retainer.raiseCheckpoints();
        reads.remove(streamId)
                .complete(CommonHead.fromShards(
                        streamId,
                        firstCheckpointId,
                        0,
                        List.of(
                                new StreamHead(LogPosition.START, firstCheckpointId, firstCheckpointId, 0, firstState),
                                new StreamHead(
                                        LogPosition.START,
                                        secondCheckpointId,
                                        secondCheckpointId,
                                        0,
                                        StreamState.STREAMING))));
        return RetainedCheckpoint.readFrom(metadata.getView(), streamId);
    }

    private StreamId addStream(long value, int shardCount) {
        StreamRecord stream = new StreamRecord(new StreamId(value), "rules", 1, "", false).withShardCount(shardCount);
        metadata.update((view, changes) -> changes.put(StreamRecord.TABLE.getKey(stream.id()), stream))
                .join();
        return stream.id();
    }

    private void completeRead(StreamId streamId, long checkpointId) {
        reads.remove(streamId)
                .complete(new CommonHead(
                        streamId, checkpointId, StreamState.STREAMING, new RulesRevisions(0, 0), List.of()));
    }
}
