package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Standard options of a connection string that was copied from an application. */
class UriOptionsIT extends MongoSourceFixture {
    @ParameterizedTest
    @ValueSource(
            strings = {"compressors=snappy", "compressors=snappy,zlib", "maxPoolSize=0", "maxPoolSize=0&minPoolSize=2"})
    void writesAndReadsWithOption(String option) {
        try (MongoSource configured = MongoSource.connect(createSettings(option))) {
            assertThat(configured.replaceSentinel(null, createSentinel(1, 1))).isTrue();
            assertThat(configured.readSentinel()).isNotNull();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"maxPoolSize=2&minPoolSize=3", "maxConnecting=0", "maxIdleTimeMS=-1"})
    void refusesOptionThatDriverRejects(String option) {
        assertFailsWith(
                SourceError.SOURCE_SETTINGS_INVALID, "option", () -> MongoSource.connect(createSettings(option)));
    }

    private SourceSettings createSettings(String option) {
        return new SourceSettings(server.getUri() + "&" + option, database, TIMEOUT);
    }
}
