package io.sentinelsync.sentinel;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The fences of a stream with four shards (S6). */
class ShardFenceTest {
    private static final StreamRecord STREAM =
            new StreamRecord(new StreamId(7), "rules", 1, "", false).withShardCount(4);
    private static final long CEILING = 1000;

    private final FakeMetadata metadata = new FakeMetadata();

    @BeforeEach
    void fenceStream() {
        metadata.update((view, changes) -> {
                    changes.put(StreamRecord.TABLE.getKey(STREAM.id()), STREAM);
                    changes.put(SentinelEpoch.KEY, new SentinelEpoch(1, 1, CEILING, true));
                })
                .join();
        requestFence();
    }

    @Test
    void keepsTheBoundWhileOneShardHasNotLiftedItsFence() {
        STREAM.listShards().subList(0, 3).forEach(this::liftFence);
        requestFence();
        assertThat(getEpoch().findMaxCommonCheckpointId(STREAM.id())).hasValue(CheckpointIds.fromCounter(CEILING));
        assertThat(getEpoch().fences()).filteredOn(StreamFence::lifted).hasSize(3);

        liftFence(STREAM.listShards().get(3));
        assertThat(getEpoch().findMaxCommonCheckpointId(STREAM.id())).isEmpty();
    }

    @Test
    void boundsTheStreamByItsLowestFence() {
        SentinelEpoch epoch =
                getEpoch().reserveAboveFences().addFence(STREAM.listShards().get(0));
        assertThat(epoch.findMaxCommonCheckpointId(STREAM.id())).hasValue(CheckpointIds.fromCounter(CEILING));
    }

    @Test
    void keepsEveryFenceOfTheLatestDeletedStreams() {
        metadata.update((view, changes) -> changes.remove(StreamRecord.TABLE.getKey(STREAM.id())))
                .join();
        for (int index = 0; index < 64; index++) {
            assertThat(getEpoch().fences()).map(StreamFence::shardId).containsAll(STREAM.listShards());
            List<ShardId> shardIds = new StreamRecord(new StreamId(100 + index), "rules", 1, "", false)
                    .withShardCount(8)
                    .listShards();
            metadata.update((view, changes) -> SentinelEpoch.fenceStreams(shardIds, view, changes))
                    .join();
        }
        assertThat(getEpoch().fences()).map(StreamFence::shardId).doesNotContainAnyElementsOf(STREAM.listShards());
    }

    private void requestFence() {
        metadata.update((view, changes) -> SentinelEpoch.fenceUnboundedStream(STREAM.id(), view, changes))
                .join();
    }

    private void liftFence(ShardId shardId) {
        SentinelEpoch lifted = getEpoch()
                .liftFence(getEpoch().findFence(shardId).orElseThrow())
                .reserveAboveFences();
        metadata.update((view, changes) -> changes.put(SentinelEpoch.KEY, lifted))
                .join();
    }

    private SentinelEpoch getEpoch() {
        return SentinelEpoch.readFrom(metadata.getView());
    }
}
