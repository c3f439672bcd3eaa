package io.sentinelsync.integration.rules;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Indexes;
import io.sentinelsync.cli.rules.RulesExplainCommand;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.rules.BsonSamples;
import io.sentinelsync.rules.RulesFixture;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.explain.JsonDocuments;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.MongoServer;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SourceSettings;
import io.sentinelsync.source.mongo.MongoSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonValue;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs scan filters and {@code rules explain} against a real MongoDB server. */
class RulesSourceIT {
    private static final List<String> LITERALS = List.of(
            "0",
            "1",
            "1.0",
            "10",
            "15",
            "20",
            "19.5",
            "-1",
            "4294967296",
            "9007199254740993",
            "9007199254740992.0",
            "true",
            "NULL",
            "'a'",
            "'15'",
            "'NaN'",
            "'[\"a\"]'",
            "'[15]'",
            "'{}'",
            "'0123456789abcdef01234567'",
            "'1970-01-01T00:00:00.015Z'",
            "'550e8400-e29b-41d4-a716-446655440000'");
    private static final List<String> TERMS = List.of(
            "# = ?",
            "? = #",
            "# < ?",
            "# <= ?",
            "# > ?",
            "# >= ?",
            "? < #",
            "? <= #",
            "? > #",
            "? >= #",
            "# != ?",
            "# IN (?, ?)",
            "# NOT IN (?, ?)",
            "# BETWEEN ? AND ?",
            "# IS NULL",
            "# IS TRUE",
            "NOT # < ?");

    @TempDir
    static Path directory;

    private static MongoServer server;

    @BeforeAll
    static void startServer() throws IOException {
        server = MongoServer.startReplicaSet(Files.createDirectory(directory.resolve("mongodb")));
    }

    @AfterAll
    static void stopServer() {
        server.close();
    }

    private static List<BsonDocument> generateDocuments(SplittableRandom random) {
        List<BsonDocument> documents = new ArrayList<>();
        for (BsonValue value : BsonSamples.VALUES) {
            documents.add(new BsonDocument("_id", new BsonInt32(documents.size())).append("a", value));
            documents.add(new BsonDocument("_id", new BsonInt32(documents.size()))
                    .append("b", value)
                    .append("a", BsonSamples.VALUES.get(random.nextInt(BsonSamples.VALUES.size()))));
        }
        return documents;
    }

