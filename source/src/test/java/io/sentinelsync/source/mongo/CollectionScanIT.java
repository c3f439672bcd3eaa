package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoCollection;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.BsonSamples;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.Chunk.ScannedDocument;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.CollectionListing;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SourceError;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonValue;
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
        assertThat(source.estimateDocumentCount("orders")).isEqualTo(ids.size());
    }

    @Test
    void readsOnlyTheIndexRangeOfAChunk() {
        server.createCollection(database, "orders")
                .insertMany(IntStream.range(0, 5000)
                        .mapToObj(id -> BsonDocument.parse("{_id: %d, odd: %d}".formatted(id, id % 2)))
                        .toList());
        var range = new KeyRange(createKey(4000).getSuccessor(), createKey(4010));
        server.getClient().getDatabase(database).runCommand(BsonDocument.parse("{profile: 2}"));

        Chunk chunk = source.readChunk(STREAM, "orders", range, BsonDocument.parse("{odd: 1}"), 100);

        assertThat(chunk.documents()).hasSize(5);
        BsonDocument profile = server.getCollection(database, "system.profile")
                .find(BsonDocument.parse("{'command.find': 'orders'}"))
                .first();
        assertThat(profile.getNumber("docsExamined").intValue()).isLessThan(12);
    }

    @Test
    void continuesAfterReplyThatSizeLimitTruncated() {
        var text = new BsonString("x".repeat(6 << 20));
        server.createCollection(database, "orders")
                .insertMany(IntStream.range(0, 5)
                        .mapToObj(id -> new BsonDocument("_id", new BsonInt32(id)).append("text", text))
                        .toList());

        assertThat(source.readChunk(STREAM, "orders", KeyRange.ALL, new BsonDocument(), 100)
                        .documents())
                .hasSize(2);
        assertThat(scanKeys(1, 100, "{}")).hasSize(5);
    }

    @Test
    void returnsSentinelAndEmptyResultsForMissingCollection() {
        source.replaceSentinel(null, createSentinel(1, 5));
        Bytes sentinel = RawBson.encodeDocument(createSentinel(1, 5));

        assertThat(source.listCollections(FILTER)).isEqualTo(new CollectionListing(sentinel, List.of(), false, null));
        assertThat(source.estimateDocumentCount("orders")).isZero();
        assertThat(source.splitKeyRanges("orders", 4)).containsExactly(KeyRange.ALL);
        assertThat(source.readChunk(STREAM, "orders", KeyRange.ALL, new BsonDocument(), 10))
                .isEqualTo(new Chunk(sentinel, List.of(), KeyRange.ALL, null));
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

    @Test
    void scansCollatedCollectionWithoutFilterButRefusesTextKeys() {
        runCommand("{create: 'orders', collation: {locale: 'en', strength: 2}}");
        MongoCollection<BsonDocument> orders = server.getCollection(database, "orders");
        orders.insertOne(BsonDocument.parse("{_id: 1, status: 'DONE'}"));

        assertThat(scanKeys(2, 10, "{status: {$not: {$eq: 'done'}}}")).containsExactly(createKey(1));

        orders.insertOne(BsonDocument.parse("{_id: {code: 'a'}}"));
        assertFailsWith(SourceError.COLLECTION_UNSUPPORTED, "collation", () -> scanKeys(1, 10, "{}"));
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
                Chunk chunk = source.readChunk(STREAM, "orders", remaining, BsonDocument.parse(filterJson), chunkSize);
                assertThat(chunk.coveredRange().start()).isEqualTo(coveredEnd);
                chunk.documents().stream().map(ScannedDocument::key).forEach(keys::add);
                coveredEnd = chunk.coveredRange().end();
                remaining = chunk.remainingRange();
            }
        }
        assertThat(coveredEnd).isEqualTo(DocumentKey.AFTER_ALL);
        return keys;
    }

    private void runCommand(String json) {
        server.getClient().getDatabase(database).runCommand(BsonDocument.parse(json));
    }

    private static DocumentKey createKey(int id) {
        return DocumentKey.fromBsonValue(new BsonInt32(id));
    }
}
