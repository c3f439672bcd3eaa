package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ImmutableMultimap;
import com.google.common.collect.Multimap;
import com.mongodb.MongoNamespace;
import com.mongodb.client.MongoCollection;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.Discontinuity;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.Source;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.source.SourceSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeCursorIT extends MongoSourceFixture {
    private static final BsonDocument FIRST_ID = RawBsonDocument.parse("{_id: 1}");
    private static final BsonDocument INCREMENT = RawBsonDocument.parse("{$inc: {n: 1}}");

    @Test
    void reportsProgressInsteadOfBlockingDuringQueriesOfRenameDetector() {
        var queryResult = new CompletableFuture<Multimap<Bytes, String>>();
        var queryStart = new CompletableFuture<Boolean>();
        var queries = new RenameDetector.Database() {
            @Override
            public Map<String, String> listIdentities() {
                return Map.of();
            }

            @Override
            public Multimap<DocumentKey, String> findMissingKeys(Set<String> collections, Set<DocumentKey> keys) {
                throw new UnsupportedOperationException("The test deletes no document.");
            }

            @Override
            public Multimap<Bytes, String> findDocuments(Set<String> collections, Set<Bytes> documents) {
                queryStart.complete(true);
                return queryResult
                        .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                        .join();
            }
        };
        MongoCollection<BsonDocument> orders = server.createCollection(database, "orders");
        try (var clients = new SourceClients(new SourceSettings(server.getUri(), database, TIMEOUT), null);
                ChangeCursor cursor = openCursor(clients, new RenameDetector(FILTER, queries, Set.of()))) {
            orders.insertOne(FIRST_ID);
            pollInSameThread().until(() -> cursor.fetchBatch().isEmpty() && queryStart.isDone());

            assertThat(cursor.fetchBatch()).isEmpty();
            assertThat(cursor.hasAdvanced()).isTrue();
            queryResult.complete(ImmutableMultimap.of());
            assertThat(fetchEvents(cursor, 1)).containsExactly(createInsert("orders"));
        }
    }

    @Test
    void deliversImagesAsOfEachWriteForCollectionsCreatedLater() {
        try (ChangeCursor cursor = source.openCursor(STREAM, FILTER, null)) {
            MongoCollection<BsonDocument> orders = server.createCollection(database, "orders");
            orders.insertOne(FIRST_ID);
            orders.updateOne(FIRST_ID, INCREMENT);
            orders.updateOne(FIRST_ID, INCREMENT);
            orders.replaceOne(FIRST_ID, BsonDocument.parse("{_id: 1.0}"));
            orders.deleteOne(FIRST_ID);
            server.getCollection(database, "logX2_a").insertOne(FIRST_ID);
            server.getCollection(database + "_other", "orders").insertOne(FIRST_ID);
            server.getCollection(database, SentinelStore.COLLECTION).insertOne(FIRST_ID);
            server.createCollection(database, "log.2_a").insertOne(FIRST_ID);

            assertThat(fetchEvents(cursor, 6))
                    .containsExactly(
                            createInsert("orders"),
                            createChange("orders", "{_id: 1, n: 1}"),
                            createChange("orders", "{_id: 1, n: 2}"),
                            createChange("orders", "{_id: 1.0}"),
                            createChange("orders", null),
                            createInsert("log.2_a"));
        }
    }

    @Test
    void resumesAfterSentinelTokenOnceCrashedServerReturns() throws IOException {
        ResumeToken token;
        try (ChangeCursor cursor = source.openCursor(STREAM, FILTER, null)) {
            token = writeFirstSentinel(cursor);
            assertThat(bumpSentinel()).hasValue(2);
            assertThat(bumpSentinel()).hasValue(3);
            server.killProcess();
            assertThatThrownBy(cursor::fetchBatch).hasFieldOrPropertyWithValue("kind", SourceException.Kind.TRANSIENT);
        }
        await().atMost(TIMEOUT).until(() -> !source.isReachable());
        try (var late = MongoSource.connect(new SourceSettings(server.getUri(), database, Duration.ofSeconds(2)))) {
            assertThatThrownBy(late::readSentinel)
                    .hasMessageStartingWith(
                            "No server of the source is available for the command find: %s (Connection refused). Remedy: ",
                            server.getAddress());
        }
        server.restartProcess();

        await().atMost(TIMEOUT).until(source::isReachable);
        assertThat(reopenUntilFetched(source, token, 2))
                .map(event -> RawBson.wrapDocument(((SentinelChange) event).document())
                        .getInt64("counter")
                        .getValue())
                .containsExactly(2L, 3L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void omitsExcludedPostImagesUnlessSourceRejectsExpression(boolean isRejected) {
        MongoCollection<BsonDocument> orders = server.createCollection(database, "orders");
        if (isRejected) {
            injectFailure("aggregate", 1, "errorCode: 115");
        }
        try (ChangeCursor cursor = source.openCursor(
                STREAM, FILTER.withDocumentFilters(name -> BsonDocument.parse("{n: {$lt: 2}}")), null)) {
            orders.insertOne(FIRST_ID);
            orders.updateOne(FIRST_ID, INCREMENT);
            orders.updateOne(FIRST_ID, INCREMENT);

            assertThat(fetchEvents(cursor, 3))
                    .containsExactly(
                            createInsert("orders"),
                            createChange("orders", "{_id: 1, n: 1}"),
                            createChange("orders", isRejected ? "{_id: 1, n: 2}" : null));
        }
    }

    @Test
    void deliversUpdateOfWhole15MegabyteDocument() {
        MongoCollection<BsonDocument> orders = server.createCollection(database, "orders");
        orders.insertOne(FIRST_ID);
        var text = new BsonString("x".repeat(15 << 20));
        try (ChangeCursor cursor = source.openCursor(STREAM, FILTER, null)) {
            orders.updateOne(FIRST_ID, new BsonDocument("$set", new BsonDocument("text", text)));

            var change = (DocumentChange) fetchEvents(cursor, 1).get(0);
            assertThat(text.equals(RawBson.wrapDocument(change.document()).get("text")))
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"drop", "renameFrom", "renameTo", "dropDatabase"})
    void endsAfterDiscontinuityOnlyIfDatabaseIsDropped(String action) {
        MongoCollection<BsonDocument> orders = server.createCollection(database, "orders");
        try (ChangeCursor cursor = source.openCursor(STREAM, FILTER, null)) {
            server.createCollection(database, "unrelated").drop();
            orders.insertOne(FIRST_ID);
            switch (action) {
                case "drop" -> orders.drop();
                case "renameFrom" -> orders.renameCollection(new MongoNamespace(database, "archive"));
                case "renameTo" ->
                    server.createCollection(database, "staging")
                            .renameCollection(new MongoNamespace(database, "log.2_b"));
                default -> server.getClient().getDatabase(database).drop();
            }

            List<ChangeEvent> events = fetchEvents(cursor, 2).subList(0, 2);
            assertThat(events).hasExactlyElementsOfTypes(DocumentChange.class, Discontinuity.class);
            assertThat(((Discontinuity) events.get(1)).isDrop()).isEqualTo(action.startsWith("drop"));
            if (action.equals("dropDatabase")) {
                assertFailsWith(SourceError.CHANGE_STREAM_INTERRUPTED, "operationType", () -> {
                    // The drops of the collections precede that of the database.
                    for (int count = 0; count < 100; count++) {
                        cursor.fetchBatch();
                    }
                });
            } else {
                server.createCollection(database, "log.2_c").insertOne(FIRST_ID);
                assertThat(fetchEvents(cursor, 1)).hasExactlyElementsOfTypes(DocumentChange.class);
            }
        }
    }

    @Test
    void deliversDocumentsOfCloneCollectionAsCapped() {
        server.getCollection(database, "staging").insertOne(FIRST_ID);
        try (ChangeCursor cursor = source.openSharedCursor(STREAM, 0, FILTER, null)) {
            server.getClient()
                    .getDatabase(database)
                    .runCommand(BsonDocument.parse(
                            "{cloneCollectionAsCapped: 'staging', toCollection: 'log.2_a', size: 4096}"));
            source.replaceSentinel(null, createSentinel(1, 1));

            assertThat(fetchEvents(cursor, 1)).first().isEqualTo(createInsert("log.2_a"));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{_data: 'zz'}",
                "{_data: '82'}",
                "{_data: 'ABCDEF'}",
                "{_data: ''}",
                "{_data: 1}",
                "{_token: 'a'}"
            })
    void reportsMalformedTokenAsLostPosition(String json) {
        var token = new ResumeToken(RawBson.encodeDocument(BsonDocument.parse(json)));

        assertFailsWith(SourceError.RESUME_TOKEN_REJECTED, "code=", () -> source.openCursor(STREAM, FILTER, token));
    }

    @ParameterizedTest
    @CsvSource({
        "136,RESUME_TOKEN_EXPIRED",
        "286,RESUME_TOKEN_EXPIRED",
        "280,RESUME_TOKEN_REJECTED",
        "43,SOURCE_UNAVAILABLE",
        "50,SOURCE_UNAVAILABLE",
        "72,SOURCE_UNAVAILABLE",
        "91,SOURCE_UNAVAILABLE",
        "262,SOURCE_UNAVAILABLE",
        "2,SOURCE_UNAVAILABLE",
        "13,SOURCE_ACCESS_DENIED"
    })
    void classifiesUnlabeledErrorAndNeverContinuesAfterIt(int serverCode, SourceError expected) {
        try (ChangeCursor cursor = source.openCursor(STREAM, FILTER, null)) {
            injectFailure("getMore", 1, "errorLabels: [], errorCode: " + serverCode);

            assertFailsWith(expected, "", cursor::fetchBatch);
            assertFailsWith(expected, "", cursor::fetchBatch);
        }
    }

    @Test
    void extendsTimeoutUntilSlowReplyArrives() {
        ResumeToken token;
        try (ChangeCursor cursor = source.openCursor(STREAM, FILTER, null)) {
            token = writeFirstSentinel(cursor);
        }
        assertThat(bumpSentinel()).hasValue(2);
        injectFailure("getMore", 1000, "blockConnection: true, blockTimeMS: 1500");

        try (var defaultSource =
                MongoSource.connect(SourceSettings.createDefault(server.getUri() + "&timeoutMS=60000", database))) {
            await().atMost(TIMEOUT).ignoreException(SourceException.class).untilAsserted(() -> {
                try (ChangeCursor cursor =
                        defaultSource.openCursor(new ShardId(System.nanoTime() % (1L << 48)), FILTER, token)) {
                    assertFailsWith(SourceError.SOURCE_TIMEOUT, "getMore", cursor::fetchBatch);
                }
            });
            assertThat(reopenUntilFetched(defaultSource, token, 1)).hasExactlyElementsOfTypes(SentinelChange.class);
        }
    }

    private ResumeToken writeFirstSentinel(ChangeCursor cursor) {
        assertThat(source.replaceSentinel(null, createSentinel(1, 1))).isTrue();
        return ((SentinelChange) fetchEvents(cursor, 1).get(0)).token();
    }

    private static List<ChangeEvent> reopenUntilFetched(Source source, ResumeToken token, int eventCount) {
        return await().atMost(TIMEOUT)
                .ignoreException(SourceException.class)
                .until(
                        () -> {
                            try (ChangeCursor cursor = source.openCursor(STREAM, FILTER, token)) {
                                return fetchEvents(cursor, eventCount);
                            }
                        },
                        Objects::nonNull);
    }

    private ChangeCursor openCursor(SourceClients clients, RenameDetector renames) {
        SourceDialect dialect = SourceDialect.MONGODB;
        Executor executor = task -> new Thread(task).start();
        CursorHistory history = CursorHistory.create(TIMEOUT, clients.getHealth());
        PinnedSession session = clients.openReadSession(history.timeout(), candidate -> true);
        clients.detectDialect(session);
        var reader = new ChangeBatchReader(clients, session, dialect, history, false, executor);
        reader.openCursor(database, ChangeStreamCommands.createAggregate(dialect, database, STREAM, FILTER, null));
        var member = new MemberMonitor(history.selector(), session);
        return new MongoChangeCursor(
                reader, dialect, database, FILTER, renames, history, member, executor, Runnable::run);
    }

    private static DocumentChange createInsert(String collection) {
        DocumentChange write = createChange(collection, "{_id: 1}");
        return new DocumentChange(collection, write.key(), write.document(), true);
    }

    private static DocumentChange createChange(String collection, String json) {
        Bytes document = json == null ? null : RawBson.encodeDocument(BsonDocument.parse(json));
        return new DocumentChange(collection, DocumentKey.fromBsonValue(new BsonInt32(1)), document);
    }
}
