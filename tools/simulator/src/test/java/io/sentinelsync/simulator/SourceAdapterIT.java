package io.sentinelsync.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.mongodb.MongoNamespace;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.simulator.node.EmbeddedSimulator;
import io.sentinelsync.source.BsonSamples;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.Finding;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.source.SourceSettings;
import io.sentinelsync.source.mongo.MongoSource;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The service's adapter in its DocumentDB dialect, against three simulator nodes. */
class SourceAdapterIT {
    private static final StreamId STREAM = new StreamId(0xabc);
    private static final CollectionFilter FILTER = CollectionFilter.of(List.of(), List.of("order"));
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private EmbeddedSimulator simulator;
    private MongoClient client;
    private MongoSource source;
    private ChangeCursor cursor;
    private ResumeToken token;
    private long observedCounter;
    private boolean expectsDiscontinuities;
    private final Set<DocumentKey> observedKeys = new TreeSet<>();
    private final List<ChangeEvent.Discontinuity> discontinuities = new ArrayList<>();

    @BeforeEach
    void startSimulator(@TempDir Path directory) {
        // A 3 MB event blocks its cursor for twice the adapter's initial timeout.
        var behavior = new SourceBehavior(RandomValue.ZERO, RandomValue.ZERO, 0, 3600, 0, 0, true, 1_000_000, 1.5);
        simulator = EmbeddedSimulator.start(directory, 3, 3, behavior, BaseData.EMPTY);
        client = MongoClients.create(simulator.getUri());
        source = MongoSource.connect(SourceSettings.createDefault(simulator.getUri(), EmbeddedSimulator.DATABASE));
        cursor = await().atMost(TIMEOUT)
                .ignoreException(SourceException.class)
                .until(() -> source.openCursor(STREAM.getOnlyShard(), FILTER, null), Objects::nonNull);
        getCollection(SentinelStore.COLLECTION)
                .insertOne(BsonDocument.parse("{_id: 'sentinel', epoch: 1, counter: 1}"));
        confirmBump();
    }

    @AfterEach
    void stopSimulator() {
        source.close();
        client.close();
        simulator.close();
    }

    static List<Fault> createTransientFaults() {
        Duration duration = Duration.ofSeconds(2);
        return List.of(
                new Fault.SourceFailover(duration),
                new Fault.FreezeConnections(1, duration),
                new Fault.DropAcknowledgements(0.5, duration),
                new Fault.CloseCursors(List.of(), 0));
    }

    @ParameterizedTest
    @MethodSource("createTransientFaults")
    void observesEveryBumpAcrossFault(Fault fault) {
        simulator.getControl().injectFault(fault);

        for (int index = 0; index < 10; index++) {
            confirmBump();
        }

        assertThat(observedCounter).isGreaterThanOrEqualTo(12);
    }

    @Test
    void deliversEventThatIsSlowerThanInitialTimeout() {
        getCollection("orders").insertOne(new BsonDocument("text", new BsonString("x".repeat(3_000_000))));

        confirmBump();

        assertThat(observedKeys).hasSize(1);
    }

    @Test
    void scansAndStreamsEveryIdType() {
        List<BsonValue> ids = BsonSamples.createAscendingIds();
        getCollection("orders")
                .insertMany(ids.stream().map(id -> new BsonDocument("_id", id)).toList());
        confirmBump();

        // A scan can reach a node that has not applied the insert yet.
        await().atMost(TIMEOUT)
                .ignoreException(SourceException.class)
                .untilAsserted(() -> assertThat(scanKeys()).hasSameSizeAs(ids).containsExactlyElementsOf(observedKeys));
    }

    @Test
    void reportsWritesUnderTemporaryNameButNotThoseOfDroppedCollection() {
        expectsDiscontinuities = true;
        getCollection("orders").insertOne(BsonDocument.parse("{_id: 1, version: 1}"));
        getCollection("orders").renameCollection(new MongoNamespace(EmbeddedSimulator.DATABASE, "renamed"));
        getCollection("renamed").replaceOne(new BsonDocument(), BsonDocument.parse("{_id: 1, version: 2}"));
        getCollection("renamed").renameCollection(new MongoNamespace(EmbeddedSimulator.DATABASE, "orders"));
        getCollection("dropped").insertOne(BsonDocument.parse("{_id: 1, version: 3}"));
        getCollection("dropped").drop();

        confirmBump();

        assertThat(discontinuities).map(ChangeEvent.Discontinuity::collections).containsOnly(List.of("orders"));
        assertThat(discontinuities).allMatch(event -> event.reason().contains("renamed"));
    }

    @Test
    void reportsDeleteUnderTemporaryName() {
        expectsDiscontinuities = true;
        getCollection("orders").insertOne(BsonDocument.parse("{_id: 1}"));
        confirmBump();
        DocumentKey key = observedKeys.iterator().next();
        getCollection("orders").renameCollection(new MongoNamespace(EmbeddedSimulator.DATABASE, "renamed"));
        getCollection("renamed").deleteOne(new BsonDocument());
        getCollection("renamed").renameCollection(new MongoNamespace(EmbeddedSimulator.DATABASE, "orders"));

        confirmBump();

        // A node that has yet to apply the second rename lists the temporary name, which gives a discontinuity.
        assertThat(DocumentChange.createPossibleDelete("orders", key).key())
                .satisfiesAnyOf(
                        expected -> assertThat(observedKeys).contains(expected),
                        unused -> assertThat(discontinuities)
                                .map(ChangeEvent.Discontinuity::collections)
                                .contains(List.of("orders")));
    }

