package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMultiset;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.Discontinuity;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.Finding;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SentinelStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A filter that reads a second database of a replica set. The third database has collections of the same names. */
class OtherDatabasesIT extends MongoSourceFixture {
    private final String second = database + "_erp";
    private final String third = database + "_staging";
    private final String secondPrefix = "$" + second + ".";
    private final CollectionFilter filter = CollectionFilter.of(List.of("orders", secondPrefix + "parts"), List.of());

    private ResumeToken startToken;

    @BeforeEach
    void createCollections() {
        for (String name : List.of(database, second, third)) {
            server.createCollection(name, "orders");
            server.createCollection(name, "parts");
        }
        startToken = writeFirstSentinel();
    }

    @Test
    void deliversOnlySelectedCollectionsOfEachDatabase() {
        for (String name : List.of(database, second, third)) {
            insertDocument(name, "orders", "{_id: 1}");
            insertDocument(name, "parts", "{_id: 1}");
        }

        assertThat(describeEvents(filter)).containsExactly("orders", secondPrefix + "parts", "sentinel");
        assertThat(describeEvents(CollectionFilter.of(List.of(secondPrefix + "parts"), List.of(""))))
                .containsExactly("orders", "parts", secondPrefix + "parts", "sentinel", "sentinel");
    }

    @Test
    void ignoresSentinelsOfOtherDatabasesAndTheirDrops() {
        for (String name : List.of(second, third)) {
            server.createCollection(name, SentinelStore.COLLECTION).insertOne(createSentinel(1, 50));
        }
        server.getClient().getDatabase(third).drop();
        server.getCollection(second, SentinelStore.COLLECTION).drop();
        CollectionFilter wildcard = CollectionFilter.of(List.of("orders"), List.of(secondPrefix));

        assertThat(readEvents(wildcard))
                .filteredOn(event -> !(event instanceof Discontinuity drop) || drop.affects(wildcard))
                .map(OtherDatabasesIT::describeEvent)
                .containsExactly("sentinel");
    }

    @Test
    void reportsRenameAndDropOfSecondDatabaseAndContinues() {
        server.runAdminCommand(
                "{renameCollection: '%1$s.orders', to: '%1$s.parts', dropTarget: true}".formatted(second));
        server.getClient().getDatabase(second).drop();

        assertThat(describeEvents(filter))
                .containsExactly(
                        List.of(secondPrefix + "orders", secondPrefix + "parts").toString(),
                        List.of(secondPrefix + "parts").toString(),
                        "sentinel");
    }

    /** Spools widen and narrow their cursors at deployments, and a stream changes between a spool's cursor and its own. */
    @Test
    void deliversEqualEventsAndTokensWithAndWithoutSecondDatabase() {
        insertDocument(database, "orders", "{_id: 1}");
        server.runAdminCommand(
                "{renameCollection: '%1$s.parts', to: '%1$s.orders', dropTarget: true}".formatted(database));
        List<ChangeEvent> wide = readEvents(filter);

        // No digest covers a discontinuity's reason, whose fields have another order.
        assertThat(readEvents(FILTER).subList(0, 3)).zipSatisfy(wide, (narrow, expected) -> {
            assertThat(describeEvent(narrow)).isEqualTo(describeEvent(expected));
            assertThat(narrow instanceof Discontinuity || narrow.equals(expected))
                    .isTrue();
        });
        startToken = ((SentinelChange) wide.get(2)).token();
        assertThat(describeEvents(FILTER)).containsExactly("sentinel", "sentinel");
    }

    @Test
    void appliesDocumentFilterOnlyInItsDatabase() {
        insertDocument(database, "parts", "{_id: 1, state: 'old'}");
        insertDocument(second, "parts", "{_id: 1, state: 'old'}");
        insertDocument(second, "parts", "{_id: 2, state: 'new'}");
        var filtered = new CollectionFilter(
                List.of("parts", secondPrefix + "parts"),
                List.of(),
                Map.of(
                        "parts",
                        BsonDocument.parse("{state: {$eq: 'old'}}"),
                        secondPrefix + "parts",
                        BsonDocument.parse("{state: {$eq: 'new'}}")));

        assertThat(readEvents(filtered).subList(0, 3))
                .map(event -> ((DocumentChange) event).document() != null)
                .containsExactly(true, false, true);
    }

