package io.sentinelsync.source.mongo;

import static io.sentinelsync.source.mongo.MongoSourceFixture.FILTER;
import static io.sentinelsync.source.mongo.MongoSourceFixture.STREAM;
import static io.sentinelsync.source.mongo.MongoSourceFixture.pollInSameThread;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.mongodb.client.MongoCollection;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.MongoServer;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.ShardedMongo;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.source.SourceSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restore removes a document that precedes a stream's position, and leaves the sentinel alone. */
class RestoredDataIT {
    private static final String DATABASE = "app";

    @TempDir
    private Path directory;

    private long lastNonce;

    @Test
    @ExpectedToFail(
            value = "Nothing records a source shard's progress; see journal/bugs/source/bug-restored-shard.md",
            withExceptions = AssertionError.class)
    void reportsRestoreOfShardWithoutSentinel() throws IOException {
        try (ShardedMongo cluster = ShardedMongo.start(directory, 1, 1)) {
            cluster.createDatabase(DATABASE);
            MongoCollection<BsonDocument> orders = cluster.createShardedCollection(DATABASE, "orders", "region");
            String uri = cluster.createServiceUser(DATABASE);
            MongoServer member = cluster.getMembers("shard1").get(0);
            Path dataDirectory = directory.resolve("shard1-0");
            Path backupDirectory = directory.resolve("backup");
            member.killProcess();
            copyDirectory(dataDirectory, backupDirectory);
            member.restartProcess();
            ResumeToken token = readTokenAfterInsert(uri, orders);

            member.killProcess();
            MoreFiles.deleteRecursively(dataDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
            Files.move(backupDirectory, dataDirectory);
            member.restartProcess();

            assertThat(isRestoreReported(uri, token)).isTrue();
        }
    }

    @Test
    @ExpectedToFail(
            value = "A standalone server writes no oplog; see journal/bugs/source/bug-restore-without-sentinel.md",
            withExceptions = AssertionError.class)
    void reportsRestoreOnStandaloneServer() throws IOException {
        try (var server = MongoServer.startReplicaSet(directory)) {
            MongoCollection<BsonDocument> orders = server.createCollection(DATABASE, "orders");
            ResumeToken token = readTokenAfterInsert(server.getUri(), orders);

            server.stopProcess();
            server.restartWithoutOption("--replSet=rs0");
            orders.deleteMany(new BsonDocument());
            server.stopProcess();
            server.restartProcess("--replSet=rs0");

            assertThat(isRestoreReported(server.getUri(), token)).isTrue();
        }
    }

    private ResumeToken readTokenAfterInsert(String uri, MongoCollection<BsonDocument> orders) {
        try (MongoSource source = connectSource(uri)) {
            source.replaceSentinel(null, MongoSourceFixture.createSentinel(1, 1));
            ChangeCursor opened = pollInSameThread()
                    .ignoreException(SourceException.class)
                    .until(() -> source.openCursor(STREAM, FILTER, null), cursor -> true);
            try (opened) {
                fetchThroughNewBump(source, opened);
                orders.insertOne(BsonDocument.parse("{region: 1}"));
                List<ChangeEvent> events = fetchThroughNewBump(source, opened);
                return ((SentinelChange) events.get(events.size() - 1)).token();
            }
        }
    }

    private boolean isRestoreReported(String uri, ResumeToken token) {
        try (MongoSource source = connectSource(uri)) {
            return pollInSameThread()
                    .ignoreExceptionsMatching(
                            failure -> SourceException.hasKind(failure, SourceException.Kind.TRANSIENT))
                    .until(() -> hasDiscontinuity(source, token), isReported -> true);
        }
    }

    private boolean hasDiscontinuity(MongoSource source, ResumeToken token) {
        try (ChangeCursor cursor = source.openCursor(STREAM, FILTER, token)) {
            return fetchThroughNewBump(source, cursor).stream().anyMatch(ChangeEvent.Discontinuity.class::isInstance);
        } catch (SourceException e) {
            if (e.getKind() != SourceException.Kind.POSITION_LOST) {
                throw e;
            }
            return true;
        }
    }

    private List<ChangeEvent> fetchThroughNewBump(MongoSource source, ChangeCursor cursor) {
        long firstNonce = lastNonce + 1;
        List<ChangeEvent> events = new ArrayList<>();
        pollInSameThread().until(() -> {
            pollInSameThread()
                    .ignoreException(SourceException.class)
                    .untilAsserted(() -> source.bumpSentinel(
                            1, 1, Long.MAX_VALUE, new BsonDocument("nonce", new BsonInt64(++lastNonce))));
            events.addAll(cursor.fetchBatch());
            return events.stream()
                    .anyMatch(event -> event instanceof SentinelChange sentinel
                            && ShardRoundRecord.readNonce(RawBson.wrapDocument(sentinel.document())) >= firstNonce);
        });
        return events;
    }

    private static MongoSource connectSource(String uri) {
        return MongoSource.connect(new SourceSettings(uri, DATABASE, Duration.ofSeconds(20)));
    }

    private static void copyDirectory(Path original, Path copy) throws IOException {
        try (Stream<Path> paths = Files.walk(original)) {
            for (Path path : paths.toList()) {
                Files.copy(path, copy.resolve(original.relativize(path)));
            }
        }
    }
}
