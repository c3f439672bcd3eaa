package io.sentinelsync.simulator;

import static io.sentinelsync.simulator.SimulatorExtension.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.mongodb.ConnectionString;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.sentinelsync.simulator.node.EmbeddedSimulator;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.source.SourceSettings;
import io.sentinelsync.source.SwitchableRelay;
import io.sentinelsync.source.mongo.MongoSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The driver's monitors stay connected to one DocumentDB cluster, while new pooled sockets reach another. */
class ChangedRouterRouteTest {
    @TempDir
    Path directory;

    @Test
    @ExpectedToFail(
            value = "A router does not identify its database; see journal/bug-sockets-to-original-and-copy.md",
            withExceptions = AssertionError.class)
    void readsCopyOnlyInLaterGeneration() throws IOException {
        try (EmbeddedSimulator original = startSimulator("original");
                EmbeddedSimulator copy = startSimulator("copy");
                MongoClient copyClient = MongoClients.create(copy.getUri());
                var relay = new SwitchableRelay(getAddress(original));
                MongoSource source = MongoSource.connect(new SourceSettings(
                        "mongodb://%s/?maxLifeTimeMS=500".formatted(relay.getAddress()),
                        EmbeddedSimulator.DATABASE,
                        TIMEOUT))) {
            copyClient
                    .getDatabase(EmbeddedSimulator.DATABASE)
                    .getCollection("orders")
                    .insertOne(new Document());
            // The monitors of the write client and of the scans' client connect before the route changes.
            source.hasMarker("marker", 1);
            source.countDocuments("orders", 1);
            long verifiedGeneration = source.getConnectionGeneration();

            relay.setTarget(getAddress(copy));
            await().atMost(TIMEOUT)
                    .ignoreExceptionsInstanceOf(SourceException.class)
                    .until(() -> source.countDocuments("orders", 1) == 1);

            assertThat(source.getConnectionGeneration()).isGreaterThan(verifiedGeneration);
        }
    }

    private EmbeddedSimulator startSimulator(String name) throws IOException {
        return EmbeddedSimulator.start(
                directory.resolve(name), 1, 1, SourceBehavior.createDefault(), new BaseData(7, List.of()));
    }

    private static String getAddress(EmbeddedSimulator simulator) {
        return new ConnectionString(simulator.getUri()).getHosts().get(0);
    }
}
