package io.sentinelsync.source.mongo;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.BsonSamples;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.Chunk.ScannedDocument;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.CollectionListing;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.KeySample;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SourceError;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonObjectId;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.bson.types.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CollectionScanIT extends MongoSourceFixture {
    @ParameterizedTest
    @CsvSource({"1,1", "1,1000", "5,3", "1000,2"})
    void scansEveryIdTypeOnceInKeyOrder(int rangeCount, int chunkSize) {
        List<BsonValue> ids = BsonSamples.createAscendingIds();
        List<BsonDocument> documents = new ArrayList<>(
                ids.stream().map(id -> new BsonDocument("_id", id)).toList());
        Collections.shuffle(documents, new Random(1));
        server.createCollection(database, "orders").insertMany(documents);

        assertThat(scanKeys(rangeCount, chunkSize, "{}"))
                .isEqualTo(ids.stream().map(DocumentKey::fromBsonValue).toList());
        assertThat(source.countDocuments("orders", 3)).isEqualTo(3);
        assertThat(source.countDocuments("orders", 1L << 40)).isEqualTo(ids.size());
        assertThat(source.estimateDocumentCount("orders")).isEqualTo(ids.size());
    }

    /** The driver cannot create these IDs, so each is made by replacing a character of the encoded document. */
    @Test
    void endsPagesAtIdsWithInvalidUtf8OrRepeatedFieldNames() {
        List<Bytes> documents = Stream.of(
                        "'a'", "'a?'", "'a?b'", "'b'", "{p: 1}", "{p: 1, '!': 2}", "{p: 1, '!': [{'?': 3}]}", "{p: 2}")
                .map(id -> new String(
                        RawBson.encodeDocument(BsonDocument.parse("{_id: %s}".formatted(id)))
                                .toArray(),
                        ISO_8859_1))
                .map(bson -> Bytes.wrap(
                        bson.replace('?', (char) 0xFF).replace("!\0", "p\0").getBytes(ISO_8859_1)))
                .toList();
        server.createCollection(database, "orders")
                .withDocumentClass(RawBsonDocument.class)
                .insertMany(documents.stream().map(RawBson::wrapDocument).toList());

        assertThat(scanKeys(1, 1, "{}"))
                .isEqualTo(documents.stream()
                        .map(bson -> DocumentKey.fromElement(
                                RawBson.scanDocument(bson).seekElement("_id")))
                        .toList());
    }

    @Test
    void distinguishesDroppedCollectionFromEmptyRange() {
        MongoCollection<BsonDocument> orders = server.createCollection(database, "orders");
        Supplier<String> identityReader =
                () -> source.readChunk(STREAM.getStreamId(), "orders", KeyRange.ALL, new BsonDocument(), 10)
                        .collectionIdentity();
        assertThat(identityReader.get())
                .isEqualTo(source.listCollections(FILTER).collections().get(0).identity());

        orders.drop();

        assertThat(identityReader.get()).isEqualTo(Chunk.ABSENT_IDENTITY);
    }

    @Test
    void scansViewAsAbsentCollection() {
        server.getCollection(database, "archive").insertOne(new BsonDocument());
        runCommand("{create: 'log.2_view', viewOn: 'archive', pipeline: []}");

        Chunk chunk = source.readChunk(STREAM.getStreamId(), "log.2_view", KeyRange.ALL, new BsonDocument(), 10);

        assertThat(chunk.documents()).isEmpty();
        assertThat(chunk.collectionIdentity()).isEqualTo(Chunk.ABSENT_IDENTITY);
    }

    @Test
    void listsCollectionNamesAlthoughFilterNamesView() {
        server.getCollection(database, "log.2_a").insertOne(new BsonDocument());
        try (MongoClient client = MongoClients.create(server.getUri())) {
            client.getDatabase(database).createView("orders", "log.2_a", List.of());
        }

        assertFailsWith(SourceError.COLLECTION_UNSUPPORTED, "type=view", () -> source.listCollections(FILTER));
        assertThat(source.listCollectionNames(FILTER)).containsExactly("log.2_a");
    }

    @Test
    void readsOnlyTheIndexRangeOfAChunk() {
        server.createCollection(database, "orders")
                .insertMany(IntStream.range(0, 5000)
                        .mapToObj(id -> BsonDocument.parse("{_id: %d, odd: %d}".formatted(id, id % 2)))
                        .toList());
        var range = new KeyRange(createKey(4000).getSuccessor(), createKey(4010));
        server.getClient().getDatabase(database).runCommand(BsonDocument.parse("{profile: 2}"));

        Chunk chunk = source.readChunk(STREAM.getStreamId(), "orders", range, BsonDocument.parse("{odd: 1}"), 100);

        assertThat(chunk.documents()).hasSize(5);
        BsonDocument profile = server.getCollection(database, "system.profile")
                .find(BsonDocument.parse("{'command.find': 'orders'}"))
                .first();
        assertThat(profile.getNumber("docsExamined").intValue()).isLessThan(12);
    }

    @Test
    void visitsEveryDocumentOnlyAfterAnAcceptedSentinel() {
        server.createCollection(database, "orders")
                .insertMany(IntStream.range(0, 5000)
                        .mapToObj(id -> new BsonDocument("_id", new BsonInt32(id)))
                        .toList());
        List<Chunk.ScannedDocument> visited = new ArrayList<>();

        assertThat(source.visitDocuments(STREAM.getStreamId(), "orders", sentinel -> false, visited::addAll))
                .isFalse();
        assertThat(source.visitDocuments(STREAM.getStreamId(), "absent", sentinel -> true, visited::addAll))
                .isTrue();
        assertThat(source.visitDocuments(STREAM.getStreamId(), "orders", sentinel -> true, visited::addAll))
                .isTrue();

        assertThat(visited.stream().map(Chunk.ScannedDocument::key).sorted().toList())
                .isEqualTo(
                        IntStream.range(0, 5000).mapToObj(id -> createKey(id)).toList());
    }

    @Test
    void visitsLargeDocumentsInSmallBatches() {
        server.createCollection(database, "orders")
                .insertMany(IntStream.range(0, 200)
                        .mapToObj(id -> new BsonDocument("_id", new BsonInt32(id))
                                .append("notes", new BsonString("x".repeat(100_000))))
                        .toList());
        List<Integer> batchSizes = new ArrayList<>();

        source.visitDocuments(STREAM.getStreamId(), "orders", sentinel -> true, batch -> batchSizes.add(batch.size()));

        assertThat(batchSizes).allMatch(size -> size <= 21);
        assertThat(batchSizes.stream().mapToInt(Integer::intValue).sum()).isEqualTo(200);
    }

    @Test
    void visitsDocumentsWithoutTimeLimitForWholeCursor() {
        server.createCollection(database, "orders")
                .insertMany(IntStream.range(0, 500)
                        .mapToObj(id -> new BsonDocument("_id", new BsonInt32(id)))
                        .toList());
        List<Chunk.ScannedDocument> visited = new ArrayList<>();

        try {
            source.visitDocuments(STREAM.getStreamId(), "orders", sentinel -> true, documents -> {
                visited.addAll(documents);
                server.runAdminCommand("{configureFailPoint: 'maxTimeAlwaysTimeOut', mode: 'alwaysOn'}");
            });
        } finally {
            server.runAdminCommand("{configureFailPoint: 'maxTimeAlwaysTimeOut', mode: 'off'}");
        }

        assertThat(visited).hasSize(500);
    }

    @Test
    void continuesAfterReplyThatSizeLimitTruncated() {
        var text = new BsonString("x".repeat(6 << 20));
        server.createCollection(database, "orders")
                .insertMany(IntStream.range(0, 5)
                        .mapToObj(id -> new BsonDocument("_id", new BsonInt32(id)).append("text", text))
                        .toList());

        assertThat(source.readChunk(STREAM.getStreamId(), "orders", KeyRange.ALL, new BsonDocument(), 100)
                        .documents())
                .hasSize(2);
        assertThat(scanKeys(1, 100, "{}")).hasSize(5);
    }

    @Test
    void returnsSentinelAndEmptyResultsForMissingCollection() {
        source.replaceSentinel(null, createSentinel(1, 5));
        Bytes sentinel = RawBson.encodeDocument(createSentinel(1, 5));

        assertThat(source.listCollections(FILTER)).isEqualTo(new CollectionListing(sentinel, List.of(), false, null));
        assertThat(source.countDocuments("orders", 1)).isZero();
        assertThat(source.estimateDocumentCount("orders")).isZero();
        assertThat(source.splitKeyRanges("orders", 4)).containsExactly(KeyRange.ALL);
        assertThat(source.readChunk(STREAM.getStreamId(), "orders", KeyRange.ALL, new BsonDocument(), 10))
                .isEqualTo(new Chunk(sentinel, List.of(), KeyRange.ALL, null, Chunk.ABSENT_IDENTITY));
    }

    @Test
    void changesIdentityWhenCollectionIsRecreated() {
        MongoCollection<BsonDocument> orders = server.createCollection(database, "orders");
        List<CollectionInfo> before = source.listCollections(FILTER).collections();
        assertThat(source.listCollections(FILTER).collections()).isEqualTo(before);

        orders.drop();
        server.createCollection(database, "orders");

        assertThat(source.listCollections(FILTER).collections()).hasSize(1).isNotEqualTo(before);
    }

    @ParameterizedTest
    @CsvSource({"1,1", "1,1000", "7,3"})
    void scansTextKeysOfCollatedCollectionInBinaryOrder(int rangeCount, int chunkSize) {
        runCommand("{create: 'orders', collation: {locale: 'en', strength: 2, numericOrdering: true}}");
        List<BsonValue> ids = BsonArray.parse("""
                [1, 2, '', '10', '9', 'B', 'Z', 'a', 'c', 'é', {k: 1}, {k: 2}, {k: 2, t: 'B'}, {k: 2, t: 'a'}, {k: 3},
                 {k: 'B'}, {k: 'a'}, {$oid: '0123456789abcdef01234567'}]
                """);
        server.getCollection(database, "orders")
                .insertMany(ids.stream()
                        .map(id -> new BsonDocument("_id", id).append("status", new BsonString("DONE")))
                        .toList());

        assertThat(scanKeys(rangeCount, chunkSize, "{status: {$not: {$eq: 'done'}}}"))
                .isEqualTo(ids.stream().map(DocumentKey::fromBsonValue).toList());
    }

    @Test
    void scansCollatedTextKeysThroughIndexThatCheckRecommends() {
        runCommand("{create: 'orders', collation: {locale: 'en', strength: 2}}");
        insertIds(1000, index -> new BsonString("key" + index));
        assertThat(source.checkSource(FILTER))
                .anyMatch(finding -> finding.remedy().contains("createIndex({_id: 1, _unused: 1}"));

        runCommand("""
                {createIndexes: 'orders', indexes: [{name: 'scan', key: {_id: 1, _unused: 1}, collation: {locale: 'simple'}}]}
                """);
        assertThat(source.checkSource(FILTER))
                .noneMatch(finding -> finding.remedy().contains("createIndex"));
        runCommand("{profile: 2}");

        assertThat(scanKeys(1, 100, "{}")).hasSize(1000);
        assertThat(server.getCollection(database, "system.profile")
                        .find(BsonDocument.parse("{'command.find': 'orders'}")))
                .isNotEmpty()
                .allMatch(query -> query.getNumber("docsExamined").intValue() <= 101);
    }

    @ParameterizedTest
    @CsvSource({"1,1", "1,1000", "1000,2"})
    void scansEveryIdTypeOfClusteredCollection(int rangeCount, int chunkSize) {
        runCommand("{create: 'orders', clusteredIndex: {key: {_id: 1}, unique: true}}");
        List<BsonValue> ids = new ArrayList<>(BsonSamples.createAscendingIds());
        ids.add(new BsonObjectId(new ObjectId(new byte[12])));
        List<DocumentKey> keys =
                ids.stream().map(DocumentKey::fromBsonValue).sorted().distinct().toList();
        insertIds(keys.size(), index -> keys.get(index).toBsonValue());

        assertThat(scanKeys(rangeCount, chunkSize, "{}")).isEqualTo(keys);
    }

    @ParameterizedTest
    @CsvSource({"1,1", "1,2", "1,1000", "4,2"})
    void scansCompoundKeysOfClusteredCollatedCollectionInBinaryOrder(int rangeCount, int chunkSize) {
        runCommand("""
                {create: 'orders', clusteredIndex: {key: {_id: 1}, unique: true}, collation: {locale: 'en', strength: 2}}
                """);
        List<BsonValue> ids = BsonArray.parse("""
                [1, 'Z', 'a', {k: 1}, {k: 1, t: 'Z'}, {k: 1, t: 'a'}, {k: 1, t: 'b'}, {k: 2}, {k: 'Z'}, {k: 'a'}, {k: 'b'}]
                """);
        insertIds(ids.size(), ids::get);

        assertThat(scanKeys(rangeCount, chunkSize, "{}"))
                .isEqualTo(ids.stream().map(DocumentKey::fromBsonValue).toList());
    }

    /** 28799 is the error of a random cursor that keeps returning the same documents, and 50 that of maxTimeMS. */
    @ParameterizedTest
    @CsvSource({"number, 28799", "objectId, 50", "text, 28799", "uuid, 50"})
    void splitsEvenlyWhenSampleFails(String idType, int errorCode) {
        var random = new Random(1);
        insertIds(2000, index -> switch (idType) {
            case "number" -> new BsonInt32(5000 + index);
            case "objectId" -> new BsonObjectId(new ObjectId("%08x%016x".formatted(1_700_000_000 + index, index)));
            case "text" -> new BsonString("order-" + (char) ('a' + index % 26) + index);
            default -> new BsonBinary(new UUID(random.nextLong(), index));
        });
        injectFailure("aggregate", 1000, "errorCode: " + errorCode);

        assertThat(source.splitKeyRanges("orders", 4))
                .hasSize(4)
                .allSatisfy(range -> assertThat(
                                source.readChunk(STREAM.getStreamId(), "orders", range, new BsonDocument(), 2000)
                                        .documents())
                        .hasSizeBetween(400, 600));
        assertThat(scanKeys(4, 1000, "{}")).hasSize(2000);
    }

    @Test
    void samplesSkewedKeysInProportionToTheirDocuments() {
        assertThat(source.sampleKeys("orders").keys()).isEmpty();
        insertIds(4000, index -> index < 2000 ? new BsonInt32(index) : new BsonString("order-" + index));

        KeySample sample = source.sampleKeys("orders");

        assertThat(sample.documentCount()).isEqualTo(4000);
        assertThat(sample.keys()).hasSizeBetween(100, 4000 / 20 - 1);
        assertThat(sample.keys().headSet(DocumentKey.fromBsonValue(new BsonString(""))))
                .hasSizeBetween(30, 160);
    }

    @Test
    void splitsWhenSampleOutlastsItsTimeLimit() {
        insertIds(2000, BsonInt32::new);
        server.runAdminCommand("{configureFailPoint: 'maxTimeAlwaysTimeOut', mode: 'alwaysOn'}");
        try {
            assertThat(source.splitKeyRanges("orders", 4)).containsExactly(KeyRange.ALL);
        } finally {
            server.runAdminCommand("{configureFailPoint: 'maxTimeAlwaysTimeOut', mode: 'off'}");
        }

        injectFailure("aggregate", 1, "blockConnection: true, blockTimeMS: 3000");
        assertThat(source.splitKeyRanges("orders", 4)).hasSize(4);
    }

    @Test
    void refusesViewOnlyWhenRulesNameIt() {
        runCommand("{create: 'log.2_view', viewOn: 'other', pipeline: []}");
        assertThat(source.listCollections(FILTER).collections()).isEmpty();

        runCommand("{create: 'orders', viewOn: 'other', pipeline: []}");
        assertFailsWith(SourceError.COLLECTION_UNSUPPORTED, "type=view", () -> source.listCollections(FILTER));
    }

    /** Scans the collection, and checks that the covered ranges are adjacent and cover every key. */
    private List<DocumentKey> scanKeys(int rangeCount, int chunkSize, String filterJson) {
        List<DocumentKey> keys = new ArrayList<>();
        DocumentKey coveredEnd = DocumentKey.BEFORE_ALL;
        for (KeyRange range : source.splitKeyRanges("orders", rangeCount)) {
            for (KeyRange remaining = range; remaining != null; ) {
                Chunk chunk = source.readChunk(
                        STREAM.getStreamId(), "orders", remaining, BsonDocument.parse(filterJson), chunkSize);
                assertThat(chunk.coveredRange().start()).isEqualTo(coveredEnd);
                chunk.documents().stream().map(ScannedDocument::key).forEach(keys::add);
                coveredEnd = chunk.coveredRange().end();
                remaining = chunk.remainingRange();
            }
        }
        assertThat(coveredEnd).isEqualTo(DocumentKey.AFTER_ALL);
        return keys;
    }

    private void insertIds(int count, IntFunction<BsonValue> createId) {
        server.getCollection(database, "orders")
                .insertMany(IntStream.range(0, count)
                        .mapToObj(index -> new BsonDocument("_id", createId.apply(index)))
                        .toList());
    }

    private void runCommand(String json) {
        server.getClient().getDatabase(database).runCommand(BsonDocument.parse(json));
    }

    private static DocumentKey createKey(int id) {
        return DocumentKey.fromBsonValue(new BsonInt32(id));
    }
}
