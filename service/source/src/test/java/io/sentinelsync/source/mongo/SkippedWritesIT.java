package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.source.SourceSettings;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cursor behind more writes to another database than MongoDB can skip within any read timeout. */
class SkippedWritesIT extends MongoSourceFixture {
    private ResumeToken token;

    @BeforeEach
    void writeBacklog() {
        try (ChangeCursor cursor = source.openCursor(STREAM, FILTER, null)) {
            source.replaceSentinel(null, createSentinel(1, 1));
            token = ((SentinelChange) fetchEvents(cursor, 1).get(0)).token();
        }
        server.writeSlowBacklog(database + "_other");
        assertThat(bumpSentinel()).hasValue(2);
        source.close();
        source = MongoSource.connect(SourceSettings.createDefault(server.getUri(), database));
        server.setOplogScanSlow(true);
    }

    @AfterEach
    void restoreScanSpeed() {
        server.setOplogScanSlow(false);
    }

    @Test
    void keepsOneCursorWhileServerSkipsWrites() {
        try (ChangeCursor cursor = openMonitoredCursor()) {
            // Each of these fetches waits for half of the read timeout.
            int advanceCount = 0;
            for (int fetchCount = 0; fetchCount < 10; fetchCount++) {
                assertThat(cursor.fetchBatch()).isEmpty();
                advanceCount += cursor.hasAdvanced() ? 1 : 0;
            }
            assertThat(advanceCount).isGreaterThanOrEqualTo(5);
            assertThat(server.countRunningScans(database, 0)).isOne();

            server.setOplogScanSlow(false);

            assertThat(fetchEvents(cursor, 1)).hasExactlyElementsOfTypes(SentinelChange.class);
        }
    }

    @Test
    void endsScanOfClosedCursor() {
        try (ChangeCursor cursor = openMonitoredCursor()) {
            await().atMost(TIMEOUT)
                    .pollInSameThread()
                    .until(() -> cursor.fetchBatch().isEmpty() && cursor.hasAdvanced());
        }

        await().atMost(TIMEOUT).until(() -> server.countRunningScans(database, 0) == 0);
    }

    @Test
    void timesOutWhenMonitoredGetMoreDoesNotAdvance() {
        try (ChangeCursor cursor = openMonitoredCursor()) {
            injectFailure("getMore", 1, "blockConnection: true, blockTimeMS: 6000");

            assertFailsWith(SourceError.SOURCE_TIMEOUT, "no progress", () -> fetchEvents(cursor, 1));
        }
    }

    private ChangeCursor openMonitoredCursor() {
        try (ChangeCursor cursor = openCursor()) {
            assertFailsWith(SourceError.SOURCE_TIMEOUT, "getMore", () -> fetchEvents(cursor, 1));
        }
        await().atMost(TIMEOUT).until(() -> server.countRunningScans(database, 0) == 0);
        return openCursor();
    }

    private ChangeCursor openCursor() {
        return await().atMost(TIMEOUT)
                .ignoreException(SourceException.class)
                .until(() -> source.openCursor(STREAM, FILTER, token), Objects::nonNull);
    }
}
