package io.sentinelsync.bench.access;

import com.mongodb.MongoException;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.ChangeStreamPreAndPostImagesOptions;
import com.mongodb.client.model.CreateCollectionOptions;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import io.sentinelsync.bench.BenchError;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.simulator.DocumentGenerator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.RawBsonDocument;

/** Loads a workload's base data into MongoDB. Through mongos, it shards the collections by a hash of {@code _id}. It never drops or overwrites anything. */
public final class MongoLoader {
    /** The service creates this collection when it starts, which can be before the load. */
    public static final String SENTINEL_COLLECTION = "_sentinel_sync";

    static final String STATE_COLLECTION = "bench_state";

    private static final BsonDocument LOAD_KEY = new BsonDocument("_id", new BsonString("load"));
    private static final int BATCH_SIZE = 1000;

    private MongoLoader() {}

    /** Loads an empty database, accepts one that an earlier run loaded with the same data, and refuses any other. */
    public static void loadBaseData(Fleet fleet, String uri, String databaseName) {
        try (MongoClient client = Target.connectToSource(uri)) {
            loadBaseData(fleet, client, client.getDatabase(databaseName));
        } catch (MongoException e) {
            throw new ServiceException(
                    BenchError.BENCH_SETUP_FAILED,
                    "Cannot load database=%s: %s".formatted(databaseName, e.getMessage()),
                    e);
        }
    }

    private static void loadBaseData(Fleet fleet, MongoClient client, MongoDatabase database) {
        var fingerprint =
                new BsonInt64(Json.encode(fleet.getDocuments().getBaseData()).computeHash());
        BsonDocument load = getStateCollection(database).find(LOAD_KEY).first();
        if (load != null && fingerprint.equals(load.get("fingerprint"))) {
            return;
        }
        List<String> existingNames = database.listCollectionNames().into(new ArrayList<>());
        existingNames.removeAll(List.of(SENTINEL_COLLECTION, STATE_COLLECTION));
        if (!existingNames.isEmpty()) {
            throw new ServiceException(
                    BenchError.BENCH_SETUP_FAILED,
                    "database=%s has collections %s that were not loaded for this workload. Remedy: use an empty database."
                            .formatted(database.getName(), existingNames));
        }
        var options = new CreateCollectionOptions()
                .changeStreamPreAndPostImagesOptions(new ChangeStreamPreAndPostImagesOptions(true));
        fleet.getSourceCollectionNames().forEach(name -> database.createCollection(name, options));
        boolean isSharded = isSharded(client);
        if (isSharded) {
            for (String name : fleet.getSourceCollectionNames()) {
                client.getDatabase("admin")
                        .runCommand(new BsonDocument("shardCollection", new BsonString(database.getName() + "." + name))
                                .append("key", BsonDocument.parse("{_id: 'hashed'}")));
            }
        }
        // The load can be larger than the oplog, so a member that lagged behind it could never catch up.
        int memberCount = database.runCommand(BsonDocument.parse("{hello: 1}"), BsonDocument.class)
                .getArray("hosts", new BsonArray())
                .size();
        MongoDatabase allMembers = database.withWriteConcern(
                isSharded ? WriteConcern.MAJORITY : new WriteConcern(Math.max(1, memberCount)));
        for (int collection = 0; collection < fleet.getWorkload().collections().size(); collection++) {
            loadCollection(allMembers, fleet.getDocuments().getGenerator(collection));
        }
        getStateCollection(database)
                .updateOne(
                        LOAD_KEY,
                        Updates.combine(Updates.set("fingerprint", fingerprint), Updates.currentTimestamp("time")),
                        new UpdateOptions().upsert(true));
    }

    static boolean isSharded(MongoClient client) {
        return new BsonString("isdbgrid")
                .equals(client.getDatabase("admin")
                        .runCommand(BsonDocument.parse("{hello: 1}"), BsonDocument.class)
                        .get("msg"));
    }

    private static void loadCollection(MongoDatabase database, DocumentGenerator generator) {
        MongoCollection<RawBsonDocument> collection =
                database.getCollection(generator.getCollection().name(), RawBsonDocument.class);
        long documentCount = generator.getDocumentCount();
        LongStream.range(0, (documentCount + BATCH_SIZE - 1) / BATCH_SIZE)
                .parallel()
                .mapToObj(batch ->
                        LongStream.range(batch * BATCH_SIZE, Math.min(documentCount, (batch + 1) * BATCH_SIZE)))
                .forEach(ordinals -> collection.insertMany(
                        ordinals.mapToObj(generator::generateDocument).toList()));
    }

    /** Returns the collection of the load's record, commit-order markers and generators' announcements. */
    public static MongoCollection<BsonDocument> getStateCollection(MongoDatabase database) {
        return database.getCollection(STATE_COLLECTION, BsonDocument.class);
    }

    static BsonTimestamp readLoadTime(MongoDatabase database) {
        BsonDocument load = getStateCollection(database).find(LOAD_KEY).first();
        if (load == null) {
            throw new ServiceException(
                    BenchError.BENCH_SETUP_FAILED,
                    "database=%s has no base data. Remedy: run `bench prepare`.".formatted(database.getName()));
        }
        return load.getTimestamp("time");
    }
}
