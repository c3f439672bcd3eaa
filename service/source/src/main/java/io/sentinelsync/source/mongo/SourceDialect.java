package io.sentinelsync.source.mongo;

import com.mongodb.ServerAddress;
import io.sentinelsync.source.ShardedSourceHost;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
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
    MONGODB,

    /** A sharded MongoDB, through mongos. Only {@link ShardRounds} order its sentinel after the writes of all source shards. */
    SHARDED_MONGODB;

    static final String UPGRADE_REMEDY = "use MongoDB 6.0 or later, or Azure DocumentDB.";
    private static final int MONGODB_6_WIRE_VERSION = 17;
    private static final int MONGODB_7_WIRE_VERSION = 21;

    boolean isMongoDb() {
        return this != DOCUMENTDB;
    }

    /** Identifies the source, and refuses one on which a single sentinel does not order all writes. */
    static SourceDialect detectDialect(PinnedSession session, ShardCounter shards, ShardedSourceHost host) {
        SourceDialect dialect = fromHello(readHello(session));
        if (dialect == DOCUMENTDB) {
            shards.checkSingleShard(session);
        } else if (dialect == SHARDED_MONGODB && !host.isFeatureLevelEnabled()) {
            throw new SourceException(
                    SourceError.SOURCE_SHARDED,
                    "The source is a sharded MongoDB, which needs feature level 6. A node of an earlier release could answer a checkpoint request early.",
                    "finish the upgrade of all nodes.");
        }
        return dialect;
    }

    /** Returns whether {@code create} fails on this MongoDB server for an existing collection with the same options. */
    static boolean refusesRepeatedCreate(PinnedSession session) {
        return readHello(session).getNumber("maxWireVersion").intValue() < MONGODB_7_WIRE_VERSION;
    }

    private static BsonDocument readHello(PinnedSession session) {
        return session.runCommand(PinnedSession.ADMIN_DATABASE, new BsonDocument("hello", new BsonInt32(1)));
    }

    static SourceDialect fromHello(BsonDocument hello) {
        BsonDocument internal = hello.getDocument("internal", new BsonDocument());
        if (new BsonString("azuredocumentdb").equals(internal.get("kind"))
                || internal.containsKey("documentdb_versions")) {
            return DOCUMENTDB;
        }
        if (new BsonString("isdbgrid").equals(hello.get("msg"))) {
            int routerVersion = hello.getNumber("maxWireVersion").intValue();
            if (routerVersion < MONGODB_7_WIRE_VERSION) {
                throw new SourceException(
                        SourceError.SOURCE_UNSUPPORTED,
                        "The sharded source has maxWireVersion=%d.".formatted(routerVersion),
                        "use MongoDB 7.0 or later.");
            }
            return SHARDED_MONGODB;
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

    /**
     * Refuses a member of a sharded cluster. It lacks the other source shards' writes, and reports the end of a migration as deletes.
     * Only a process that was started with --shardsvr or --configsvr has these fields, and hello needs no privilege.
     */
    static void checkNotShardMember(ServerAddress server, BsonDocument hello) {
        if (hello.containsKey("setName")
                && (hello.containsKey("isImplicitDefaultMajorityWC") || hello.containsKey("configsvr"))) {
            throw new SourceException(
                    SourceError.SOURCE_SHARDED,
                    "The source server=%s runs with --shardsvr or --configsvr, so it can lack documents and writes of the database."
                            .formatted(server),
                    "list the mongos routers in source.uri, as docs/sharded-source.md describes. If the replica set belongs to no"
                            + " sharded cluster, restart its members without that option.");
        }
    }

    static SourceException createShardedError() {
        return new SourceException(
                SourceError.SOURCE_SHARDED,
                "The DocumentDB source is sharded. Its change stream does not keep the order of writes on different shards, so a"
                        + " checkpoint could be answered early.",
                "use MongoDB or an Azure DocumentDB cluster with one shard.");
    }
}
