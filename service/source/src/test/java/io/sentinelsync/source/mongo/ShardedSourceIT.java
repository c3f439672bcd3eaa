package io.sentinelsync.source.mongo;

import static io.sentinelsync.source.mongo.MongoSourceFixture.assertFailsWith;
import static io.sentinelsync.source.mongo.MongoSourceFixture.pollInSameThread;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.FormatMethod;
import com.mongodb.MongoCommandException;
import com.mongodb.WriteConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoCursor;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.InsertManyOptions;
import com.mongodb.client.model.RenameCollectionOptions;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CollectionNames;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.Finding;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.MongoServer;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.Round;
import io.sentinelsync.source.RoundRequest;
import io.sentinelsync.source.ShardedMongo;
import io.sentinelsync.source.ShardedSourceHost;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.source.SourceSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The adapter on one sharded MongoDB, with a new database per test. The sentinel is on shard0, and {@code region: 1} on shard1. */
class ShardedSourceIT {
    private static final ShardId STREAM = new ShardId(0xabc);
    private static final CollectionFilter FILTER = CollectionFilter.of(List.of("orders"), List.of());
    private static final AtomicInteger DATABASE_COUNT = new AtomicInteger();

    private static ShardedMongo cluster;

    private final String database = "test" + DATABASE_COUNT.incrementAndGet();
    private String uri;
    private MongoSource source;
    private MongoCollection<BsonDocument> orders;
    private long lastNonce;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = ShardedMongo.start(directory, 1, 2, 1);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void createDatabase() {
        cluster.createDatabase(database);
        orders = cluster.createShardedCollection(database, "orders", "region");
        uri = cluster.createServiceUser(database);
        source = MongoSource.connect(new SourceSettings(uri, database, Duration.ofSeconds(20)));
        source.replaceSentinel(null, MongoSourceFixture.createSentinel(1, 1));
    }

    @AfterEach
    void closeSource() {
        source.close();
    }

    @Test
    void ordersBumpAfterWritesThatItsMongosHasNotSeen() {
        BsonTimestamp startTime = readOperationTime();
        for (int trial = 0; trial < 10; trial++) {
            writeAheadOfOtherShards(trial);
            bumpSentinel();
        }

        assertThat(readServerOrder(startTime, 20)).isEqualTo("WS".repeat(10));
    }

    @Test
    void crossesNewAndRemovedShardOnlyWithOpenCursor() {
        String namespace = database + ".orders";
        bumpSentinel();
        cluster.addShard("shard2");
        cluster.moveChunk(namespace, "{region: 1}", "shard2");
        // The service's mongos has not heard of the new source shard yet.
        BsonTimestamp startTime = readOperationTime();
        writeAheadOfOtherShards(0);
        bumpSentinel();
        assertThat(readServerOrder(startTime, 2)).isEqualTo("WS");

        orders.insertMany(IntStream.range(0, 100)
                .mapToObj(id -> parseOrder("{_id: 'removed%d', region: 1, isRemoved: false}", id))
                .toList());
        List<ChangeEvent> events = new ArrayList<>();
        ResumeToken earlierToken;
        try (ChangeCursor cursor = source.openSharedCursor(STREAM, 0, FILTER, null)) {
            earlierToken = listTokens(fetchThroughNewBump(cursor)).get(0);
            orders.updateMany(parseOrder("{isRemoved: false}"), parseOrder("{$set: {isRemoved: true}}"));
            orders.insertOne(parseOrder("{region: 1}"));
            cluster.moveChunk(namespace, "{region: 1}", "shard1");
            cluster.removeShard("shard2");

            // A caller closes a cursor that is silent for long, so the wait for the removed source shard counts as an
            // advance.
            assertFailsWith(
                    SourceError.SOURCE_TIMEOUT,
                    "source shard was added or removed",
                    () -> pollInSameThread().until(() -> {
                        bumpSentinel();
                        events.addAll(cursor.fetchBatch());
                        assertThat(cursor.hasAdvanced()).isTrue();
                        return false;
                    }));
        }
        // The snapshot for the lookup of the insert was on the removed source shard. The mark precedes its likely
        // outcome.
        assertThat(describeOrder(events)).matches("S*W{100}DWS+");
        assertThat(describeOrder(omitLikelyWrites(events))).matches("S*W{100}DS+");

        assertFailsWith(
                SourceError.RESUME_TOKEN_EXPIRED, "removed", () -> source.openCursor(STREAM, FILTER, earlierToken));
        List<ResumeToken> tokens = listTokens(events);
        try (ChangeCursor cursor = source.openCursor(STREAM, FILTER, tokens.get(tokens.size() - 2))) {
            assertThat(fetchThroughNewBump(cursor).get(0)).isEqualTo(Iterables.getLast(events));
        }
    }

    @Test
    void requestsScanOfCollectionsThatNewShardBrings(@TempDir Path directory) throws IOException {
        CollectionFilter filter = CollectionFilter.of(List.of("orders", "$crm.leads", "$erp.parts"), List.of());
        try (ShardedMongo extended = ShardedMongo.start(directory, 1, 1, 1)) {
            extended.createDatabase(database);
            extended.createDatabase("crm");
            extended.createShardedCollection("crm", "leads", "region");
            MongoServer member = extended.getMembers("shard2").get(0);
            member.restartWithoutOption("--shardsvr");
            member.createCollection("erp", "parts")
                    .withWriteConcern(WriteConcern.MAJORITY)
                    .insertOne(new BsonDocument());
            member.restartProcess("--shardsvr");
            source.close();
            String extendedUri = extended.createUser("sync", "'readWriteAnyDatabase', 'shardedSource'");
            source = MongoSource.connect(new SourceSettings(extendedUri, database, Duration.ofSeconds(20)));
            source.replaceSentinel(null, MongoSourceFixture.createSentinel(1, 1));

            try (ChangeCursor cursor = source.openCursor(STREAM, filter, null)) {
                fetchThroughNewBump(cursor);
                extended.addShard("shard2");
                extended.moveChunk("crm.leads", "{region: 1}", "shard2");
                long firstNonce = lastNonce + 1;

                List<ChangeEvent> events = fetchThroughNewBump(cursor);

                assertThat(events.stream().takeWhile(event -> !isBumpFrom(firstNonce, event)))
                        .filteredOn(ChangeEvent.Discontinuity.class::isInstance)
                        .flatMap(event -> ((ChangeEvent.Discontinuity) event).collections())
                        .containsExactly("$erp.parts");
            }
        }
    }

