package io.sentinelsync.simulator;

import static io.sentinelsync.simulator.SimulatorExtension.assertFailsWithCode;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoCursor;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.DeleteOneModel;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.ReplaceOneModel;
import com.mongodb.client.model.ReplaceOptions;
import com.mongodb.client.model.Updates;
import com.mongodb.client.model.WriteModel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SeededDataTest {
    private static final long ARCHIVE_COUNT = 4_000_000_000L;
    private static final BaseData BASE_DATA = new BaseData(
            7,
            List.of(
                    new SeededCollection(
                            "archive",
                            Collections.nCopies(400, 1000),
                            10_000,
                            RandomValue.createConstant(500),
                            Map.of("summary", FieldType.TEXT),
                            2.2),
                    new SeededCollection(
                            "orders",
                            List.of(100, 0, 300, 200),
                            20,
                            RandomValue.createUniform(100, 2000),
                            Map.of("data", FieldType.BINARY),
                            2.2)));

    @RegisterExtension
    static final SimulatorExtension simulator = new SimulatorExtension(BASE_DATA);

    private final DocumentGenerator archiveGenerator = BASE_DATA.createGenerator("archive");
    private final MongoCollection<BsonDocument> archive = simulator.getCollection("archive");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {region: 399} | 3990000000
            {$or: [{region: {$gte: 300, $lt: 302}, sample: {$gte: 0}}, {region: {$not: {$type: "int"}}}]} | 3000000000
            {owner: {$in: [399998, 399999]}} | 3999980000
            {_id: {$gt: 3999999997.5}} | 3999999998
            {region: 250, $expr: {$gt: ["$_id", {$literal: 2500000000}]}} | 2500000001
            """)
    void seeksWithinBillionsOfDocuments(String query, long firstOrdinal) {
        assertThat(archive.find(BsonDocument.parse(query))
                        .sort(new Document("_id", 1))
                        .limit(2))
                .containsExactly(
                        archiveGenerator.generateDocument(firstOrdinal),
                        archiveGenerator.generateDocument(firstOrdinal + 1));
    }

    @Test
    void countsAndSamplesBillionsOfDocuments() {
        List<Long> ids = archive.aggregate(List.of(Aggregates.sample(2000)))
                .map(document -> document.getInt64("_id").getValue())
                .into(new ArrayList<>());

        assertThat(archive.countDocuments())
                .isEqualTo(archive.estimatedDocumentCount())
                .isEqualTo(ARCHIVE_COUNT);
        assertThat(ids).hasSize(2000).doesNotHaveDuplicates();
        assertThat(ids.stream().filter(id -> id < ARCHIVE_COUNT / 2).count()).isBetween(800L, 1200L);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 2000})
    void samplesOnlyTheInsertedDocumentsThatStillExist(int sampleSize) {
        MongoCollection<BsonDocument> items = simulator.getCollection("items");
        items.insertMany(IntStream.range(0, 10_000)
                .mapToObj(id -> new BsonDocument("_id", new BsonInt32(id)))
                .toList());
        items.deleteMany(Filters.gte("_id", 6000));

        List<Integer> ids = items.aggregate(List.of(Aggregates.sample(sampleSize)))
                .map(item -> item.getInt32("_id").getValue())
                .into(new ArrayList<>());

        assertThat(ids)
                .hasSize(sampleSize)
                .doesNotHaveDuplicates()
                .anyMatch(id -> id < 1000)
                .anyMatch(id -> id >= 5000);
    }

    @Test
    void endsAnUnselectiveScanAtItsTimeLimit() {
        assertFailsWithCode(
                50,
                "maxTimeMS=20",
                () -> simulator.runServiceCommand("{find: 'archive', filter: {version: 1}, maxTimeMS: 20}"));
    }

    @Test
    void countsAndThrottlesTheScansOfTheService() {
        simulator.getControl().setBehavior(SourceBehavior.createDefault().withSnapshotReadLimit(2));
        Stopwatch stopwatch = Stopwatch.createStarted();

        for (int index = 0; index < 3; index++) {
            simulator.runServiceCommand(
                    "{find: 'archive', filter: {region: 0}, limit: 1000, batchSize: 1000, comment: 'north'}");
        }

        assertThat(stopwatch.elapsed()).isGreaterThanOrEqualTo(Duration.ofMillis(500));
        assertThat(simulator.getControl().getCounters().scannedBytesByStream()).containsEntry("north", 1_500_000L);
    }

    @Test
    void mergesRandomChangesWithSeededDocumentsAndRecordsTheirOrder() {
        DocumentGenerator generator = BASE_DATA.createGenerator("orders");
        MongoCollection<BsonDocument> orders = simulator.getCollection("orders");
        NavigableMap<Long, BsonDocument> expected = new TreeMap<>();
        LongStream.range(0, generator.getDocumentCount())
                .forEach(id -> expected.put(id, generator.generateDocument(id)));
        var random = new SplittableRandom(1);
        List<WriteModel<BsonDocument>> writes = new ArrayList<>();
        List<String> expectedCommits = new ArrayList<>();
        for (int owner = 1000; owner < 21_000; owner++) {
            long id = random.nextLong(-100, generator.getDocumentCount() + 100);
            BsonDocument document = generator.generateDocument(id, owner, random.nextInt(4));
            if (owner / 500 % 4 != 0) {
                expected.put(id, document);
                writes.add(new ReplaceOneModel<>(Filters.eq(id), document, new ReplaceOptions().upsert(true)));
                expectedCommits.add("PUT " + id + " " + new BsonInt32(owner));
            } else if (expected.remove(id) != null) {
                writes.add(new DeleteOneModel<>(Filters.eq((double) id)));
                expectedCommits.add("DELETE " + id + " null");
            }
        }
        long commitIndex = simulator.getControl().getCounters().commitIndex();

        orders.bulkWrite(writes);

        assertThat(orders.find().into(new ArrayList<>())).isEqualTo(List.copyOf(expected.values()));
        assertThat(orders.find(BsonDocument.parse("{region: 2, _id: {$gte: 50, $lt: 9000}}"))
                        .into(new ArrayList<>()))
                .isEqualTo(expected.subMap(50L, 9000L).values().stream()
                        .filter(document -> document.getInt32("region").getValue() == 2)
                        .toList());
        assertThat(orders.countDocuments()).isEqualTo(expected.size());
        CommitPage page = simulator.getControl().readCommitPage(commitIndex + 1);
        assertThat(page.complete()).isTrue();
        assertThat(Lists.transform(
                        page.records(),
                        commit -> commit.kind() + " "
                                + commit.fields().getNumber("_id").longValue() + " "
                                + commit.fields().get("owner")))
                .isEqualTo(expectedCommits.subList(1, expectedCommits.size()));
        assertThat(orders.updateMany(Filters.empty(), Updates.inc("version", 1)).getModifiedCount())
                .isEqualTo(expected.size());
        assertThat(orders.countDocuments(Filters.eq("version", 1))).isEqualTo(expected.size());

        try (MongoCursor<BsonDocument> cursor = orders.find().cursor()) {
            orders.drop();
            assertFailsWithCode(175, "dropped", () -> Iterators.size(cursor));
        }
        orders.insertOne(BsonDocument.parse("{_id: 5}"));
        assertThat(orders.find()).hasSize(1);
    }
}
