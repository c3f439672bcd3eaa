package io.sentinelsync.source.mongo;

import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.util.Optional;
import java.util.function.ToIntFunction;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;

/** The supported kinds of source. */
enum SourceDialect {
    /**
     * Azure DocumentDB. Its updateLookup images are as of the write, and a change stream on one database delivers no
     * events, so streams have cluster scope.
     */
    DOCUMENTDB,

    /** A MongoDB replica set. Its updateLookup images are as of the read, so collections need stored post-images. */
    MONGODB;

    static final String UPGRADE_REMEDY = "use MongoDB 6.0 or later, or Azure DocumentDB.";
    private static final int MONGODB_6_WIRE_VERSION = 17;

    /** Identifies the source, and refuses one on which a single sentinel does not order all writes. */
    static SourceDialect detectDialect(PinnedSession session, boolean assumeSingleShard) {
        SourceDialect dialect = fromHello(runAdminCommand(session, "hello"));
        if (dialect == DOCUMENTDB) {
            Optional<Integer> shardCount = countShards(session);
            if (shardCount.isEmpty() && !assumeSingleShard) {
                throw new SourceException(
                        SourceError.SOURCE_SHARD_COUNT_UNKNOWN,
                        "The source reports its shards through neither listShards nor getShardMap. With several shards,"
                                + " a checkpoint could be answered early.",
                        "confirm in the cluster's configuration that it has one shard, and set"
                                + " source.assume_single_shard to true.");
            }
            if (shardCount.orElse(1) > 1) {
                throw createShardedError();
            }
        }
        return dialect;
    }

    static SourceDialect fromHello(BsonDocument hello) {
        BsonDocument internal = hello.getDocument("internal", new BsonDocument());
        if (new BsonString("azuredocumentdb").equals(internal.get("kind"))
                || internal.containsKey("documentdb_versions")) {
            return DOCUMENTDB;
        }
        if (new BsonString("isdbgrid").equals(hello.get("msg"))) {
            throw createShardedError();
        }
        if (!hello.containsKey("setName")) {
            throw new SourceException(
                    SourceError.SOURCE_UNSUPPORTED,
                    "The source is not a member of a replica set, so it has no change stream.",
                    "start mongod with --replSet and run rs.initiate(); one member is enough.");
        }
        int wireVersion = hello.getNumber("maxWireVersion").intValue();
        if (wireVersion < MONGODB_6_WIRE_VERSION) {
            throw new SourceException(
                    SourceError.SOURCE_UNSUPPORTED,
                    "The source has maxWireVersion=%d and cannot store post-images.".formatted(wireVersion),
                    UPGRADE_REMEDY);
        }
        return MONGODB;
    }

    /** Returns the shard count, or empty if the source reports it through neither command. Builds differ in which they have. */
    static Optional<Integer> countShards(PinnedSession session) {
        return readShardCount(
                        session,
                        "listShards",
                        reply -> reply.getArray("shards", new BsonArray()).size())
                .or(() -> readShardCount(
                        session,
                        "getShardMap",
                        reply -> reply.getDocument("map", new BsonDocument()).size()));
    }

    private static Optional<Integer> readShardCount(
            PinnedSession session, String commandName, ToIntFunction<BsonDocument> parser) {
        try {
            return Optional.of(parser.applyAsInt(runAdminCommand(session, commandName)))
                    .filter(count -> count > 0);
        } catch (SourceException e) {
            if (DriverErrors.isRefusal(e)) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private static BsonDocument runAdminCommand(PinnedSession session, String name) {
        return session.runCommand(PinnedSession.ADMIN_DATABASE, new BsonDocument(name, new BsonInt32(1)));
    }

    private static SourceException createShardedError() {
        return new SourceException(
                SourceError.SOURCE_SHARDED,
                "The source is sharded. Its change stream does not keep the order of writes on different shards, so a"
                        + " checkpoint could be answered early.",
                "use a MongoDB replica set or an Azure DocumentDB cluster with one shard.");
    }
}
