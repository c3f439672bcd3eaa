package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.source.MongoServer;
import io.sentinelsync.source.SourceSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The URI names one member of a replica set, which stops after the source has discovered the others. */
class UnreachableSeedIT extends MongoSourceFixture {
    @Test
    void runsFirstReadWithoutSeed(@TempDir Path directory) throws IOException {
        server.createCollection(database, "orders");
        try (MongoServer seed = server.startSecondary(directory)) {
            source.close();
            source = MongoSource.connect(new SourceSettings(seed.getUri(), database, Duration.ofSeconds(20)));
            pollInSameThread().until(() -> source.listMembers().size() == 2);
        }
        pollInSameThread().until(() -> source.listMembers().size() == 1);

        assertThat(source.listCollections(FILTER).collections()).hasSize(1);
    }
}
