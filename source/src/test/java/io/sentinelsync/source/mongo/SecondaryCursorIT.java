package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.MongoServer;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SourceSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The servers of shared cursors, on a replica set of three members. */
class SecondaryCursorIT extends MongoSourceFixture {
    private static final List<MongoServer> SECONDARIES = new ArrayList<>();

    private long lastReaderId = 1;

    @BeforeAll
    static void startSecondaries(@TempDir Path directory) throws IOException {
        SECONDARIES.add(server.startSecondary(directory.resolve("first")));
        SECONDARIES.add(server.startSecondary(directory.resolve("second")));
    }

    @AfterAll
    static void stopSecondaries() {
        SECONDARIES.forEach(MongoServer::close);
    }

    @Test
    void placesConsecutiveReadersOnDifferentSecondaries() {
        // A new client chooses among the members that it has discovered so far.
        await().atMost(TIMEOUT)
                .untilAsserted(
                        () -> assertThat(List.of(findServerOfNewReader(source, 0), findServerOfNewReader(source, 1)))
                                .containsExactlyInAnyOrderElementsOf(SECONDARIES));
    }

    @Test
    void staysOnPrimaryIfUriSaysSo() {
        var settings = new SourceSettings(server.getUri() + "&readPreference=primary", database, TIMEOUT);
        try (MongoSource primaryOnly = MongoSource.connect(settings)) {
            for (int readerIndex = 0; readerIndex < 3; readerIndex++) {
                assertThat(findServerOfNewReader(primaryOnly, readerIndex)).isSameAs(server);
            }
        }
    }

    @Test
    void resumesOnOtherMemberWithPostImages() {
        var settings = new SourceSettings(server.getUri() + "&readPreference=secondary", database, TIMEOUT);
        MongoCollection<BsonDocument> log = server.createCollection(database, "log.2_new");
        try (MongoSource reader = MongoSource.connect(settings)) {
            MongoServer firstServer;
            ResumeToken token;
            try (ChangeCursor cursor = reader.openSharedCursor(STREAM, 0, FILTER, null)) {
                firstServer = findServer(STREAM);
                log.insertOne(BsonDocument.parse("{_id: 1, state: 1}"));
                source.replaceSentinel(null, createSentinel(1, 1));
                token = ((SentinelChange) fetchEvents(cursor, 2).get(1)).token();
            }
            log.updateOne(Filters.eq(1), Updates.set("state", 2));
            log.updateOne(Filters.eq(1), Updates.set("state", 3));
            await().atMost(TIMEOUT).until(() -> !hasCursor(firstServer, STREAM));

            try (ChangeCursor cursor = reader.openSharedCursor(STREAM, 0, FILTER, token)) {
                assertThat(findServer(STREAM)).isIn(SECONDARIES).isNotSameAs(firstServer);
                assertThat(fetchEvents(cursor, 2))
                        .map(SecondaryCursorIT::getState)
                        .containsExactly(2, 3);
            }
        }
    }

    private MongoServer findServerOfNewReader(MongoSource reader, int readerIndex) {
        var readerId = new StreamId(++lastReaderId);
        ChangeCursor cursor = reader.openSharedCursor(readerId, readerIndex, CollectionFilter.NONE, null);
        try (cursor) {
            return findServer(readerId);
        }
    }

    private MongoServer findServer(StreamId readerId) {
        return Stream.concat(Stream.of(server), SECONDARIES.stream())
                .filter(member -> hasCursor(member, readerId))
                .findFirst()
                .orElseThrow();
    }

    private boolean hasCursor(MongoServer member, StreamId readerId) {
        List<BsonDocument> pipeline = List.of(
                BsonDocument.parse("{$currentOp: {idleCursors: true}}"),
                BsonDocument.parse(
                        "{$match: {'cursor.originatingCommand.comment': '%s', 'cursor.originatingCommand.$db': '%s'}}"
                                .formatted(readerId, database)));
        return member.getClient().getDatabase("admin").aggregate(pipeline).first() != null;
    }

    private static int getState(ChangeEvent event) {
        return RawBson.wrapDocument(((DocumentChange) event).document())
                .getInt32("state")
                .getValue();
    }
}
