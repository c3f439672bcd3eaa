package io.sentinelsync.bench.access;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoCursor;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Projections;
import com.mongodb.client.model.changestream.FullDocument;
import io.sentinelsync.bench.check.Commit;
import io.sentinelsync.bench.check.CommitLog;
import java.util.List;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import org.bson.BsonObjectId;
import org.bson.conversions.Bson;

/**
 * The commit order from a MongoDB change stream that starts after the base data was loaded. Each read inserts a marker
 * and ends at the marker's event, which follows every earlier write.
 */
final class MongoCommitLog implements CommitLog {
    private final MongoCollection<BsonDocument> state;
    private final MongoCursor<BsonDocument> cursor;
    private long lastIndex;

    MongoCommitLog(MongoDatabase database, List<String> collections) {
        state = MongoLoader.getStateCollection(database);
        List<String> fields = Lists.newArrayList("ns", "documentKey", "fullDocument._id");
        Target.RECORDED_FIELDS.forEach(field -> fields.add("fullDocument." + field));
        List<Bson> pipeline = List.of(
                Aggregates.match(
                        Filters.in("ns.coll", Iterables.concat(collections, List.of(MongoLoader.STATE_COLLECTION)))),
                Aggregates.project(Projections.include(fields)));
        cursor = database.watch(pipeline)
                .fullDocument(FullDocument.REQUIRED)
                .startAtOperationTime(MongoLoader.readLoadTime(database))
                .batchSize(10_000)
                .withDocumentClass(BsonDocument.class)
                .cursor();
    }

    @Override
    public void readNewCommits(Consumer<Commit> consumer) {
        var marker = new BsonDocument("_id", new BsonObjectId());
        state.insertOne(marker);
        for (BsonDocument event = cursor.next();
                !event.getDocument("documentKey").equals(marker);
                event = cursor.next()) {
            String collection = event.getDocument("ns").getString("coll").getValue();
            if (!collection.equals(MongoLoader.STATE_COLLECTION)) {
                boolean isDeletion = !event.isDocument("fullDocument");
                consumer.accept(Target.createCommit(
                        ++lastIndex,
                        collection,
                        isDeletion,
                        event.getDocument(isDeletion ? "documentKey" : "fullDocument")));
            }
        }
    }

    @Override
    public void close() {
        cursor.close();
    }
}
