package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.MongoNamespace;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.Discontinuity;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.SourceError;
import java.util.ArrayList;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.Test;

/** A cursor for several streams, on MongoDB. */
class SharedCursorIT extends MongoSourceFixture {
    private static final CollectionFilter COLLECTIONS =
            CollectionFilter.of(List.of("orders", "dropped", "renamed", "view"), List.of());

    @Test
    void namesCollectionsOfEachDiscontinuityAndContinues() {
        try (MongoClient client = MongoClients.create(server.getUri())) {
            MongoDatabase data = client.getDatabase(database);
            List.of("orders", "dropped", "staging").forEach(data::createCollection);
            data.createView("view", "orders", List.of());

            try (ChangeCursor cursor = source.openSharedCursor(STREAM, 0, COLLECTIONS, null)) {
                data.getCollection("dropped").drop();
                data.getCollection("staging").renameCollection(new MongoNamespace(database, "renamed"));
                data.getCollection("orders").insertOne(new Document("_id", 1));
                data.getCollection("orders").updateOne(Filters.eq(1), new Document("$set", new Document("state", 2)));
                data.getCollection("orders").deleteOne(Filters.eq(1));
                List<ChangeEvent> events = new ArrayList<>();
                while (events.size() < 5) {
                    events.addAll(fetchEvents(cursor, 1));
                }

                assertThat(events)
                        .extracting(event -> event instanceof Discontinuity discontinuity
                                ? discontinuity.collections().toString()
                                : ((DocumentChange) event).collection())
                        .containsExactly("[dropped]", "[staging, renamed]", "orders", "[orders]", "orders");
            }
        }
    }

    @Test
    void endsWhenDatabaseIsDropped() {
        try (MongoClient client = MongoClients.create(server.getUri());
                ChangeCursor cursor = source.openSharedCursor(STREAM, 0, COLLECTIONS, null)) {
            client.getDatabase(database).drop();

            assertThat(fetchEvents(cursor, 1))
                    .singleElement()
                    .matches(event -> ((Discontinuity) event).affects(CollectionFilter.NONE));
            assertFailsWith(SourceError.CHANGE_STREAM_INTERRUPTED, "drop", cursor::fetchBatch);
        }
    }
}
