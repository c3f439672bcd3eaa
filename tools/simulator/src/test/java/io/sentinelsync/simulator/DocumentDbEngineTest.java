package io.sentinelsync.simulator;

import static io.sentinelsync.simulator.SimulatorExtension.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.StreamId;
import io.sentinelsync.simulator.node.EmbeddedSimulator;
import io.sentinelsync.source.BsonSamples;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.Finding;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.source.SourceSettings;
import io.sentinelsync.source.mongo.MongoSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The service's adapter on the commands that the DocumentDB engine executes differently from MongoDB. */
class DocumentDbEngineTest {
    private static final StreamId STREAM = new StreamId(0xabc);
    private static final CollectionFilter FILTER = CollectionFilter.of(List.of("items"), List.of("log_", "audit_"));
    private static final int DOCUMENT_BYTES = 500;

    @RegisterExtension
    static final SimulatorExtension simulator = new SimulatorExtension(
            new BaseData(7, List.of(createCollection("orders", 100), createCollection("archive", 1_000_000))));

    private MongoSource source = connectSource(TIMEOUT, false);

    @AfterEach
    void closeSource() {
        source.close();
    }

    @Test
    void deliversChangesOfWildcardCollections() {
        List<String> collections = new ArrayList<>();
        try (ChangeCursor cursor = source.openCursor(STREAM.getOnlyShard(), FILTER, null)) {
            for (String collection : List.of("log_1", "other", "audit_1", "items")) {
                simulator.getCollection(collection).insertOne(new BsonDocument());
            }
            await().atMost(TIMEOUT).pollInSameThread().until(() -> {
                cursor.fetchBatch().forEach(event -> collections.add(((DocumentChange) event).collection()));
                return collections.contains("items");
            });
        }

        assertThat(collections).containsExactly("log_1", "audit_1", "items");
    }

    @Test
    void findsKeysThatOutRemovedWithoutEventsOrNewIdentity() {
        var filter = CollectionFilter.of(List.of("report"), List.of());
        var report = simulator.getCollection("report");
        List<BsonValue> ids = List.of(new BsonInt32(1), new BsonInt32(2), new BsonString("text"));
        List<DocumentKey> keys = ids.stream().map(DocumentKey::fromBsonValue).toList();
        ids.forEach(id -> report.insertOne(new BsonDocument("_id", id)));
        var before = source.listCollections(filter).collections();
        assertThat(source.findMissingKeys("report", keys)).isEmpty();

        try (ChangeCursor cursor = source.openCursor(STREAM.getOnlyShard(), filter, null)) {
            report.aggregate(List.of(BsonDocument.parse("{$match: {_id: 2}}"), BsonDocument.parse("{$out: 'report'}")))
                    .toCollection();

            List<ChangeEvent> events =
                    await().atMost(TIMEOUT).pollInSameThread().until(cursor::fetchBatch, batch -> !batch.isEmpty());
            assertThat(events).map(event -> ((DocumentChange) event).key()).containsExactly(keys.get(1));
        }
        assertThat(source.listCollections(filter).collections()).isEqualTo(before);
        assertThat(source.findMissingKeys("report", keys)).containsExactly(keys.get(0), keys.get(2));
    }

    @Test
    void readsAnotherUuidAfterSentinelCollectionIsRecreated() {
        BsonDocument sentinel = BsonDocument.parse("{_id: 'sentinel', epoch: NumberLong(3), counter: NumberLong(1)}");
        var collection = simulator.getCollection(SentinelStore.COLLECTION);
        List<String> uuids = new ArrayList<>();
        collection.drop();
        for (int count = 0; count < 2; count++) {
            collection.insertOne(sentinel);
            assertThat(source.readCollectionUuid(2)).isEmpty();
            uuids.add(source.readCollectionUuid(3).orElseThrow());
            collection.drop();
        }

        assertThat(uuids).doesNotContain("").doesNotHaveDuplicates();
    }