    /** The first write is acknowledged before the second begins, but the other mongos has not heard of its cluster time. */
    @Test
    @ExpectedToFail(
            value = "Cluster time is not real-time order; see journal/bugs/source/bug-effect-without-cause.md",
            withExceptions = AssertionError.class)
    void deliversNoWriteBeforeSentinelEventWithoutWriteThatPrecededIt() {
        MongoCollection<BsonDocument> otherBackend = cluster.getRouters().get(1).getCollection(database, "orders");
        ResumeToken token = readTokenAtNewBump();
        for (int trial = 0; trial < 20; trial++) {
            Round round =
                    source.startRound(new RoundRequest(List.of(), List.of())).join();
            writeAheadOfOtherShards(trial);
            otherBackend.insertOne(parseOrder("{region: 0, isEffect: true}"));
            source.bumpAfterRound(round, 1, 1, Long.MAX_VALUE, createFields(), () -> true);
        }

        int causeCount = 0;
        int effectCount = 0;
        try (ChangeCursor cursor = source.openCursor(STREAM, FILTER, token)) {
            for (ChangeEvent event : fetchThroughNewBump(cursor)) {
                if (event instanceof DocumentChange change && change.isInsert()) {
                    BsonDocument document = RawBson.wrapDocument(change.document());
                    causeCount += document.containsKey("isChecked") ? 1 : 0;
                    effectCount += document.containsKey("isEffect") ? 1 : 0;
                } else if (event instanceof SentinelChange) {
                    assertThat(effectCount).isLessThanOrEqualTo(causeCount);
                }
            }
        }
    }

    @Test
    @ExpectedToFail(
            value = "Mongos does not report the parameter; see journal/bugs/source/bug-early-commit-acknowledgement.md",
            withExceptions = AssertionError.class)
    void ordersBumpAfterTransactionThatIsAcknowledgedAtItsDecision() {
        ResumeToken token = readTokenAtNewBump();
        long nonce;
        setCommitsDeferred(true);
        try (ClientSession session = cluster.getApplication().startSession()) {
            session.withTransaction(
                    () -> orders.insertMany(session, List.of(parseOrder("{region: 0}"), parseOrder("{region: 1}"))));
            nonce = bumpSentinel();
        } finally {
            setCommitsDeferred(false);
        }

        try (ChangeCursor cursor = source.openCursor(STREAM, FILTER, token)) {
            assertThat(fetchThroughNewBump(cursor).stream().takeWhile(event -> !isBumpFrom(nonce, event)))
                    .filteredOn(DocumentChange.class::isInstance)
                    .hasSize(2);
        }
    }

    /** That is the state of a deposed primary, to which a stale mongos still sends commands. */
    @Test
    void writesNoBumpWhileShardCommitsNoMajorityWriteAndNamesIt() {
        try (MongoSource writer = MongoSource.connect(new SourceSettings(uri, database, Duration.ofSeconds(4)))) {
            Bytes sentinel = source.readSentinel();
            setReplicationPaused(true);
            try {
                // On a busy machine, a bump can time out before mongos reports the source shard.
                pollInSameThread()
                        .untilAsserted(() -> assertFailsWith(
                                SourceError.SOURCE_SHARD_UNAVAILABLE,
                                "the source shard shard1 (",
                                () -> writer.bumpSentinel(1, 1, Long.MAX_VALUE, createFields())));
                await().atMost(MongoSourceFixture.TIMEOUT)
                        .untilAsserted(() -> assertThat(writer.findShardOutage()
                                        .map(Throwable::getMessage)
                                        .orElse(""))
                                .contains("shard1"));
                assertThat(source.readSentinel()).isEqualTo(sentinel);
            } finally {
                setReplicationPaused(false);
            }
            await().atMost(MongoSourceFixture.TIMEOUT)
                    .until(() -> writer.findShardOutage().isEmpty());
        }
    }

    /** The sentinel is on the delayed source shard too, and a cursor that opens at the present needs an acknowledged bump. */
    @Test
    void deliversBumpsWhileMajorityWritesOutlastOperationTimeout() {
        String delayed = database + "delayed";
        cluster.runAdminCommand("{enableSharding: '%s', primaryShard: 'shard1'}".formatted(delayed));
        source.close();
        source = MongoSource.connect(SourceSettings.createDefault(cluster.createServiceUser(delayed), delayed));
        pollInSameThread()
                .ignoreException(SourceException.class)
                .untilAsserted(() -> source.replaceSentinel(null, MongoSourceFixture.createSentinel(1, 1)));
        setSecondaryDelay(2);
        try {
            pollInSameThread()
                    .atMost(Duration.ofMinutes(2))
                    .ignoreException(SourceException.class)
                    .untilAsserted(() -> openCursorAtSentinel().close());
        } finally {
            setSecondaryDelay(0);
        }
    }

    @Test
    void reportsAdvanceWhileShardSkipsWrites() {
        ResumeToken token = readTokenAtNewBump();
        MongoServer primary = cluster.getMembers("shard1").get(0);
        primary.writeSlowBacklog(database + "backlog");
        primary.setOplogScanSlow(true);
        try (ChangeCursor cursor = source.openCursor(STREAM, FILTER, token)) {
            var advanceCount = new AtomicInteger();
            pollInSameThread()
                    .until(() -> cursor.fetchBatch().isEmpty()
                            && cursor.hasAdvanced()
                            && advanceCount.incrementAndGet() == 20);
        } finally {
            primary.setOplogScanSlow(false);
        }
    }

    /** MongoDB guarantees linearizable read concern only for a filter that identifies one document. */
    @Test
    void readsShardListAfterLinearizableReadOfOneDocument() {
        MongoServer configServer = cluster.getMembers("config").get(0);
        MongoDatabase config = configServer.getClient().getDatabase("config");
        config.runCommand(BsonDocument.parse("{profile: 2}"));
        try {
            bumpSentinel();
        } finally {
            config.runCommand(BsonDocument.parse("{profile: 0}"));
        }

        assertThat(configServer
                        .getCollection("config", "system.profile")
                        .find(BsonDocument.parse("{ns: 'config.shards', 'command.readConcern.level': 'linearizable'}")))
                .isNotEmpty()
                .allMatch(read -> read.getDocument("command")
                        .getDocument("filter", new BsonDocument())
                        .containsKey("_id"));
    }

    @Test
    void enablesNoPostImagesWhileEarlierTransactionIsOpen() {
        cluster.shardCollection(database, "parts", "region");
        MongoCollection<Document> parts =
                cluster.getApplication().getDatabase(database).getCollection("parts");
        CollectionFilter filter = CollectionFilter.of(List.of("parts"), List.of());
        try (ClientSession session = cluster.getApplication().startSession()) {
            session.startTransaction();
            parts.insertOne(session, new Document("region", 1));

            assertThat(source.listCollections(filter).postImageTimeout()).isNotNull();

            // Behind a queued collMod, this write would wait until MongoDB aborts the transaction.
            parts.insertOne(new Document("region", 1));
            session.commitTransaction();
        }
        pollInSameThread().until(() -> source.listCollections(filter).postImageTimeout() == null);
    }

