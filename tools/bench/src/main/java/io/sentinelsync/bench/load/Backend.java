package io.sentinelsync.bench.load;

import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.Keys;
import io.sentinelsync.bench.fleet.Shard;
import io.sentinelsync.bench.fleet.Topology;
import io.sentinelsync.bench.workload.Workload.CollectionSpec;
import io.sentinelsync.bench.workload.WriteOperation;
import io.sentinelsync.simulator.DocumentGenerator;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.bson.BsonBoolean;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonInt32;

/**
 * Creates writes, and tracks which documents each owner will have once they are applied. A write can overtake another
 * and then match nothing; the checker relies on the commit order, never on this state. Not thread-safe.
 */
public final class Backend {
    private final Fleet fleet;
    private final Shard shard;
    private final SourceWriter writer;
    /** Document IDs, oldest first, by collection and owner. Absent while they are those of the base data. */
    private final Long2ObjectMap<LongList> changedIds = new Long2ObjectOpenHashMap<>();

    public Backend(Fleet fleet, Shard shard, SourceWriter writer) {
        this.fleet = fleet;
        this.shard = shard;
        this.writer = writer;
    }

    SourceWriter getWriter() {
        return writer;
    }

    int countDocuments(int collection, int owner) {
        LongList ids = changedIds.get(Keys.createDocumentKey(collection, owner));
        return ids == null ? fleet.getCollection(collection).documentsPerOwner() : ids.size();
    }

    long getDocumentId(int collection, int owner, int index) {
        LongList ids = changedIds.get(Keys.createDocumentKey(collection, owner));
        return ids == null
                ? fleet.getDocuments().getGenerator(collection).getFirstOrdinal(owner) + index
                : ids.getLong(index);
    }

    /** Records that {@code owner} gained or lost a document. */
    public void recordOwnership(long documentKey, int owner, boolean isOwned) {
        int collection = Keys.getCollection(documentKey);
        DocumentGenerator generator = fleet.getDocuments().getGenerator(collection);
        LongList ids = changedIds.computeIfAbsent(
                Keys.createDocumentKey(collection, owner),
                (long key) -> LongArrayList.toList(
                        LongStream.range(generator.getFirstOrdinal(owner), generator.getFirstOrdinal(owner + 1))));
        if (isOwned) {
            ids.add(Keys.getDocumentId(documentKey));
        } else {
            ids.rem(Keys.getDocumentId(documentKey));
        }
    }

    Write createInsertion(int collection, int owner) {
        long id = writer.createDocumentId();
        recordOwnership(Keys.createDocumentKey(collection, id), owner, true);
        int region =
                fleet.getTopology().getRegion(fleet.getCollection(collection).scope(), owner);
        return Write.createInsertion(fleet.getDocuments().getGenerator(collection), id, owner, region);
    }

    /** Creates an update of the fields whose encoded size is constant. */
    Write createUpdate(int collection, long id, RandomGenerator random) {
        CollectionSpec spec = fleet.getCollection(collection);
        var fields = new BsonDocument();
        spec.fields().forEach((name, type) -> {
            switch (type) {
                case INT -> fields.put(name, new BsonInt32(random.nextInt(1 << 16)));
                case BOOL -> fields.put(name, BsonBoolean.valueOf(random.nextBoolean()));
                case TIMESTAMP -> fields.put(name, new BsonDateTime(EpochClock.getMicros() / 1000));
                case STRING, OBJECT, ARRAY, TEXT, JSON, BINARY -> {}
            }
        });
        return Write.createUpdate(spec.name(), id, fields);
    }

    /** Submits {@code operation} on a document of {@code owner}, and returns its owner afterwards. */
    int applyOperation(WriteOperation operation, int collection, int owner, long id, RandomGenerator random) {
        CollectionSpec spec = fleet.getCollection(collection);
        switch (operation) {
            case INSERT -> writer.submitWrite(createInsertion(collection, owner));
            case UPDATE -> writer.submitWrite(createUpdate(collection, id, random));
            case DELETE -> {
                recordOwnership(Keys.createDocumentKey(collection, id), owner, false);
                writer.submitWrite(Write.createDeletion(spec.name(), id));
            }
            case MOVE -> {
                Topology topology = fleet.getTopology();
                int newOwner = topology.getOwnersInSameRegion(spec.scope(), owner)
                        .intersect(topology.getOwners(spec.scope(), shard.tablets()))
                        .drawOtherIndex(owner, random);
                moveDocument(collection, id, owner, newOwner);
                return newOwner;
            }
        }
        return owner;
    }

    /** Reverses a move, unless the document has meanwhile been deleted or moved again. */
    void moveDocumentBack(int collection, long id, int currentOwner, int originalOwner) {
        LongList ids = changedIds.get(Keys.createDocumentKey(collection, currentOwner));
        if (ids != null && ids.contains(id)) {
            moveDocument(collection, id, currentOwner, originalOwner);
        }
    }

    private void moveDocument(int collection, long id, int fromOwner, int toOwner) {
        recordOwnership(Keys.createDocumentKey(collection, id), fromOwner, false);
        recordOwnership(Keys.createDocumentKey(collection, id), toOwner, true);
        var fields = new BsonDocument(DocumentGenerator.OWNER_FIELD, new BsonInt32(toOwner));
        writer.submitWrite(Write.createUpdate(fleet.getCollection(collection).name(), id, fields));
    }
}
