package io.sentinelsync.replicator.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.index.Row;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.rules.BucketRow;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;

class ChunkScanTest {
    private static final String COLLECTION = "bulletins";
    private static final int PAGE_BYTES = 100_000;
    private static final PendingRange RANGE = new PendingRange(COLLECTION, KeyRange.ALL, 3, 0);

    @Test
    void stopsMergeAfterDocumentWhoseRowsFarExceedPageSize() {
        // The index has the deleted documents 1 and 5, and the chunk has 2, 4 and 6.
        Bytes record = IndexRecords.encodeRejection("cause");
        IndexOverlay index = createIndex(record, 1, 5);
        var ranges = new PendingRanges();
        ranges.addRange(RANGE);
        EncodedChunk chunk = encodeChunk(100, 2, 4, 6);
        var scan = new ChunkScan(1, new SentinelId(1, 1, 1), List.of(RANGE));
        scan.holdDigest(chunk.createDigest(new NodeId("worker"), 1, RANGE), 0);
        ChunkComparison comparison = scan.beginComparison(index, PAGE_BYTES);
        scan.holdPage(comparison.attachRows(chunk.selectDocuments(comparison.compareHashes())));

        List<List<Bytes>> merges = new ArrayList<>();
        for (boolean isMerged = false; !isMerged; ) {
            List<Bytes> keys = new ArrayList<>();
            List<PendingRange> before = ranges.listRanges();
            isMerged = scan.mergeDifferences(ranges, PAGE_BYTES, difference -> {
                assertThat(ranges.listRanges())
                        .as("the ranges that an entry within the merge logs")
                        .isEqualTo(before);
                keys.add(difference.indexKey());
            });
            merges.add(keys);
        }

        assertThat(merges)
                .containsExactly(
                        List.of(encodeKey(1), encodeKey(2)),
                        List.of(encodeKey(4)),
                        List.of(encodeKey(5), encodeKey(6)));
        assertThat(ranges.listRanges()).isEmpty();
    }

    @Test
    void finishesRangeWhoseKeysEventsHaveInsertedOrRemoved() {
        Bytes record = IndexRecords.encodeRejection("cause");
        List<EvaluatedDocument> events = List.of(
                new EvaluatedDocument(COLLECTION, encodeKey(0), List.of(), null, 0),
                new EvaluatedDocument(COLLECTION, encodeKey(1), List.of(), record, 0),
                new EvaluatedDocument(COLLECTION, encodeKey(3), List.of(), null, 0),
                new EvaluatedDocument(COLLECTION, encodeKey(5), List.of(), record, 0).asInsert());

        assertThat(listRangesAfterMerge(events)).isEmpty();
    }

    @Test
    void endsChunkBeforeItsRowsFillMemory() {
        ChunkDigest digest =
                encodeChunk(2000, IntStream.range(0, 1000).toArray()).createDigest(new NodeId("worker"), 1, RANGE);

        assertThat(digest.rowBytes()).isLessThan(40 << 20);
        assertThat(digest.getEndKey()).isEqualTo(encodeKey(digest.scannedCount()));
    }

    @Test
    void removesEveryDroppedDocumentInPagesOfBoundedSize() {
        Bytes record = IndexRecords.encodeRows(IntStream.range(0, 2000)
                .mapToObj(reader -> new Row("reader" + reader, Bytes.fromUtf8("id"), Bytes.EMPTY, 1))
                .toList());
        IndexOverlay index = createIndex(record, IntStream.range(0, 50).toArray());
        var ranges = new PendingRanges();
        ranges.addRange(RANGE);
        var scan = new ChunkScan(1, new SentinelId(1, 1, 1), List.of(RANGE));
        scan.holdDigest(encodeChunk(1).createDigest(new NodeId("worker"), 1, RANGE), 0);

        List<Bytes> removedKeys = new ArrayList<>();
        for (boolean isMerged = false; !isMerged; ) {
            if (scan.getPhase() == ChunkScan.Phase.RECEIVED) {
                ChunkComparison comparison = scan.beginComparison(index, PAGE_BYTES);
                assertThat(comparison.compareHashes().isEmpty()).isTrue();
                ChunkComparison.Page page = comparison.attachRows(Bytes.EMPTY);
                assertThat(page.differences().size() * record.length())
                        .isLessThanOrEqualTo(PAGE_BYTES + record.length());
                scan.holdPage(page);
            }
            int previousCount = removedKeys.size();
            isMerged = scan.mergeDifferences(ranges, PAGE_BYTES, difference -> removedKeys.add(difference.indexKey()));
            assertThat(removedKeys.size() - previousCount)
                    .as("documents in one merge")
                    .isLessThanOrEqualTo(2);
        }

        assertThat(removedKeys)
                .isEqualTo(IntStream.range(0, 50)
                        .mapToObj(ChunkScanTest::encodeKey)
                        .toList());
    }

    private static List<PendingRange> listRangesAfterMerge(List<EvaluatedDocument> events) {
        var ranges = new PendingRanges();
        ranges.addRange(RANGE);
        EncodedChunk chunk = encodeChunk(1, 1, 2, 3, 4, 5, 6);
        var scan = new ChunkScan(1, new SentinelId(1, 1, 1), List.of(RANGE));
        events.forEach(scan::observeChange);
        scan.holdDigest(chunk.createDigest(new NodeId("worker"), 1, RANGE), 0);
        ChunkComparison comparison = scan.beginComparison(createIndex(Bytes.EMPTY), PAGE_BYTES);
        scan.holdPage(comparison.attachRows(chunk.selectDocuments(comparison.compareHashes())));
        assertThat(scan.mergeDifferences(ranges, PAGE_BYTES, difference -> {})).isTrue();
        return ranges.listRanges();
    }

    private static IndexOverlay createIndex(Bytes record, int... ids) {
        NavigableMap<Bytes, Bytes> records = new TreeMap<>();
        IntStream.of(ids).forEach(id -> records.put(encodeKey(id), record));
        return new IndexOverlay(new IndexReader() {
            @Override
            public Bytes readValue(Bytes key) {
                return records.get(key);
            }

            @Override
            public NavigableMap<Bytes, Bytes> readRange(Bytes start, Bytes end, int maxCount) {
                NavigableMap<Bytes, Bytes> range = new TreeMap<>();
                Iterables.limit(records.subMap(start, end).keySet(), maxCount).forEach(key -> range.put(key, record));
                return range;
            }
        });
    }

    private static EncodedChunk encodeChunk(int bucketCount, int... ids) {
        Bytes data = Bytes.wrap(new byte[PAGE_BYTES / 2]);
        List<BucketRow> rows = IntStream.range(0, bucketCount)
                .mapToObj(reader -> new BucketRow("reader" + reader, COLLECTION, "id", data))
                .toList();
        List<Chunk.ScannedDocument> documents = IntStream.of(ids)
                .mapToObj(id -> new Chunk.ScannedDocument(DocumentKey.fromBsonValue(new BsonInt32(id)), data))
                .toList();
        return EncodedChunk.encodeShards(
                        COLLECTION,
                        new Chunk(
                                new SentinelDocument(1, 1, 1, List.of(), List.of()).toBytes(),
                                documents,
                                KeyRange.ALL,
                                null),
                        new DocumentEvaluator((collection, bson) -> rows, null, null),
                        List.of(new ShardId(1)))
                .get(0);
    }

    private static Bytes encodeKey(int id) {
        return IndexKeys.encodeDocumentKey(COLLECTION, DocumentKey.fromBsonValue(new BsonInt32(id)));
    }
}
