package io.sentinelsync.source.mongo;

import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.Set;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a source shard that skips unselected writes from a silent one. It sends nothing meanwhile, so mongos replies with empty batches
 * and an unchanged token, and a new cursor would skip them all again. A scan yields its locks every 10 ms. Not thread-safe.
 */
final class ShardSkipMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(ShardSkipMonitor.class);

    private final Supplier<PinnedSession> sessionFactory;
    private final BsonDocument query;
    private final long intervalNanos;
    private Set<BsonDocument> lastStates = Set.of();
    private long checkedAtNanos = System.nanoTime();

    /**
     * @param cursorSession the session that mongos passes on to the source shards' getMore commands
     * @param interval the time between two checks. It must exceed the await time of an idle cursor
     */
    ShardSkipMonitor(Supplier<PinnedSession> sessionFactory, PinnedSession cursorSession, Duration interval) {
        this.sessionFactory = sessionFactory;
        intervalNanos = interval.toNanos();
        query = BsonDocument.parse("{op: 'getmore'}")
                .append("lsid.id", cursorSession.getSessionId())
                .append("microsecs_running", new BsonDocument("$gte", new BsonInt64(intervalNanos / 1000)));
    }

    /** Takes the outcome of each reply, and returns whether a source shard has scanned further although the replies have not advanced. */
    boolean checkSkip(boolean hasReplyAdvanced) {
        long nowNanos = System.nanoTime();
        if (hasReplyAdvanced) {
            checkedAtNanos = nowNanos;
        }
        if (nowNanos - checkedAtNanos < intervalNanos) {
            return false;
        }
        try (PinnedSession session = sessionFactory.get()) {
            Set<BsonDocument> previousStates = lastStates;
            lastStates = Set.copyOf(CurrentOperations.listOperations(session, query, "{opid: 1, numYields: 1}"));
            return !previousStates.containsAll(lastStates);
        } catch (SourceException e) {
            LOG.debug("The state of the source shards' getMore commands is unknown.", e);
            return false;
        } finally {
            checkedAtNanos = System.nanoTime();
        }
    }
}
