package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RatisGroupNameTest {
    @Test
    void differsBetweenTheShardsOfAStreamAndStaysForASingleShard() {
        var streamId = new StreamId(0x123456789abcL);
        assertThat(formatName(ShardId.of(streamId, 0, 1))).isEqualTo("group-123456789ABC");
        assertThat(IntStream.range(0, ShardId.MAX_COUNT)
                        .mapToObj(index -> formatName(ShardId.of(streamId, index, ShardId.MAX_COUNT))))
                .doesNotHaveDuplicates();
    }

    private static String formatName(ShardId shardId) {
        return new LogDirectory(Path.of("raft"), shardId.value())
                .getRatisGroupId()
                .toString();
    }
}
