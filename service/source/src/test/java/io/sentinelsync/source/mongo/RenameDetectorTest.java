package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.Discontinuity;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.ResumeToken;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RenameDetectorTest implements RenameDetector.Database {
    private static final CollectionFilter FILTER = CollectionFilter.of(List.of("orders", "parts"), List.of("orders_"));
    private static final SentinelChange SENTINEL = new SentinelChange(new ResumeToken(Bytes.EMPTY), null);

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
        DocumentChange copied = createInsert("copy", 1);
        storedDocuments.put("orders", copied.document());
        identities.put("copy", "third");

        assertThat(detector.resolveEvents(List.of(copied))).isEmpty();
        assertThat(detector.isReopenDue()).isFalse();
        assertThat(detector.resolveEvents(Collections.nCopies(100_000, copied))).isEmpty();
        assertThat(detector.isReopenDue()).isTrue();
        assertThat(detector.listExcludedNames()).containsExactly("audit", "copy");
    }

    @Test
    void ignoresDroppedCollectionWithSameKeysButDoesNotExcludeItsName() {
        storedDocuments.put("orders", createWrite("orders", 1, 1).document());

        assertThat(detector.resolveEvents(List.of(createWrites("dropped", 2)))).isEmpty();
        assertThat(detector.listExcludedNames()).containsExactly("audit");
    }

    @Test
    void excludesNamesThatPreviousCursorResolved() {
        assertThat(new RenameDetector(FILTER, this, Set.of("dropped")).listExcludedNames())
                .containsExactly("audit", "dropped");
    }

    @Test
    void reportsTemporaryNameIfOnlyItsLastWriteIsStillCurrent() {
        ChangeEvent[] secondPass = createWrites("renamed", 3);
        storedDocuments.put("orders", ((DocumentChange) secondPass[secondPass.length - 1]).document());

        assertThat(listReportedCollections(createWrites("renamed", 2))).isEmpty();
        assertThat(listReportedCollections(secondPass)).containsExactly("orders");
    }

    @Test
    void searchesForDocumentsOfAllDroppedCollectionsAtOnce() {
        storedDocuments.put("orders", createWrite("orders", 1, 7).document());
        List<ChangeEvent> events = IntStream.range(0, 300)
                .<ChangeEvent>mapToObj(index -> createWrite("scratch_" + index, 1, index))
                .toList();
        queryCount = 0;

        assertThat(detector.resolveEvents(events))
                .map(event -> ((Discontinuity) event).reason())
                .containsExactly("The source wrote to collections=[orders] under the name scratch_7.");
        assertThat(queryCount).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"renamed", "orders_migrating"})
    void reportsEachUseOfTemporaryNameAtItsFirstWriteAndItsEnd(String name) {
        for (int version = 0; version < 3; version++) {
            identities.put(name, identities.remove("orders"));
            assertThat(listReportedCollections(createWrite(name, 1, version))).containsExactly("orders");
            assertThat(listReportedCollections(createWrite(name, 2, version), SENTINEL))
                    .isEmpty();
            identities.put("orders", identities.remove(name));
            assertThat(listReportedCollections(SENTINEL)).containsExactly("orders");
            assertThat(detector.needsQueries(List.of(SENTINEL))).isFalse();
        }
        assertThat(detector.listExcludedNames()).containsExactly("audit");
    }

    @Test
    void reportsTemporaryNameOfCollectionThatWasRecreatedAfterLastListing() {
        identities.remove("orders");
        identities.put("renamed", "recreated");
        detector.resolveEvents(List.of(createWrite("renamed", 1, 2)));

        identities.put("orders", identities.remove("renamed"));

        assertThat(listReportedCollections(SENTINEL)).containsExactly("orders");
    }

    @Test
    void ignoresNewCollectionAfterDropOfSelectedOne() {
        identities.remove("orders");
        identities.put("scratch", "third");
        assertThat(listReportedCollections(createWrite("scratch", 1, 2))).isEmpty();

        identities.remove("scratch");
        identities.put("orders", "fourth");

        assertThat(listReportedCollections(SENTINEL)).isEmpty();
        assertThat(detector.needsQueries(List.of(SENTINEL))).isFalse();
    }

    @Test
    void reportsSelectedTemporaryNameThatNoLongerExistsAndKeepsItsEvents() {
        DocumentChange write = createWrite("orders_migrating", 1, 2);
        storedDocuments.put("orders", write.document());

        List<ChangeEvent> events = detector.resolveEvents(List.of(write));

        assertThat(events).hasSize(2).endsWith(write);
        assertThat(((Discontinuity) events.get(0)).collections()).containsExactly("orders");
    }

    @Test
    void requestsReopenInsteadOfListingForeverAfterPermanentRename() {
        identities.put("archive", identities.remove("orders"));
        detector.resolveEvents(List.of(createWrite("archive", 1, 1)));

        for (int count = 1; count < RenameDetector.MAX_RENAMED_LISTING_COUNT; count++) {
            assertThat(detector.isReopenDue()).isFalse();
            assertThat(listReportedCollections(SENTINEL)).isEmpty();
        }
        assertThat(detector.isReopenDue()).isTrue();
    }

    @Test
    void reportsDeleteUnderNameThatNoLongerExists() {
        var delete = new DocumentChange("renamed", DocumentKey.fromBsonValue(new BsonInt32(1)), null);

        assertThat(detector.resolveEvents(List.of(delete, SENTINEL)))
                .containsExactly(DocumentChange.createPossibleDelete("orders", delete.key()), SENTINEL);
    }

    /** A scan between two renames can have replicated the inserted key. */
    @Test
    void reportsDeleteOfKeyThatWasInsertedUnderThatNameButNotOfKeyThatStillExists() {
        DocumentChange insert = createInsert("scratch", 1);
        DocumentChange kept = createWrite("orders", 2, 1);
        storedDocuments.put("orders", kept.document());
        detector.resolveEvents(List.of(insert));

        assertThat(detector.resolveEvents(List.of(
                        new DocumentChange("scratch", insert.key(), null),
                        new DocumentChange("scratch", kept.key(), null))))
                .containsExactly(DocumentChange.createPossibleDelete("orders", insert.key()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsTemporaryNameThatAnotherCollectionHadBefore(boolean isRenamedBack) {
        identities.put("temporary", "third");
        assertThat(listReportedCollections(createInsert("temporary", 1))).isEmpty();
        identities.remove("temporary");
        DocumentChange insert = createInsert("temporary", 2);
        if (isRenamedBack) {
            storedDocuments.put("orders", insert.document());
        } else {
            identities.put("temporary", identities.remove("orders"));
        }

        assertThat(listReportedCollections(insert)).containsExactly("orders");
    }

    @Test
    void reportsUpdateUnderTemporaryNameThatAnotherCollectionHasNowOnce() {
        DocumentChange update = createWrite("temporary", 1, 2);
        storedDocuments.put("orders", update.document());
        identities.put("temporary", "third");

        assertThat(listReportedCollections(update)).containsExactly("orders");
        assertThat(listReportedCollections(update)).isEmpty();
    }

    @Test
    void ignoresDeleteInKnownCollectionAfterAnotherIsDropped() {
        identities.putAll(Map.of("notes", "third", "scratch", "fourth"));
        DocumentChange insert = createInsert("notes", 1);
        detector.resolveEvents(List.of(insert, createInsert("scratch", 1)));
        identities.remove("scratch");

        assertThat(detector.resolveEvents(List.of(new DocumentChange("notes", insert.key(), null))))
                .isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "After its first batch, the deletes under a name count as those of the collection that has it.",
            withExceptions = AssertionError.class)
    void reportsDeleteInSecondBatchUnderNameThatAnotherCollectionHasNow() {
        identities.put("temporary", "third");
        detector.resolveEvents(List.of(createInsert("temporary", 1)));
        DocumentKey key = createInsert("temporary", 2).key();

        assertThat(detector.resolveEvents(List.of(new DocumentChange("temporary", key, null))))
                .contains(DocumentChange.createPossibleDelete("orders", key));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsDeleteAtSecondUseOfTemporaryName(boolean isNameReused) {
        DocumentChange insert = createInsert("temporary", 1);
        storedDocuments.put("orders", insert.document());
        assertThat(listReportedCollections(insert)).containsExactly("orders");
        storedDocuments.clear();
        if (isNameReused) {
            identities.put("temporary", "third");
        }

        assertThat(detector.resolveEvents(List.of(new DocumentChange("temporary", insert.key(), null))))
                .containsExactly(DocumentChange.createPossibleDelete("orders", insert.key()));
    }

    @Test
    void reportsUpdateUnderReusedNameAfterSelectedCollectionIsDropped() {
        identities.put("legacy", "third");
        var widerDetector =
                new RenameDetector(CollectionFilter.of(List.of("orders", "legacy"), List.of()), this, Set.of());
        identities.remove("legacy");
        identities.put("temporary", "fourth");
        DocumentChange update = createWrite("temporary", 1, 2);
        storedDocuments.put("orders", update.document());

        assertThat(widerDetector.resolveEvents(List.of(update))).singleElement().isInstanceOf(Discontinuity.class);
        assertThat(widerDetector.resolveEvents(List.of(update))).isEmpty();
    }

    @Test
    void reportsSecondCollectionUnderReusedName() {
        identities.put("items", "third");
        var widerDetector =
                new RenameDetector(CollectionFilter.of(List.of("orders", "items"), List.of()), this, Set.of());
        identities.put("temporary", "fourth");
        DocumentChange itemUpdate = createWrite("temporary", 1, 2);
        DocumentChange orderUpdate = createWrite("temporary", 2, 2);
        storedDocuments.put("items", itemUpdate.document());
        storedDocuments.put("orders", orderUpdate.document());
        widerDetector.resolveEvents(List.of(itemUpdate));

        assertThat(widerDetector.resolveEvents(List.of(orderUpdate))).isNotEmpty();
    }

    @Test
    void reportsDeleteOfKeyThatWasUpdatedAfterEarlierRename() {
        DocumentChange insert = createInsert("temporary", 1);
        DocumentChange update = createWrite("orders", 1, 2);
        storedDocuments.put("orders", update.document());
        detector.resolveEvents(List.of(insert, update));
        storedDocuments.clear();

        assertThat(detector.resolveEvents(List.of(new DocumentChange("temporary", insert.key(), null))))
                .isNotEmpty();
    }

    /** A limit: up to the next sentinel event, a delete during a reversed rename of the orders yields the same events and listings. */
    @Test
    void reportsPossibleDeleteInCollectionThatWasLoadedUnderAnotherName() {
        identities.put("staging", "third");
        DocumentChange insert = createInsert("staging", 1);
        detector.resolveEvents(List.of(insert));
        identities.put("queue", identities.remove("staging"));

        assertThat(detector.resolveEvents(List.of(new DocumentChange("queue", insert.key(), null))))
                .containsExactly(DocumentChange.createPossibleDelete("orders", insert.key()));
    }

    /** A stream rescans for a possible delete only if no event explains the missing document. */
    @Test
    void requestsNoScanForDeleteInDroppedQueueBeforeDeleteInSelectedCollection() {
        DocumentChange insert = createInsert("queue", 1);
        var delete = new DocumentChange("orders", insert.key(), null);

        List<ChangeEvent> events = new ArrayList<>(
                detector.resolveEvents(List.of(insert, new DocumentChange("queue", insert.key(), null))));
        events.addAll(detector.resolveEvents(List.of(delete, SENTINEL)));

        assertThat(events)
                .containsExactly(DocumentChange.createPossibleDelete("orders", delete.key()), delete, SENTINEL);
    }

    @Test
    void reportsBothCollectionsThatWroteOneKeyUnderOneName() {
        DocumentChange orderUpdate = createWrite("temporary", 1, 2);
        DocumentChange partUpdate = createWrite("temporary", 1, 3);
        identities.put("parts", "third");
        storedDocuments.put("orders", orderUpdate.document());
        storedDocuments.put("parts", partUpdate.document());

        assertThat(listReportedCollections(orderUpdate, partUpdate)).containsExactly("orders", "parts");
    }

    @Test
    void reportsWriteUnderNameThatAnotherSelectedCollectionHasNow() {
        identities.put("parts", "third");
        detector.resolveEvents(List.of(createInsert("parts", 1)));
        identities.put("temporary", identities.remove("parts"));
        DocumentChange insert = createInsert("temporary", 2);
        storedDocuments.put("orders", insert.document());

        assertThat(listReportedCollections(insert)).containsExactly("orders", "parts");
    }

    @ParameterizedTest
    @CsvSource({"orders,archive", "archive,orders"})
    void ignoresDualWritesAfterCollectionSwap(String firstName, String secondName) {
        swapCollectionAndStoreWrites(1, 2);

        assertThat(listReportedCollections(createWrite(firstName, 1, 1), createWrite(secondName, 1, 1), SENTINEL))
                .isEmpty();
        assertThat(listReportedCollections(createWrite(firstName, 2, 1))).isEmpty();
        assertThat(listReportedCollections(createWrite(secondName, 2, 1), SENTINEL))
                .isEmpty();
    }

    @Test
    void requestsNoScanForDualDeleteAfterCollectionSwap() {
        swapCollectionAndStoreWrites(1);
        var delete = new DocumentChange("orders", createWrite("orders", 2, 1).key(), null);

        List<ChangeEvent> events =
                new ArrayList<>(detector.resolveEvents(List.of(new DocumentChange("archive", delete.key(), null))));
        events.addAll(detector.resolveEvents(List.of(delete, SENTINEL)));

        assertThat(events)
                .containsExactly(DocumentChange.createPossibleDelete("orders", delete.key()), delete, SENTINEL);
    }

    @Test
    void reportsEachUndeliveredWriteAfterCollectionSwapBeforeNextSentinel() {
        swapCollectionAndStoreWrites(1);
        DocumentChange delivered = createWrite("orders", 1, 1);

        for (List<ChangeEvent> earlierEvents : List.<List<ChangeEvent>>of(
                List.of(),
                List.of(delivered, createWrite("orders", 1, 2)),
                List.of(delivered, new DocumentChange("orders", delivered.key(), null)))) {
            detector.resolveEvents(earlierEvents);

            assertThat(detector.resolveEvents(List.of(createWrite("archive", 1, 1), SENTINEL)))
                    .containsExactly(
                            new Discontinuity(
                                            "The source wrote to collections=[orders] under the name archive.",
                                            List.of("orders"))
                                    .withKey(delivered.key()),
                            SENTINEL);
        }
    }

    @Test
    void reportsUndeliveredWriteAfterCollectionSwapBeforeReopen() {
        swapCollectionAndStoreWrites(1);

        List<String> reported = new ArrayList<>(listReportedCollections(createWrite("archive", 1, 1)));
        while (!detector.isReopenDue()) {
            reported.addAll(listReportedCollections(createWrite("archive", 2, 1)));
        }

        assertThat(reported).containsExactly("orders");
    }

    @Test
    void marksOnlyKeyOfDualWriteAroundSentinelAfterCollectionSwap() {
        swapCollectionAndStoreWrites(1);
        DocumentChange write = createWrite("orders", 1, 1);

        assertThat(detector.resolveEvents(List.of(write, SENTINEL, createWrite("archive", 1, 1), SENTINEL)))
                .filteredOn(Discontinuity.class::isInstance)
                .map(event -> ((Discontinuity) event).findKey())
                .containsExactly(write.key());
    }

    @Test
    void reportsDeleteAfterAnotherNameHasExceededLimitOfPossibleDeletes() {
        var delete = new DocumentChange("renamed", DocumentKey.fromBsonValue(new BsonInt32(1)), null);
        List<ChangeEvent> events = new ArrayList<>(Collections.nCopies(
                100_000, new DocumentChange("scratch", DocumentKey.fromBsonValue(new BsonInt32(2)), null)));
        events.add(delete);
        storedDocuments.put("orders", createWrite("orders", 2, 1).document());

        assertThat(detector.resolveEvents(events))
                .containsExactly(DocumentChange.createPossibleDelete("orders", delete.key()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void omitsPossibleDeleteBeforeDeleteInSelectedCollectionUnlessKeyIsReinserted(boolean isReinserted) {
        DocumentKey key = createInsert("queue", 1).key();

        List<ChangeEvent> events = detector.resolveEvents(List.of(
                new DocumentChange("queue", key, null),
                SENTINEL,
                createInsert("queue", isReinserted ? 1 : 2),
                new DocumentChange("orders", key, null)));

        assertThat(events.contains(DocumentChange.createPossibleDelete("orders", key)))
                .isEqualTo(isReinserted);
    }

    @Test
    void reportsRecreatedCollectionAlthoughAnotherNewOneIsWrittenFirst() {
        identities.remove("orders");
        identities.putAll(Map.of("renamed", "recreated", "scratch", "third"));
        detector.resolveEvents(List.of(createInsert("scratch", 1)));
        detector.resolveEvents(List.of(createWrite("renamed", 1, 2)));

        identities.put("orders", identities.remove("renamed"));

        assertThat(listReportedCollections(SENTINEL)).containsExactly("orders");
    }

    @Test
    void reportsCollectionThatHasSecondTemporaryNameWhenItsWriteIsRead() {
        identities.put("renamed_again", identities.remove("orders"));
        detector.resolveEvents(List.of(createWrite("renamed", 1, 2)));

        identities.put("orders", identities.remove("renamed_again"));

        assertThat(listReportedCollections(SENTINEL)).containsExactly("orders");
    }

    /**
     * If {@code orders} and {@code audit} exchange names, the former is updated and they exchange
     * names again, the cursor receives no event and every listing is unchanged, as it is if nothing happens.
     */
    @Test
    @ExpectedToFail(
            value = "Only a read for each write would find it, so assumption A7 excludes it.",
            withExceptions = AssertionError.class)
    void reportsWriteUnderExcludedName() {
        DocumentChange update = createWrite("audit", 1, 2);
        storedDocuments.put("orders", update.document());

        assertThat(listReportedCollections(update, SENTINEL)).containsExactly("orders");
    }

    /** {@link #ignoresCopyOfSelectedCollectionAndExcludesItOnceItIsLarge} has the same event, listing and selected documents. */
    @Test
    @ExpectedToFail(
            value = "The detector takes the insert for a copy. Only the stream's index could tell them apart.",
            withExceptions = AssertionError.class)
    void reportsInsertUnderTemporaryNameThatAnotherCollectionHasNow() {
        DocumentChange insert = createInsert("temporary", 1);
        storedDocuments.put("orders", insert.document());
        identities.put("temporary", "third");

        assertThat(listReportedCollections(insert)).containsExactly("orders");
    }

    @Test
    void reportsInsertUnderTemporaryNameOnceNoCollectionHasIt() {
        DocumentChange insert = createInsert("temporary", 1);
        storedDocuments.put("orders", insert.document());
        identities.put("temporary", "third");
        detector.resolveEvents(List.of(insert));

        identities.remove("temporary");
        assertThat(listReportedCollections(insert)).containsExactly("orders");
    }

    /** A limit: an insert under a temporary name yields the same events, listings and documents. */
    @Test
    void reportsCopyThatNoLongerExists() {
        DocumentChange write = createWrite("orders", 1, 1);
        storedDocuments.put("orders", write.document());
        detector.resolveEvents(List.of(write));

        assertThat(listReportedCollections(new DocumentChange("export", write.key(), write.document(), true)))
                .containsExactly("orders");
    }

    @Override
    public Map<String, String> listIdentities() {
        queryCount++;
        return Map.copyOf(identities);
    }

    @Override
    public Multimap<Bytes, String> findDocuments(Set<String> collections, Set<Bytes> documents) {
        queryCount++;
        Multimap<Bytes, String> found = HashMultimap.create();
        storedDocuments.forEach((collection, document) -> {
            if (collections.contains(collection) && documents.contains(document)) {
                found.put(document, collection);
            }
        });
        return found;
    }

    @Override
    public Multimap<DocumentKey, String> findMissingKeys(Set<String> collections, Set<DocumentKey> keys) {
        queryCount++;
        Multimap<DocumentKey, String> missing = HashMultimap.create();
        keys.forEach(key -> missing.putAll(key, collections));
        storedDocuments.forEach((collection, document) -> missing.remove(
                DocumentKey.fromBsonValue(RawBson.wrapDocument(document).get("_id")), collection));
        return missing;
    }

    /** Renames orders to archive, reads the first write there, and stores version 1 of {@code ids} in a new orders. */
    private void swapCollectionAndStoreWrites(int... ids) {
        identities.put("archive", identities.put("orders", "replacement"));
        assertThat(listReportedCollections(createWrite("archive", 0, 1))).containsExactly("orders");
        for (int id : ids) {
            storedDocuments.put("orders", createWrite("orders", id, 1).document());
        }
    }

    private static DocumentChange createInsert(String collection, int id) {
        DocumentChange write = createWrite(collection, id, 1);
        return new DocumentChange(collection, write.key(), write.document(), true);
    }

    private List<String> listReportedCollections(ChangeEvent... events) {
        return detector.resolveEvents(List.of(events)).stream()
                .filter(Discontinuity.class::isInstance)
                .flatMap(event -> ((Discontinuity) event).collections().stream())
                .toList();
    }

    private static ChangeEvent[] createWrites(String collection, int version) {
        return IntStream.range(0, 2000)
                .mapToObj(id -> createWrite(collection, id, version))
                .toArray(ChangeEvent[]::new);
    }

    private static DocumentChange createWrite(String collection, int id, int version) {
        return new DocumentChange(
                collection,
                DocumentKey.fromBsonValue(new BsonInt32(id)),
                RawBson.encodeDocument(BsonDocument.parse("{_id: %d, version: %d}".formatted(id, version))));
    }
}
