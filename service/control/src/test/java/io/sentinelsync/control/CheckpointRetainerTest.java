package io.sentinelsync.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.RetainedCheckpoint;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.CommonHead;
import io.sentinelsync.stream.RulesRevisions;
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
