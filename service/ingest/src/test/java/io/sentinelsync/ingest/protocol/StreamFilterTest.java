package io.sentinelsync.ingest.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.StreamId;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RawBson;
import java.util.List;
import java.util.Random;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;

class StreamFilterTest {
    private static final DocumentKey KEY = DocumentKey.fromBsonValue(new BsonInt32(1));

    private final StreamFilter filter = new StreamFilter(
            StreamId.generate(new Random(1)),
            CollectionFilter.of(List.of("orders"), List.of()),
            (collection, document) -> false);

    @Test
    void keepsInsertOfExcludedDocument() {
        assertThat(filter.filterEvent(createWrite(true))).isEqualTo(createWrite(true));
    }

    @Test
    void removesBodyFromUpdateOfExcludedDocument() {
        assertThat(filter.filterEvent(createWrite(false))).isEqualTo(new DocumentChange("orders", KEY, null));
    }

    private static DocumentChange createWrite(boolean isInsert) {
        return new DocumentChange("orders", KEY, RawBson.encodeDocument(BsonDocument.parse("{_id: 1}")), isInsert);
    }
}
