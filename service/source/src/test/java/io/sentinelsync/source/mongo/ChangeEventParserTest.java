package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.Discontinuity;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RawBson;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeEventParserTest {
    private static final DocumentKey KEY = DocumentKey.fromBsonValue(new BsonInt32(1));

    @ParameterizedTest
    @ValueSource(strings = {"update", "reorderedDelete", "duplicateId"})
    void marksKeyOfWriteWithoutLikelyOutcome(String operation) {
        assertThat(parseEvent(operation, "orders", "1", "null"))
                .map(event -> ((Discontinuity) event).findKey())
                .containsExactly(KEY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"reorderedInsert", "duplicateId", "unverifiedId"})
    void deliversMarkedInsertAsReplacementAfterItsMark(String operation) {
        List<ChangeEvent> events = parseEvent(operation, "orders", "1", "{_id: 1}");

        assertThat(((Discontinuity) events.get(0)).findKey()).isEqualTo(KEY);
        assertThat(events.subList(1, events.size()))
                .containsExactly(new DocumentChange(
                        "orders", KEY, RawBson.encodeDocument(BsonDocument.parse("{_id: 1}")), false));
    }

    @Test
    void deliversUnverifiedDeleteAfterItsMark() {
        assertThat(parseEvent("unverifiedId", "orders", "1", "null"))
                .hasSize(2)
                .endsWith(new DocumentChange("orders", KEY, null));
    }

    @Test
    void namesNoKeyIfItIsTooLong() {
        assertThat(parseEvent("update", "orders", "'%s'".formatted("k".repeat(2000)), "null"))
                .singleElement()
                .matches(event -> ((Discontinuity) event).findKey() == null);
    }

    @Test
    void findsNoKeyInNameOfDroppedCollection() {
        assertThat(parseEvent("drop", "orders documentKey=0a", "1", "null"))
                .singleElement()
                .matches(event -> ((Discontinuity) event).findKey() == null);
    }

    private static List<ChangeEvent> parseEvent(String operation, String collection, String id, String postImage) {
        String event = "{_id: {}, operationType: '%s', ns: {coll: '%s'}, documentKey: {_id: %s}, fullDocument: %s}"
                .formatted(operation, collection, id, postImage);
        List<ChangeEvent> events = new ArrayList<>();
        new ChangeEventParser(CollectionFilter.of(List.of(), List.of("orders")))
                .parseEvent(RawBson.encodeDocument(BsonDocument.parse(event)), events);
        return events;
    }
}
