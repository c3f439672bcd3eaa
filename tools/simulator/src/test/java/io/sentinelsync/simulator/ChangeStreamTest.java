package io.sentinelsync.simulator;

import static io.sentinelsync.simulator.SimulatorExtension.assertFailsWithCode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.mongodb.MongoNamespace;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import io.sentinelsync.simulator.node.EmbeddedSimulator;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeStreamTest {
    @RegisterExtension
    static final SimulatorExtension simulator = new SimulatorExtension(BaseData.EMPTY);

    private final MongoCollection<BsonDocument> items = simulator.getCollection("items");

    @Test
    void deliversWriteTimeImagesWithoutClusterTimeAndNothingForNoOps() {
        RawChangeStream stream = simulator.openStream("a");
        simulator.insertItems(1);
        items.updateOne(Filters.eq(1), Updates.inc("count", 1));
        items.updateOne(Filters.eq(1), Updates.set("count", 1));
        items.replaceOne(Filters.eq(1), BsonDocument.parse("{other: true}"));
        items.deleteOne(Filters.eq(1));

        List<BsonDocument> events = stream.readEvents(4);

        assertThat(events)
                .extracting(event -> event.getString("operationType").getValue(), event -> event.get("fullDocument"))
                .containsExactly(
                        tuple("insert", BsonDocument.parse("{_id: 1}")),
                        tuple("update", BsonDocument.parse("{_id: 1, count: 1}")),
                        tuple("update", BsonDocument.parse("{_id: 1, other: true}")),
                        tuple("delete", null));
        assertThat(events.get(1).keySet())
                .containsOnly("_id", "operationType", "wallTime", "fullDocument", "documentKey", "ns");
    }

    @Test
    void issuesUnorderedTokensThatDifferBetweenCursorsAndResumeExactly() {
        RawChangeStream first = simulator.openStream("a");
        RawChangeStream second = simulator.openStream("a");
        simulator.insertItems(IntStream.range(0, 40).toArray());

        List<BsonDocument> firstTokens = Lists.transform(first.readEvents(40), event -> event.getDocument("_id"));
        List<BsonDocument> secondTokens = Lists.transform(second.readEvents(40), event -> event.getDocument("_id"));

        assertThat(firstTokens).doesNotHaveDuplicates().doesNotContainAnyElementsOf(secondTokens);
        assertThat(firstTokens.stream()
                        .sorted(Comparator.comparing(BsonDocument::toJson))
                        .toList())
                .isNotEqualTo(firstTokens)
                .isNotEqualTo(Lists.reverse(firstTokens));
        assertThat(simulator.resumeStream("a", firstTokens.get(37)).readIds(2)).containsExactly(38, 39);
        assertThat(simulator.resumeStream("a", secondTokens.get(37)).readIds(2)).containsExactly(38, 39);
    }

    @Test
    void appliesEachCursorsOwnStagesToASharedEvent() {
        String aggregate =
                "{aggregate: 'items', pipeline: [{$changeStream: {}}, {$match: {'fullDocument._id': {$gt: 1}}}, {$project: %s}]}";
        var keys = new RawChangeStream(simulator.getServiceDatabase(), String.format(aggregate, "{documentKey: 1}"));
        var names = new RawChangeStream(simulator.getServiceDatabase(), String.format(aggregate, "{name: '$ns.coll'}"));
        simulator.getCollection("elsewhere").insertOne(BsonDocument.parse("{_id: 7}"));
        simulator.insertItems(1, 2);

        assertThat(keys.readEvents(1).get(0))
                .containsOnlyKeys("_id", "documentKey")
                .containsValue(BsonDocument.parse("{_id: 2}"));
        assertThat(names.readEvents(1).get(0)).containsOnlyKeys("_id", "name").containsValue(new BsonString("items"));
    }

    @Test
    void catchesUpFromDiskWhenEventsExceedTheCaches() {
        RawChangeStream stream = simulator.openStream("a");
        for (int id = 0; id < 4; id++) {
            items.insertOne(
                    new BsonDocument("_id", new BsonInt32(id)).append("data", new BsonBinary(new byte[15_000_000])));
        }

        assertThat(stream.readIds(4)).containsExactly(0, 1, 2, 3);
    }

    @Test
    void expiresTokensAndOpenCursorsBeyondTheByteLimit() {
        RawChangeStream stream = simulator.openStream("bytes");
        simulator.getControl().setBehavior(SourceBehavior.createDefault().withRetention(0, 1000));
        simulator.insertItems(IntStream.range(0, 20).toArray());

        assertFailsWithCode(72, "Expired resume token", () -> simulator.resumeStream("bytes", stream.getBatchToken()));
        assertFailsWithCode(136, "position", stream::fetchBatch);
        SimulatorCounters counters = simulator.getControl().getCounters();
        assertThat(counters.retainedBytes()).isBetween(500L, 1000L);
        assertThat(counters.tokenErrorCountsByStream()).containsEntry("bytes", 2L);
    }

    @Test
    void expiresTokensBeyondTheAgeLimitButClampsAStartTime() {
        BsonDocument token = simulator.openStream("a").getBatchToken();
        simulator.insertItems(1);
        simulator.getControl().setBehavior(SourceBehavior.createDefault().withRetention(0.1, 0));

        await().atMost(SimulatorExtension.TIMEOUT)
                .untilAsserted(() ->
                        assertFailsWithCode(72, "Expired resume token", () -> simulator.resumeStream("a", token)));

        simulator.getControl().setBehavior(SourceBehavior.createDefault());
        simulator.insertItems(2);
        assertThat(simulator
                        .openStream("a", "startAtOperationTime: Timestamp(1, 0)")
                        .readIds(1))
                .containsExactly(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void advancesTheTokenOfAnEmptyBatchOnlyIfConfigured(boolean isFresh) {
        simulator.getControl().setBehavior(SourceBehavior.createDefault().withEmptyBatchToken(isFresh));
        var idle = new RawChangeStream(
                simulator.getServiceDatabase(), "{aggregate: 'idle', pipeline: [{$changeStream: {}}]}");
        RawChangeStream active = simulator.openStream("a");
        simulator.insertItems(1);
        active.readEvents(1);

        assertThat(idle.fetchBatch()).isEmpty();
        simulator.insertItems(2);

        assertThat(simulator.resumeStream("a", idle.getBatchToken()).readIds(1)).containsExactly(isFresh ? 2 : 1);
    }

    @Test
    void reportsNeitherDropNorRenameButChangesTheCollectionIdentity() {
        simulator.insertItems(1);
        String listCollections = "{listCollections: 1, filter: {name: 'items'}}";
        BsonDocument listing = simulator.runServiceCommand(listCollections);
        RawChangeStream cluster = simulator.openStream("a");
        var collection = new RawChangeStream(
                simulator.getServiceDatabase(), "{aggregate: 'items', pipeline: [{$changeStream: {}}]}");

        items.renameCollection(new MongoNamespace("app.renamed"));
        assertThat(simulator.getCollection("renamed").find()).containsExactly(BsonDocument.parse("{_id: 1}"));
        simulator.getCollection("renamed").drop();
        simulator.insertItems(2);

        assertThat(cluster.readIds(1)).containsExactly(2);
        await().atMost(SimulatorExtension.TIMEOUT)
                .untilAsserted(() -> assertFailsWithCode(43, "closed", collection::fetchBatch));
        assertThat(simulator.runServiceCommand(listCollections))
                .isNotEqualTo(listing)
                .isEqualTo(simulator.runServiceCommand(listCollections));
    }

    @Test
    void acceptsAFutureTokenOfAnotherClusterAndSkipsWrites(@TempDir Path directory) {
        simulator.insertItems(1, 2);
        String resumeOption =
                "resumeAfter: " + simulator.openStream("a").getBatchToken().toJson();
        int skippedCount = (int) simulator.getControl().getCounters().commitIndex();

        try (var other = EmbeddedSimulator.start(directory, 1, 1, SourceBehavior.createDefault(), BaseData.EMPTY);
                MongoClient client = MongoClients.create(other.getUri())) {
            RawChangeStream stream = RawChangeStream.openCluster(client, "a", resumeOption);
            client.getDatabase("app")
                    .getCollection("items")
                    .insertMany(IntStream.rangeClosed(0, skippedCount)
                            .mapToObj(id -> new Document("_id", id))
                            .toList());

            assertThat(stream.readIds(1)).containsExactly(skippedCount);
        }
    }

    @Test
    void delaysAcknowledgementAndThenDelivery() {
        RawChangeStream stream = simulator.openStream("a");
        simulator
                .getControl()
                .setBehavior(SourceBehavior.createDefault()
                        .withLatencies(RandomValue.createConstant(200), RandomValue.createConstant(300)));
        Stopwatch stopwatch = Stopwatch.createStarted();

        simulator.insertItems(1);
        assertThat(stopwatch.elapsed()).isGreaterThanOrEqualTo(Duration.ofMillis(200));
        stream.readEvents(1);
        assertThat(stopwatch.elapsed()).isGreaterThan(Duration.ofMillis(490));
    }

    @Test
    void blocksTheCursorWhileALargeEventTransfers() {
        simulator
                .getControl()
                .setBehavior(new SourceBehavior(RandomValue.ZERO, RandomValue.ZERO, 0, 0, 0, 0, true, 100_000, 1));
        RawChangeStream stream = simulator.openStream("a");
        items.insertOne(BsonDocument.parse("{_id: 1}").append("data", new BsonBinary(new byte[400_000])));
        simulator.insertItems(2);
        Stopwatch stopwatch = Stopwatch.createStarted();

        assertThat(stream.readIds(2)).containsExactly(1, 2);
        assertThat(stopwatch.elapsed()).isGreaterThanOrEqualTo(Duration.ofMillis(400));
    }

    @Test
    void queuesUpdatesOfOneDocumentAtTheWriteLimit() {
        simulator
                .getControl()
                .setBehavior(new SourceBehavior(RandomValue.ZERO, RandomValue.ZERO, 10, 0, 0, 0, true, 0, 0));
        simulator.insertItems(1);
        Stopwatch stopwatch = Stopwatch.createStarted();

        IntStream.range(0, 5)
                .parallel()
                .forEach(index -> items.findOneAndUpdate(Filters.eq(1), Updates.inc("count", 1)));

        assertThat(stopwatch.elapsed()).isGreaterThanOrEqualTo(Duration.ofMillis(400));
        assertThat(items.find()).containsExactly(BsonDocument.parse("{_id: 1, count: 5}"));
    }
}