    @Test
    void reportsInsertOfDeeplyNestedKeyUnderTemporaryName() {
        expectsDiscontinuities = true;
        getCollection("orders").insertOne(BsonDocument.parse("{_id: 1}"));
        confirmBump();
        getCollection("orders").renameCollection(new MongoNamespace(EmbeddedSimulator.DATABASE, "renamed"));
        getCollection("renamed").insertOne(new BsonDocument("_id", createDeeplyNestedId(1)));
        getCollection("renamed").renameCollection(new MongoNamespace(EmbeddedSimulator.DATABASE, "orders"));

        confirmBump();

        assertThat(discontinuities).map(ChangeEvent.Discontinuity::collections).containsOnly(List.of("orders"));
    }

    @Test
    void findsMissingKeysThatAreTooDeeplyNestedForQuery() {
        getCollection("orders").insertOne(BsonDocument.parse("{_id: 1}"));
        getCollection("orders").insertOne(new BsonDocument("_id", createDeeplyNestedId(1)));
        List<DocumentKey> keys = Stream.of(
                        new BsonInt32(1), new BsonInt32(2), createDeeplyNestedId(1), createDeeplyNestedId(2))
                .map(DocumentKey::fromBsonValue)
                .toList();

        retryUntil(() -> source.findMissingKeys("orders", keys).equals(List.of(keys.get(1), keys.get(3))));
    }

    /** Returns an {@code _id} of 197 levels, which an insert can hold and an {@code $in} filter cannot. */
    private static BsonDocument createDeeplyNestedId(int value) {
        return BsonDocument.parse("{before: 1, nested: ".repeat(197) + value + ", after: 1}".repeat(197));
    }

    @Test
    void readsChunkWithIdentityOfItsCollection() {
        getCollection("orders").insertOne(BsonDocument.parse("{_id: 1}"));
        confirmBump();
        Supplier<String> identityReader = () -> source.readChunk(STREAM, "orders", KeyRange.ALL, new BsonDocument(), 10)
                .collectionIdentity();
        retryUntil(() -> source.listCollections(FILTER)
                .collections()
                .contains(new CollectionInfo("orders", identityReader.get())));

        getCollection("orders").renameCollection(new MongoNamespace(EmbeddedSimulator.DATABASE, "renamed"));

        retryUntil(() -> Chunk.ABSENT_IDENTITY.equals(identityReader.get()));
    }

    @Test
    void passesChecksUntilSourceGetsSecondShard() {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(source.checkSource(FILTER))
                        .hasSize(5)
                        .allMatch(finding -> finding.severity() == Finding.Severity.OK));

        simulator.getControl().injectFault(new Fault.ReportSharded(false, TIMEOUT));

        assertThatThrownBy(() -> source.openCursor(STREAM.getOnlyShard(), FILTER, token))
                .hasFieldOrPropertyWithValue("code", "SOURCE_SHARDED");
    }

    private List<DocumentKey> scanKeys() {
        List<DocumentKey> keys = new ArrayList<>();
        for (KeyRange range : source.splitKeyRanges("orders", 4)) {
            for (KeyRange remaining = range; remaining != null; ) {
                Chunk chunk = source.readChunk(STREAM, "orders", remaining, new BsonDocument(), 1);
                chunk.documents().forEach(document -> keys.add(document.key()));
                remaining = chunk.remainingRange();
            }
        }
        return keys;
    }

    /** Writes a bump and reads the change stream up to it, retrying transient failures. */
    private void confirmBump() {
        var counter = new AtomicLong();
        retryUntil(() -> {
            counter.set(source.bumpSentinel(1, 1, Long.MAX_VALUE, BsonDocument.parse("{nonce: 1}"))
                    .orElseThrow());
            return true;
        });
        retryUntil(() -> {
            fetchBatch().forEach(this::observeEvent);
            return observedCounter >= counter.get();
        });
    }

    private List<ChangeEvent> fetchBatch() {
        if (cursor == null) {
            cursor = source.openCursor(STREAM.getOnlyShard(), FILTER, token);
        }
        try {
            return cursor.fetchBatch();
        } catch (SourceException e) {
            cursor.close();
            cursor = null;
            throw e;
        }
    }

    private void observeEvent(ChangeEvent event) {
        if (event instanceof SentinelChange change) {
            observedCounter++;
            assertThat(RawBson.wrapDocument(change.document())
                            .getNumber("counter")
                            .longValue())
                    .isEqualTo(observedCounter);
            token = change.token();
        } else if (expectsDiscontinuities && event instanceof ChangeEvent.Discontinuity discontinuity) {
            discontinuities.add(discontinuity);
        } else {
            observedKeys.add(((DocumentChange) event).key());
        }
    }

    private static void retryUntil(Supplier<Boolean> step) {
        await().atMost(TIMEOUT)
                .pollInSameThread()
                .pollInterval(Duration.ofMillis(5))
                .ignoreExceptionsMatching(failure ->
                        failure instanceof SourceException error && error.getKind() == SourceException.Kind.TRANSIENT)
                .until(step::get);
    }

    private MongoCollection<BsonDocument> getCollection(String name) {
        return client.getDatabase(EmbeddedSimulator.DATABASE).getCollection(name, BsonDocument.class);
    }
}
