package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.source.MongoServer;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.source.SourceSettings;
import io.sentinelsync.source.SwitchableRelay;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.bson.BsonDocument;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The driver's monitors stay connected to the original, while new pooled sockets reach a server with the same sentinel. */
class ChangedRouteIT extends MongoSourceFixture {
    private static MongoServer copy;

    @AutoClose
    private SwitchableRelay relay;

    private long verifiedGeneration;

    @BeforeAll
    static void startCopy(@TempDir Path directory) throws IOException {
        copy = MongoServer.startReplicaSet(directory);
    }

    @AfterAll
    static void stopCopy() {
        copy.close();
    }

    @BeforeEach
    void connectAndChangeRoute() throws IOException {
        source.replaceSentinel(null, createSentinel(1, 1));
        copy.createCollection(database, SentinelStore.COLLECTION).insertOne(createSentinel(1, 1));
        copy.getCollection(database, "orders").insertOne(new BsonDocument());
        relay = new SwitchableRelay(server.getAddress());
        source.close();
        // The pools replace each socket after maxLifeTimeMS, as they do after a timeout.
        String uri = "mongodb://%s/?directConnection=true&maxLifeTimeMS=2000".formatted(relay.getAddress());
        source = MongoSource.connect(new SourceSettings(uri, database, Duration.ofSeconds(20)));
        pollInSameThread()
                .ignoreExceptionsInstanceOf(SourceException.class)
                .until(() -> bumpSentinel().isPresent() && source.estimateDocumentCount("orders") == 0);
        verifiedGeneration = source.getConnectionGeneration();
        relay.setTarget(copy.getAddress());
    }

    @Test
    void sendsNoBumpToCopyInGenerationOfOriginal() {
        pollInSameThread()
                .pollInterval(Duration.ofMillis(50))
                .ignoreExceptionsInstanceOf(SourceException.class)
                .until(() -> !isVerified() || (bumpIfVerified() && readCounterOfCopy() > 1));

        assertThat(readCounterOfCopy()).isOne();
        assertThatThrownBy(this::bumpIfVerified).isInstanceOf(SourceException.class);
    }

    @Test
    void readsCopyOnlyInLaterGeneration() {
        pollInSameThread()
                .pollInterval(Duration.ofMillis(50))
                .ignoreExceptionsInstanceOf(SourceException.class)
                .until(() -> source.estimateDocumentCount("orders") == 1);

        assertThat(source.getConnectionGeneration()).isGreaterThan(verifiedGeneration);
    }

    private boolean isVerified() {
        return source.getConnectionGeneration() == verifiedGeneration;
    }

    private boolean bumpIfVerified() {
        return source.bumpSentinel(1, 1, Long.MAX_VALUE, BsonDocument.parse("{nonce: 7}"), this::isVerified)
                .isPresent();
    }

    private long readCounterOfCopy() {
        return copy.getCollection(database, SentinelStore.COLLECTION)
                .find()
                .first()
                .getNumber(SentinelStore.COUNTER_FIELD)
                .longValue();
    }
}
