package io.sentinelsync.source.mongo;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CollectionNames;
import io.sentinelsync.core.RateLimitedLogger;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonValue;

/**
 * Finds {@code _id} values at which to split a collection. Any values give a correct scan, so a slow or failing {@code
 * $sample}, as after a mass deletion, costs only the balance of the ranges.
 */
final class KeySampler {
    /** Each range of a large collection can repeat a query that the source never completes in time. */
    private static final RateLimitedLogger LOG = new RateLimitedLogger(KeySampler.class, 600);

    /** The batches that arrive within the time limit are used even if the rest does not. */
    private static final int BATCH_SIZE = 256;

    private final PinnedSession session;
    private final String database;
    private final String collection;
    private final Duration timeLimit;

    /** The server ends each of up to three queries after {@code timeLimit}. */
    KeySampler(PinnedSession session, String collection, Duration timeLimit) {
        this.session = session;
        database = CollectionNames.getDatabase(collection, session.getDatabase());
        this.collection = CollectionNames.getLocalName(collection);
        this.timeLimit = timeLimit;
    }

    /**
     * Returns up to {@code sampleCount} values in any order, possibly repeated. If the source yields fewer than {@code rangeCount}, it
     * interpolates that many. Fails only if the source is unavailable.
     */
    List<BsonValue> sampleIds(int sampleCount, int rangeCount) {
        List<BsonValue> ids = new ArrayList<>();
        BsonDocument aggregate = new BsonDocument("aggregate", new BsonString(collection))
                .append(
                        "pipeline",
                        BsonArray.parse("[{$sample: {size: %d}}, {$project: {_id: 1}}]".formatted(sampleCount)))
                .append("cursor", createBatchOptions());
        if (tryQuery(aggregate, ids::add) || ids.size() >= rangeCount) {
            return ids;
        }
        List<BsonValue> extremes = new ArrayList<>();
        for (int direction : List.of(1, -1)) {
            BsonDocument find = new BsonDocument("find", new BsonString(collection));
            find.putAll(BsonDocument.parse("{sort: {_id: %d}, projection: {_id: 1}, limit: 1}".formatted(direction)));
            tryQuery(find, extremes::add);
        }
        return extremes.size() == 2
                ? IdInterpolation.interpolateIds(extremes.get(0), extremes.get(1), rangeCount)
                : ids;
    }

    /** Returns the highest {@code _id} that matches {@code keyCondition}. Fails only if the source is unavailable. */
    Optional<BsonValue> findLastId(BsonDocument keyCondition) {
        BsonDocument find = new BsonDocument("find", new BsonString(collection))
                .append("filter", new BsonDocument("_id", keyCondition));
        find.putAll(BsonDocument.parse("{sort: {_id: -1}, projection: {_id: 1}, limit: 1}"));
        List<BsonValue> ids = new ArrayList<>();
        tryQuery(find, ids::add);
        return ids.stream().findFirst();
    }

    /** Passes the {@code _id} of each result to {@code consumer}, and returns whether the query completed. */
    private boolean tryQuery(BsonDocument command, Consumer<BsonValue> consumer) {
        command.append("maxTimeMS", new BsonInt64(timeLimit.toMillis()));
        try (var cursor = new CommandCursor(session, database, command)) {
            while (!cursor.isExhausted()) {
                for (Bytes document : cursor.readBatch(createBatchOptions())) {
                    consumer.accept(RawBson.wrapDocument(document).get("_id"));
                }
            }
            return true;
        } catch (SourceException e) {
            if (!DriverErrors.isRefusal(e)
                    && !DriverErrors.hasServerCode(e, DriverErrors.MAX_TIME_EXPIRED)
                    && !ServiceException.hasCode(e, SourceError.SOURCE_TIMEOUT)) {
                throw e;
            }
            LOG.atWarn().log("The scan of collection={} may be divided unevenly. {}", collection, e.getMessage());
            return false;
        }
    }

    private static BsonDocument createBatchOptions() {
        return new BsonDocument("batchSize", new BsonInt32(BATCH_SIZE));
    }
}
