package io.sentinelsync.source.mongo;

import static io.sentinelsync.source.mongo.MongoSourceFixture.STREAM;
import static io.sentinelsync.source.mongo.MongoSourceFixture.assertFailsWith;
import static io.sentinelsync.source.mongo.MongoSourceFixture.createSentinel;
import static io.sentinelsync.source.mongo.MongoSourceFixture.pollInSameThread;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.MongoServer;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.source.SourceSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes of the source after which only a new driver client can use it. */
class ClientRecoveryIT {
    private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration LOGIN_TIMEOUT = LoginMonitor.CHECK_INTERVAL.multipliedBy(8);
    private static final BsonDocument CREATE_USER =
            BsonDocument.parse("{createUser: 'sync', pwd: 'secret', roles: [{role: 'readWrite', db: 'app'}]}");

    @TempDir
    Path directory;

    @Test
    void reachesRebuiltReplicaSetWithLowerTerm() throws IOException {
        try (var server = MongoServer.startReplicaSet(directory.resolve("first"))) {
            server.restartProcess();
            try (MongoSource source = connectSource(server.getUri())) {
                waitUntilUsable(source);

                server.rebuildReplicaSet(directory.resolve("second"));

                waitUntilUsable(source);
            }
        }
    }

    @Test
    void authenticatesAgainAfterUserIsRecreated() throws IOException {
        try (var server = startServerWithAccessControl();
                MongoClient root = MongoClients.create("mongodb://root:root@" + server.getAddress())) {
            MongoDatabase admin = root.getDatabase("admin");
            admin.runCommand(CREATE_USER);
            try (MongoSource source = connectSource("mongodb://sync:secret@" + server.getAddress())) {
                waitUntilUsable(source);
                try (ChangeCursor cursor = source.openCursor(STREAM, CollectionFilter.NONE, null)) {
                    admin.runCommand(BsonDocument.parse("{dropUser: 'sync'}"));
                    assertFailsWith(SourceError.SOURCE_ACCESS_DENIED, "Remedy", source::readSentinel);

                    admin.runCommand(CREATE_USER);

                    waitUntilUsable(source);
                    assertThatThrownBy(cursor::fetchBatch).isInstanceOf(SourceException.class);
                }
            }
        }
    }

    @Test
    void reportsChangedPasswordWhileOpenConnectionsKeepWorking() throws IOException {
        try (var server = startServerWithAccessControl();
                MongoClient root = MongoClients.create("mongodb://root:root@" + server.getAddress())) {
            MongoDatabase admin = root.getDatabase("admin");
            admin.runCommand(CREATE_USER);
            try (MongoSource source = connectSource("mongodb://sync:secret@" + server.getAddress())) {
                waitUntilUsable(source);
                assertThat(source.findLoginFailure()).isEmpty();

                admin.runCommand(BsonDocument.parse("{updateUser: 'sync', pwd: 'changed'}"));

                pollInSameThread()
                        .atMost(LOGIN_TIMEOUT)
                        .until(() -> source.findLoginFailure().isPresent());
                assertThat(source.findLoginFailure().orElseThrow())
                        .hasMessageContaining("password")
                        .hasMessageNotContaining("secret");
                assertThat(source.readSentinel()).isNotNull();

                admin.runCommand(BsonDocument.parse("{updateUser: 'sync', pwd: 'secret'}"));

                pollInSameThread()
                        .atMost(LOGIN_TIMEOUT)
                        .until(() -> source.findLoginFailure().isEmpty());
            }
        }
    }

    private MongoServer startServerWithAccessControl() throws IOException {
        Path keyFile = Files.writeString(directory.resolve("key"), "replicasetkey");
        Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("rw-------"));
        var server = MongoServer.startReplicaSet(directory.resolve("data"), "--keyFile=" + keyFile);
        server.runAdminCommand("{createUser: 'root', pwd: 'root', roles: ['root']}");
        return server;
    }

    private static MongoSource connectSource(String uri) {
        return MongoSource.connect(new SourceSettings(uri, "app", OPERATION_TIMEOUT));
    }

    /** Uses the write client and a read client. */
    private static void waitUntilUsable(MongoSource source) {
        pollInSameThread()
                .pollInterval(Duration.ofMillis(100))
                .ignoreExceptionsInstanceOf(SourceException.class)
                .untilAsserted(() -> {
                    source.replaceSentinel(null, createSentinel(1, 1));
                    assertThat(source.readSentinel()).isNotNull();
                });
    }
}
