package io.sentinelsync.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.MongoException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import io.sentinelsync.rocksdb.RocksStore;
import io.sentinelsync.simulator.node.EmbeddedSimulator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Runs three voters and one further node for a test class. Each test starts with an empty collection "items". */
final class SimulatorExtension implements BeforeAllCallback, AfterEachCallback, AfterAllCallback {
    static final Duration TIMEOUT = Duration.ofSeconds(90);

    private final BaseData baseData;
    private Path directory;
    private EmbeddedSimulator cluster;
    private MongoClient backend;
    private MongoClient service;

    SimulatorExtension(BaseData baseData) {
        this.baseData = baseData;
    }

    static MongoClient connectToNode(SimulatorConfig.Node node, String extraOptions) {
        return MongoClients.create(SimulatorConfig.formatUri(List.of(node)) + extraOptions);
    }

    static void assertFailsWithCode(int expectedCode, String expectedText, ThrowingCallable action) {
        assertThatThrownBy(action)
                .hasMessageContaining(expectedText)
                .isInstanceOfSatisfying(MongoException.class, failure -> {
                    assertThat(failure.getCode()).isEqualTo(expectedCode);
                    assertThat(failure.getErrorLabels()).isEmpty();
                });
    }

    @Override
    public void beforeAll(ExtensionContext context) throws IOException {
        directory = Files.createTempDirectory("simulator-test");
        cluster = EmbeddedSimulator.start(directory, 4, 3, SourceBehavior.createDefault(), baseData);
        backend = MongoClients.create(cluster.getUri());
        service = connectToNode(cluster.getNodes().get(3), "&appName=sentinel-sync");
    }

    @Override
    public void afterEach(ExtensionContext context) {
        getControl().clearFaults();
        getControl().setBehavior(SourceBehavior.createDefault());
        getCollection("items").drop();
    }

    @Override
    public void afterAll(ExtensionContext context) {
        service.close();
        backend.close();
        cluster.close();
        RocksStore.deleteDirectory(directory);
    }

    EmbeddedSimulator getCluster() {
        return cluster;
    }

    SimulatorControl getControl() {
        return cluster.getControl();
    }

    void injectFault(Fault fault) {
        getControl().injectFault(fault);
    }

    /** Returns an application's client of all nodes. */
    MongoClient getBackend() {
        return backend;
    }

    /** Returns the database through a client of the non-voting node that identifies itself as the service. */
    MongoDatabase getServiceDatabase() {
        return service.getDatabase(EmbeddedSimulator.DATABASE);
    }

    MongoCollection<BsonDocument> getCollection(String name) {
        return backend.getDatabase(EmbeddedSimulator.DATABASE).getCollection(name, BsonDocument.class);
    }

    BsonDocument runServiceCommand(String json) {
        return getServiceDatabase().runCommand(BsonDocument.parse(json), BsonDocument.class);
    }

    void insertItems(int... ids) {
        for (int id : ids) {
            getCollection("items").insertOne(new BsonDocument("_id", new BsonInt32(id)));
        }
    }

    RawChangeStream openStream(String stream) {
        return openStream(stream, "");
    }

    RawChangeStream openStream(String stream, String extraOptions) {
        return RawChangeStream.openCluster(service, stream, extraOptions);
    }

    RawChangeStream resumeStream(String stream, BsonDocument token) {
        return openStream(stream, "resumeAfter: " + token.toJson());
    }
}
