package io.sentinelsync.simulator;

import static io.sentinelsync.simulator.SimulatorExtension.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import io.sentinelsync.simulator.node.EmbeddedSimulator;
import io.sentinelsync.source.BsonSamples;
import io.sentinelsync.source.CatalogExpectation;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.Round;
import io.sentinelsync.source.RoundRequest;
import io.sentinelsync.source.RoundResult;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.source.SourceSettings;
import io.sentinelsync.source.mongo.MongoSource;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonValue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The adapter's rounds and catalog checks, on one collection for each type of key. They need several key queries. */
class CatalogRoundTest {
    private static final CollectionFilter FILTER = CollectionFilter.of(List.of(), List.of("part_"));

    @RegisterExtension
    static final SimulatorExtension simulator = new SimulatorExtension(BaseData.EMPTY);

    private final Map<String, DocumentKey> keys = new TreeMap<>();
    private final MongoSource source = MongoSource.connect(
            new SourceSettings(simulator.getCluster().getUri(), EmbeddedSimulator.DATABASE, TIMEOUT));
    private CatalogExpectation expectation;
    private long lastNonce;

    @BeforeEach
    void createCollections() {
        simulator.getBackend().getDatabase(EmbeddedSimulator.DATABASE).drop();
        for (BsonValue id : BsonSamples.createAscendingIds()) {
            String collection = "part_" + keys.size();
            simulator.getCollection(collection).insertOne(new BsonDocument("_id", id));
            keys.put(collection, DocumentKey.fromBsonValue(id));
        }
        assertThat(keys).hasSizeGreaterThan(25);
        simulator
                .getCollection(SentinelStore.COLLECTION)
                .insertOne(BsonDocument.parse("{_id: 'sentinel', epoch: 1, counter: 1, complement: -1}"));
        Map<String, String> identities = source.listCollections(FILTER).collections().stream()
                .collect(Collectors.toMap(CollectionInfo::name, CollectionInfo::identity));
        expectation = new CatalogExpectation(FILTER, identities, keys);
        awaitListedBump();
    }

    @AfterEach
    void closeSource() {
        source.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsTruncatedCollections(boolean isUnionRefused) {
        truncateCollection("part_3");
        truncateCollection("part_9");
        if (isUnionRefused) {
            simulator.injectFault(new Fault.FailCommands(List.of("aggregate"), 115, 1, TIMEOUT));
        }
        var unaffected = new CatalogExpectation(
                FILTER, expectation.getIdentities(), Maps.filterKeys(keys, name -> name.length() > "part_9".length()));

        Round round = source.startRound(new RoundRequest(List.of(expectation, unaffected), List.of()))
                .join();

        assertThat(round.getResult().join()).isEqualTo(new RoundResult(Set.of(unaffected.getHash()), Set.of()));
        assertThat(source.checkCatalog(FILTER, keys).collectionsWithoutKey())
                .containsExactlyInAnyOrder("part_3", "part_9");
    }

    @Test
    void reportsDroppedCollection() {
        simulator.getCollection("part_0").drop();

        assertThat(runRound().getResult().join()).isEqualTo(new RoundResult(Set.of(), Set.of(expectation.getHash())));
    }

    @Test
    void listsNothingOnceSourceHasSecondShard() {
        simulator.injectFault(new Fault.ReportSharded(false, TIMEOUT));

        assertThat(runRound().getResult().join()).isEqualTo(RoundResult.EMPTY);
        assertThatThrownBy(() -> source.checkCatalog(FILTER, keys))
                .hasFieldOrPropertyWithValue("code", "SOURCE_SHARDED");
    }

    @Test
    void listsNothingOnceCollectionHasShardKey() {
        simulator.injectFault(new Fault.ReportShardKey("part_1", TIMEOUT));

        assertThat(runRound().getResult().join().heldHashes()).isEmpty();
    }

    /** Each poll sends listShards, which the source refuses. A bump that then avoided that server would lose its round. */
    @Test
    void listsResultOfRoundThatPollsFollow() {
        for (int count = 0; count < 10; count++) {
            Round round = runRound();
            for (int poll = 0; poll < 8; poll++) {
                source.listCollections(FILTER);
            }
            // Only a round that has opened a further socket may be omitted.
            if (writeBump(round).equals(RoundResult.EMPTY)) {
                assertThat(runRound().getConnection())
                        .extracting("server")
                        .isEqualTo(assertThat(round.getConnection())
                                .extracting("server")
                                .actual());
            }
        }
    }

    @Test
    void omitsResultFromBumpAfterReconnection() {
        Round round = runRound();
        assertThat(round.getResult().join().heldHashes()).isNotEmpty();
        simulator.injectFault(new Fault.DropAcknowledgements(1, TIMEOUT));
        assertThatThrownBy(() -> writeBump(round)).isInstanceOf(SourceException.class);
        simulator.getControl().clearFaults();

        assertThat(writeBump(round)).isEqualTo(RoundResult.EMPTY);
        awaitListedBump();
    }

    /** A round that has opened a socket is omitted, so the first bumps of a client list nothing. */
    private void awaitListedBump() {
        await().atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .until(() -> writeBump(runRound()).heldHashes().contains(expectation.getHash()));
    }

    private Round runRound() {
        return source.startRound(new RoundRequest(List.of(expectation), List.of()))
                .join();
    }

    private RoundResult writeBump(Round round) {
        var fields = new BsonDocument(SentinelStore.NONCE_FIELD, new BsonInt64(++lastNonce));
        assertThat(source.bumpAfterRound(round, 1, 1, Long.MAX_VALUE, fields, () -> true))
                .isPresent();
        return round.getResult().join();
    }

    private static void truncateCollection(String name) {
        simulator
                .getCollection(name)
                .aggregate(List.of(
                        BsonDocument.parse("{$match: {absent: true}}"),
                        BsonDocument.parse("{$out: '%s'}".formatted(name))))
                .toCollection();
    }
}
