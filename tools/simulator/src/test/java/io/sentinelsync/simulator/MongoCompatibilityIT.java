package io.sentinelsync.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.mongodb.MongoCommandException;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import io.sentinelsync.source.MongoServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs each command of a file on the same documents in the simulator and in MongoDB, and compares the outcomes. */
class MongoCompatibilityIT {
    private static final String DOCUMENTS = """
            [{_id: MinKey(), a: 1}, {_id: null, a: 2.5, b: 'x'}, {_id: NaN, a: NaN}, {_id: -1.5, a: null, b: 'Xy'},
             {_id: 1, a: 1, b: 'apple', tags: ['x', 'y'], nested: {c: 1, d: {e: 2}}},
             {_id: NumberLong(2), a: NumberLong(7), tags: [], nested: [{c: 1, d: 2}, {c: 5}, 3]},
             {_id: NumberDecimal('3'), a: [1, 5, 9], b: 'banana', tags: ['y'], nested: 4},
             {_id: NumberLong('9007199254740993'), a: 2147483647}, {_id: '$text', a: '5'}, {_id: {k: 1}, a: {k: 1}},
             {_id: BinData(0, 'AQ=='), a: true}, {_id: ObjectId('000000000000000000000001'), a: NumberDecimal('2.50')},
             {_id: true, a: ISODate('2020-01-01T00:00:00Z')}, {_id: ISODate('2021-01-01T00:00:00Z')}, {_id: MaxKey(), a: -3}]
            """;
    private static final ImmutableSet<String> COMPARED_FIELDS =
            ImmutableSet.of("ok", "n", "nModified", "upserted", "value", "values", "lastErrorObject", "code");

    @RegisterExtension
    static final SimulatorExtension simulator = new SimulatorExtension(BaseData.EMPTY);

    private static MongoServer mongo;

    @BeforeAll
    static void startMongo(@TempDir Path directory) throws IOException {
        mongo = MongoServer.startReplicaSet(directory);
    }

    @AfterAll
    static void stopMongo() {
        mongo.close();
    }

    static List<String> readCommands() throws IOException {
        return Files.readAllLines(Path.of("src/test/resources/compatible-commands.txt"));
    }

    @ParameterizedTest
    @MethodSource("readCommands")
    void matchesTheReplyAndTheResultingDocumentsOfMongoDb(String command) {
        assertThat(computeOutcome(simulator.getServiceDatabase(), command))
                .as(command)
                .isEqualTo(computeOutcome(mongo.getClient().getDatabase("app"), command));
    }

    private static BsonDocument computeOutcome(MongoDatabase database, String command) {
        MongoCollection<BsonDocument> items = database.getCollection("items", BsonDocument.class);
        items.deleteMany(Filters.empty());
        List<BsonDocument> initial = Lists.transform(BsonArray.parse(DOCUMENTS), BsonValue::asDocument);
        items.insertMany(initial);
        BsonDocument reply;
        try {
            reply = database.runCommand(BsonDocument.parse(command), BsonDocument.class);
        } catch (MongoCommandException e) {
            reply = e.getResponse();
        }
        var outcome = new BsonDocument();
        outcome.putAll(Maps.filterKeys(reply, COMPARED_FIELDS::contains));
        if (reply.containsKey("cursor")) {
            outcome.put("batch", reply.getDocument("cursor").get("firstBatch"));
        }
        for (BsonValue error : reply.getArray("writeErrors", new BsonArray())) {
            outcome.put(
                    "error" + error.asDocument().getInt32("index").getValue(),
                    error.asDocument().get("code"));
        }
        List<BsonDocument> documents = items.find().sort(new Document("_id", 1)).into(new ArrayList<>());
        return outcome.append(
                        "added",
                        new BsonArray(documents.stream()
                                .filter(document -> !initial.contains(document))
                                .toList()))
                .append(
                        "removed",
                        new BsonArray(initial.stream()
                                .filter(document -> !documents.contains(document))
                                .toList()));
    }
}
