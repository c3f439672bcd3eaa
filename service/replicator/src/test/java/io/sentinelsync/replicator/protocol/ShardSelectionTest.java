package io.sentinelsync.replicator.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.index.Row;
import io.sentinelsync.replicator.index.RowCountEstimator;
import io.sentinelsync.replicator.protocol.DocumentEvaluator.RowRules;
import io.sentinelsync.rules.BucketRow;
import io.sentinelsync.rules.DocumentRejectedException;
import io.sentinelsync.rules.OutputTable;
import io.sentinelsync.rules.compiler.RulesCompiler;
import io.sentinelsync.rules.runtime.CompiledRules;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RawBson;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Tests how a document's rows, rejection and counts are divided between stream shards (S1). */
class ShardSelectionTest {
    private static final List<ShardId> SHARDS = IntStream.range(0, 4)
            .mapToObj(index -> ShardId.of(new StreamId(100), index, 4))
            .toList();
    private static final Bytes SMALL_ROW = Bytes.fromUtf8("{}");

    @Test
    void givesEachRowToExactlyOneShard() {
        List<BucketRow> rows = createRows("orders", SMALL_ROW, 40);

        assertThat(SHARDS.stream().flatMap(shard -> evaluateWrite(shard, rows).rows().stream()))
                .extracting(Row::bucket)
                .containsExactlyInAnyOrderElementsOf(
                        rows.stream().map(BucketRow::bucket).toList());
    }

    @Test
    void evaluatesDocumentOfAnotherShardLikeItsKeyFromSpool() {
        List<BucketRow> rows = List.of(new BucketRow(findBucket(SHARDS.get(2)), "orders", "1", SMALL_ROW));

        assertThat(evaluateWrite(SHARDS.get(1), rows))
                .isEqualTo(evaluateChange(SHARDS.get(1), (collection, bson) -> rows, null));
    }

    @Test
    void appliesSizeLimitToRowsOfAllShards() {
        // No shard's own rows exceed the limit.
        Bytes data = Bytes.wrap(new byte[15 << 20]);
        List<BucketRow> rows = Stream.of(3, 0, 1, 2)
                .flatMap(index -> listBuckets(SHARDS.get(index)).limit(3))
                .map(bucket -> new BucketRow(bucket, "orders", "1", data))
                .toList();

        assertRejectedOnlyBy(SHARDS.get(3), (collection, bson) -> rows);
    }

    @Test
    void recordsRejectionInShardOfItsBucketOrInFirstShard() {
        assertRejectedOnlyBy(SHARDS.get(2), (collection, bson) -> {
            throw new DocumentRejectedException("The projection failed.", findBucket(SHARDS.get(2)), null);
        });
        assertRejectedOnlyBy(SHARDS.get(0), (collection, bson) -> {
            throw new DocumentRejectedException("The selection failed.", null, null);
        });
    }

    @Test
    void recordsFailedProjectionInShardToWhichSpoolSendsDocument() {
        CompiledRules rules = RulesCompiler.compileRules("""
                bucket_definitions:
                  by_owner:
                    parameters: SELECT request.user_id() AS owner
                    data:
                      - SELECT _id AS id, details ->> 'kind' AS kind FROM orders WHERE owner = bucket.owner
                """, "rules.yaml", "app");

        for (int owner = 0; owner < 10; owner++) {
            Bytes bson = RawBson.encodeDocument(
                    BsonDocument.parse("{_id: 1, owner: 'user%d', details: 'not JSON'}".formatted(owner)));
            long mask = rules.computeShardMask("orders", bson, SHARDS.size());
            assertThat(Long.bitCount(mask)).isEqualTo(1);
            assertRejectedOnlyBy(
                    SHARDS.get(Long.numberOfTrailingZeros(mask)),
                    (collection, unused) -> rules.evaluateDocument(collection, bson));
        }
    }

    @Test
    void countsDocumentOncePerTableInAllShards() {
        List<BucketRow> rows = Stream.concat(
                        createRows("orders", SMALL_ROW, 40).stream(), createRows("copies", SMALL_ROW, 9).stream())
                .toList();

        Map<OutputTable, Long> counts = new HashMap<>();
        for (ShardId shard : SHARDS) {
            EvaluatedDocument document = evaluateWrite(shard, rows);
            assertThat(document.rows()).isNotEmpty();
            RowCountEstimator.estimateRowCounts(createIndex(document), (start, end) -> 0, bucket -> true)
                    .forEach((table, count) -> counts.merge(table, count, Long::sum));
        }

        assertThat(counts)
                .isEqualTo(Map.of(new OutputTable("orders", false), 1L, new OutputTable("copies", false), 1L));
    }

    private static void assertRejectedOnlyBy(ShardId expected, RowRules rules) {
        for (ShardId shard : SHARDS) {
            EvaluatedDocument document = evaluateChange(shard, rules, Bytes.EMPTY);
            assertThat(document.rows()).isEmpty();
            assertThat(IndexRecords.isRejection(document.indexRecord())).isEqualTo(shard.equals(expected));
            assertThat(document.computeCursorIndependentHash())
                    .isEqualTo(evaluateChange(shard, rules, null).computeCursorIndependentHash());
        }
    }

    private static IndexReader createIndex(EvaluatedDocument document) {
        var index = new InMemoryIndex();
        index.applyChanges(List.of(new IndexChange(document.indexKey(), document.indexRecord())));
        return index;
    }

    private static Stream<String> listBuckets(ShardId shard) {
        return IntStream.range(0, 1000).mapToObj(index -> "bucket" + index).filter(shard::ownsBucket);
    }

    private static String findBucket(ShardId shard) {
        return listBuckets(shard).findFirst().orElseThrow();
    }

    private static List<BucketRow> createRows(String table, Bytes data, int bucketCount) {
        return IntStream.range(0, bucketCount)
                .mapToObj(index -> new BucketRow(table + index, table, "1", data))
                .toList();
    }

    private static EvaluatedDocument evaluateWrite(ShardId shard, List<BucketRow> rows) {
        return evaluateChange(shard, (collection, bson) -> rows, Bytes.EMPTY);
    }

    private static EvaluatedDocument evaluateChange(ShardId shard, RowRules rules, @Nullable Bytes bson) {
        var change = new ChangeEvent.DocumentChange("orders", DocumentKey.fromBsonValue(new BsonInt32(1)), bson);
        return (EvaluatedDocument) new DocumentEvaluator(rules, () -> SentinelEpoch.NONE, () -> SentinelEpoch.NONE)
                .withShard(shard)
                .evaluateEvents(List.of(change))
                .get(0);
    }
}
