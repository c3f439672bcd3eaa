package io.sentinelsync.replicator.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.index.Row;
import io.sentinelsync.replicator.index.RowCountEstimator;
import io.sentinelsync.rules.BucketRow;
import io.sentinelsync.rules.OutputTable;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.source.DocumentKey;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The served rules fill the buckets {@code retired*} and {@code kept*}, and the staged ones {@code kept*} and {@code added*}. */
class StagedEvaluationTest {
    private static final Bytes SMALL_ROW = Bytes.fromUtf8("{}");
    private static final RevisionLayout LAYOUT =
            new RevisionLayout(1, createPrefixes("retired", "kept"), createPrefixes("kept", "added"));

    @Test
    void keepsTheServedRowsIfOnlyThoseOfBothVersionsExceedTheLimits() {
        Bytes largeRow = Bytes.wrap(new byte[15 << 20]);

        EvaluatedDocument document = evaluateDocument(
                createRows("kept", largeRow, 1), createRows("added", Bytes.wrap(new byte[15 << 20]), 1));

        assertThat(document.rows()).extracting(Row::bucket).containsExactly(IndexRecords.NO_BUCKET, "kept0");
        assertThat(IndexRecords.isDisputed(document.indexRecord())).isTrue();
        assertThat(new BinaryReader(IndexRecords.encodeDisputeCause(document.indexRecord())).readString())
                .contains("too large");
    }

    @Test
    void countsADocumentOnceForEachVersionInAllShards() {
        for (int keptCount : List.of(0, 20)) {
            List<BucketRow> served = Stream.concat(
                            createRows("retired", SMALL_ROW, 20).stream(),
                            createRows("kept", SMALL_ROW, keptCount).stream())
                    .toList();
            EvaluatedDocument document = evaluateDocument(served, createRows("added", SMALL_ROW, 20));

            assertThat(countDocuments(document, LAYOUT::servesBucket)).isEqualTo(1);
            assertThat(countDocuments(document, LAYOUT::stagesBucket)).isEqualTo(1);
        }
    }

    @Test
    void reportsNoRejectionIfEachVersionFitsAlone() {
        EvaluatedDocument document = evaluateDocument(
                createRows("retired", Bytes.wrap(new byte[15 << 20]), 1),
                createRows("added", Bytes.wrap(new byte[15 << 20]), 1));

        assertThat(new BinaryReader(IndexRecords.encodeDisputeCause(document.indexRecord())).readString())
                .as("the cause that holds the deployment")
                .isEmpty();
    }

    private static long countDocuments(EvaluatedDocument document, Predicate<String> includesBucket) {
        long count = 0;
        for (int shardIndex = 0; shardIndex < 4; shardIndex++) {
            var index = new InMemoryIndex();
            index.applyChanges(List.of(new IndexChange(
                    document.indexKey(),
                    document.selectShard(ShardId.of(new StreamId(1), shardIndex, 4))
                            .indexRecord())));
            count += RowCountEstimator.estimateRowCounts(index, (start, end) -> 0, includesBucket)
                    .getOrDefault(new OutputTable("orders", false), 0L);
        }
        return count;
    }

    private static EvaluatedDocument evaluateDocument(List<BucketRow> servedRows, List<BucketRow> addedRows) {
        return new DocumentEvaluator(
                        (collection, bson) -> servedRows, () -> SentinelEpoch.NONE, () -> SentinelEpoch.NONE)
                .withStaging(LAYOUT, (collection, bson) -> addedRows)
                .evaluateDocument("orders", new DocumentKey(Bytes.fromUtf8("key")), Bytes.EMPTY);
    }

    private static RevisionLayout.Prefixes createPrefixes(String... prefixes) {
        return new RevisionLayout.Prefixes(
                bucket -> Stream.of(prefixes).anyMatch(bucket::startsWith),
                collection -> true,
                collection -> Set.of(prefixes));
    }

    private static List<BucketRow> createRows(String prefix, Bytes data, int bucketCount) {
        return IntStream.range(0, bucketCount)
                .mapToObj(index -> new BucketRow(prefix + index, "orders", "1", data))
                .toList();
    }
}
