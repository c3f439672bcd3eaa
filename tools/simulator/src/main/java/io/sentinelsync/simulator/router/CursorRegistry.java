package io.sentinelsync.simulator.router;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import io.sentinelsync.simulator.query.ServerCode;
import io.sentinelsync.simulator.query.Values;
import io.sentinelsync.simulator.wire.Command;
import io.sentinelsync.simulator.wire.CursorBatch;
import io.sentinelsync.simulator.wire.Reply;
import io.sentinelsync.simulator.wire.ServerCursor;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;

/** The open cursors of one node, which any of its connections may read. Thread-safe; reads block. */
final class CursorRegistry {
    private static final int MAX_CURSOR_COUNT = 2000;
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);
    private static final int DEFAULT_FIRST_BATCH_SIZE = 101;
    private static final long DEFAULT_WAIT_MILLIS = 1000;

    /** Abandoned cursors hold their read-ahead, so the garbage collector may close idle ones under memory pressure. */
    private final Cache<Long, ServerCursor> cursors = CacheBuilder.newBuilder()
            .maximumSize(MAX_CURSOR_COUNT)
            .expireAfterAccess(IDLE_TIMEOUT)
            .softValues()
            .build();

    /** Returns the first batch. {@code options} can have {@code batchSize} and {@code singleBatch}. */
    Reply openCursor(ServerCursor cursor, BsonDocument options) {
        var batch = new CursorBatch(options.getNumber("batchSize", new BsonInt32(DEFAULT_FIRST_BATCH_SIZE))
                .intValue());
        long cursorId = 0;
        if (cursor.fillBatch(batch, 0) && !Values.readFlag(options, "singleBatch")) {
            cursorId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
            cursors.put(cursorId, cursor);
        }
        return batch.toReply(cursorId, cursor.getNamespace(), "firstBatch");
    }

    Reply getMore(Command command) {
        long cursorId = command.getLong("getMore", 0);
        ServerCursor cursor = cursors.getIfPresent(cursorId);
        if (cursor == null) {
            throw ServerCode.CURSOR_NOT_FOUND.createError("This node has no cursor with id=%d.", cursorId);
        }
        int batchSize = Ints.saturatedCast(command.getLong("batchSize", 0));
        var batch = new CursorBatch(batchSize > 0 ? batchSize : Integer.MAX_VALUE);
        long waitMillis = command.getLong("maxTimeMS", 0);
        boolean staysOpen = false;
        try {
            synchronized (cursor) {
                staysOpen = cursor.fillBatch(batch, waitMillis > 0 ? waitMillis : DEFAULT_WAIT_MILLIS);
            }
        } finally {
            if (!staysOpen) {
                cursors.invalidate(cursorId);
            }
        }
        return batch.toReply(staysOpen ? cursorId : 0, cursor.getNamespace(), "nextBatch");
    }

    Reply killCursors(Command command) {
        BsonArray cursorIds = command.body().getArray("cursors");
        cursorIds.forEach(cursorId -> cursors.invalidate(cursorId.asNumber().longValue()));
        return Reply.createSuccess(new BsonDocument("cursorsKilled", cursorIds));
    }
}
