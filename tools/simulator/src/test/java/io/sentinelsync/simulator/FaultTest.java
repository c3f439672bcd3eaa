package io.sentinelsync.simulator;

import static io.sentinelsync.simulator.SimulatorExtension.assertFailsWithCode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableList;
import com.mongodb.MongoSocketException;
import com.mongodb.MongoSocketReadTimeoutException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import io.sentinelsync.core.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FaultTest {
    private static final Duration UNTIL_CLEARED = Duration.ofHours(1);
    private static final ImmutableList<String> FAULTY = ImmutableList.of("faulty");
    private static final String INCREMENT =
            "{findAndModify: 'items', query: {_id: 1}, update: {$inc: {count: 1}}, upsert: true, new: true}";

    @RegisterExtension
    static final SimulatorExtension simulator = new SimulatorExtension(BaseData.EMPTY);

    private final MongoCollection<BsonDocument> items = simulator.getCollection("items");
    private final RawChangeStream faulty = simulator.openStream("faulty");
    private final RawChangeStream healthy = simulator.openStream("healthy");

    @Test
    void failoverRejectsWritesMovesThePrimaryAndClosesCursorsButKeepsTokens() {
        NodeId formerPrimary = simulator.getControl().findPrimary();
        simulator.insertItems(1);
        simulator.injectFault(new Fault.SourceFailover(UNTIL_CLEARED));
        CompletableFuture<Void> stalledRead =
                CompletableFuture.runAsync(() -> assertFailsWithCode(43, "closed", faulty::fetchBatch));

        assertFailsWithCode(91, "failover", () -> simulator.insertItems(2));
        await().atMost(SimulatorExtension.TIMEOUT)
                .until(() -> !simulator.getControl().findPrimary().equals(formerPrimary));
        assertThat(stalledRead).isNotDone();
        simulator.getControl().clearFaults();

        assertThat(stalledRead).succeedsWithin(SimulatorExtension.TIMEOUT);
        simulator.insertItems(3);
        assertThat(simulator.resumeStream("faulty", faulty.getBatchToken()).readIds(2))
                .containsExactly(1, 3);
    }

    @Test
    void commitsAServiceWriteWithoutAcknowledgingIt() {
        simulator.injectFault(new Fault.DropAcknowledgements(1, UNTIL_CLEARED));

        assertThatThrownBy(() -> simulator.runServiceCommand(INCREMENT)).isInstanceOf(MongoSocketException.class);

        assertThat(items.findOneAndDelete(Filters.eq(1))).isEqualTo(BsonDocument.parse("{_id: 1, count: 1}"));
    }

    @Test
    void appliesAndCountsAServiceWriteTwice() {
        long writeCount = simulator.getControl().getCounters().serviceWriteCount();
        simulator.injectFault(new Fault.DuplicateWrites(1, UNTIL_CLEARED));

        assertThat(simulator.runServiceCommand(INCREMENT).get("value"))
                .isEqualTo(BsonDocument.parse("{_id: 1, count: 2}"));
        simulator.insertItems(2);

        assertThat(healthy.readIds(3)).containsExactly(1, 1, 2);
        assertThat(simulator.getControl().getCounters().serviceWriteCount()).isEqualTo(writeCount + 2);
    }

    @Test
    void failsSelectedCommandsWithoutALabelOrAnEffect() {
        simulator.injectFault(new Fault.FailCommands(List.of("findAndModify"), 262, 1, UNTIL_CLEARED));

        assertFailsWithCode(262, "ExceededTimeLimit", () -> simulator.runServiceCommand(INCREMENT));

        assertThat(simulator
                        .runServiceCommand("{count: 'items'}")
                        .getNumber("n")
                        .intValue())
                .isZero();
    }

    @Test
    void freezesASocketOfTheService() {
        try (MongoClient client = SimulatorExtension.connectToNode(
                simulator.getCluster().getNodes().get(0), "&appName=sentinel-sync&socketTimeoutMS=1000")) {
            Callable<Document> ping = () -> client.getDatabase("admin").runCommand(new Document("ping", 1));
            await().atMost(SimulatorExtension.TIMEOUT).ignoreExceptions().until(ping, Objects::nonNull);
            simulator.injectFault(new Fault.FreezeConnections(1, UNTIL_CLEARED));

            assertThatThrownBy(ping::call).isInstanceOf(MongoSocketReadTimeoutException.class);
            assertThat(items.countDocuments()).isZero();
        }
    }

    @Test
    void redeliversEventsWithTheirOriginalTokensAfterClosingCursors() {
        simulator.insertItems(1, 2, 3);
        List<BsonDocument> events = faulty.readEvents(3);
        simulator.injectFault(new Fault.CloseCursors(FAULTY, 2));
        simulator.insertItems(4, 5);

        assertFailsWithCode(43, "closed", faulty::fetchBatch);
        List<BsonDocument> resumed = simulator
                .resumeStream("faulty", events.get(2).getDocument("_id"))
                .readEvents(3);
        assertThat(resumed).startsWith(events.get(1), events.get(2));
        assertThat(simulator
                        .resumeStream("faulty", resumed.get(2).getDocument("_id"))
                        .readIds(1))
                .containsExactly(5);
        assertThat(healthy.readIds(5)).containsExactly(1, 2, 3, 4, 5);
    }

    @Test
    void acceptsATokenAndSkipsEvents() {
        simulator.injectFault(new Fault.SkipOnResume(FAULTY));
        simulator.insertItems(1);

        RawChangeStream resumed = simulator.resumeStream("faulty", faulty.getBatchToken());
        simulator.insertItems(2);

        assertThat(resumed.readIds(1)).containsExactly(2);
    }

    @Test
    void skipsLostHistoryOnAnOpenCursorWithoutAnError() {
        simulator.injectFault(new Fault.SkipLostHistory(FAULTY, UNTIL_CLEARED));
        simulator.insertItems(1);
        simulator.getControl().setBehavior(SourceBehavior.createDefault().withRetention(0, 1));
        simulator.getControl().setBehavior(SourceBehavior.createDefault());
        simulator.insertItems(2);

        assertThat(faulty.readIds(1)).containsExactly(2);
        assertFailsWithCode(136, "position", healthy::fetchBatch);
        simulator.insertItems(3);
        simulator.getControl().setBehavior(SourceBehavior.createDefault().withRetention(0, 1));
        assertFailsWithCode(136, "position", faulty::fetchBatch);
    }

    @Test
    void invalidatesOnlyTheExistingTokensOfOneStream() {
        simulator.injectFault(new Fault.InvalidateStream(FAULTY));
        simulator.getControl().clearFaults();
        BsonDocument newToken = simulator.openStream("faulty").getBatchToken();
        simulator.insertItems(1);

        assertFailsWithCode(72, "Expired resume token", faulty::fetchBatch);
        assertFailsWithCode(72, "Expired resume token", () -> simulator.resumeStream("faulty", faulty.getBatchToken()));
        assertThat(simulator.resumeStream("faulty", newToken).readIds(1)).containsExactly(1);
        assertThat(simulator.resumeStream("healthy", healthy.getBatchToken()).readIds(1))
                .containsExactly(1);
    }

    @Test
    void refusesTheReadsOfABlockedStream() {
        simulator.injectFault(new Fault.BlockStream(FAULTY, UNTIL_CLEARED));
        simulator.insertItems(1);

        assertFailsWithCode(262, "unavailable", faulty::fetchBatch);
        assertFailsWithCode(262, "unavailable", () -> simulator.openStream("faulty"));
        assertThat(healthy.readIds(1)).containsExactly(1);
        simulator.getControl().clearFaults();
        assertThat(simulator.resumeStream("faulty", faulty.getBatchToken()).readIds(1))
                .containsExactly(1);
    }

    @Test
    void holdsAStreamBackUntilTheFaultExpires() {
        Stopwatch stopwatch = Stopwatch.createStarted();
        simulator.injectFault(new Fault.HoldStream(FAULTY, Duration.ofMillis(600)));
        simulator.insertItems(1);

        assertThat(faulty.readIds(1)).containsExactly(1);
        assertThat(stopwatch.elapsed()).isGreaterThan(Duration.ofMillis(590));
    }

    @Test
    void returnsEmptyBatchesWithoutWaiting() {
        simulator.injectFault(new Fault.EarlyEmptyBatches(FAULTY, UNTIL_CLEARED));

        assertThat(CompletableFuture.supplyAsync(() -> faulty.fetchBatch(Integer.MAX_VALUE)))
                .succeedsWithin(SimulatorExtension.TIMEOUT)
                .isEqualTo(List.of());
    }

    @Test
    void deliversReadTimePostImages() {
        simulator.injectFault(new Fault.ReadTimePostImages(FAULTY, UNTIL_CLEARED));
        IntStream.range(0, 3).forEach(index -> simulator.runServiceCommand(INCREMENT));

        assertThat(faulty.readEvents(3))
                .extracting(event ->
                        event.getDocument("fullDocument").getInt32("count").getValue())
                .containsExactly(1, 3, 3);
    }

    @Test
    void omitsEventsOfNamedDocuments() {
        simulator.injectFault(new Fault.OmitEvents(FAULTY, List.of("omitted"), UNTIL_CLEARED));
        simulator.runServiceCommand("{insert: 'items', documents: [{_id: 'omitted'}, {_id: 1}]}");

        assertThat(faulty.readIds(1)).containsExactly(1);
        assertThat(healthy.readEvents(2)).hasSize(2);
    }

    @Test
    void advancesADatabaseScopeCursorWithoutEvents() {
        simulator.injectFault(new Fault.SilentDatabaseScope(UNTIL_CLEARED));
        var stream =
                new RawChangeStream(simulator.getServiceDatabase(), "{aggregate: 1, pipeline: [{$changeStream: {}}]}");
        BsonDocument firstToken = stream.getBatchToken();
        simulator.insertItems(1);

        assertThat(healthy.readIds(1)).containsExactly(1);
        assertThat(stream.fetchBatch()).isEmpty();
        assertThat(stream.getBatchToken()).isNotEqualTo(firstToken);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reportsItselfAsSharded(boolean asMongoDb) {
        assertFailsWithCode(115, "listShards", () -> simulator.runServiceCommand("{listShards: 1}"));
        assertThat(simulator
                        .runServiceCommand("{getShardMap: 1}")
                        .getDocument("map")
                        .keySet())
                .hasSize(1);
        simulator.injectFault(new Fault.ReportSharded(asMongoDb, UNTIL_CLEARED));

        assertThat(simulator
                        .runServiceCommand("{getShardMap: 1}")
                        .getDocument("map")
                        .keySet())
                .hasSize(2);
        assertThat(simulator.runServiceCommand("{hello: 1}").containsKey("internal"))
                .isEqualTo(!asMongoDb);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"DELETE | []", "DECREASE | [NumberLong(50)]", "WRONG_TYPE | [\"100\"]", "HUGE | [1099511627776]"})
    void damagesTheSentinelWithAnEvent(Fault.SentinelDamage mode, String expectedCounters) {
        MongoCollection<BsonDocument> sentinels = simulator.getCollection("_sentinel_sync");
        sentinels.drop();
        sentinels.insertOne(BsonDocument.parse("{_id: 'sentinel', counter: NumberLong(100)}"));

        simulator.injectFault(new Fault.DamageSentinel(mode));

        assertThat(sentinels.find().map(sentinel -> sentinel.get("counter")))
                .containsExactlyElementsOf(BsonArray.parse(expectedCounters));
        assertThat(healthy.readEvents(2).get(1).get("fullDocument"))
                .isEqualTo(sentinels.find().first());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restoresABackupWithCommitRecordsButNoEvents(boolean acceptsOldTokens) {
        simulator.insertItems(1, 2);
        simulator.injectFault(new Fault.CreateBackup());
        simulator.runServiceCommand(INCREMENT);
        simulator.runServiceCommand(INCREMENT);
        items.deleteOne(Filters.eq(2));
        simulator.insertItems(3);
        long commitIndex = simulator.getControl().getCounters().commitIndex();

        simulator.injectFault(new Fault.RestoreBackup(acceptsOldTokens));

        assertThat(items.find()).containsExactly(BsonDocument.parse("{_id: 1}"), BsonDocument.parse("{_id: 2}"));
        assertThat(simulator.getControl().readCommits(commitIndex))
                .extracting(
                        CommitRecord::kind,
                        commit -> commit.fields().getInt32("_id").getValue())
                .containsExactly(
                        tuple(CommitRecord.Kind.PUT, 1),
                        tuple(CommitRecord.Kind.PUT, 2),
                        tuple(CommitRecord.Kind.DELETE, 3));
        assertFailsWithCode(43, "closed", healthy::fetchBatch);
        simulator.insertItems(4);
        if (acceptsOldTokens) {
            assertThat(simulator
                            .resumeStream("healthy", healthy.getBatchToken())
                            .readIds(1))
                    .containsExactly(4);
        } else {
            assertFailsWithCode(72, "backup", () -> simulator.resumeStream("healthy", healthy.getBatchToken()));
        }
    }
}
