package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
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

    /** The driver checks this option only when it selects a member for a reader. */
    @ParameterizedTest
    @ValueSource(strings = {"30", "89", "100&heartbeatFrequencyMS=91000"})
    void refusesMaxStalenessBelowDriverMinimum(String value) {
        assertFailsWith(
                SourceError.SOURCE_SETTINGS_INVALID,
                "maxStalenessSeconds",
                () -> MongoSource.connect(createSettings("readPreference=nearest&maxStalenessSeconds=" + value)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"-1", "90", "100&heartbeatFrequencyMS=90000"})
    void opensSharedCursorWithValidMaxStaleness(String value) {
        try (MongoSource configured =
                        MongoSource.connect(createSettings("readPreference=nearest&maxStalenessSeconds=" + value));
                ChangeCursor cursor = configured.openSharedCursor(STREAM, 0, FILTER, null)) {
            configured.replaceSentinel(null, createSentinel(1, 1));

            assertThat(fetchEvents(cursor, 1)).hasOnlyElementsOfType(ChangeEvent.SentinelChange.class);
        }
    }

    private SourceSettings createSettings(String option) {
        return new SourceSettings(server.getUri() + "&" + option, database, TIMEOUT);
    }
}
