package io.sentinelsync.source.mongo;

import io.sentinelsync.bson.BsonScanner;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SourceException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.RawBsonDocument;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A cursor on the server of a session. Batches are views of the replies. Only {@link #getId} and {@link
 * #killCursor} are thread-safe. */
final class CommandCursor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CommandCursor.class);

    private final PinnedSession session;
    private final String database;
    private String collection = "";
    private volatile long cursorId;
    private long resumeTokenHash;
    private List<Bytes> firstBatch;

    /** Runs {@code command}, which returns a cursor. */
    CommandCursor(PinnedSession session, String database, BsonDocument command) {
        this.session = session;
        this.database = database;
        RawBsonDocument reply = session.runCommand(database, command);
        firstBatch = parseReply(reply);
        if (cursorId != 0) {
            String namespace = reply.getDocument("cursor").getString("ns").getValue();
            collection = namespace.substring(namespace.indexOf('.') + 1);
        }
    }

    /** Runs {@code command} and returns all its results. */
    static List<Bytes> readAll(PinnedSession session, String database, BsonDocument command) {
        try (var cursor = new CommandCursor(session, database, command)) {
            List<Bytes> documents = new ArrayList<>();
            while (!cursor.isExhausted()) {
                documents.addAll(cursor.readBatch(new BsonDocument()));
            }
            return documents;
        }
    }

    boolean isExhausted() {
        return cursorId == 0 && firstBatch.isEmpty();
    }

    String getDatabase() {
        return database;
    }

    long getId() {
        return cursorId;
    }

    /** Returns a hash of the last reply's postBatchResumeToken, which changes when the server skips events. */
    long getResumeTokenHash() {
        return resumeTokenHash;
    }

    /** Returns the next batch, which can be empty even if the cursor is not exhausted. */
    List<Bytes> readBatch(BsonDocument getMoreOptions) {
        return readBatch(getMoreOptions, getMore -> session.runCommand(database, getMore));
    }

    /** Like {@link #readBatch(BsonDocument)}, but {@code runGetMore} supplies the reply if the cursor needs one. */
    List<Bytes> readBatch(BsonDocument getMoreOptions, Function<BsonDocument, RawBsonDocument> runGetMore) {
        if (cursorId == 0 || !firstBatch.isEmpty()) {
            List<Bytes> batch = firstBatch;
            firstBatch = List.of();
            return batch;
        }
        var getMore =
                new BsonDocument("getMore", new BsonInt64(cursorId)).append("collection", new BsonString(collection));
        getMore.putAll(getMoreOptions);
        return parseReply(runGetMore.apply(getMore));
    }

    @Override
    public void close() {
        killCursor(session);
        cursorId = 0;
    }

    /** Ends the cursor, and a getMore that is running on it, through any session on the same server. */
    void killCursor(PinnedSession killingSession) {
        if (cursorId == 0) {
            return;
        }
        try {
            killingSession.runCommand(
                    database,
                    new BsonDocument("killCursors", new BsonString(collection))
                            .append("cursors", new BsonArray(List.of(new BsonInt64(cursorId)))));
        } catch (SourceException e) {
            LOG.debug("cursorId={} remains open until the server expires it.", cursorId, e);
        }
    }

    private List<Bytes> parseReply(RawBsonDocument reply) {
        List<Bytes> documents = new ArrayList<>();
        BsonScanner field = RawBson.scanDocument(RawBson.encodeDocument(reply))
                .seekElement("cursor")
                .scanChildren();
        while (field.nextElement()) {
            if (field.hasName("id")) {
                cursorId = field.getInteger();
            } else if (field.hasName("postBatchResumeToken")) {
                resumeTokenHash = field.getValue().computeHash();
            } else if (field.hasName("nextBatch") || field.hasName("firstBatch")) {
                BsonScanner element = field.scanChildren();
                while (element.nextElement()) {
                    documents.add(element.getValue());
                }
            }
        }
        return documents;
    }
}
