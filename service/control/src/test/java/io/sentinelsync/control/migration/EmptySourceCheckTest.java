package io.sentinelsync.control.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.RulesHistory;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.rules.OutputTable;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.CollectionListing;
import io.sentinelsync.source.Source;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EmptySourceCheckTest {
    private static final String RULES = """
            bucket_definitions:
              global:
                data:
                  - SELECT _id AS id FROM orders
            """;
    private static final StreamRecord STREAM = new StreamRecord(new StreamId(7), "default", 1, RULES, false);

    /** After a crash of MongoDB, the statistics stay wrong. */
    @ParameterizedTest
    @CsvSource({"0, 2000, 2000, 2000", "2000, 3, 2000, 3", "0, 90000, 80000, 80000", "90000, 0, 80000, 0"})
    void countsDocumentsDespiteWrongStatistics(
            long estimatedCount, long actualCount, long maxCount, long expectedCount) {
        assertThat(createCheck(STREAM, estimatedCount, actualCount).countSourceDocuments(STREAM.id(), maxCount))
                .isEqualTo(expectedCount);
    }

    @Test
    void countsCollectionThatPendingRevisionRemoves() {
        var pending = new StreamRules(new StreamId(8), 1, 2, RULES.replace("orders", "notes"), Map.of());
        StreamRecord stream =
                STREAM.withHistory(new RulesHistory(List.of(STREAM.getLatestRules(), pending), null, null));

        assertThat(createCheck(stream, 100, 100).countSourceDocuments(STREAM.id(), 100))
                .isEqualTo(100);
    }

    /** The stream is stalled by the view, but a failing check would keep all other streams from the repair. */
    @Test
    void countsDocumentsOfStreamWhoseRulesNameView() {
        var stream =
                new StreamRecord(STREAM.id(), "default", 1, RULES + "      - SELECT _id AS id FROM reports\n", false);
        EmptySourceCheck check = createCheck(stream, 100, 100);

        assertThat(check.countSourceDocuments(STREAM.id(), 200)).isEqualTo(100);
        assertThat(check.listMissingCollections(List.of("orders", "reports"))).containsExactly("reports");
    }

    @ParameterizedTest
    @CsvSource({"notes", "'\"%\"'", "memos AS notes"})
    void listsOnlyTablesThatHaveRowsAndNoCollection(String table) {
        String rules = RULES + "      - SELECT _id AS id FROM empty\n      - SELECT _id AS id FROM " + table + "\n";
        EmptySourceCheck check = createCheck(new StreamRecord(STREAM.id(), "default", 1, rules, false), 100, 100);

        assertThat(check.listLostTables(
                        STREAM.id(),
                        Map.of(
                                new OutputTable("orders", false), 100L,
                                new OutputTable("notes", false), 1L,
                                new OutputTable("empty", false), 0L)))
                .containsExactly("notes");
    }

    /** A queue that is empty by now must not hold the repair. */
    @ParameterizedTest
    @CsvSource({"100, 0", "1000, 1"})
    void listsEmptiedTableOnlyIfMostRowsWouldBeLost(long largeRowCount, int expectedCount) {
        String rules = RULES
                + "      - SELECT _id AS id FROM orders AS first\n      - SELECT _id AS id FROM orders AS second\n";
        EmptySourceCheck check = createCheck(new StreamRecord(STREAM.id(), "default", 1, rules, false), 40, 40);

        assertThat(check.listLostTables(
                        STREAM.id(),
                        Map.of(
                                new OutputTable("orders", false), largeRowCount,
                                new OutputTable("first", false), 40L,
                                new OutputTable("second", false), 40L)))
                .hasSize(expectedCount);
    }

    /** The source's only collection is {@code orders}, and {@code reports} is a view. */
    private static EmptySourceCheck createCheck(StreamRecord stream, long estimatedCount, long actualCount) {
        var metadata = new FakeMetadata();
        metadata.update((metadataView, changes) -> changes.put(StreamRecord.TABLE.getKey(stream.id()), stream));
        Source source = Reflection.newProxy(Source.class, (proxy, method, arguments) -> switch (method.getName()) {
            case "estimateDocumentCount" -> estimatedCount;
            case "countDocuments" -> Math.min(actualCount, (long) arguments[1]);
            case "listCollections" -> listCollections((CollectionFilter) arguments[0]);
            case "listCollectionNames" ->
                ((CollectionFilter) arguments[0]).matchesCollection("orders") ? List.of("orders") : List.of();
            default -> throw new UnsupportedOperationException(method.getName());
        });
        return new EmptySourceCheck(new ClusterClient(new NodeId("a"), null, metadata, nodeId -> true), source);
    }

    private static CollectionListing listCollections(CollectionFilter filter) {
        if (filter.matchesCollection("reports")) {
            throw new SourceException(SourceError.COLLECTION_UNSUPPORTED, "collection=reports has type=view.");
        }
        List<CollectionInfo> collections =
                filter.matchesCollection("orders") ? List.of(new CollectionInfo("orders", "1")) : List.of();
        return new CollectionListing(null, collections, false, null);
    }
}
