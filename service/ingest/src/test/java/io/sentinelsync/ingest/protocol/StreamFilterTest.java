package io.sentinelsync.ingest.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.spool.EventCodec;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RawBson;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;

class StreamFilterTest {
    private static final DocumentKey KEY = DocumentKey.fromBsonValue(new BsonInt32(1));

    private static final StreamId STREAM_ID = StreamId.generate(new Random(1));

    private int computedMaskCount;

    @Test
    void keepsInsertOfExcludedDocumentAtLevel5() {
        assertThat(createFilter(1, 0).filterEvent(createWrite(true), 1, 0, null))
                .isEqualTo(createWrite(true));
    }

    @Test
    void removesBodyFromUpdateOfExcludedDocument() {
        assertThat(createFilter(1, 0).filterEvent(createWrite(false), 1, 0, null))
                .isEqualTo(new DocumentChange("orders", KEY, null));
    }

    @Test
    void sendsDocumentToShardsInMaskAndInsertedKeyToOthers() {
        StreamFilter filter = createFilter(4, 0b0110);
        var key = new DocumentChange("orders", KEY, null, true);

        List<ChangeEvent> events = new ArrayList<>();
        filter.listShards().forEach(shardId -> events.add(filter.filterEvent(createWrite(true), 1, 0, shardId)));

        assertThat(EventCodec.PLAIN.decode(EventCodec.PLAIN.encode(events)))
                .containsExactly(key, createWrite(true), createWrite(true), key);
        assertThat(computedMaskCount).isOne();
    }

    @Test
    void computesMaskAgainForOtherEventOfSameCacheSlot() {
        StreamFilter filter = createFilter(4, 1);
        ShardId shardId = filter.listShards().get(0);

        filter.filterEvent(createWrite(false), 1, 0, shardId);
        filter.filterEvent(createWrite(false), 1, 1L << 32, shardId);
        filter.filterEvent(createWrite(false), 1 + (1L << 32), 1L << 32, shardId);

        assertThat(computedMaskCount).isEqualTo(3);
    }

    private StreamFilter createFilter(int shardCount, long mask) {
        return new StreamFilter(
                STREAM_ID,
                "default",
                shardCount,
                CollectionFilter.of(List.of("orders"), List.of()),
                (collection, document) -> {
                    computedMaskCount++;
                    return mask;
                });
    }

    private static DocumentChange createWrite(boolean isInsert) {
        return new DocumentChange("orders", KEY, RawBson.encodeDocument(BsonDocument.parse("{_id: 1}")), isInsert);
    }
}
