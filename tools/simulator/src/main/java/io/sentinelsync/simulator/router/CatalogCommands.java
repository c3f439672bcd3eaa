package io.sentinelsync.simulator.router;

import com.google.common.primitives.Ints;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.Fault;
import io.sentinelsync.simulator.primary.LogHeadCache;
import io.sentinelsync.simulator.query.Filter;
import io.sentinelsync.simulator.query.Namespace;
import io.sentinelsync.simulator.query.RawDocuments;
import io.sentinelsync.simulator.replica.SourceState.StoredCollection;
import io.sentinelsync.simulator.wire.Command;
import io.sentinelsync.simulator.wire.Reply;
import io.sentinelsync.simulator.wire.WireConnection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonBoolean;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonTimestamp;

/** Describes the server and its collections. Thread-safe; the listings block. */
final class CatalogCommands {
    private static final BsonDocument HELLO =
            BsonDocument.parse("""
            {ismaster: true, isWritablePrimary: true, msg: "isdbgrid", minWireVersion: 0, maxWireVersion: 25,
             logicalSessionTimeoutMinutes: 30, maxWriteBatchSize: 25000, readOnly: false,
             maxBsonObjectSize: %d, maxMessageSizeBytes: %d,
             internal: {kind: "azuredocumentdb", documentdb_versions: ["simulator"]}}
            """.formatted(RawDocuments.MAX_DOCUMENT_BYTES, WireConnection.MAX_MESSAGE_BYTES));

    private final LogHeadCache view;
    private final CursorRegistry cursors;

    CatalogCommands(LogHeadCache view, CursorRegistry cursors) {
        this.view = view;
        this.cursors = cursors;
    }

    Reply describeServer() {
        long nowMillis = System.currentTimeMillis();
        BsonDocument hello = HELLO.clone()
                .append("localTime", new BsonDateTime(nowMillis))
                .append("operationTime", new BsonTimestamp((int) (nowMillis / 1000), 1));
        if (view.findFaults(Fault.ReportSharded.class).stream().anyMatch(Fault.ReportSharded::asMongoDb)) {
            hello.remove("internal");
        }
        return Reply.createSuccess(hello);
    }

    Reply describeBuild() {
        return Reply.createSuccess(BsonDocument.parse("{version: '8.0.0', versionArray: [8, 0, 0, 0]}"));
    }

    Reply describeShards() {
        boolean isSharded = !view.findFaults(Fault.ReportSharded.class).isEmpty();
        return Reply.createSuccess(BsonDocument.parse(
                isSharded
                        ? "{map: {shard_0: 'shard_0/node_0', shard_1: 'shard_1/node_1'}}"
                        : "{map: {shard_0: 'shard_0/node_0'}}"));
    }

    Reply listDatabases() {
        List<BsonDocument> databases = readCollections().keySet().stream()
                .map(namespace -> new BsonDocument(
                        "name", new BsonString(Namespace.parse(namespace).database())))
                .distinct()
                .toList();
        return Reply.createSuccess(new BsonDocument("databases", new BsonArray(databases)));
    }

    Reply listCollections(Command command) {
        Filter filter = Filter.parse(command.getDocument("filter"));
        Iterator<Bytes> descriptions = readCollections().entrySet().stream()
                .filter(entry -> Namespace.parse(entry.getKey()).database().equals(command.getDatabase()))
                .map(entry -> describeCollection(Namespace.parse(entry.getKey()), entry.getValue()))
                .filter(filter::matchesDocument)
                .iterator();
        return openListing(command, command.getDatabase() + ".$cmd.listCollections", descriptions);
    }

    Reply listIndexes(Command command) {
        Bytes primaryKey = RawDocuments.encodeDocument(BsonDocument.parse("{v: 2, key: {_id: 1}, name: '_id_'}"));
        return openListing(
                command, command.getNamespace().toString(), List.of(primaryKey).iterator());
    }

    /** Unlike a query's, the first batch of a listing has no default size. */
    private Reply openListing(Command command, String namespace, Iterator<Bytes> documents) {
        var options = new BsonDocument("batchSize", new BsonInt32(Integer.MAX_VALUE));
        options.putAll(command.getDocument("cursor"));
        return cursors.openCursor(new QueryCursor(namespace, documents, null), options);
    }

    private Map<String, StoredCollection> readCollections() {
        return view.readLatestHead().join().state().collections();
    }

    private Bytes describeCollection(Namespace namespace, StoredCollection collection) {
        var uuid = new BsonBinary(UUID.nameUUIDFromBytes(Ints.toByteArray(collection.getIdentity())));
        BsonDocument info = new BsonDocument("readOnly", BsonBoolean.FALSE).append("uuid", uuid);
        if (view.findFaults(Fault.ReportShardKey.class).stream()
                .anyMatch(fault -> fault.collection().equals(namespace.collection()))) {
            info.append("shardKey", BsonDocument.parse("{region: 'hashed'}"));
        }
        return RawDocuments.encodeDocument(new BsonDocument("name", new BsonString(namespace.collection()))
                .append("type", new BsonString("collection"))
                .append("options", new BsonDocument())
                .append("info", info));
    }
}
