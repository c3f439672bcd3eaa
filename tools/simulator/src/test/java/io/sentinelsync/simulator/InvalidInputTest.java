package io.sentinelsync.simulator;

import static io.sentinelsync.simulator.SimulatorExtension.assertFailsWithCode;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.WriteConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.query.RawDocuments;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.SplittableRandom;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.Document;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InvalidInputTest {
    @RegisterExtension
    static final SimulatorExtension simulator = new SimulatorExtension(BaseData.EMPTY);

    private final MongoCollection<BsonDocument> items = simulator.getCollection("items");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            59 | mapReduce | {mapReduce: "items"}
            115 | $lookup | {aggregate: "items", pipeline: [{$lookup: {}}]}
            115 | $where | {find: "items", filter: {$where: "true"}}
            115 | $near | {find: "items", filter: {position: {$near: [0, 0]}}}
            115 | collation | {find: "items", collation: {locale: "en"}}
            115 | unique | {createIndexes: "items", indexes: [{key: {name: 1}, unique: true}]}
            115 | $bit | {findAndModify: "items", update: {$bit: {flags: {or: 1}}}}
            115 | tags.$ | {findAndModify: "items", update: {$set: {"tags.$": 1}}}
            115 | pipeline | {findAndModify: "items", update: [{$set: {name: 1}}]}
            115 | required | {aggregate: 1, pipeline: [{$changeStream: {fullDocument: "required"}}]}
            115 | $group | {aggregate: 1, pipeline: [{$changeStream: {}}, {$group: {_id: 1}}]}
            280 | _id | {aggregate: 1, pipeline: [{$changeStream: {}}, {$project: {_id: 0}}]}
            2 | malformed | {aggregate: 1, pipeline: [{$changeStream: {resumeAfter: {_data: "82?"}}}]}
            40647 | _data | {aggregate: 1, pipeline: [{$changeStream: {resumeAfter: {}}}]}
            14 | document | {aggregate: 1, pipeline: [{$changeStream: {resumeAfter: 1}}]}
            2 | w=2 | {insert: "items", documents: [{}], writeConcern: {w: 2}}
            9 | DOCUMENT | {findAndModify: "items", query: 1, update: {}}
            9 | documents | {insert: "items", documents: [1]}
            73 | namespace | {renameCollection: "app.items", to: "other"}
            20 | afterClusterTime | {find: "items", readConcern: {afterClusterTime: Timestamp(1, 1)}}
            """)
    void rejectsACommandByNameAndChangesNothing(int expectedCode, String expectedText, String command) {
        simulator.insertItems(1);

        assertFailsWithCode(expectedCode, expectedText, () -> simulator.runServiceCommand(command));

        assertThat(items.find()).containsExactly(BsonDocument.parse("{_id: 1}"));
    }

    @Test
    void rejectsTransactions() {
        try (ClientSession session = simulator.getBackend().startSession()) {
            session.startTransaction();
            assertFailsWithCode(115, "startTransaction", () -> items.insertOne(session, new BsonDocument()));
        }
        assertThat(items.find()).isEmpty();
    }

    @Test
    void appliesNothingOfAMultiUpdateThatMakesOneDocumentTooLarge() {
        simulator.insertItems(1);
        items.insertOne(BsonDocument.parse("{_id: 2}").append("first", new BsonBinary(new byte[9_000_000])));

        assertFailsWithCode(
                10334, "16777216", () -> items.updateMany(Filters.empty(), Updates.set("second", new byte[9_000_000])));

        assertThat(items.countDocuments(Filters.exists("second"))).isZero();
    }

    @Test
    void executesUnacknowledgedWritesInOrder() {
        MongoCollection<Document> collection = simulator.getServiceDatabase().getCollection("items");
        for (int index = 0; index < 50; index++) {
            collection
                    .withWriteConcern(WriteConcern.UNACKNOWLEDGED)
                    .updateOne(Filters.eq(1), Updates.push("values", index), new UpdateOptions().upsert(true));
        }

        assertThat(collection.find().first().getList("values", Integer.class))
                .hasSize(50)
                .isSorted();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            duration | {"type": "HoldStream", "streams": []}
            Unknown | {"type": "Unknown"}
            CreateBackup | {"type": "RestoreBackup", "acceptsOldTokens": true}
            object | null
            """)
    void rejectsAnInvalidFault(String expectedText, String json) throws Exception {
        URI uri =
                URI.create("http://" + simulator.getCluster().getNodes().get(0).controlAddress() + "/faults");

        HttpResponse<String> response = HttpClient.newHttpClient()
                .send(
                        HttpRequest.newBuilder(uri)
                                .POST(HttpRequest.BodyPublishers.ofString(json))
                                .build(),
                        HttpResponse.BodyHandlers.ofString());

        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains(expectedText);
    }

    @Test
    void answersEveryCorruptedMessageWithoutAnInternalError() throws IOException {
        List<String> commands = List.of(
                "{insert: 'c', documents: [{_id: {a: [1.5, /x/, NumberDecimal('1')]}, b: {$code: 'f', $scope: {c: 'text'}}, d: BinData(0, 'AAAA')}]}",
                "{update: 'c', updates: [{q: {'d': {$exists: true}}, u: {$inc: {'e.0': 1}, $addToSet: {f: {$each: [1]}}}, multi: true}]}",
                "{findAndModify: 'c', query: {_id: {$in: [1, /a/]}}, update: {$set: {g: 'text'}}, sort: {b: -1}, fields: {'a.b': 0}, upsert: true}",
                "{aggregate: 'c', pipeline: [{$match: {$expr: {$gt: ['$_id', 1]}}}, {$sort: {b: 1}}, {$limit: 5}, {$group: {_id: '$b', n: {$sum: 1}}}]}");
        var random = new SplittableRandom(1);
        try (var socket = new Socket()) {
            socket.connect(
                    simulator.getCluster().getNodes().get(0).wireAddress().toSocketAddress());
            socket.setSoTimeout((int) SimulatorExtension.TIMEOUT.toMillis());
            var input = new DataInputStream(socket.getInputStream());
            for (int index = 0; index < 2000; index++) {
                byte[] body = RawDocuments.encodeDocument(BsonDocument.parse(commands.get(index % commands.size())))
                        .toArray();
                body[random.nextInt(body.length)] =
                        (byte) (random.nextBoolean() ? random.nextInt(20) : random.nextInt(256));
                byte[] message = new byte[21 + body.length];
                ByteBuffer.wrap(message)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .putInt(message.length)
                        .putLong(index)
                        .putInt(2013)
                        .putInt(0)
                        .put((byte) 0)
                        .put(body);
                socket.getOutputStream().write(message);

                byte[] response = input.readNBytes(Integer.reverseBytes(input.readInt()) - Integer.BYTES);
                var reply = new RawBsonDocument(response, 17, response.length - 17);
                assertThat(reply.getInt32("code", new BsonInt32(0)).getValue())
                        .as("%s in reply to %s", reply.get("errmsg"), Bytes.wrap(body))
                        .isNotIn(1, 91);
            }
        }
    }
}
