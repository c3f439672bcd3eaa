package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.ShardId;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.Discontinuity;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.MongoServer;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import org.awaitility.core.ConditionFactory;
import org.bson.BsonDocument;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** One replica set per test class, and a new database per test. */
abstract class MongoSourceFixture {
    static final ShardId STREAM = new ShardId(0xabc);
    static final CollectionFilter FILTER = CollectionFilter.of(List.of("orders"), List.of("log.2_"));
    static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final AtomicInteger DATABASE_COUNT = new AtomicInteger();

    static MongoServer server;
    final String database = "test" + DATABASE_COUNT.incrementAndGet();
    MongoSource source;

    @BeforeAll
    static void startServer(@TempDir Path directory) throws IOException {
        server = MongoServer.startReplicaSet(directory);
    }

    @AfterAll
    static void stopServer() {
        server.close();
    }

    @BeforeEach
    void connectSource() {
        source = MongoSource.connect(new SourceSettings(server.getUri(), database, Duration.ofSeconds(20)));
    }

    @AfterEach
    void closeSource() {
        server.runAdminCommand("{configureFailPoint: 'failCommand', mode: 'off'}");
        source.close();
    }

    static BsonDocument createSentinel(long epoch, long counter) {
        return BsonDocument.parse(
                "{_id: 'sentinel', epoch: NumberLong(%d), counter: NumberLong(%d)}".formatted(epoch, counter));
    }

    OptionalLong bumpSentinel() {
        return source.bumpSentinel(1, 1, 100, BsonDocument.parse("{nonce: 7}"));
    }

    /** Makes the adapter's next {@code count} commands called {@code commandName} fail as {@code effectJson} says. */
    static void injectFailure(String commandName, int count, String effectJson) {
        server.runAdminCommand(
                "{configureFailPoint: 'failCommand', mode: {times: %d}, data: {appName: 'sentinel-sync', failCommands: ['%s'], %s}}"
                        .formatted(count, commandName, effectJson));
    }

    /** Fetches until there are {@code eventCount} events or the cursor ends. */
    static List<ChangeEvent> fetchEvents(ChangeCursor cursor, int eventCount) {
        List<ChangeEvent> events = new ArrayList<>();
        pollInSameThread().until(() -> {
            events.addAll(cursor.fetchBatch());
            return events.size() >= eventCount || events.stream().anyMatch(Discontinuity.class::isInstance);
        });
        return events;
    }

    static ConditionFactory pollInSameThread() {
        return await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(1)).pollInSameThread();
    }

    /** Creates the sentinel with the counter 1, and returns the token of that write. */
    ResumeToken writeFirstSentinel() {
        try (ChangeCursor cursor = source.openCursor(new ShardId(0xf1), CollectionFilter.NONE, null)) {
            source.replaceSentinel(null, createSentinel(1, 1));
            return ((SentinelChange) fetchEvents(cursor, 1).get(0)).token();
        }
    }

    static void assertFailsWith(SourceError code, String messagePart, Runnable call) {
        assertThatThrownBy(call::run)
                .hasFieldOrPropertyWithValue("code", code.name())
                .hasMessageContaining(messagePart);
    }
}
