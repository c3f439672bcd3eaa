package io.sentinelsync.source.mongo;

import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SourceException;
import java.util.List;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt64;

/** Reads the running operations and the idle transactions of a primary, or of all source shards through mongos. */
final class CurrentOperations {
    private CurrentOperations() {}

    /** Returns the fields of {@code projectionJson} for each operation that matches {@code query}. */
    static List<BsonDocument> listOperations(PinnedSession session, BsonDocument query, String projectionJson) {
        var pipeline = new BsonArray(List.of(
                BsonDocument.parse("{$currentOp: {allUsers: true, idleSessions: true}}"),
                new BsonDocument("$match", query),
                new BsonDocument("$project", BsonDocument.parse(projectionJson))));
        BsonDocument command = BsonDocument.parse("{aggregate: 1, cursor: {batchSize: 100000}}")
                .append("pipeline", pipeline)
                .append("maxTimeMS", new BsonInt64(session.getReadTimeout().toMillis()));
        try {
            return CommandCursor.readAll(session, PinnedSession.ADMIN_DATABASE, command).stream()
                    .<BsonDocument>map(RawBson::wrapDocument)
                    .toList();
        } catch (SourceException e) {
            throw SourcePrivileges.translateDenial(e);
        }
    }
}