    @Test
    void streamsPostImageOfEveryDocumentThatYieldsRow() {
        var random = new SplittableRandom(2);
        List<BsonDocument> documents = generateDocuments(random);
        MongoCollection<BsonDocument> collection = server.createCollection("streams", "t");
        long excludedCount = 0;
        try (var source = MongoSource.connect(new SourceSettings(server.getUri(), "streams", Duration.ofSeconds(20)))) {
            ResumeToken token;
            try (ChangeCursor cursor =
                    source.openCursor(new ShardId(1), CollectionFilter.of(List.of(), List.of()), null)) {
                source.replaceSentinel(null, BsonDocument.parse("{_id: 'sentinel'}"));
                token = ((ChangeEvent.SentinelChange) fetchEvents(cursor, 1).get(0)).token();
            }
            collection.insertMany(documents);
            for (int i = 0; i < 400; i++) {
                String condition = generateCondition(random, i % 3);
                SyncRules rules = compileCondition(condition);
                CollectionFilter filter =
                        CollectionFilter.of(List.of("t"), List.of()).withDocumentFilters(rules::getScanFilter);
                try (ChangeCursor cursor = source.openCursor(new ShardId(1), filter, token)) {
                    List<ChangeEvent> events = fetchEvents(cursor, documents.size());
                    for (int index = 0; index < documents.size(); index++) {
                        if (((ChangeEvent.DocumentChange) events.get(index)).document() == null) {
                            excludedCount++;
                            assertThat(rules.evaluateDocument("t", JsonDocuments.encodeDocument(documents.get(index))))
                                    .as(condition)
                                    .isEmpty();
                        }
                    }
                }
            }
        }
        assertThat(excludedCount).isGreaterThan(1000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void scansEveryDocumentThatYieldsRow(boolean hasIndexes) {
        var random = new SplittableRandom(1);
        List<BsonDocument> documents = generateDocuments(random);
        MongoCollection<BsonDocument> collection = server.getCollection("types_" + hasIndexes, "t");
        collection.insertMany(documents);
        if (hasIndexes) {
            collection.createIndex(Indexes.ascending("a", "_id"));
            collection.createIndex(Indexes.ascending("b", "_id"));
        }

        for (int i = 0; i < 1500; i++) {
            String condition = generateCondition(random, i % 3);
            SyncRules rules = compileCondition(condition);
            List<BsonValue> expectedIds = documents.stream()
                    .filter(document -> !rules.evaluateDocument("t", JsonDocuments.encodeDocument(document))
                            .isEmpty())
                    .map(document -> document.get("_id"))
                    .toList();

            assertThat(expectedIds).as(condition).isSubsetOf(scanField(collection, rules, "_id"));
            // DocumentDB omits NaN when it serves a negation from an index.
            assertThat(rules.getScanFilter("t").toJson()).as(condition).doesNotContain("$not", "$ne", "$nin", "$nor");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name = 'r7'",
                "name IN ('r7', '15', '0123456789abcdef01234567')",
                "region = 7",
                "region = 7 OR region = 9 OR region IN (11, 12)"
            })
    void scansEqualityThroughIndexOnFieldAndId(String condition) {
        MongoDatabase database = server.getClient().getDatabase("indexed");
        database.drop();
        MongoCollection<BsonDocument> collection = server.getCollection("indexed", "t");
        collection.insertMany(IntStream.range(0, 5000)
                .mapToObj(id ->
                        BsonDocument.parse("{_id: %d, region: %d, name: 'r%d'}".formatted(id, id % 100, id % 100)))
                .toList());
        collection.createIndex(Indexes.ascending("name", "_id"));
        collection.createIndex(Indexes.ascending("region", "_id"));
        database.runCommand(BsonDocument.parse("{profile: 2}"));

        try (var source = MongoSource.connect(new SourceSettings(server.getUri(), "indexed", Duration.ofSeconds(20)))) {
            BsonDocument filter = compileCondition(condition).getScanFilter("t");
            assertThat(source.isFilterIndexed("t", filter)).isTrue();
            assertThat(source.isFilterIndexed("absent", filter)).isFalse();
            assertThat(source.isFilterIndexed(
                            "t", compileCondition(condition + " OR kind = 1").getScanFilter("t")))
                    .isFalse();
            assertThat(source.readChunk(new StreamId(1), "t", KeyRange.ALL, filter, 10)
                            .documents())
                    .hasSize(10);
        }

        BsonDocument profile = server.getCollection("indexed", "system.profile")
                .find(BsonDocument.parse("{'command.find': 't', nreturned: 10}"))
                .first();
        assertThat(profile.getNumber("docsExamined").intValue()).isLessThan(20);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            region >= 10 AND region < 20 => 10
            region BETWEEN 10 AND 12 AND owner = auth.user_id() => 3
            region = 1 OR (region = 2 AND owner = auth.user_id()) => 2
            region IN (3, 4, 99) => 2
            name IN ('r3', 'r4') => 2
            """)
    void excludesOtherRegionsFromScan(String condition, int expectedCount) {
        MongoCollection<BsonDocument> collection = server.getCollection("regions", "t");
        collection.deleteMany(new BsonDocument());
        for (int region = 0; region < 30; region++) {
            collection.insertOne(BsonDocument.parse("{region: %d, name: 'r%d'}".formatted(region, region)));
        }

        assertThat(scanField(collection, compileCondition(condition), "region")).hasSize(expectedCount);
    }

    @Test
    void explainsDocumentFromSourceOfLocalCluster() throws IOException {
        String id = "0123456789abcdef01234567";
        server.getCollection("app", "members")
                .insertOne(BsonDocument.parse("{user: {$oid: '%s'}, crew: 1}".formatted(id)));
        server.getCollection("app", "jobs")
                .insertOne(BsonDocument.parse("{_id: {$oid: '%s'}, crew: 1, region: 1}".formatted(id)));
        Files.writeString(
                directory.resolve("cluster.json"),
                "{\"sourceUri\":\"%s\",\"database\":\"app\"}".formatted(server.getUri()));
        Path rules = Files.writeString(directory.resolve("rules.yaml"), RulesCommandsTest.RULES);

        String output = RulesCommandsTest.runCommand(
                0,
                new RulesExplainCommand(),
                rules.toString(),
                "--directory=" + directory,
                "--user=" + id,
                "--subscribe=crew",
                "--collection=jobs",
                "--id=" + id,
                "--json");

        assertThat(output).contains("\"name\":\"crew|0[1]\"", "\"verdict\":\"VISIBLE\"");
    }

    private static SyncRules compileCondition(String condition) {
        return RulesFixture.compileRules(RulesFixture.formatStream("SELECT _id AS id FROM t WHERE " + condition));
    }

    private static List<BsonValue> scanField(MongoCollection<BsonDocument> collection, SyncRules rules, String field) {
        return collection
                .find(rules.getScanFilter("t"))
                .map(document -> document.get(field))
                .into(new ArrayList<>());
    }

    private static String generateCondition(SplittableRandom random, int depth) {
        if (depth > 0) {
            return "(" + generateCondition(random, depth - 1) + (random.nextBoolean() ? " AND " : " OR ")
                    + generateCondition(random, depth - 1) + ")";
        }
        return TERMS.get(random.nextInt(TERMS.size()))
                .replace("#", random.nextBoolean() ? "a" : "b")
                .replaceFirst("\\?", LITERALS.get(random.nextInt(LITERALS.size())))
                .replace("?", LITERALS.get(random.nextInt(LITERALS.size())));
    }

    private static List<ChangeEvent> fetchEvents(ChangeCursor cursor, int eventCount) {
        List<ChangeEvent> events = new ArrayList<>();
        for (int batch = 0; batch < 200 && events.size() < eventCount; batch++) {
            events.addAll(cursor.fetchBatch());
        }
        assertThat(events).hasSize(eventCount);
        return events;
    }
}
