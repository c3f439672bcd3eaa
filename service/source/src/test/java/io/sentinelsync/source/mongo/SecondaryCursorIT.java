package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.Finding;
import io.sentinelsync.source.MongoServer;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SourceMember;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
        assertThat(List.of(findServerOfNewReader(source, 0), findServerOfNewReader(source, 1)))
                .containsExactlyInAnyOrderElementsOf(SECONDARIES);
    }

    @Test
    void leavesLaggingSecondariesAndSeparatesReadersAgain() {
        ResumeToken start = writeFirstSentinel();
        List<ShardId> readerIds = List.of(new ShardId(0x10), new ShardId(0x11));
        try (ReopeningReader first = createReader(readerIds.get(0), 0, start);
                ReopeningReader second = createReader(readerIds.get(1), 1, start)) {
            readNewBump(first, second);
            List<MongoServer> initialServers =
                    readerIds.stream().map(this::findServer).toList();

            for (MongoServer secondary : initialServers) {
                secondary.setReplicationPaused(true);
                // A batch that was already being applied still completes.
                readNewBump(first, second);
                readNewBump(first, second);

                assertThat(first.failures).anyMatch(failure -> failure.contains(secondary.getAddress() + " is lag"));
            }
            assertThat(source.listMembers())
                    .filteredOn(SourceMember::isLagging)
                    .map(SourceMember::address)
                    .containsExactlyInAnyOrderElementsOf(Lists.transform(SECONDARIES, MongoServer::getAddress));
            assertThat(readerIds).allMatch(readerId -> server.hasCursor(database, readerId));

            SECONDARIES.forEach(secondary -> secondary.setReplicationPaused(false));
            pollInSameThread().until(() -> {
                first.fetchCounter();
                second.fetchCounter();
                return initialServers.get(0).hasCursor(database, readerIds.get(0))
                        && initialServers.get(1).hasCursor(database, readerIds.get(1));
            });
            readNewBump(first, second);

            assertThat(initialServers).containsExactlyInAnyOrderElementsOf(SECONDARIES);
            assertThat(first.counters).containsExactly(2L, 3L, 4L, 5L, 6L, 7L).isEqualTo(second.counters);
        } finally {
            SECONDARIES.forEach(secondary -> secondary.setReplicationPaused(false));
        }
    }

    @Test
    void movesBothReadersToPrimaryWhenUpstreamOfChainedSecondaryStalls() {
        MongoServer upstream = SECONDARIES.get(0);
        MongoServer chained = SECONDARIES.get(1);
        chained.switchSyncSource(upstream);
        ResumeToken start = writeFirstSentinel();
        List<ShardId> readerIds = List.of(new ShardId(0x20), new ShardId(0x21));
        try (ReopeningReader first = createReader(readerIds.get(0), 0, start);
                ReopeningReader second = createReader(readerIds.get(1), 1, start)) {
            readNewBump(first, second);

            upstream.setReplicationPaused(true);
            // A batch that was already being applied still completes.
            readNewBump(first, second);
            readNewBump(first, second);

            assertThat(readerIds).allMatch(readerId -> server.hasCursor(database, readerId));

            upstream.setReplicationPaused(false);
            pollInSameThread().until(() -> {
                first.fetchCounter();
                second.fetchCounter();
                return SECONDARIES.stream()
                        .allMatch(member ->
                                readerIds.stream().anyMatch(readerId -> member.hasCursor(database, readerId)));
            });
            readNewBump(first, second);

            assertThat(first.counters).containsExactly(2L, 3L, 4L, 5L).isEqualTo(second.counters);
        } finally {
            upstream.setReplicationPaused(false);
            chained.switchSyncSource(server);
        }
    }

    @Test
    void triesPrimaryAfterBothSecondariesFail() {
        ResumeToken start = writeFirstSentinel();
        String failPoint = "{configureFailPoint: 'failCommand', mode: '%s', data: {appName: 'sentinel-sync',"
                + " failCommands: ['getMore'], errorCode: 43}}";
        SECONDARIES.forEach(secondary -> secondary.runAdminCommand(failPoint.replace("%s", "alwaysOn")));
        try (ReopeningReader reader = createReader(STREAM, 0, start)) {
            readNewBump(reader);

            assertThat(findServer(STREAM)).isSameAs(server);
        } finally {
            SECONDARIES.forEach(secondary -> secondary.runAdminCommand(failPoint.replace("%s", "off")));
        }
    }

    @ParameterizedTest
    @CsvSource({"secondary, 0", "secondary&readPreferenceTags=zone:none, 1", "nearest&readPreferenceTags=zone:none, 1"})
    void reportsReadPreferenceThatNoMemberSatisfies(String preference, int expectedErrorCount) {
        var settings = new SourceSettings(server.getUri() + "&readPreference=" + preference, database, TIMEOUT);
        try (MongoSource checked = MongoSource.connect(settings)) {
            assertThat(checked.checkSource(CollectionFilter.NONE))
                    .filteredOn(finding -> finding.severity() == Finding.Severity.ERROR)
                    .hasSize(expectedErrorCount)
                    .allMatch(finding -> finding.check().equals("read-preference")
                            && finding.message().contains("zone"));
        }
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
            await().atMost(TIMEOUT).until(() -> !firstServer.hasCursor(database, STREAM));

            try (ChangeCursor cursor = reader.openSharedCursor(STREAM, 0, FILTER, token)) {
                assertThat(findServer(STREAM)).isIn(SECONDARIES).isNotSameAs(firstServer);
                assertThat(fetchEvents(cursor, 2))
                        .map(SecondaryCursorIT::getState)
                        .containsExactly(2, 3);
            }
        }
    }

    private ReopeningReader createReader(ShardId readerId, int readerIndex, ResumeToken start) {
        return new ReopeningReader(
                start, token -> source.openSharedCursor(readerId, readerIndex, CollectionFilter.NONE, token));
    }

    private void readNewBump(ReopeningReader... readers) {
        long counter = bumpSentinel().orElseThrow();
        for (ReopeningReader reader : readers) {
            pollInSameThread().until(() -> reader.fetchCounter() == counter);
        }
    }

    private MongoServer findServerOfNewReader(MongoSource reader, int readerIndex) {
        var readerId = new ShardId(++lastReaderId);
        ChangeCursor cursor = reader.openSharedCursor(readerId, readerIndex, CollectionFilter.NONE, null);
        try (cursor) {
            return findServer(readerId);
        }
    }

    private MongoServer findServer(ShardId readerId) {
        return Stream.concat(Stream.of(server), SECONDARIES.stream())
                .filter(member -> member.hasCursor(database, readerId))
                .findFirst()
                .orElseThrow();
    }

    private static int getState(ChangeEvent event) {
        return RawBson.wrapDocument(((DocumentChange) event).document())
                .getInt32("state")
                .getValue();
    }
}