    @Test
    void examinesEachDocumentOnce() {
        var stream = new StreamId(1);

        assertThat(scanKeys(stream, "orders", "{}", 100)).hasSize(2000);

        assertThat(simulator.getControl().getCounters().scannedBytesByStream())
                .containsEntry(stream.toString(), 2000L * DOCUMENT_BYTES);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 1000})
    void scansEveryIdTypeWithFilter(int chunkSize) {
        List<BsonValue> ids = BsonSamples.createAscendingIds();
        simulator
                .getCollection("items")
                .insertMany(ids.stream()
                        .map(id -> new BsonDocument("_id", id).append("region", new BsonInt32(1)))
                        .toList());

        assertThat(scanKeys(STREAM, "items", "{region: {$eq: 1}}", chunkSize))
                .isEqualTo(ids.stream().map(DocumentKey::fromBsonValue).toList());
    }

    @Test
    void findsLastKeyWithTypeOfRangeStart() {
        List<BsonValue> ids = List.of(new BsonInt32(1), new BsonInt32(2), new BsonInt32(3), new BsonString("text"));
        List<DocumentKey> keys = ids.stream().map(DocumentKey::fromBsonValue).toList();
        ids.forEach(id -> simulator.getCollection("items").insertOne(new BsonDocument("_id", id)));

        assertThat(source.findLastKey("items", new KeyRange(keys.get(0).getSuccessor(), DocumentKey.AFTER_ALL)))
                .contains(keys.get(2));
        assertThat(source.findLastKey("items", new KeyRange(keys.get(2).getSuccessor(), DocumentKey.AFTER_ALL)))
                .isEmpty();
    }

    @Test
    void advancesThroughRangeThatIsTooLongForOneFilteredQuery() {
        source.close();
        source = connectSource(Duration.ofMillis(500), false);
        simulator.getControl().setBehavior(SourceBehavior.createDefault().withSnapshotReadLimit(20));

        // The first match is 5 GB into the collection, which no query reaches within its timeout.
        Chunk chunk = await().atMost(TIMEOUT)
                .ignoreException(SourceException.class)
                .until(
                        () -> source.readChunk(
                                STREAM, "archive", KeyRange.ALL, BsonDocument.parse("{region: {$eq: 1}}"), 100),
                        Objects::nonNull);

        assertThat(chunk.remainingRange().start()).isGreaterThan(DocumentKey.fromBsonValue(new BsonInt32(0)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesSecondShardThatOnlyShardMapReports(boolean assumeSingleShard) {
        source.close();
        source = connectSource(TIMEOUT, assumeSingleShard);
        simulator.injectFault(new Fault.ReportSharded(false, TIMEOUT));

        assertThatThrownBy(() -> source.openCursor(STREAM.getOnlyShard(), FILTER, null))
                .hasFieldOrPropertyWithValue("code", "SOURCE_SHARDED");
    }

    @Test
    void requiresSettingWhenShardCountIsUnknown() {
        simulator.injectFault(new Fault.FailCommands(List.of("getShardMap"), 115, 1, TIMEOUT));

        assertThatThrownBy(() -> source.openCursor(STREAM.getOnlyShard(), FILTER, null))
                .hasFieldOrPropertyWithValue("code", "SOURCE_SHARD_COUNT_UNKNOWN")
                .hasMessageContaining("source.assume_single_shard");
        try (MongoSource assuming = connectSource(TIMEOUT, true)) {
            assertThat(assuming.checkSource(FILTER)).noneMatch(finding -> finding.severity() == Finding.Severity.ERROR);
        }
    }

    @Test
    void refusesShardedCollectionByName() {
        simulator.insertItems(1);
        simulator.injectFault(new Fault.ReportShardKey("items", TIMEOUT));

        assertThatThrownBy(() -> source.listCollections(FILTER))
                .hasFieldOrPropertyWithValue("code", "COLLECTION_UNSUPPORTED")
                .hasMessageContaining(".items has a shard key");
        assertThat(source.listCollections(CollectionFilter.of(List.of("orders"), List.of()))
                        .collections())
                .hasSize(1);
    }

    @Test
    void namesAzureRolesWhenAccessIsDenied() {
        simulator.injectFault(new Fault.FailCommands(List.of("aggregate"), 13, 1, TIMEOUT));

        assertThat(findError().remedy()).contains("readWriteAnyDatabase and clusterAdmin");
    }

    @Test
    void reportsDisabledChangeStreams() {
        simulator.injectFault(new Fault.FailCommands(List.of("aggregate"), 115, 1, TIMEOUT));

        assertThatThrownBy(() -> source.openCursor(STREAM.getOnlyShard(), FILTER, null))
                .hasFieldOrPropertyWithValue("code", "CHANGE_STREAMS_DISABLED")
                .hasFieldOrPropertyWithValue("kind", SourceException.Kind.MISCONFIGURED);
        assertThat(findError().remedy()).contains("enable change streams");
    }

    private Finding findError() {
        return source.checkSource(FILTER).stream()
                .filter(finding -> finding.severity() == Finding.Severity.ERROR)
                .findFirst()
                .orElseThrow();
    }

    private List<DocumentKey> scanKeys(StreamId stream, String collection, String filterJson, int chunkSize) {
        List<DocumentKey> keys = new ArrayList<>();
        for (KeyRange range : source.splitKeyRanges(collection, 4)) {
            for (KeyRange remaining = range; remaining != null; ) {
                Chunk chunk =
                        source.readChunk(stream, collection, remaining, BsonDocument.parse(filterJson), chunkSize);
                chunk.documents().forEach(document -> keys.add(document.key()));
                remaining = chunk.remainingRange();
            }
        }
        return keys;
    }

    private static MongoSource connectSource(Duration timeout, boolean assumeSingleShard) {
        String uri = simulator.getCluster().getUri();
        return MongoSource.connect(new SourceSettings(uri, EmbeddedSimulator.DATABASE, timeout, assumeSingleShard));
    }

    private static SeededCollection createCollection(String name, int documentsPerOwner) {
        return new SeededCollection(
                name,
                List.of(10, 10),
                documentsPerOwner,
                RandomValue.createConstant(DOCUMENT_BYTES),
                Map.of("summary", FieldType.TEXT),
                2.2);
    }
}
