package io.sentinelsync.simulator;

import static io.sentinelsync.simulator.SimulatorExtension.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.mongodb.ConnectionString;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import io.sentinelsync.simulator.node.EmbeddedSimulator;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.source.SourceSettings;
import io.sentinelsync.source.SwitchableRelay;
import io.sentinelsync.source.mongo.MongoSource;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The driver's monitors stay connected to one DocumentDB cluster, while new pooled sockets reach a copy with the same sentinel. */
class ChangedRouterRouteTest {
    private static final String SENTINEL_JSON = "{_id: 'sentinel', epoch: NumberLong(1), counter: NumberLong(1)}";

    @TempDir
    Path directory;

    @AutoClose
    private EmbeddedSimulator original;

    @AutoClose
    private EmbeddedSimulator copy;

    @AutoClose
    private MongoClient copyClient;

    @AutoClose
    private SwitchableRelay relay;

    @AutoClose
    private MongoSource source;

    private MongoDatabase copyDatabase;
    private long verifiedGeneration;

    @BeforeEach
    void connectToOriginal() throws IOException {
        original = startSimulator("original");
        copy = startSimulator("copy");
        copyClient = MongoClients.create(copy.getUri());
        copyDatabase = copyClient.getDatabase(EmbeddedSimulator.DATABASE);
        copyDatabase.getCollection("orders").insertOne(new Document());
        copyDatabase.getCollection(SentinelStore.COLLECTION).insertOne(Document.parse(SENTINEL_JSON));
        relay = new SwitchableRelay(getAddress(original));
        // The pools replace each socket after maxLifeTimeMS, as they do after a timeout.
        source = MongoSource.connect(new SourceSettings(
                "mongodb://%s/?maxLifeTimeMS=500".formatted(relay.getAddress()), EmbeddedSimulator.DATABASE, TIMEOUT));
        // The monitors of the write client and of the scans' client connect before the route changes.
        source.replaceSentinel(null, BsonDocument.parse(SENTINEL_JSON));
        source.countDocuments("orders", 1);
        verifiedGeneration = source.getConnectionGeneration();
    }

    @Test
    void readsCopyOnlyInLaterGeneration() {
        assertThat(bumpIfVerified()).isTrue();
        relay.setTarget(getAddress(copy));

        waitUntilCopyIsRead();

        assertThat(source.getConnectionGeneration()).isGreaterThan(verifiedGeneration);
    }

    @Test
    void sendsNoBumpToCopyInGenerationOfOriginal() {
        assertThat(bumpIfVerified()).isTrue();
        relay.setTarget(getAddress(copy));

        await().atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(50))
                .ignoreExceptionsInstanceOf(SourceException.class)
                .until(() -> !isVerified() || (bumpIfVerified() && readCounterOfCopy() > 1));

        assertThat(readCounterOfCopy()).isOne();
    }

    @Test
    @ExpectedToFail(
            value = "Until the original receives a bump, each reply of the copy is one that the original could give.",
            withExceptions = AssertionError.class)
    void refusesCopyWhoseSentinelHasLastCounter() {
        relay.setTarget(getAddress(copy));

        waitUntilCopyIsRead();

        assertThat(isVerified()).isFalse();
    }

    private void waitUntilCopyIsRead() {
        await().atMost(TIMEOUT)
                .ignoreExceptionsInstanceOf(SourceException.class)
                .until(() -> source.countDocuments("orders", 1) == 1);
    }

    private boolean isVerified() {
        return source.getConnectionGeneration() == verifiedGeneration;
    }

    private boolean bumpIfVerified() {
        return source.bumpSentinel(1, 1, Long.MAX_VALUE, BsonDocument.parse("{nonce: 7}"), this::isVerified)
                .isPresent();
    }

    private long readCounterOfCopy() {
        return copyDatabase
                .getCollection(SentinelStore.COLLECTION)
                .find()
                .first()
                .getLong(SentinelStore.COUNTER_FIELD);
    }

    private EmbeddedSimulator startSimulator(String name) throws IOException {
        return EmbeddedSimulator.start(
                directory.resolve(name), 1, 1, SourceBehavior.createDefault(), new BaseData(7, List.of()));
    }

    private static String getAddress(EmbeddedSimulator simulator) {
        return new ConnectionString(simulator.getUri()).getHosts().get(0);
    }
}
