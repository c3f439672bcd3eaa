package io.sentinelsync.replicator.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.rules.BucketRow;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.DocumentKey;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DocumentEvaluatorTest {
    private static final Bytes LARGE_ROW = Bytes.wrap(new byte[15 << 20]);

    @Test
    void acceptsLargeRowInSeveralBuckets() {
        assertThat(evaluateRows(1, createRows(4, LARGE_ROW)).rows()).hasSize(4);
    }

    @Test
    void rejectsDocumentWhoseRowsExceedFeedMessage() {
        EvaluatedDocument document = evaluateRows(1, createRows(20, LARGE_ROW));

        assertThat(document.rows()).isEmpty();
        assertThat(IndexRecords.decodeRejection(document.indexRecord())).contains("bytesInAllBuckets=314572800");
    }

    @Test
    void rejectsDocumentWhoseDistinctRowsExceedLogEntry() {
        List<BucketRow> rows =
                List.of(new BucketRow("all", "orders", "1", LARGE_ROW), new BucketRow("all", "copies", "1", LARGE_ROW));

        assertThat(IndexRecords.isRejection(evaluateRows(1, rows).indexRecord()))
                .isTrue();
    }

    @Test
    void acceptsSmallRowInTwentyThousandBuckets() {
        assertThat(evaluateRows(1, createRows(20_000, Bytes.fromUtf8("{}")))
                        .rows()
                        .size())
                .isEqualTo(20_000);
    }

    @Test
    @ExpectedToFail(
            value =
                    "The locations of that many rows do not fit in one log entry; see journal/bugs/rules/bug-failed-query-removes-all-rows.md",
            withExceptions = AssertionError.class)
    void acceptsSmallRowInOneBucketForEachAllowedArrayElement() {
        assertThat(evaluateRows(1, createRows(100_000, Bytes.fromUtf8("{}")))
                        .rows()
                        .size())
                .isEqualTo(100_000);
    }

    @Test
    void rejectsDocumentWhoseRowLocationsExceedLogEntry() {
        EvaluatedDocument document = evaluateRows(1, createRows(400_000, Bytes.fromUtf8("{}")));

        assertThat(document.rows()).isEmpty();
        assertThat(IndexRecords.decodeRejection(document.indexRecord())).contains("rowCount=400000", "too large");
    }

    @Test
    void separatesDocumentsThatYieldSameRowId() {
        List<BucketRow> rows = createRows(1, Bytes.fromUtf8("{}"));

        assertThat(evaluateRows(1, rows).rows().get(0).rowKey())
                .isNotEqualTo(evaluateRows(2, rows).rows().get(0).rowKey());
    }

    private static List<BucketRow> createRows(int bucketCount, Bytes data) {
        return IntStream.range(0, bucketCount)
                .mapToObj(index -> new BucketRow("bucket" + index, "orders", "1", data))
                .toList();
    }

    private static EvaluatedDocument evaluateRows(int id, List<BucketRow> rows) {
        var evaluator =
                new DocumentEvaluator((collection, bson) -> rows, () -> SentinelEpoch.NONE, () -> SentinelEpoch.NONE);
        var change =
                new ChangeEvent.DocumentChange("orders", DocumentKey.fromBsonValue(new BsonInt32(id)), Bytes.EMPTY);
        return (EvaluatedDocument) evaluator.evaluateEvents(List.of(change)).get(0);
    }
}
