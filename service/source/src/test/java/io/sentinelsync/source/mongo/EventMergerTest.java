package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceError;
import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

final class EventMergerTest {
    private final EventMerger merger = new EventMerger(3);
    private final Bytes sentinel = createEvent("5", SentinelStore.DOCUMENT_ID);

    @Test
    void holdsSentinelEventUntilAllPartsHaveReachedIt() {
        merger.addEvents(0, List.of(createWrite("1"), createWrite("3"), sentinel));
        assertThat(merger.takeEvents(Long.MAX_VALUE)).isEmpty();

        merger.addEvents(1, List.of(createWrite("2"), createWrite("4")));
        assertThat(merger.takeEvents(Long.MAX_VALUE)).isEmpty();

        merger.addEvents(2, List.of(sentinel));
        assertThat(merger.takeEvents(1)).containsExactly(createWrite("1"));
        assertThat(merger.takeEvents(Long.MAX_VALUE))
                .containsExactly(createWrite("2"), createWrite("3"), createWrite("4"));

        merger.addEvents(1, List.of(sentinel));
        assertThat(merger.takeEvents(Long.MAX_VALUE)).containsExactly(sentinel);
        assertThat(merger.getQueuedBytes(0) + merger.getQueuedBytes(1) + merger.getQueuedBytes(2))
                .isZero();
    }

    @Test
    void failsInsteadOfPassingSentinelEventBeforeWriteWithHigherToken() {
        merger.addEvents(0, List.of(sentinel));
        merger.addEvents(1, List.of(createWrite("9"), sentinel));
        merger.addEvents(2, List.of(sentinel));

        MongoSourceFixture.assertFailsWith(
                SourceError.SOURCE_REPLY_INVALID, "Only 2 of 3 parts", () -> merger.takeEvents(Long.MAX_VALUE));
    }

    static Bytes createWrite(String token) {
        return createEvent(token, "order");
    }

    private static Bytes createEvent(String token, String key) {
        return RawBson.encodeDocument(
                BsonDocument.parse("{_id: {_data: '%s'}, documentKey: {_id: '%s'}}".formatted(token, key)));
    }
}
