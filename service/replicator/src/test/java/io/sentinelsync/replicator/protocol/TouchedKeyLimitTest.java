package io.sentinelsync.replicator.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import java.util.List;
import java.util.SplittableRandom;
import org.bson.BsonInt32;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TouchedKeyLimitTest {
    /** The keys of other shards' writes arrive as deletions. At 150,000 writes/s, these take 2 s. */
    @ParameterizedTest
    @CsvSource({"16, 64, 300000, true", "256, 64, 300000, false", "1, 64, 20000, false", "1, 1, 20000, true"})
    void discardsChunkOnlyWhenTouchedKeysExceedMemoryShare(
            long scanMebibytes, long touchedKeyMebibytes, int keyCount, boolean isDiscarded) {
        StreamEffects effects = Reflection.newProxy(
                StreamEffects.class,
                (proxy, method, arguments) -> method.getReturnType() == boolean.class ? Boolean.TRUE : null);
        var ranges = new PendingRanges();
        ranges.addRange(new PendingRange("orders", KeyRange.ALL, 1_000_000, 0));
        var chunks = new ChunkScheduler(
                ranges,
                new IndexOverlay(new InMemoryIndex()),
                new BarrierScheduler(new ShardId(100), new SplittableRandom(1), effects),
                effects,
                new FailureStreak(1));
        chunks.startReads(
                new SentinelId(1, 1, 1),
                new ResourceLimits(1 << 20, scanMebibytes << 20, touchedKeyMebibytes << 20),
                ChunkRequest.Priority.URGENT,
                false);

        for (int id = 0; id < keyCount; id++) {
            var key = IndexKeys.encodeDocumentKey("orders", DocumentKey.fromBsonValue(new BsonInt32(id)));
            chunks.observeChange(new EvaluatedDocument("orders", key, List.of(), null, 0));
        }

        assertThat(chunks.canStartRead(0)).isEqualTo(isDiscarded);
    }
}