    @Test
    void enablesPostImagesAlthoughTransactionsOfAnotherCollectionOverlap() {
        cluster.shardCollection(database, "parts", "region");
        MongoCollection<Document> invoices =
                cluster.getApplication().getDatabase(database).getCollection("invoices");
        invoices.insertOne(new Document());
        CollectionFilter filter = CollectionFilter.of(List.of("parts"), List.of());
        try (ClientSession first = cluster.getApplication().startSession();
                ClientSession second = cluster.getApplication().startSession()) {
            first.startTransaction();
            invoices.insertOne(first, new Document());
            assertThat(source.listCollections(filter).postImageTimeout()).isNotNull();

            second.startTransaction();
            invoices.insertOne(second, new Document());
            first.commitTransaction();

            pollInSameThread().until(() -> source.listCollections(filter).postImageTimeout() == null);
            // This fails if the wait has outlasted the transaction.
            second.commitTransaction();
        }
    }

    @Test
    void namesUnavailableConfigServer(@TempDir Path directory) throws IOException {
        try (ShardedMongo failing = ShardedMongo.start(directory, 1, 1);
                MongoSource checked = MongoSource.connect(
                        new SourceSettings(failing.createServiceUser(database), database, Duration.ofSeconds(20)))) {
            checked.checkSource(FILTER);

            failing.getMembers("config").get(0).killProcess();

            pollInSameThread()
                    .atMost(Duration.ofMinutes(3))
                    .untilAsserted(() -> assertThat(findErrors(checked))
                            .anyMatch(error -> error.message().contains("majority write on the config server")));
        }
    }

    @Test
    void namesReadPreferenceThatShardCannotSatisfy() {
        var settings = new SourceSettings(uri + "&readPreference=secondary", database, Duration.ofSeconds(20));
        try (MongoSource checked = MongoSource.connect(settings)) {
            pollInSameThread()
                    .atMost(Duration.ofMinutes(2))
                    .untilAsserted(() -> assertThat(findErrors(checked))
                            .singleElement()
                            .returns("read-preference", Finding::check)
                            .asString()
                            .contains("secondary"));
        }
    }

    @Test
    void deliversChangeOfShardKeyAsOneWriteAlthoughItsInsertComesFirst() {
        orders.insertOne(parseOrder("{_id: 1, region: 1}"));
        // MongoDB 8 accepts a filter without the shard key, and then runs the transaction in a session of its own.
        boolean isVersion7 = cluster.runAdminCommand("{buildInfo: 1}")
                .getString("version")
                .getValue()
                .startsWith("7.");
        BsonDocument filter = isVersion7 ? parseOrder("{region: 1}") : new BsonDocument();
        try (ChangeCursor cursor = openCursorAtSentinel()) {
            List<ChangeEvent> events = fetchWhileCommitIsPaused(
                    1, cursor, () -> orders.updateOne(filter, parseOrder("{$set: {region: 0}}")), () -> {});

            assertThat(events)
                    .filteredOn(DocumentChange.class::isInstance)
                    .containsExactly(new DocumentChange(
                            "orders",
                            DocumentKey.fromBsonValue(new BsonInt32(1)),
                            RawBson.encodeDocument(parseOrder("{_id: 1, region: 0}"))));
        }
    }

    @Test
    void requestsScanIfDeleteArrivesAfterLaterInsertOfItsId() {
        // Any message between the two mongos or source shards can order the two writes, so the trial is repeated.
        var lastId = new AtomicInteger();
        pollInSameThread().until(() -> {
            int id = lastId.incrementAndGet();
            orders.insertOne(parseOrder("{_id: %d, region: 2}", id));
            ResumeToken token;
            try (ChangeCursor cursor = openCursorAtSentinel()) {
                token = Iterables.getLast(listTokens(fetchThroughNewBump(cursor)));
            }
            writeAheadOfOtherShards(id);
            orders.deleteOne(parseOrder("{_id: %d, region: 2}", id));
            cluster.getRouters()
                    .get(1)
                    .getCollection(database, "orders")
                    .insertOne(parseOrder("{_id: %d, region: 0}", id));

            List<ChangeEvent> events;
            try (ChangeCursor cursor = source.openCursor(STREAM, FILTER, token)) {
                events = fetchThroughNewBump(cursor);
            }
            List<String> scans = listOperations(events).stream()
                    .filter(operation -> !operation.equals("write"))
                    .toList();
            DocumentKey key = DocumentKey.fromBsonValue(new BsonInt32(id));
            List<Boolean> insertFlags = events.stream()
                    .filter(event -> event instanceof DocumentChange change
                            && change.key().equals(key))
                    .map(event -> ((DocumentChange) event).isInsert())
                    .toList();
            if (scans.isEmpty()) {
                assertThat(insertFlags).containsExactly(false, true);
                return false;
            }
            // Which of the two writes is marked depends on their cluster times, which can be equal.
            assertThat(insertFlags).doesNotContain(false).hasSize(2 - scans.size());
            assertThat(events)
                    .filteredOn(ChangeEvent.Discontinuity.class::isInstance)
                    .map(event -> ((ChangeEvent.Discontinuity) event).collections())
                    .containsOnly(List.of("orders"));
            return scans.contains("reorderedDelete")
                    && events.stream()
                            .anyMatch(event -> event instanceof ChangeEvent.Discontinuity scan
                                    && scan.reason().contains("reverse order"));
        });
    }

    @Test
    void deliversWholeTransactionWhoseCoordinatorFailsOver() {
        List<MongoServer> members = cluster.getMembers("shard1");
        List<ChangeEvent> events = new ArrayList<>();
        try (ChangeCursor cursor = openCursorAtSentinel();
                ClientSession session = cluster.getApplication().startSession()) {
            // The first source shard that a transaction uses is its coordinator.
            Runnable transaction = () -> session.withTransaction(() -> {
                orders.insertOne(session, parseOrder("{_id: 1, region: 1}"));
                return orders.insertOne(session, parseOrder("{_id: 2, region: 0}"));
            });
            events.addAll(fetchWhileCommitIsPaused(0, cursor, transaction, () -> cluster.electMember(members.get(1))));
        } finally {
            cluster.electMember(members.get(0));
        }

        assertThat(describeOrder(events)).matches("S*WWS{5,}");
    }

