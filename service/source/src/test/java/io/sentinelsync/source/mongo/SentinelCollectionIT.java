package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.source.SourceSettings;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SentinelCollectionIT extends MongoSourceFixture {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{epoch: 1, counter: 0}", "{epoch: 1, counter: 100}", "{epoch: 1, counter: 'text'}",
                        "{epoch: 1, counter: 1.5}",
                "{epoch: 1, counter: [5]}", "{epoch: [1, 9], counter: 5}", "{epoch: null, counter: 5}", "{counter: 5}",
                "{epoch: /1/, counter: 5}", "{epoch: {$undefined: true}}", "{epoch: NaN}", "{epoch: {a: 1}}"
            })
    void reportsMismatchForDamagedSentinelAndReplacesIt(String json) {
        server.getCollection(database, SentinelStore.COLLECTION)
                .insertOne(BsonDocument.parse(json).append("_id", new BsonString("sentinel")));

        assertThat(bumpSentinel()).isEmpty();
        assertThat(source.replaceSentinel(source.readSentinel(), createSentinel(1, 50)))
                .isTrue();
        assertThat(bumpSentinel()).hasValue(51);
    }

    /** Only MongoDB 6.0 waits in this way, and the tests run later versions. */
    @Test
    void leavesCreationOfCollectionToRestore() {
        try (var clients = new SourceClients(new SourceSettings(server.getUri(), database, TIMEOUT), null);
                PinnedSession session = clients.openWriteSession(candidate -> true)) {
            var catalog = new Catalog(session, SourceDialect.MONGODB);
            assertThat(SourceDialect.refusesRepeatedCreate(session)).isFalse();
            assertThat(catalog.awaitSentinelCollection(Duration.ofMillis(100))).isEmpty();

            CompletableFuture<Optional<Catalog.Entry>> entry =
                    CompletableFuture.supplyAsync(() -> catalog.awaitSentinelCollection(TIMEOUT));
            server.getClient().getDatabase(database).createCollection(SentinelStore.COLLECTION);

            assertThat(entry.join()).isPresent();
        }
    }

    @Test
    void sendsNoBumpThroughConnectionThatCallerRefuses() {
        source.replaceSentinel(null, createSentinel(1, 50));

        assertThatThrownBy(() -> source.bumpSentinel(1, 1, 100, BsonDocument.parse("{nonce: 7}"), () -> false))
                .isInstanceOf(SourceException.class)
                .hasMessageContaining("not verified");
        assertThat(bumpSentinel()).hasValue(51);
    }

    @Test
    void neverLowersOrRemovesGeneration() {
        source.replaceSentinel(null, createSentinel(1, 1));

        source.bumpSentinel(1, 1, 100, BsonDocument.parse("{nonce: 9, rulesGeneration: 5, membershipGeneration: 1}"));
        source.bumpSentinel(1, 1, 100, BsonDocument.parse("{nonce: 8, rulesGeneration: 4, membershipGeneration: 2}"));
        bumpSentinel();

        assertThat(RawBson.wrapDocument(source.readSentinel()))
                .containsAllEntriesOf(BsonDocument.parse("{nonce: 7, rulesGeneration: 5, membershipGeneration: 2}"));
    }

    @Test
    void neverOverwritesLaterEpochWithDelayedRepair() {
        assertThat(bumpSentinel()).isEmpty();
        assertThat(source.replaceSentinel(null, createSentinel(1, 1))).isTrue();
        Bytes firstEpoch = source.readSentinel();
        assertThat(source.replaceSentinel(firstEpoch, createSentinel(3, 300))).isTrue();

        assertThat(source.replaceSentinel(firstEpoch, createSentinel(2, 200))).isFalse();
        assertThat(source.replaceSentinel(null, createSentinel(2, 200))).isFalse();
        assertThat(source.readSentinel()).isEqualTo(RawBson.encodeDocument(createSentinel(3, 300)));
    }

    @Test
    void neverReplacesAnotherClusterOrVersion() {
        source.replaceSentinel(null, createSentinel(1, 1));
        Bytes unnamed = source.readSentinel();

        assertThat(source.bumpSentinel(1, 1, 100, BsonDocument.parse("{version: 2, cluster: 'a'}")))
                .hasValue(2);

        assertThat(source.bumpSentinel(1, 1, 100, BsonDocument.parse("{version: 2, cluster: 'b'}")))
                .isEmpty();
        assertThat(source.bumpSentinel(1, 1, 100, BsonDocument.parse("{version: 1, cluster: 'a'}")))
                .isEmpty();
        assertThat(source.replaceSentinel(unnamed, createSentinel(2, 200))).isFalse();
        assertThat(source.bumpSentinel(1, 1, 100, BsonDocument.parse("{version: 2, cluster: 'a'}")))
                .hasValue(3);
    }

    /** The server does not notice a closed socket while a write waits for its lock or for the majority. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "{fsync: 1, lock: true} | {fsyncUnlock: 1}",
                "{configureFailPoint: 'disableSnapshotting', mode: 'alwaysOn'} | {configureFailPoint: 'disableSnapshotting', mode: 'off'}"
            })
    void leavesNoTimedOutWriteRunningOnServer(String blockCommand, String unblockCommand) {
        source.replaceSentinel(null, createSentinel(1, 1));
        Bytes observed = source.readSentinel();
        source.close();
        source = MongoSource.connect(SourceSettings.createDefault(server.getUri(), database));
        server.runAdminCommand(blockCommand);
        try {
            assertThatThrownBy(this::bumpSentinel).isInstanceOf(SourceException.class);
            assertThatThrownBy(() -> source.writeMarker("marker", 1)).isInstanceOf(SourceException.class);
            assertThatThrownBy(() -> source.replaceSentinel(observed, createSentinel(2, 200)))
                    .isInstanceOf(SourceException.class);

            String currentOp = "{currentOp: 1, appName: 'sentinel-sync', 'command.writeConcern': {$exists: true}}";
            await().atMost(TIMEOUT)
                    .until(() ->
                            server.runAdminCommand(currentOp).getArray("inprog").isEmpty());
        } finally {
            server.runAdminCommand(unblockCommand);
        }
    }

    @Test
    void readsLatestSentinelOnlyAfterMajorityAcknowledgedMarker() {
        source.replaceSentinel(null, createSentinel(1, 1));
        injectFailure("update", 1, "writeConcernError: {code: 64, errmsg: 'waiting for replication timed out'}");

        assertThatThrownBy(source::readLatestSentinel).hasMessageContaining("replication");

        assertThat(source.readLatestSentinel()).isEqualTo(source.readSentinel());
        assertThat(server.getCollection(database, SentinelStore.COLLECTION).countDocuments())
                .isOne();
    }

    @Test
    void raisesConnectionGenerationAfterElection() {
        source.replaceSentinel(null, createSentinel(1, 1));
        long initialGeneration = source.getConnectionGeneration();
        source.readSentinel();
        assertThat(source.getConnectionGeneration()).isEqualTo(initialGeneration);

        server.runAdminCommand("{replSetStepDown: 1, force: true}");

        pollInSameThread().until(() -> source.getConnectionGeneration() > initialGeneration);
    }

    @Test
    void raisesConnectionGenerationBeforeFirstCommandInsteadOfAtFirstHeartbeat() {
        source.replaceSentinel(null, createSentinel(1, 1));
        var generationAtBump = new AtomicLong();

        try (MongoSource connecting = MongoSource.connect(new SourceSettings(server.getUri(), database, TIMEOUT))) {
            connecting.bumpSentinel(1, 1, 100, BsonDocument.parse("{nonce: 7}"), () -> {
                generationAtBump.set(connecting.getConnectionGeneration());
                return true;
            });
            pollInSameThread().until(connecting::isReachable);

            await().during(Duration.ofSeconds(1))
                    .atMost(TIMEOUT)
                    .failFast(() -> connecting.getConnectionGeneration() != generationAtBump.get())
                    .until(() -> connecting.getConnectionGeneration() == generationAtBump.get());
        }
    }

    @Test
    void failsBumpThatNoMajorityAcknowledged() {
        source.replaceSentinel(null, createSentinel(1, 1));
        injectFailure("findAndModify", 1, "writeConcernError: {code: 64, errmsg: 'waiting for replication timed out'}");

        assertFailsWith(SourceError.SOURCE_UNAVAILABLE, "replication", this::bumpSentinel);
    }

    /** The writer needs this read to report a sentinel that its bump does not match. */
    @Test
    void readsLatestSentinelWhileWritesExceedOperationTimeout() {
        source.replaceSentinel(null, createSentinel(1, 1));
        Bytes expectedSentinel = source.readSentinel();
        source.close();
        source = MongoSource.connect(SourceSettings.createDefault(server.getUri(), database));
        injectFailure("update", 1000, "blockConnection: true, blockTimeMS: 3000");

        Bytes actualSentinel = null;
        for (int attempt = 0; attempt < 4 && actualSentinel == null; attempt++) {
            try {
                actualSentinel = source.readLatestSentinel();
            } catch (SourceException e) {
                // The writer retries too.
            }
        }

        assertThat(actualSentinel).isEqualTo(expectedSentinel);
    }
}
