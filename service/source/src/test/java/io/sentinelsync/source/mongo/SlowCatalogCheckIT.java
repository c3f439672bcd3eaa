package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThatNoException;

import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;

/** The catalog checks of two streams on one node, of which one has a key query that exceeds the read timeout. */
class SlowCatalogCheckIT extends MongoSourceFixture {
    @Test
    void raisesTimeoutOfSlowCheckWhileOtherChecksSucceed() {
        source.close();
        source = MongoSource.connect(new SourceSettings(server.getUri(), database, Duration.ofSeconds(1)));
        CollectionFilter otherFilter = CollectionFilter.of(List.of("sites"), List.of());
        Map<String, DocumentKey> keys = Map.of("orders", DocumentKey.fromBsonValue(new BsonInt32(1)));
        injectFailure("distinct", 100, "blockConnection: true, blockTimeMS: 3000");

        // The second timeout raises the read timeout to 4 s.
        for (int timeoutCount = 0; timeoutCount < 2; timeoutCount++) {
            assertFailsWith(SourceError.SOURCE_TIMEOUT, "distinct", () -> source.checkCatalog(FILTER, keys));
            assertThatNoException().isThrownBy(() -> source.checkCatalog(otherFilter, Map.of()));
        }

        assertThatNoException().isThrownBy(() -> source.checkCatalog(FILTER, keys));
    }
}