    @Test
    void readsSecondariesIfUriPrefersThem() {
        var settings = new SourceSettings(uri + "&readPreference=secondaryPreferred", database, Duration.ofSeconds(20));
        // All cursors are on the database admin, where those of earlier tests can remain.
        var stream = new ShardId(0xabd);
        try (MongoSource reader = MongoSource.connect(settings);
                ChangeCursor cursor = reader.openSharedCursor(stream, 0, FILTER, null)) {
            fetchThroughNewBump(cursor);
            orders.insertOne(parseOrder("{_id: 1, region: 1}"));
            orders.updateOne(parseOrder("{_id: 1, region: 1}"), parseOrder("{$set: {isDone: true}}"));

            assertThat(describeOrder(fetchThroughNewBump(cursor))).matches("S*WWS+");
            assertThat(cluster.getMembers("shard1"))
                    .map(member -> member.hasCursor(PinnedSession.ADMIN_DATABASE, stream))
                    .containsExactly(false, true);
        }
    }

    @Test
    void deliversTransactionBeforeSentinelEventsInsideItAndResumesAtEach() {
        List<ChangeEvent> events;
        try (ChangeCursor cursor = openCursorAtSentinel();
                ClientSession session = cluster.getApplication().startSession()) {
            List<BsonDocument> documents =
                    List.of(parseOrder("{_id: 1, region: 0}"), parseOrder("{_id: 2, region: 1}"));
            events = fetchWhileCommitIsPaused(
                    1, cursor, () -> session.withTransaction(() -> orders.insertMany(session, documents)), () -> {});
        }
        String order = describeOrder(events);
        assertThat(order).matches("S*WWS{5,}");

        for (int index = order.lastIndexOf('W') + 1; index < events.size() - 1; index++) {
            try (ChangeCursor resumed =
                    source.openCursor(STREAM, FILTER, ((SentinelChange) events.get(index)).token())) {
                assertThat(fetchThroughNewBump(resumed))
                        .startsWith(events.subList(index + 1, events.size()).toArray(ChangeEvent[]::new));
            }
        }
    }

    @Test
    void namesShardThatDoesNotCommitPreparedTransaction() {
        runWhileUnselectedCommitIsPaused(cursor -> pollInSameThread()
                .untilAsserted(() -> assertThat(findErrors(source))
                        .anyMatch(error -> error.message().contains("[shard1] have had a prepared transaction"))));
    }

    @Test
    @ExpectedToFail(
            value =
                    "Nothing shows the collections of a prepared transaction; see journal/bugs/source/bug-prepared-transaction-holds-checkpoints.md",
            withExceptions = AssertionError.class)
    void deliversBumpsWhileTransactionOfUnselectedCollectionsIsPrepared() {
        List<ChangeEvent> events = new ArrayList<>();
        runWhileUnselectedCommitIsPaused(cursor -> {
            // Only the events of the first bumps can precede the transaction's first part.
            for (int count = 0; count < 20; count++) {
                bumpSentinel();
                events.addAll(cursor.fetchBatch());
            }
        });

        assertThat(describeOrder(events)).matches("S{5,}");
    }

