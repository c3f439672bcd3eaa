package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.Discontinuity;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SourceError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

/** A shared cursor that falls behind, on MongoDB. */
class SplitCursorIT extends MongoSourceFixture {
    private static final int BACKLOG_COUNT = 10_000;
    private static final List<String> KEY_FORMATS = List.of("%d", "'key%d'", "%d.5", "{part: %d}", "-%d.0e20");

    @Test
    void splitsAndThenDeliversSameEventsAsUnsplitCursor() {
        MongoCollection<BsonDocument> orders = server.createCollection(database, "orders");
        ResumeToken token;
        try (ChangeCursor cursor = source.openSharedCursor(STREAM, 0, FILTER, null)) {
            source.replaceSentinel(null, createSentinel(1, 1));
            token = ((SentinelChange) fetchEvents(cursor, 1).get(0)).token();
            writeBacklog(orders);

            assertFailsWith(SourceError.SOURCE_TIMEOUT, "to be split", () -> {
                for (int count = 0; count < 8; count++) {
                    cursor.fetchBatch();
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(700));
                }
            });
        }
        await().atMost(TIMEOUT).until(() -> countServerCursors() == 0);

        List<ChangeEvent> expected;
        try (ChangeCursor cursor = source.openCursor(new ShardId(7), FILTER, token)) {
            expected = fetchUntilDrop(cursor);
        }
        try (ChangeCursor cursor = source.openSharedCursor(STREAM, 0, FILTER, token)) {
            assertThat(countServerCursors()).isEqualTo(SplitEventReader.PART_COUNT);
            assertThat(fetchUntilDrop(cursor)).hasSizeGreaterThan(BACKLOG_COUNT).isEqualTo(expected);
        }
    }

    /** Writes keys of several types, a transaction, whose events share one timestamp, bumps and a drop. */
    private void writeBacklog(MongoCollection<BsonDocument> orders) {
        orders.insertMany(IntStream.rangeClosed(1, BACKLOG_COUNT)
                .mapToObj(id -> BsonDocument.parse("{_id: %s}"
                        .formatted(KEY_FORMATS.get(id % KEY_FORMATS.size()).formatted(id))))
                .toList());
        Stream.of("{_id: null}", "{_id: 'sentinel'}").map(BsonDocument::parse).forEach(orders::insertOne);
        bumpSentinel();
        try (ClientSession session = server.getClient().startSession()) {
            session.withTransaction(() -> {
                orders.updateMany(session, Filters.lt("_id", 1000), Updates.set("state", 1));
                return orders.deleteMany(session, Filters.lt("_id", 500));
            });
        }
        Stream.of(2, 3).forEach(state -> orders.updateOne(Filters.eq(1000), Updates.set("state", state)));
        bumpSentinel();
        orders.drop();
    }

    private static List<ChangeEvent> fetchUntilDrop(ChangeCursor cursor) {
        List<ChangeEvent> events = new ArrayList<>();
        while (events.stream().noneMatch(Discontinuity.class::isInstance)) {
            events.addAll(fetchEvents(cursor, BACKLOG_COUNT));
        }
        return events;
    }

    private int countServerCursors() {
        List<BsonDocument> pipeline = List.of(
                BsonDocument.parse("{$currentOp: {idleCursors: true}}"),
                BsonDocument.parse("{$match: {'cursor.originatingCommand.comment': '%s'}}".formatted(STREAM)));
        return server.getClient()
                .getDatabase("admin")
                .aggregate(pipeline)
                .into(new ArrayList<>())
                .size();
    }
}
