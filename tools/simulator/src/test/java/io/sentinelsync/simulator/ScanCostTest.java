package io.sentinelsync.simulator;

import static io.sentinelsync.simulator.SimulatorExtension.assertFailsWithCode;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import java.util.List;
import java.util.Map;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The simulator charges a scan for the documents that a source with only the {@code _id} index would examine. */
class ScanCostTest {
    private static final int DOCUMENT_BYTES = 500;

    /** Each collection has three regions. */
    @RegisterExtension
    static final SimulatorExtension simulator = new SimulatorExtension(new BaseData(
            7,
            List.of(
                    createCollection("orders", 100),
                    createCollection("changed", 100),
                    createCollection("archive", 10_000_000))));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            first   | {region: 0}                                  | 10   | 10
            skipped | {region: 2}                                  | 10   | 2010
            all     | {region: 1}                                  | 2000 | 3000
            range   | {region: 0, _id: {$gte: 1500, $lt: 2500}}    | 10   | 1000
            indexed | {_id: {$gte: 2500}}                          | 10   | 10
            expr    | {$expr: {$gte: ["$_id", {$literal: 2500}]}}  | 10   | 2510
            """)
    void countsExaminedDocuments(String stream, String query, int limit, long expectedCount) {
        assertThat(measureScan(stream, "orders", query, limit)).isEqualTo(expectedCount * DOCUMENT_BYTES);
    }

    @Test
    void countsChangedDocumentsOnce() {
        simulator.getCollection("changed").updateMany(Filters.in("_id", 5, 1005, 2005), Updates.inc("version", 1));
        simulator.getCollection("changed").deleteOne(Filters.eq(6));

        assertThat(measureScan("changed", "changed", "{region: 1}", 2000)).isEqualTo(2999L * DOCUMENT_BYTES);
    }

    @Test
    void throttlesSkippedDocumentsUntilTimeLimit() {
        simulator.getControl().setBehavior(SourceBehavior.createDefault().withSnapshotReadLimit(100));

        assertFailsWithCode(
                50,
                "maxTimeMS=200",
                () -> simulator.runServiceCommand("{find: 'archive', filter: {region: 2}, limit: 1, maxTimeMS: 200}"));
    }

    @Test
    void comparesExpressionWithinOneTypeWhenAnotherFieldIsFiltered() {
        simulator
                .getCollection("items")
                .insertMany(List.of(BsonDocument.parse("{_id: 2, a: 1}"), BsonDocument.parse("{_id: 'x', a: 1}")));

        assertThat(simulator.getCollection("items").find(BsonDocument.parse("{$expr: {$gt: ['$_id', 1]}}")))
                .hasSize(2);
        assertThat(simulator.getCollection("items").find(BsonDocument.parse("{a: 1, $expr: {$gt: ['$_id', 1]}}")))
                .hasSize(1);
    }

    private static long measureScan(String stream, String collection, String query, int limit) {
        simulator.runServiceCommand("{find: '%s', filter: %s, limit: %d, batchSize: %d, comment: '%s'}"
                .formatted(collection, query, limit, limit, stream));
        return simulator.getControl().getCounters().scannedBytesByStream().get(stream);
    }

    private static SeededCollection createCollection(String name, int documentsPerOwner) {
        return new SeededCollection(
                name,
                List.of(10, 10, 10),
                documentsPerOwner,
                RandomValue.createConstant(DOCUMENT_BYTES),
                Map.of("summary", FieldType.TEXT),
                2.2);
    }
}
