package io.sentinelsync.bench.access;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.mongodb.MongoCommandException;
import com.mongodb.ReadConcern;
import com.mongodb.ReadPreference;
import com.mongodb.WriteConcern;
import com.mongodb.client.ChangeStreamIterable;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCursor;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Projections;
import io.sentinelsync.bench.check.Commit;
import io.sentinelsync.bench.check.CommitLog;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.Memberships;
import io.sentinelsync.bench.fleet.WriteTags;
import io.sentinelsync.simulator.DocumentGenerator;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonObjectId;
import org.bson.Document;
import org.jspecify.annotations.Nullable;

/**
 * The commit order from a MongoDB change stream that starts after the base data was loaded. Each read inserts a marker
 * and ends at the marker's event, which follows every earlier write. On a sharded cluster, that needs a no-op on every source shard
 * before the marker, and mongos delivers the marker after a second one.
 *
 * <p>The cursor prefers a secondary and requests no post-images, which would double its cost. The event of an update
 * then lacks every field whose value stayed the same, so this class remembers those values.
 */
public final class MongoCommitLog implements CommitLog {
    private static final String APPLICATION_NAME = "bench-commit-log";

    /** A source shard refuses a no-op unless it gets its lock within 1 ms. */
    private static final int MAX_NO_OP_ATTEMPT_COUNT = 20;

    /** The recorded fields of one collection's documents, by ID, where they differ from the base data. */
    private static final class KnownFields {
        final Long2IntMap owners = new Long2IntOpenHashMap();
        final Long2IntMap targets = new Long2IntOpenHashMap();

        /** A batch that updates a document twice sets the same tag twice. */
        final Long2LongMap writeTags = new Long2LongOpenHashMap();
    }

    private final Fleet fleet;
    private final MongoClient client;
    private final MongoDatabase database;
    private final Map<String, KnownFields> knownFieldsByCollection = new HashMap<>();
    private @Nullable MongoCursor<BsonDocument> cursor;
    private @Nullable BsonDocument resumeToken;
    private long lastIndex;

    public MongoCommitLog(Fleet fleet, String uri, String databaseName) {
        this.fleet = fleet;
        fleet.getSourceCollectionNames().forEach(name -> knownFieldsByCollection.put(name, new KnownFields()));
        client = Target.connectToSource(uri, APPLICATION_NAME);
        database = client.getDatabase(databaseName).withWriteConcern(WriteConcern.MAJORITY);
    }

    /** After a failure, the next call continues with the first commit that was not passed. */
    @Override
    public void readNewCommits(Consumer<Commit> consumer) {
        MongoCursor<BsonDocument> events = cursor != null ? cursor : openCursor();
        cursor = null;
        try {
            var marker = new BsonDocument("_id", new BsonObjectId());
            boolean isSharded = MongoLoader.isSharded(client);
            if (isSharded) {
                writeNoOps();
            }
            MongoLoader.getStateCollection(database).insertOne(marker);
            if (isSharded) {
                writeNoOps();
            }
            BsonDocument event;
            do {
                event = events.next();
                String collection = event.getDocument("ns").getString("coll").getValue();
                if (knownFieldsByCollection.containsKey(collection)) {
                    consumer.accept(createCommit(collection, event));
                }
                resumeToken = event.getDocument("_id");
            } while (!marker.equals(event.get("documentKey")));
            cursor = events;
        } catch (RuntimeException e) {
            events.close();
            throw e;
        }
    }

    /** The read makes the config server write one too. */
    private void writeNoOps() {
        MongoDatabase admin = client.getDatabase("admin");
        for (int attempt = 1; ; attempt++) {
            try {
                admin.runCommand(BsonDocument.parse("{appendOplogNote: 1, data: {}, writeConcern: {w: 'majority'}}"));
                break;
            } catch (MongoCommandException e) {
                if (!e.getErrorCodeName().equals("LockFailed") || attempt == MAX_NO_OP_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
        client.getDatabase("config")
                .getCollection("shards")
                .withReadConcern(ReadConcern.LINEARIZABLE)
                .find()
                .first();
    }

    private MongoCursor<BsonDocument> openCursor() {
        List<String> fields = Lists.newArrayList("ns.coll", "documentKey", "operationType");
        for (String field : Target.RECORDED_FIELDS) {
            fields.add("fullDocument." + field);
            fields.add("updateDescription.updatedFields." + field);
        }
        // The server needs half as much time again per event with a $match stage, so this class filters instead.
        ChangeStreamIterable<Document> stream = database.withReadPreference(ReadPreference.secondaryPreferred())
                .watch(List.of(Aggregates.project(Projections.include(fields))))
                .batchSize(10_000);
        return (resumeToken == null
                        ? stream.startAtOperationTime(MongoLoader.readLoadTime(database))
                        : stream.resumeAfter(resumeToken))
                .withDocumentClass(BsonDocument.class)
                .cursor();
    }

    private Commit createCommit(String collection, BsonDocument event) {
        KnownFields known = requireNonNull(knownFieldsByCollection.get(collection));
        BsonDocument key = event.getDocument("documentKey");
        long id = key.getNumber("_id").longValue();
        String operation = event.getString("operationType").getValue();
        if (operation.equals("delete")) {
            known.owners.remove(id);
            known.targets.remove(id);
            known.writeTags.remove(id);
            return Target.createCommit(++lastIndex, collection, true, key);
        }
        int collectionIndex = fleet.findCollection(collection);
        int baseOwner = collectionIndex < 0 ? -1 : fleet.getBaseOwner(collectionIndex, id);
        BsonDocument fields = key.clone()
                .append(DocumentGenerator.OWNER_FIELD, new BsonInt32(known.owners.getOrDefault(id, baseOwner)))
                .append(Memberships.TARGET_FIELD, new BsonInt32(known.targets.get(id)))
                .append(WriteTags.FIELD, new BsonInt64(known.writeTags.get(id)));
        boolean isUpdate = operation.equals("update");
        fields.putAll(
                isUpdate
                        ? event.getDocument("updateDescription").getDocument("updatedFields")
                        : event.getDocument("fullDocument"));
        Commit commit = Target.createCommit(++lastIndex, collection, false, fields);
        if (commit.owner() != known.owners.getOrDefault(id, baseOwner)) {
            known.owners.put(id, commit.owner());
        }
        if (commit.target() != known.targets.get(id)) {
            known.targets.put(id, commit.target());
        }
        if (isUpdate) {
            known.writeTags.put(id, commit.writeTag());
        }
        return commit;
    }

    @Override
    public void close() {
        if (cursor != null) {
            cursor.close();
        }
        client.close();
    }
}
