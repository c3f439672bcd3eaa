package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent.Discontinuity;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceError;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Collections that the application creates with an insert, and so without post-images. */
class PostImagesIT extends MongoSourceFixture {
    @Test
    void reportsDiscontinuityUntilPollEnablesPostImages() {
        MongoCollection<BsonDocument> orders = insertDocument("orders");
        try (ChangeCursor cursor = source.openCursor(STREAM, FILTER, null)) {
            updateDocument(orders);
            assertThat(fetchEvents(cursor, 1)).hasExactlyElementsOfTypes(Discontinuity.class);

            pollUntilPostImagesAreEnabled();
            updateDocument(orders);

            assertThat(fetchEvents(cursor, 1)).hasExactlyElementsOfTypes(DocumentChange.class);
        }
    }

    @Test
    void failsOnlyPollIfUserCannotEnablePostImages() {
        injectFailure("collMod", 1000, "errorCode: 13");
        try (ChangeCursor cursor = source.openCursor(STREAM, FILTER, null)) {
            updateDocument(insertDocument("log.2_a"));

            assertThat(fetchEvents(cursor, 2)).hasExactlyElementsOfTypes(DocumentChange.class, Discontinuity.class);
        }
        assertFailsWith(SourceError.POST_IMAGES_DISABLED, "collMod", () -> source.listCollections(FILTER));

        server.enablePostImages(database, "log.2_a");

        assertThat(source.listCollections(FILTER).collections()).hasSize(1);
    }

    /** Every step within the transaction would wait for its end if the service's collMod were waiting for the lock. */
    @Test
    void delaysNeitherCursorNorApplicationWhileTransactionIsOpen() {
        try (ChangeCursor cursor = source.openSharedCursor(STREAM, 0, FILTER, null);
                ClientSession transaction = server.getClient().startSession()) {
            MongoCollection<BsonDocument> log = insertDocument("log.2_a");
            transaction.startTransaction();
            log.insertOne(transaction, new BsonDocument());

            assertThat(fetchEvents(cursor, 1)).hasExactlyElementsOfTypes(DocumentChange.class);
            source.checkCollections(FILTER);
            assertThat(source.listCollections(FILTER).postImageTimeout())
                    .hasFieldOrPropertyWithValue("code", SourceError.POST_IMAGES_PENDING.name())
                    .hasMessageContaining("log.2_a");
            try (ClientSession next = server.getClient().startSession()) {
                next.withTransaction(() -> log.insertOne(next, new BsonDocument()));
            }
            transaction.commitTransaction();
        }
        pollUntilPostImagesAreEnabled();
    }

    @Test
    void createsOnlyItsOwnCollectionAndKeepsOptionsOfRestoredCollection() {
        MongoDatabase data = server.getClient().getDatabase(database);
        var filter = CollectionFilter.of(List.of("orders", "misspelled"), List.of());
        server.createCollection(database, "orders");
        source.listCollections(filter);
        data.drop();

        source.openCursor(STREAM, filter, null).close();
        source.checkCollections(filter);
        source.checkSource(filter);
        assertThat(source.listCollections(filter).collections()).isEmpty();
        assertThat(data.listCollectionNames()).containsExactly(SentinelStore.COLLECTION);

        data.runCommand(
                BsonDocument.parse("{create: 'orders', validator: {n: {$type: 'int'}}, collation: {locale: 'fr'}}"));
        pollUntilPostImagesAreEnabled();

        assertThat(data.listCollections(BsonDocument.class)
                        .filter(Filters.eq("name", "orders"))
                        .first()
                        .getDocument("options"))
                .containsKeys("validator", "collation", "changeStreamPreAndPostImages");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'orders'", "{db: '%s', coll: 'orders'}"})
    void waitsForRunningOutOnlyOnItsTarget(String target) {
        insertDocument("orders");
        insertDocument("log.2_a");
        MongoCollection<BsonDocument> input = insertDocument("input");
        MongoDatabase data = server.getClient().getDatabase(database);
        var stage = BsonDocument.parse("{$out: %s}".formatted(target.formatted(database)));
        server.runAdminCommand("{configureFailPoint: 'outWaitAfterTempCollectionCreation', mode: 'alwaysOn'}");
        CompletableFuture<?> aggregation = CompletableFuture.runAsync(
                () -> input.aggregate(List.of(stage)).toCollection(), task -> new Thread(task).start());
        try {
            await().atMost(TIMEOUT)
                    .until(() -> data.listCollections()
                                    .filter(Filters.regex("name", "^tmp.agg_out"))
                                    .first()
                            != null);

            await().atMost(TIMEOUT).until(() -> {
                assertThat(source.listCollections(FILTER).postImageTimeout()).hasMessageContaining("$out");
                return data.listCollections()
                                .filter(Filters.exists("options.changeStreamPreAndPostImages"))
                                .first()
                        != null;
            });
        } finally {
            server.runAdminCommand("{configureFailPoint: 'outWaitAfterTempCollectionCreation', mode: 'off'}");
        }

        assertThat(aggregation).succeedsWithin(TIMEOUT);
        pollUntilPostImagesAreEnabled();
    }

    private void pollUntilPostImagesAreEnabled() {
        await().atMost(TIMEOUT).until(() -> source.listCollections(FILTER).postImageTimeout() == null);
    }

    private MongoCollection<BsonDocument> insertDocument(String name) {
        MongoCollection<BsonDocument> collection = server.getCollection(database, name);
        collection.insertOne(new BsonDocument());
        return collection;
    }

    private static void updateDocument(MongoCollection<BsonDocument> collection) {
        collection.updateOne(new BsonDocument(), BsonDocument.parse("{$inc: {n: 1}}"));
    }
}
