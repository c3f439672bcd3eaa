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
    private final EventMerger merger = new EventMerger();
    private final Bytes sentinel = createEvent("5", SentinelStore.COLLECTION);

    @Test
    void holdsSentinelEventUntilBothPartsHaveReachedIt() {
        merger.addEvents(0, List.of(createWrite("1"), createWrite("3"), sentinel));
        assertThat(merger.takeEvents()).isEmpty();

        merger.addEvents(1, List.of(createWrite("2"), createWrite("4")));
        assertThat(merger.takeEvents())
                .containsExactly(createWrite("1"), createWrite("2"), createWrite("3"), createWrite("4"));

        merger.addEvents(1, List.of(sentinel));
        assertThat(merger.takeEvents()).containsExactly(sentinel);
        assertThat(merger.getQueuedBytes(0) + merger.getQueuedBytes(1)).isZero();
    }

    @Test
    void failsInsteadOfPassingSentinelEventBeforeWriteWithHigherToken() {
        merger.addEvents(0, List.of(sentinel));
        merger.addEvents(1, List.of(createWrite("9"), sentinel));

        MongoSourceFixture.assertFailsWith(SourceError.SOURCE_REPLY_INVALID, "Only one part", merger::takeEvents);
    }

    private static Bytes createWrite(String token) {
        return createEvent(token, "orders");
    }

    private static Bytes createEvent(String token, String collection) {
        return RawBson.encodeDocument(
                BsonDocument.parse("{_id: {_data: '%s'}, ns: {db: 'test', coll: '%s'}}".formatted(token, collection)));
    }
}
