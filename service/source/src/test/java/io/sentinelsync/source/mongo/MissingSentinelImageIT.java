package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.MongoServer;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceError;
import java.io.IOException;
import java.nio.file.Path;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each member stores its own post-images, and has none for the writes during its initial sync. */
class MissingSentinelImageIT extends MongoSourceFixture {
    @Test
    void losesPositionOnlyWhenEveryMemberLacksPostImage(@TempDir Path directory) throws IOException {
        try (MongoServer secondary = server.startSecondary(directory)) {
            pollInSameThread().until(() -> source.listMembers().size() == 2);
            ResumeToken start = writeFirstSentinel();
            server.getClient()
                    .getDatabase(database)
                    .runCommand(BsonDocument.parse("{collMod: '%s', changeStreamPreAndPostImages: {enabled: false}}"
                            .formatted(SentinelStore.COLLECTION)));
            bumpSentinel();
            pollInSameThread()
                    .until(() -> secondary
                                    .getCollection(database, SentinelStore.COLLECTION)
                                    .countDocuments(BsonDocument.parse("{counter: 2}"))
                            == 1);

            try (var reader = new ReopeningReader(
                    start, token -> source.openSharedCursor(STREAM, 0, CollectionFilter.NONE, token))) {
                assertFailsWith(
                        SourceError.CHANGE_STREAM_INTERRUPTED,
                        "post-image",
                        () -> pollInSameThread().until(() -> reader.fetchCounter() > 0));
                assertThat(reader.failures).anyMatch(failure -> failure.contains("Another member may still hold it"));
            }
        }
    }
}
