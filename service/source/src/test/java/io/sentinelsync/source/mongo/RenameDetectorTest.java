package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.Discontinuity;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RawBson;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;

class RenameDetectorTest implements RenameDetector.Database {
    private static final CollectionFilter FILTER = CollectionFilter.of(List.of("orders", "parts"), List.of());

    private final Map<String, String> identities = new HashMap<>(Map.of("orders", "first", "audit", "second"));
    private final Multimap<String, Bytes> storedDocuments = HashMultimap.create();
    private int queryCount;
    private final RenameDetector detector = new RenameDetector(FILTER, this, Set.of());

    @Test
    void queriesNothingForListedCollections() {
        List<ChangeEvent> events = List.of(createWrite("orders", 1, 1));
        queryCount = 0;

        assertThat(detector.resolveEvents(events)).isEqualTo(events);
        assertThat(detector.listExcludedNames()).containsExactly("audit");
        assertThat(queryCount).isZero();
    }

    @Test
    void reportsCollectionThatHasItsNameBackBeforeLaterEvents() {
        storedDocuments.put("orders", createWrite("renamed", 1, 3).document());
        DocumentChange later = createWrite("orders", 2, 1);

        List<ChangeEvent> events =
                detector.resolveEvents(List.of(createWrite("renamed", 1, 2), later, createWrite("renamed", 1, 3)));

        assertThat(events).hasSize(2).endsWith(later);
        assertThat(((Discontinuity) events.get(0)).collections()).containsExactly("orders");
    }

    @Test
    void reportsLastingRenameOfCollectionCreatedAfterOpenOnce() {
        identities.put("parts", "third");
        detector.resolveEvents(List.of(createWrite("parts", 1, 1)));
        identities.put("renamed", identities.remove("parts"));

        assertThat(detector.resolveEvents(List.of(createWrite("renamed", 1, 2))))
                .map(event -> ((Discontinuity) event).collections())
                .containsExactly(List.of("parts"));
        assertThat(detector.resolveEvents(List.of(createWrite("renamed", 1, 3))))
                .isEmpty();
    }

    @Test
    void ignoresCopyOfSelectedCollectionAndExcludesItOnceItIsLarge() {
        DocumentChange copied = createWrite("copy", 1, 1);
        storedDocuments.put("orders", copied.document());
        identities.put("copy", "third");

        assertThat(detector.resolveEvents(List.of(copied))).isEmpty();
        assertThat(detector.isReopenDue()).isFalse();
        assertThat(detector.resolveEvents(Collections.nCopies(100_000, copied))).isEmpty();
        assertThat(detector.isReopenDue()).isTrue();
        assertThat(detector.listExcludedNames()).containsExactly("audit", "copy");
    }

    @Test
    void ignoresDroppedCollectionWithSameKeysAndStopsComparing() {
        storedDocuments.put("orders", createWrite("orders", 1, 1).document());
        List<ChangeEvent> events = IntStream.range(0, RenameDetector.MAX_COMPARED_COUNT)
                .<ChangeEvent>mapToObj(id -> createWrite("dropped", id, 2))
                .toList();

        assertThat(detector.resolveEvents(events)).isEmpty();
        queryCount = 0;
        assertThat(detector.resolveEvents(events)).isEmpty();
        assertThat(queryCount).isZero();
        assertThat(new RenameDetector(FILTER, this, detector.listExcludedNames()).listExcludedNames())
                .containsExactly("audit", "dropped");
    }

    @Override
    public Map<String, String> listIdentities() {
        queryCount++;
        return Map.copyOf(identities);
    }

    @Override
    public boolean containsAnyDocument(String collection, Collection<Bytes> documents) {
        queryCount++;
        return documents.stream().anyMatch(storedDocuments.get(collection)::contains);
    }

    private static DocumentChange createWrite(String collection, int id, int version) {
        return new DocumentChange(
                collection,
                DocumentKey.fromBsonValue(new BsonInt32(id)),
                RawBson.encodeDocument(BsonDocument.parse("{_id: %d, version: %d}".formatted(id, version))));
    }
}
