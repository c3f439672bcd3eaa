package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A collection is renamed into the rules before a request. After the request's bump, the application copies its document to another
 * collection and removes it without an event. The checkpoint of that bump has the document nowhere, so the checker rejects it as an answer.
 */
@ParameterizedClass(name = "hasWildcard={0}, hasFeatureLevel6={1}, shardCount={2}")
@CsvSource({"true,true,1", "false,true,1", "true,false,1", "false,false,1", "true,true,4"})
class ShortLivedCollectionTest {
    private static final String ORDERS = "orders";
    private static final String INBOX = "inbox";

    private final Simulation simulation = new Simulation(Long.getLong("simulation.firstSeed", 1), Defect.NONE);
    private final EventLoop loop = simulation.loop;
    private final ModelSource source = simulation.source;
    private final ModelStream stream;

    ShortLivedCollectionTest(boolean hasWildcard, boolean hasFeatureLevel6, int shardCount) {
        simulation.hasFeatureLevel6 = hasFeatureLevel6;
        simulation.waitsForReloads = false;
        source.putDocument(ORDERS, 1, ModelDocument.ALL_OWNERS, false);
        stream = shardCount > 1
                ? simulation
                        .addShardedStream(ModelDocument.ALL_OWNERS, shardCount)
                        .shards
                        .get(0)
                : simulation.addStream(
                        ModelDocument.ALL_OWNERS,
                        hasWildcard
                                ? ModelSource.ALL_COLLECTIONS
                                : CollectionFilter.of(List.of(ORDERS, INBOX), List.of()));
    }

    @BeforeEach
    void renameIntoRulesAndRequestCheckpoint() {
        simulation.awaitConvergence();
        loop.maxMessageMillis = 4;
        loop.runFor(Duration.ofSeconds(2));
        source.beforePoll = ShortLivedCollectionTest::failRead;
        source.renameIntoRules(INBOX, ModelDocument.ALL_OWNERS);
        simulation.exemptCollection(INBOX);
        // A write directly before the bump makes the stream log that bump's checkpoint before any answer.
        Runnable write = () -> source.putDocument(ORDERS, 1, ModelDocument.ALL_OWNERS, false);
        write.run();
        ModelSentinelStore store = simulation.writers.get(0).store;
        store.checkedBumpSender = bump -> loop.sendMessage(() -> {
            store.checkedBumpSender = loop::sendMessage;
            write.run();
            bump.run();
        });
        long nonce = stream.requestCheckpoint();
        simulation.runUntil(
                () -> SentinelDocument.parse(source.getLastCommit().sentinel) instanceof SentinelDocument sentinel
                        && sentinel.requests().stream().anyMatch(request -> request.nonce() == nonce));
    }

    @AfterEach
    void cancelCoroutines() {
        loop.coroutines.cancelCoroutines();
    }

    @Test
    void answersAfterDropThatPrecedesListing() {
        copyDocument();
        simulation.moveCollectionSilently(INBOX, null);

        assertAnsweredBeforeGatewayResends();
    }

    @Test
    void answersAfterDropThatPrecedesOwnCheck() {
        simulation.dropsReports = true;
        copyDocument();
        simulation.moveCollectionSilently(INBOX, null);

        assertAnsweredBeforeGatewayResends();
    }

    @Test
    void answersAfterOutThatPrecedesScan() {
        copyDocument();
        simulation.truncateCollection(INBOX);
        source.beforePoll = () -> {};

        simulation.awaitConvergenceWithoutRequest();
    }

    /** The slow delivery keeps the copy out of the entry that has the bump's checkpoint. */
    private void copyDocument() {
        source.putDocument(ORDERS, 0, ModelDocument.ALL_OWNERS, false);
        source.getLastCommit().deliveryTime = Duration.ofMillis(150);
    }

    private void assertAnsweredBeforeGatewayResends() {
        assertThat(loop.runUntil(stream::hasConverged, Duration.ofMillis(900))).isTrue();
    }

    private static void failRead() {
        throw new SourceException(SourceError.SOURCE_TIMEOUT, "The read has timed out.");
    }
}
