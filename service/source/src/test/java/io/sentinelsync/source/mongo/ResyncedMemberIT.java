package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.MongoServer;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceSettings;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A secondary whose oplog starts at its initial sync, after the position of a cursor. */
class ResyncedMemberIT extends MongoSourceFixture {
    @Test
    void losesPositionOnlyWhenEveryMemberRefusesIt(@TempDir Path directory) throws IOException {
        ResumeToken token = writeFirstSentinel();
        bumpSentinel();
        bumpSentinel();
        var settings = new SourceSettings(server.getUri() + "&readPreference=secondary", database, TIMEOUT);
        try (MongoServer secondary = server.startSecondary(directory);
                MongoSource secondaryOnly = MongoSource.connect(settings)) {
            pollInSameThread().until(() -> secondaryOnly.listMembers().size() == 2);
            try (ReopeningReader reader = createReader(secondaryOnly, token)) {
                pollInSameThread().until(() -> reader.fetchCounter() == 3);

                assertThat(reader.counters).containsExactly(2L, 3L);
                assertThat(reader.failures.get(0)).contains(secondary.getAddress(), "RESUME_TOKEN_EXPIRED");
            }

            injectFailure("getMore", 1000, "errorCode: 286");
            try (ReopeningReader reader = createReader(secondaryOnly, token)) {
                assertFailsWith(
                        SourceError.RESUME_TOKEN_EXPIRED,
                        "code=286",
                        () -> pollInSameThread().until(() -> reader.fetchCounter() > 0));
            }
        }
    }

    private static ReopeningReader createReader(MongoSource readerSource, ResumeToken start) {
        return new ReopeningReader(
                start, token -> readerSource.openSharedCursor(STREAM, 0, CollectionFilter.NONE, token));
    }
}
