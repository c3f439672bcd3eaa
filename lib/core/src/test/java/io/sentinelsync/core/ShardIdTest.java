package io.sentinelsync.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardIdTest {
    private static final StreamId STREAM_ID = new StreamId((1L << 48) - 1);

    @Test
    void theOnlyShardHasTheEncodingOfItsStream() {
        ShardId shardId = STREAM_ID.getOnlyShard();
        assertThat(shardId.value()).isEqualTo(STREAM_ID.value());
        assertThat(Json.encode(shardId)).isEqualTo(Json.encode(STREAM_ID));
        assertThat(shardId.getCount()).isOne();
        assertThat(shardId.getStreamId()).isEqualTo(STREAM_ID);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 64})
    void shardsIdentifyTheirStreamAndDivideItsPartitions(int count) {
        List<ShardId> shardIds = IntStream.range(0, count)
                .mapToObj(index ->
                        ShardId.parse(ShardId.of(STREAM_ID, index, count).toString()))
                .toList();
        assertThat(shardIds)
                .doesNotContain(STREAM_ID.getOnlyShard())
                .map(ShardId::getIndex)
                .isEqualTo(IntStream.range(0, count).boxed().toList());
        assertThat(shardIds).map(ShardId::getStreamId).containsOnly(STREAM_ID);
        assertThat(shardIds).map(ShardId::getCount).containsOnly(count);
        IntStream.range(0, Buckets.PARTITION_COUNT)
                .forEach(partition -> assertThat(shardIds)
                        .filteredOn(shardId -> shardId.ownsPartition(partition))
                        .hasSize(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {Integer.MIN_VALUE, 0, 3, 128})
    void refusesAnInvalidCount(int count) {
        assertThatIllegalArgumentException().isThrownBy(() -> ShardId.of(STREAM_ID, 0, count));
    }
}
