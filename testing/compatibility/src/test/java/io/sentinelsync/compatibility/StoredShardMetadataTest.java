package io.sentinelsync.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.RetainedCheckpoint;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.raft.Member;
import io.sentinelsync.replicator.service.LoadScore;
import io.sentinelsync.sentinel.StreamFence;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Pins the metadata of a stream with several shards, and the IDs that name their logs and stores. */
class StoredShardMetadataTest {
    @Test
    void encodesSameShards() throws IOException {
        StreamRecord stream =
                new StreamRecord(new StreamId(0x123456789abcL), "rules", 1, "text", false).withShardCount(4);
        ShardId shardId = stream.getShard(254);

        assertThat(Json.decode(Json.encode(stream), StreamRecord.class)).isEqualTo(stream);
        StoredSamples.assertLinesUnchanged(
                "shard-metadata.txt",
                Stream.of(
                                stream,
                                stream.listShards(),
                                StreamPlacement.createFounding(
                                        shardId, List.of(new Member(new NodeId("n1"), new Address("host", 1)))),
                                new StreamFence(shardId, 5, 6, false),
                                new RetainedCheckpoint(stream.id(), 7))
                        .map(value -> Json.encode(value).toUtf8())
                        .toList());
    }

    @Test
    void encodesSameLoadScore() throws IOException {
        var score = new LoadScore(ShardId.of(new StreamId(7), 1, 4), 20);

        assertThat(Json.decode(Json.encode(score), LoadScore.class)).isEqualTo(score);
        StoredSamples.assertLinesUnchanged(
                "shard-load-score.txt", List.of(Json.encode(score).toUtf8()));
    }
}