    private void runWhileUnselectedCommitIsPaused(Consumer<ChangeCursor> action) {
        MongoCollection<BsonDocument> audits = cluster.createShardedCollection(database, "audits", "region");
        List<BsonDocument> documents = List.of(parseOrder("{_id: 1, region: 0}"), parseOrder("{_id: 2, region: 1}"));
        try (ChangeCursor cursor = openCursorAtSentinel();
                ClientSession session = cluster.getApplication().startSession()) {
            fetchWhileCommitIsPaused(
                    audits,
                    1,
                    cursor,
                    () -> session.withTransaction(() -> audits.insertMany(session, documents)),
                    () -> action.accept(cursor));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void assignsTransactionToSameIntervalWithEveryFilter(boolean isOtherDatabase) {
        String auditDatabase = isOtherDatabase ? database + "erp" : database;
        cluster.createDatabase(auditDatabase);
        MongoCollection<BsonDocument> audits = cluster.createShardedCollection(auditDatabase, "audits", "region");
        String auditName = isOtherDatabase ? CollectionNames.createName(auditDatabase, "audits") : "audits";
        ResumeToken token;
        List<ChangeEvent> narrowEvents;
        try (ChangeCursor cursor = source.openCursor(STREAM, FILTER, null);
                ClientSession session = cluster.getApplication().startSession()) {
            token = Iterables.getLast(listTokens(fetchThroughNewBump(cursor)));
            Runnable transaction = () -> session.withTransaction(() -> {
                audits.insertOne(session, parseOrder("{_id: 1, region: 0}"));
                return orders.insertOne(session, parseOrder("{_id: 2, region: 1}"));
            });
            narrowEvents = fetchWhileCommitIsPaused(audits, 1, cursor, transaction, () -> {});
        }

        CollectionFilter wideFilter = CollectionFilter.of(List.of("orders", auditName), List.of());
        String wideUri = cluster.createUser(
                database + "wide",
                "{role: 'readWrite', db: '%s'}, 'readAnyDatabase', 'shardedSource'".formatted(database));
        try (MongoSource reader = MongoSource.connect(new SourceSettings(wideUri, database, Duration.ofSeconds(20)));
                ChangeCursor cursor = reader.openCursor(STREAM, wideFilter, token)) {
            String wideOrder = describeOrder(fetchThroughNewBump(cursor));
            assertThat(wideOrder).matches("S*WWS{5,}");
            assertThat(wideOrder.replace("WW", "W")).startsWith(describeOrder(narrowEvents));
        }
    }

    /** A document without the shard key's field is on shard0, and the key of its events is its {@code _id} alone. */
    @ParameterizedTest
    @ValueSource(strings = {"{_id: 1, region: 0}", "{_id: 1}"})
    void requestsScanAtInsertAndDeleteOfDuplicateId(String oldDocument) {
        orders.insertOne(BsonDocument.parse(oldDocument));
        try (ChangeCursor cursor = openCursorAtSentinel()) {
            orders.insertOne(parseOrder("{_id: 1, region: 1}"));
            List<ChangeEvent> events = new ArrayList<>(fetchThroughNewBump(cursor));
            // RecentInserts no longer has the insert after these bumps.
            for (int count = 0; count < 3; count++) {
                events.addAll(fetchThroughNewBump(cursor));
            }
            orders.deleteMany(parseOrder("{_id: 1, region: {$ne: 1}}"));
            events.addAll(fetchThroughNewBump(cursor));

            assertThat(describeOrder(events)).matches("S*DS+DS+");
            assertThat(events)
                    .filteredOn(ChangeEvent.Discontinuity.class::isInstance)
                    .allMatch(event -> DocumentKey.fromBsonValue(new BsonInt32(1))
                            .equals(((ChangeEvent.Discontinuity) event).findKey()))
                    .map(event -> ((ChangeEvent.Discontinuity) event).collections())
                    .containsOnly(List.of("orders"));
        }
    }

    /** An update that moves the inserted document to a third source shard has the same three events. */
    @Test
    void requestsScanIfTransactionInsertsDuplicateIdAndChangesItsShardKey() {
        orders.insertOne(parseOrder("{_id: 1, region: 0}"));
        try (ChangeCursor cursor = openCursorAtSentinel();
                ClientSession session = cluster.getApplication().startSession()) {
            session.withTransaction(() -> {
                orders.insertOne(session, parseOrder("{_id: 1, region: 1}"));
                orders.deleteOne(session, parseOrder("{_id: 1, region: 1}"));
                return orders.insertOne(session, parseOrder("{_id: 1, region: 2}"));
            });

            assertThat(describeOrder(fetchThroughNewBump(cursor))).matches("S*DS+");
        }
    }

    @Test
    void requestsScanForDuplicateIdThatEndedBeforeCursorReadsIt() {
        orders.insertOne(parseOrder("{_id: 1, region: 0}"));
        ResumeToken token;
        try (ChangeCursor cursor = openCursorAtSentinel()) {
            token = Iterables.getLast(listTokens(fetchThroughNewBump(cursor)));
            orders.insertOne(parseOrder("{_id: 1, region: 1}"));
            // RecentInserts no longer has the insert after these bumps.
            for (int count = 0; count < 4; count++) {
                fetchThroughNewBump(cursor);
            }
        }
        orders.deleteOne(parseOrder("{_id: 1, region: 0}"));
        bumpSentinel();
        orders.updateOne(parseOrder("{_id: 1, region: 1}"), parseOrder("{$set: {region: 0}}"));

        try (ChangeCursor cursor = source.openCursor(STREAM, FILTER, token)) {
            assertThat(describeOrder(fetchThroughNewBump(cursor))).matches("S*DS+DS+WS+");
        }
    }

    @Test
    void findsDuplicateIdOnShardThatHadItsChunkAtThatTime() {
        orders.insertOne(parseOrder("{_id: 1, region: 1}"));
        ResumeToken token = readTokenAtNewBump();
        orders.insertOne(parseOrder("{_id: 2, region: 1}"));
        orders.insertOne(parseOrder("{_id: 1, region: 0}"));
        orders.deleteOne(parseOrder("{_id: 1, region: 0}"));
        cluster.moveChunk(database + ".orders", "{region: 1}", "shard0");

        assertThat(readOperationsAfter(token)).containsExactlyInAnyOrder("write", "duplicateId", "duplicateId");
    }

    @Test
    void requestsScanOnlyWhereExpiredSnapshotCouldHideDuplicateId() {
        MongoCollection<BsonDocument> byId = cluster.createShardedCollection(database, "orders_by_id", "_id");
        ResumeToken token = readTokenAtNewBump();
        orders.insertOne(parseOrder("{_id: 1, region: 0}"));
        orders.updateOne(parseOrder("{_id: 1, region: 0}"), parseOrder("{$set: {isDone: true}}"));
        orders.deleteOne(parseOrder("{_id: 1, region: 0}"));
        byId.insertOne(parseOrder("{_id: 0}"));
        cluster.getApplication()
                .getDatabase(database)
                .getCollection("orders_unsharded")
                .insertOne(new Document());

        MongoServer primary = cluster.getMembers("shard0").get(0);
        primary.runAdminCommand("{setParameter: 1, minSnapshotHistoryWindowInSeconds: 0}");
        try {
            bumpSentinel();
            bumpSentinel();
        } finally {
            primary.runAdminCommand("{setParameter: 1, minSnapshotHistoryWindowInSeconds: 300}");
        }

        assertThat(readOperationsAfter(token))
                .containsExactly("unverifiedId", "write", "unverifiedId", "write", "write");
    }

    /** Each change removes the duplicate's snapshot or the shard key that tells the two documents apart. */
    @ParameterizedTest
    @ValueSource(strings = {"drop", "shardById", "renameOver", "refine"})
    void requestsScanForDuplicateIdInCollectionThatHasChangedSince(String change) {
        MongoCollection<BsonDocument> replacement =
                change.equals("renameOver") ? cluster.createShardedCollection(database, "replacement", "_id") : null;
        orders.insertOne(parseOrder("{_id: 1, region: 0}"));
        ResumeToken token = readTokenAtNewBump();
        orders.insertOne(parseOrder("{_id: 1, region: 1}"));
        orders.deleteOne(parseOrder("{_id: 1, region: 1}"));
        switch (change) {
            case "drop" -> orders.drop();
            case "shardById" -> {
                orders.drop();
                cluster.runAdminCommand("{shardCollection: '%s.orders', key: {_id: 1}}".formatted(database));
            }
            case "renameOver" ->
                replacement.renameCollection(orders.getNamespace(), new RenameCollectionOptions().dropTarget(true));
            default -> {
                orders.createIndex(parseOrder("{region: 1, site: 1}"));
                cluster.runAdminCommand(
                        "{refineCollectionShardKey: '%s.orders', key: {region: 1, site: 1}}".formatted(database));
            }
        }

        assertThat(readOperationsAfter(token)).startsWith("unverifiedId", "unverifiedId");
    }

    @Test
    @ExpectedToFail(
            value =
                    "MongoDB scans from the lowest to the highest ID; see journal/bugs/source/bug-lookup-scans-clustered-collection.md",
            withExceptions = AssertionError.class)
    void looksUpInsertedIdsWithoutScanningClusteredCollection() {
        orders.drop();
        cluster.getApplication()
                .getDatabase(database)
                .runCommand(
                        BsonDocument.parse(
                                "{create: 'orders', clusteredIndex: {key: {_id: 1}, unique: true}, changeStreamPreAndPostImages: {enabled: true}}"));
        cluster.shardCollection(database, "orders", "region");
        orders.insertMany(IntStream.range(1, 10_000)
                .mapToObj(id -> parseOrder("{_id: %d, region: 0}", id))
                .toList());
        try (ChangeCursor cursor = openCursorAtSentinel();
                ClientSession session = cluster.getApplication().startSession()) {
            long initialCount = countExaminedDocuments();

            session.withTransaction(() -> orders.insertMany(
                    session, List.of(parseOrder("{_id: 0, region: 0}"), parseOrder("{_id: 10000, region: 0}"))));
            fetchThroughNewBump(cursor);

            assertThat(countExaminedDocuments() - initialCount).isLessThan(5000);
        }
    }

    private static long countExaminedDocuments() {
        return cluster.getMembers("shard0").stream()
                .mapToLong(member -> member.runAdminCommand("{serverStatus: 1}")
                        .getDocument("metrics")
                        .getDocument("queryExecutor")
                        .getNumber("scannedObjects")
                        .longValue())
                .sum();
    }

    @Test
    void requestsNoScanIfIdIsInsertedAgainUnderItsShardKey() {
        try (ChangeCursor cursor = openCursorAtSentinel()) {
            for (String document : List.of("{_id: 1, region: 1}", "{_id: 2}")) {
                orders.insertOne(BsonDocument.parse(document));
                orders.deleteMany(BsonDocument.parse(document));
                orders.insertOne(BsonDocument.parse(document));
            }

            assertThat(describeOrder(fetchThroughNewBump(cursor))).matches("S*W{6}S+");
        }
    }

    @Test
    void splitsCursorThatFallsBehindAndThenDeliversSameEvents() {
        int backlogCount = 30_000;
        ResumeToken token;
        try (ChangeCursor cursor = source.openSharedCursor(STREAM, 0, FILTER, null)) {
            token = listTokens(fetchThroughNewBump(cursor)).get(0);
            orders.insertMany(
                    IntStream.range(0, backlogCount)
                            .mapToObj(id -> parseOrder("{_id: %d, region: %d}", id, id % 2))
                            .toList(),
                    new InsertManyOptions().ordered(false));
            orders.updateOne(parseOrder("{_id: 1, region: 1}"), parseOrder("{$set: {region: 0}}"));
            bumpSentinel();
        }

        // This reader is slower than the source. A small reply of mongos can postpone the split beyond the backlog's
        // end.
        pollInSameThread().untilAsserted(() -> {
            try (ChangeCursor cursor = source.openSharedCursor(STREAM, 0, FILTER, token)) {
                assertFailsWith(SourceError.SOURCE_TIMEOUT, "to be split", () -> {
                    for (int count = 0; count < 10; count++) {
                        cursor.fetchBatch();
                        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(700));
                    }
                });
            }
        });

        try (ChangeCursor unsplit = source.openCursor(new ShardId(7), FILTER, token);
                ChangeCursor split = source.openSharedCursor(STREAM, 0, FILTER, token)) {
            List<ChangeEvent> expected = fetchThroughNewBump(unsplit);
            assertThat(expected).filteredOn(DocumentChange.class::isInstance).hasSize(backlogCount + 1);
            assertThat(fetchThroughNewBump(split).subList(0, expected.size())).isEqualTo(expected);
        }
    }

    @Test
    void readsNoPageThatIsOlderThanItsSentinel() {
        bumpSentinel();
        Round round = pollInSameThread()
                .until(
                        () -> source.startRound(new RoundRequest(List.of(), List.of()))
                                .join(),
                        started -> !started.equals(Round.NONE));
        try (MongoSource scanner = MongoSource.connect(new SourceSettings(uri, database, Duration.ofMillis(500)))) {
            pollInSameThread()
                    .ignoreExceptionsInstanceOf(SourceException.class)
                    .until(() ->
                            readChunk(scanner, KeyRange.ALL, 10).documents().isEmpty());
            setReplicationPaused(true);
            try {
                // The service's mongos orders this write before the bump, although no majority has it yet.
                cluster.getRouters()
                        .get(1)
                        .getCollection(database, "orders")
                        .withWriteConcern(WriteConcern.W1)
                        .insertOne(parseOrder("{_id: 1, region: 1}"));
                assertThat(source.bumpAfterRound(round, 1, 1, Long.MAX_VALUE, createFields(), () -> true))
                        .isPresent();

                assertThatThrownBy(() -> readChunk(scanner, KeyRange.ALL, 10))
                        .hasFieldOrPropertyWithValue("kind", SourceException.Kind.TRANSIENT);
            } finally {
                setReplicationPaused(false);
            }
        }
        assertThat(readChunk(source, KeyRange.ALL, 10).documents()).hasSize(1);
    }

    @Test
    void namesIdOnTwoShardsAtEveryPageSize() {
        orders.insertMany(IntStream.range(0, 6)
                .mapToObj(id -> parseOrder("{_id: %d, region: %d}", id, id % 2))
                .toList());
        for (int pageSize = 1; pageSize <= 7; pageSize++) {
            assertThat(countScannedDocuments(pageSize)).isEqualTo(6);
        }

        orders.insertOne(parseOrder("{_id: 3, region: 0}"));
        for (int pageSize : List.of(1, 2, 4, 10)) {
            assertFailsWith(
                    SourceError.DUPLICATE_DOCUMENT_ID,
                    "the same {\"_id\": 3} on several source shards",
                    () -> countScannedDocuments(pageSize));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"shard0", "config"})
    void refusesUriThatBypassesMongos(String replicaSet) {
        String memberUri = "mongodb://" + cluster.getMembers(replicaSet).get(0).getAddress();
        try (MongoSource refused =
                MongoSource.connect(new SourceSettings(memberUri, database, Duration.ofSeconds(20)))) {
            assertFailsWith(SourceError.SOURCE_SHARDED, "mongos", refused::readSentinel);
        }
    }

    @Test
    void scansCollectionOfAbsentDatabaseWithoutCreatingIt() {
        String absentDatabase = database + "_absent";
        String collection = CollectionNames.createName(absentDatabase, "parts");
        BsonDocument filter = BsonDocument.parse("{region: {$in: [1]}}");
        String readerUri = cluster.createUser(absentDatabase, "'readAnyDatabase'");
        try (MongoSource reader =
                MongoSource.connect(new SourceSettings(readerUri, database, Duration.ofSeconds(20)))) {
            assertThat(reader.isFilterIndexed(collection, filter)).isFalse();
            assertThat(reader.estimateDocumentCount(collection)).isZero();
            assertThat(reader.readChunk(STREAM.getStreamId(), collection, KeyRange.ALL, filter, 1)
                            .documents())
                    .isEmpty();
        }

        assertThat(cluster.getApplication()
                        .getDatabase("config")
                        .getCollection("databases")
                        .countDocuments(new Document("_id", absentDatabase)))
                .isZero();
    }

    /** MongoDB drops the sharded collections one at a time, and the sentinel's collection last. */
    @Test
    void listsNoCollectionsWhileDatabaseIsBeingDropped() {
        MongoCollection<BsonDocument> tenants = cluster.createShardedCollection(database, "tenants", "region");
        CompletableFuture<?> drop;
        try (ClientSession session = cluster.getApplication().startSession()) {
            // The drop of the second collection waits for this transaction's lock.
            session.startTransaction();
            tenants.insertOne(session, parseOrder("{region: 1}"));
            drop = CompletableFuture.runAsync(
                    cluster.getApplication().getDatabase(database)::drop, task -> new Thread(task).start());
            pollInSameThread().until(() -> source.listCollectionNames(FILTER).isEmpty());

            assertThat(source.readSentinel()).isNotNull();
            assertFailsWith(SourceError.SOURCE_UNAVAILABLE, "dropDatabase", () -> source.listCollections(FILTER));
        }
        drop.join();

        assertThat(source.listCollections(FILTER).sentinel()).isNull();
    }

    @Test
    void namesEachMissingPrivilegeWithCommandsThatGrantIt() {
        String ordinaryUri = cluster.createUser("ordinary", "{role: 'readWrite', db: '%s'}".formatted(database));
        try (MongoSource checked =
                MongoSource.connect(new SourceSettings(ordinaryUri, database, Duration.ofSeconds(20)))) {
            assertFailsWith(
                    SourceError.SOURCE_ACCESS_DENIED, "createRole", () -> checked.openCursor(STREAM, FILTER, null));
            List<Finding> errors = findErrors(checked);
            assertThat(errors)
                    .map(error -> error.message().replaceAll(".*the action (\\w+).*", "$1"))
                    .containsExactly("appendOplogNote", "find", "inprog", "changeStream", "find", "find");

            for (Finding error : errors) {
                Matcher commands = Pattern.compile("Command\\((\\{.*?})\\)").matcher(error.remedy());
                while (commands.find()) {
                    // Another mongos would learn of the change only after 30 s.
                    cluster.getRouters().get(1).runAdminCommand(commands.group(1));
                }
            }
            pollInSameThread()
                    .untilAsserted(() -> assertThat(findErrors(checked)).isEmpty());
        }
    }

    @Test
    void passesAllChecksWithDocumentedPrivileges() {
        cluster.runAdminCommand("""
                {createRole: 'sentinelSyncDoctor', roles: [], privileges: [{resource: {cluster: true}, actions: ['getClusterParameter']}]}
                """);
        String doctorUri = cluster.createUser(
                "doctor", "{role: 'readWrite', db: '%s'}, 'shardedSource', 'sentinelSyncDoctor'".formatted(database));
        try (MongoSource checked =
                MongoSource.connect(new SourceSettings(doctorUri, database, Duration.ofSeconds(20)))) {
            // Mongos reports neither the source shards' parameters nor their oplogs, so those warnings remain.
            pollInSameThread()
                    .untilAsserted(() -> assertThat(checked.checkSource(FILTER))
                            .filteredOn(finding -> finding.severity() != Finding.Severity.OK)
                            .map(Finding::check)
                            .containsExactly("commit-order", "retention"));
        }
    }

    @Test
    void refusesSourceBelowFeatureLevel6() {
        ShardedSourceHost host = Reflection.newProxy(ShardedSourceHost.class, (proxy, method, arguments) -> false);
        try (MongoSource refused = MongoSource.connect(new SourceSettings(uri, database, Duration.ofSeconds(20)))) {
            refused.setHost(host);

            assertFailsWith(
                    SourceError.SOURCE_SHARDED, "feature level 6", () -> refused.openCursor(STREAM, FILTER, null));
            assertFailsWith(
                    SourceError.SOURCE_SHARDED,
                    "feature level 6",
                    () -> refused.bumpSentinel(1, 1, Long.MAX_VALUE, createFields()));
        }
    }

    @FormatMethod
    private static BsonDocument parseOrder(String format, Object... arguments) {
        return BsonDocument.parse(String.format(format, arguments));
    }

    private BsonDocument createFields() {
        return new BsonDocument("nonce", new BsonInt64(++lastNonce));
    }

    /** Returns the bump's nonce. */
    private long bumpSentinel() {
        // A source shard on a busy machine can refuse the no-op several times in a row.
        pollInSameThread()
                .ignoreExceptionsMatching(
                        failure -> ServiceException.hasCode(failure, SourceError.SOURCE_SHARD_UNAVAILABLE))
                .until(() -> source.bumpSentinel(1, 1, Long.MAX_VALUE, createFields())
                        .isPresent());
        return lastNonce;
    }

    /** Raises the cluster time of one source shard with many writes, and then makes the write that has the field {@code isChecked}. */
    private void writeAheadOfOtherShards(int trial) {
        orders.insertMany(
                Stream.generate(() -> parseOrder("{region: 1}")).limit(100).toList());
        orders.updateMany(parseOrder("{region: 1}"), parseOrder("{$set: {trial: %d}}", trial));
        orders.insertOne(parseOrder("{region: 1, isChecked: true}"));
    }

    private BsonTimestamp readOperationTime() {
        return pollInSameThread()
                .ignoreExceptionsInstanceOf(MongoCommandException.class)
                .until(
                        () -> cluster.runAdminCommand("{appendOplogNote: 1, data: {}}")
                                .getTimestamp("operationTime"),
                        Objects::nonNull);
    }

    /** Returns W for each checked write and S for each bump, in the order of the driver's own change stream. */
    private String readServerOrder(BsonTimestamp startTime, int eventCount) {
        BsonDocument match = BsonDocument.parse("""
                {$match: {$or: [{'fullDocument.isChecked': true}, {'updateDescription.updatedFields.counter': {$exists: true}}]}}
                """);
        var order = new StringBuilder();
        try (MongoCursor<BsonDocument> events = cluster.getApplication()
                .getDatabase(database)
                .watch(List.of(match))
                .startAtOperationTime(startTime)
                .maxAwaitTime(10, MILLISECONDS)
                .withDocumentClass(BsonDocument.class)
                .cursor()) {
            pollInSameThread()
                    .ignoreExceptionsInstanceOf(MongoCommandException.class)
                    .until(() -> {
                        BsonDocument event = events.tryNext();
                        if (event == null) {
                            readOperationTime();
                        } else {
                            order.append(event.containsKey("fullDocument") ? 'W' : 'S');
                        }
                        return order.length() == eventCount;
                    });
        }
        return order.toString();
    }

    private ChangeCursor openCursorAtSentinel() {
        ChangeCursor cursor = source.openCursor(STREAM, FILTER, null);
        fetchThroughNewBump(cursor);
        return cursor;
    }

    private ResumeToken readTokenAtNewBump() {
        try (ChangeCursor cursor = openCursorAtSentinel()) {
            return Iterables.getLast(listTokens(fetchThroughNewBump(cursor)));
        }
    }

    /** Reads all collections whose name starts with "orders". */
    private List<String> readOperationsAfter(ResumeToken token) {
        try (ChangeCursor cursor =
                source.openCursor(STREAM, CollectionFilter.of(List.of(), List.of("orders")), token)) {
            return listOperations(fetchThroughNewBump(cursor));
        }
    }

    /** Returns "write" for each document write, and the operationType of each discontinuity. */
    private static List<String> listOperations(List<ChangeEvent> events) {
        return events.stream()
                .filter(event -> !(event instanceof SentinelChange))
                .map(event -> event instanceof ChangeEvent.Discontinuity scan
                        ? scan.reason().replaceAll(".*\"operationType\": \"(\\w+)\".*", "$1")
                        : "write")
                .toList();
    }

    /** Bumps, as the service does for a cursor that waits for a listing, until the first of those bumps or a later one has arrived. */
    private List<ChangeEvent> fetchThroughNewBump(ChangeCursor cursor) {
        long nonce = bumpSentinel();
        List<ChangeEvent> events = new ArrayList<>();
        pollInSameThread().until(() -> {
            bumpSentinel();
            events.addAll(cursor.fetchBatch());
            return events.stream().anyMatch(event -> isBumpFrom(nonce, event));
        });
        return omitLikelyWrites(events);
    }

    /** Omits the write that follows a mark as its likely outcome. {@link ChangeEventParserTest} checks those. */
    private static List<ChangeEvent> omitLikelyWrites(List<ChangeEvent> events) {
        List<ChangeEvent> remaining = new ArrayList<>();
        DocumentKey markedKey = null;
        for (ChangeEvent event : events) {
            if (!(event instanceof DocumentChange write
                    && !write.isInsert()
                    && write.key().equals(markedKey))) {
                remaining.add(event);
            }
            markedKey = event instanceof ChangeEvent.Discontinuity mark
                            && !mark.reason().contains("reorderedDelete")
                    ? mark.findKey()
                    : null;
        }
        return remaining;
    }

    private static boolean isBumpFrom(long minNonce, ChangeEvent event) {
        return event instanceof SentinelChange sentinel
                && ShardRoundRecord.readNonce(RawBson.wrapDocument(sentinel.document())) >= minNonce;
    }

    /** Returns S for each sentinel event, W for each document write and D for each discontinuity. */
    private static String describeOrder(List<ChangeEvent> events) {
        return events.stream()
                .map(event -> event instanceof SentinelChange ? "S" : event instanceof DocumentChange ? "W" : "D")
                .collect(Collectors.joining());
    }

    private static List<ResumeToken> listTokens(List<ChangeEvent> events) {
        return events.stream()
                .filter(SentinelChange.class::isInstance)
                .map(event -> ((SentinelChange) event).token())
                .toList();
    }

    private List<ChangeEvent> fetchWhileCommitIsPaused(
            int pausedIndex, ChangeCursor cursor, Runnable transaction, Runnable fault) {
        return fetchWhileCommitIsPaused(orders, pausedIndex, cursor, transaction, fault);
    }

    /**
     * Runs {@code transaction} while the source shard with {@code pausedIndex} does not commit. Once the other one has committed its
     * write of {@code _id: 1} in {@code collection}, runs {@code fault} and bumps five times.
     */
    private List<ChangeEvent> fetchWhileCommitIsPaused(
            MongoCollection<BsonDocument> collection,
            int pausedIndex,
            ChangeCursor cursor,
            Runnable transaction,
            Runnable fault) {
        List<ChangeEvent> events = new ArrayList<>();
        MongoServer primary = cluster.getMembers("shard" + pausedIndex).get(0);
        primary.runAdminCommand("{configureFailPoint: 'hangBeforeCommitingTxn', mode: 'alwaysOn'}");
        CompletableFuture<?> commit = CompletableFuture.runAsync(transaction, task -> new Thread(task).start());
        try {
            pollInSameThread()
                    .until(() -> commit.isDone()
                            || collection.countDocuments(parseOrder("{_id: 1, region: %d}", 1 - pausedIndex)) == 1);
            fault.run();
            // These bumps carry listings of the transaction, which must not release its first event.
            for (int count = 0; count < 5; count++) {
                bumpSentinel();
                events.addAll(cursor.fetchBatch());
            }
        } finally {
            primary.runAdminCommand("{configureFailPoint: 'hangBeforeCommitingTxn', mode: 'off'}");
        }
        commit.join();
        events.addAll(fetchThroughNewBump(cursor));
        return events;
    }

    /** Makes coordinators acknowledge a transaction at its decision, and keeps the participants from committing it. */
    private static void setCommitsDeferred(boolean isDeferred) {
        for (String shard : List.of("shard0", "shard1")) {
            MongoServer primary = cluster.getMembers(shard).get(0);
            primary.runAdminCommand("{setParameter: 1, coordinateCommitReturnImmediatelyAfterPersistingDecision: %b}"
                    .formatted(isDeferred));
            primary.runAdminCommand("{configureFailPoint: 'hangBeforeSendingCommit', mode: '%s'}"
                    .formatted(isDeferred ? "alwaysOn" : "off"));
        }
    }

    private static void setSecondaryDelay(int delaySeconds) {
        MongoServer primary = cluster.getMembers("shard1").get(0);
        BsonDocument config = primary.runAdminCommand("{replSetGetConfig: 1}").getDocument("config");
        config.put("version", new BsonInt32(config.getNumber("version").intValue() + 1));
        config.getArray("members")
                .get(1)
                .asDocument()
                .putAll(parseOrder("{priority: %d, secondaryDelaySecs: %d}", delaySeconds == 0 ? 1 : 0, delaySeconds));
        primary.getClient().getDatabase("admin").runCommand(new BsonDocument("replSetReconfig", config));
    }

    private static void setReplicationPaused(boolean isPaused) {
        MongoServer secondary = cluster.getMembers("shard1").get(1);
        long entryCount = secondary
                .runAdminCommand(
                        "{configureFailPoint: 'stopReplProducer', mode: '%s'}".formatted(isPaused ? "alwaysOn" : "off"))
                .getNumber("count")
                .longValue();
        if (isPaused) {
            // The secondary enters the fail point with its next batch.
            pollInSameThread()
                    .ignoreExceptionsInstanceOf(MongoCommandException.class)
                    .untilAsserted(() -> cluster.getMembers("shard1")
                            .get(0)
                            .runAdminCommand("{appendOplogNote: 1, data: {}, writeConcern: {w: 1}}"));
            secondary.runAdminCommand("{waitForFailPoint: 'stopReplProducer', timesEntered: %d, maxTimeMS: 60000}"
                    .formatted(entryCount + 1));
        }
    }

    private static Chunk readChunk(MongoSource scanner, KeyRange range, int pageSize) {
        return scanner.readChunk(STREAM.getStreamId(), "orders", range, new BsonDocument(), pageSize);
    }

    private int countScannedDocuments(int pageSize) {
        int documentCount = 0;
        for (KeyRange range = KeyRange.ALL; range != null; ) {
            Chunk chunk = readChunk(source, range, pageSize);
            assertThat(chunk.documents()).hasSizeLessThanOrEqualTo(pageSize);
            documentCount += chunk.documents().size();
            range = chunk.remainingRange();
        }
        return documentCount;
    }

    private static List<Finding> findErrors(MongoSource checked) {
        return checked.checkSource(FILTER).stream()
                .filter(finding -> finding.severity() == Finding.Severity.ERROR)
                .toList();
    }
}
