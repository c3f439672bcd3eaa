package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThatNoException;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SourceError;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class RepeatDetectorTest {
    private final RepeatDetector detector = new RepeatDetector();

    @Test
    void refusesOldestEventOfWindow() {
        IntStream.range(0, RepeatDetector.WINDOW_EVENT_COUNT).forEach(token -> detector.checkEvent(createEvent(token)));

        MongoSourceFixture.assertFailsWith(
                SourceError.SOURCE_REPLY_INVALID, "twice", () -> detector.checkEvent(createEvent(0)));
    }

    @Test
    void acceptsEqualWritesWithDescendingTokens() {
        assertThatNoException()
                .isThrownBy(() -> IntStream.range(0, 3 * RepeatDetector.WINDOW_EVENT_COUNT)
                        .forEach(index -> detector.checkEvent(createEvent(-index))));
    }

    private static Bytes createEvent(int token) {
        return RawBson.encodeDocument(BsonDocument.parse(
                "{_id: {_data: %d}, operationType: 'replace', fullDocument: {_id: 1}}".formatted(token)));
    }
}