    @Test
    void dividesDocumentsOfBothDatabasesAmongPartsOfSplitCursor() {
        for (int id = 0; id < 20; id++) {
            for (String name : List.of(database, second, third)) {
                insertDocument(name, "orders", "{_id: %d}".formatted(id));
                insertDocument(name, "parts", "{_id: %d}".formatted(id));
            }
        }
        bumpSentinel();
        BsonDocument aggregate =
                ChangeStreamCommands.createAggregate(SourceDialect.MONGODB, database, STREAM, filter, startToken);
        aggregate.getDocument("cursor").clear();
        List<String> names = new ArrayList<>();

        for (int index = 0; index < 2; index++) {
            BsonDocument part = ChangeStreamCommands.selectPart(aggregate, index, 2);
            server.getClient()
                    .getDatabase("admin")
                    .runCommand(part, BsonDocument.class)
                    .getDocument("cursor")
                    .getArray("firstBatch")
                    .forEach(event -> names.add(event.asDocument()
                            .getDocument("ns")
                            .getString("coll")
                            .getValue()));
        }

        assertThat(ImmutableMultiset.copyOf(names))
                .isEqualTo(ImmutableMultiset.<String>builder()
                        .addCopies("orders", 20)
                        .addCopies(secondPrefix + "parts", 20)
                        .addCopies(SentinelStore.COLLECTION, 2)
                        .build());
    }

    @Test
    void listsScansAndPreparesCollectionOfSecondDatabase() {
        insertDocument(database, "stock", "{_id: 'own'}");
        for (int id = 0; id < 200; id++) {
            insertDocument(second, "stock", "{_id: %d}".formatted(id));
        }
        String stock = secondPrefix + "stock";
        CollectionFilter stockFilter = CollectionFilter.of(List.of(stock), List.of());

        assertThat(source.checkSource(stockFilter))
                .noneMatch(finding -> finding.severity() == Finding.Severity.ERROR)
                .anyMatch(finding -> finding.message().contains("post-images on %s.stock".formatted(second)));
        assertThat(source.listCollections(stockFilter).collections())
                .map(CollectionInfo::name)
                .containsExactly(stock);
        assertThat(source.estimateDocumentCount(stock)).isEqualTo(200);
        assertThat(source.countDocuments(stock, 1000)).isEqualTo(200);
        assertThat(source.splitKeyRanges(stock, 2)).hasSize(2);
        assertThat(source.readChunk(STREAM.getStreamId(), stock, KeyRange.ALL, new BsonDocument(), 1000)
                        .documents())
                .hasSize(200);
        pollInSameThread().until(() -> source.listCollections(stockFilter).postImageTimeout() == null);
        server.getCollection(second, "stock")
                .updateOne(BsonDocument.parse("{_id: 0}"), BsonDocument.parse("{$set: {count: 1}}"));
        assertThat(readEvents(stockFilter)).hasSize(202).noneMatch(Discontinuity.class::isInstance);
    }

    private static void insertDocument(String databaseName, String collection, String json) {
        server.getCollection(databaseName, collection).insertOne(BsonDocument.parse(json));
    }

    private List<String> describeEvents(CollectionFilter selection) {
        return readEvents(selection).stream()
                .map(OtherDatabasesIT::describeEvent)
                .toList();
    }

    /** Bumps the sentinel, and returns the events from {@link #startToken} through that bump. */
    private List<ChangeEvent> readEvents(CollectionFilter selection) {
        bumpSentinel();
        var lastSentinel = source.readSentinel();
        List<ChangeEvent> events = new ArrayList<>();
        try (ChangeCursor cursor = source.openSharedCursor(STREAM, 0, selection, startToken)) {
            pollInSameThread().until(() -> {
                events.addAll(cursor.fetchBatch());
                return events.stream()
                        .anyMatch(
                                event -> event instanceof SentinelChange bump && lastSentinel.equals(bump.document()));
            });
        }
        return events;
    }

    private static String describeEvent(ChangeEvent event) {
        if (event instanceof DocumentChange change) {
            return change.collection();
        }
        return event instanceof Discontinuity discontinuity
                ? discontinuity.collections().toString()
                : "sentinel";
    }
}
