package io.sentinelsync.replicator.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadScoreTest {
    private final FakeMetadata metadata = new FakeMetadata();

    @Test
    void sumsTheOtherShardsOfOneStreamAndForgetsDeletedStreams() {
        List<ShardId> shardIds = addStream(1);
        ShardId foreignId = addStream(2).get(0);
        List.of(
                        new LoadScore(shardIds.get(0), 1),
                        new LoadScore(shardIds.get(1), 20),
                        new LoadScore(shardIds.get(2), 30),
                        new LoadScore(foreignId, 100))
                .forEach(score -> metadata.update(score::writeTo).join());
        assertThat(LoadScore.sumOtherScores(metadata.getView(), shardIds.get(0)))
                .isEqualTo(50);

        metadata.update((view, changes) -> changes.remove(StreamRecord.TABLE.getKey(foreignId.getStreamId())))
                .join();
        metadata.update(new LoadScore(shardIds.get(1), 0)::writeTo).join();
        assertThat(LoadScore.sumOtherScores(metadata.getView(), shardIds.get(0)))
                .isEqualTo(30);
        assertThat(LoadScore.readScore(metadata.getView(), foreignId)).isZero();
    }

    private List<ShardId> addStream(long value) {
        StreamRecord stream = new StreamRecord(new StreamId(value), "rules", 1, "", false).withShardCount(4);
        metadata.update((view, changes) -> changes.put(StreamRecord.TABLE.getKey(stream.id()), stream))
                .join();
        return stream.listShards();
    }
}
