package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.source.SourceSettings;
import io.sentinelsync.source.SwitchableRelay;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A reopened cursor whose first reply takes much longer to transfer than the read timeout. */
class SlowReplyIT extends MongoSourceFixture {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

    @AutoClose
    private SwitchableRelay relay;

    private ResumeToken token;

    @BeforeEach
    void writeLargeDocument() throws IOException {
        token = writeFirstSentinel();
        server.getCollection(database, "orders")
                .insertOne(new BsonDocument("payload", new BsonString("x".repeat(4 << 20))));
        assertThat(bumpSentinel()).hasValue(2);
        relay = new SwitchableRelay(server.getAddress());
        source.close();
        String uri = "mongodb://%s/?directConnection=true".formatted(relay.getAddress());
        source = MongoSource.connect(new SourceSettings(uri, database, READ_TIMEOUT));
    }

    @Test
    void advancesWhileReplyArrives() {
        try (ChangeCursor cursor = openCursor()) {
            startSlowTransfer(cursor);

            relay.setChunkDelay(Duration.ZERO);

            assertThat(fetchEvents(cursor, 2)).hasExactlyElementsOfTypes(DocumentChange.class, SentinelChange.class);
        }
    }

    @Test
    void timesOutWhenReplyStopsArriving() {
        try (ChangeCursor cursor = openCursor()) {
            startSlowTransfer(cursor);

            relay.setChunkDelay(READ_TIMEOUT.multipliedBy(3));

            assertFailsWith(SourceError.SOURCE_TIMEOUT, "getMore", () -> fetchEvents(cursor, 1));
            relay.setChunkDelay(Duration.ZERO);
        }
    }

    private void startSlowTransfer(ChangeCursor cursor) {
        relay.setChunkDelay(Duration.ofMillis(10));
        for (int fetchCount = 0; fetchCount < 2; fetchCount++) {
            assertThat(cursor.fetchBatch().size())
                    .as("the event count during the transfer")
                    .isZero();
            assertThat(cursor.hasAdvanced()).isTrue();
        }
    }

    private ChangeCursor openCursor() {
        return pollInSameThread()
                .ignoreExceptionsInstanceOf(SourceException.class)
                .until(() -> source.openCursor(STREAM, FILTER, token), Objects::nonNull);
    }
}
