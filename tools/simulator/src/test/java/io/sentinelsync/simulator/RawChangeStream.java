package io.sentinelsync.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoDatabase;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonValue;

/** A change stream that uses {@code aggregate} and {@code getMore} directly, so it never resumes by itself. */
final class RawChangeStream {
    private final MongoDatabase database;
    private final BsonValue cursorId;
    private final Deque<BsonDocument> bufferedEvents = new ArrayDeque<>();
    private BsonDocument batchToken;

    /** {@code database} must belong to a client of one node; {@code aggregate} is the command in JSON. */
    RawChangeStream(MongoDatabase database, String aggregate) {
        this.database = database;
        BsonDocument command = BsonDocument.parse(aggregate).append("cursor", BsonDocument.parse("{batchSize: 0}"));
        BsonDocument cursor = database.runCommand(command, BsonDocument.class).getDocument("cursor");
        cursorId = cursor.get("id");
        batchToken = cursor.getDocument("postBatchResumeToken");
    }

    static RawChangeStream openCluster(MongoClient client, String stream, String extraOptions) {
        return new RawChangeStream(
                client.getDatabase("admin"),
                "{aggregate: 1, comment: '%s', pipeline: [{$changeStream: {allChangesForCluster: true, %s}}]}"
                        .formatted(stream, extraOptions));
    }

    BsonDocument getBatchToken() {
        return batchToken;
    }

    List<BsonDocument> fetchBatch() {
        return fetchBatch(50);
    }

    List<BsonDocument> fetchBatch(int maxWaitMillis) {
        BsonDocument command = new BsonDocument("getMore", cursorId)
                .append("collection", new BsonString("$cmd.aggregate"))
                .append("maxTimeMS", new BsonInt32(maxWaitMillis));
        BsonDocument cursor = database.runCommand(command, BsonDocument.class).getDocument("cursor");
        batchToken = cursor.getDocument("postBatchResumeToken");
        return cursor.getArray("nextBatch").stream().map(BsonValue::asDocument).toList();
    }

    List<BsonDocument> readEvents(int eventCount) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (bufferedEvents.size() < eventCount) {
            assertThat(stopwatch.elapsed())
                    .as("time to read %d events", eventCount)
                    .isLessThan(SimulatorExtension.TIMEOUT);
            bufferedEvents.addAll(fetchBatch());
        }
        return Stream.generate(bufferedEvents::removeFirst).limit(eventCount).toList();
    }

    /** Returns the numeric keys of the next events. */
    List<Integer> readIds(int eventCount) {
        return readEvents(eventCount).stream()
                .map(RawChangeStream::getDocumentId)
                .toList();
    }

    static int getDocumentId(BsonDocument event) {
        return event.getDocument("documentKey").getNumber("_id").intValue();
    }
}
