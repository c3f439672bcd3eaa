package io.sentinelsync.replicator.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.primitives.Longs;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rules.OutputTable;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.stream.RowKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Set the system property {@code replicator.documentCount} for a larger index. */
class RowCountEstimatorTest implements IndexReader {
    private static final int DOCUMENT_COUNT = Integer.getInteger("replicator.documentCount", 2_000_000);
    private static final OutputTable JOBS = new OutputTable("jobs", false);

    private final RocksResources resources = new RocksResources(64 << 20);
    private final Random random = new Random(1);
    private RocksIndex index;
    private long readEntryCount;

    @BeforeEach
    void openIndex(@TempDir Path directory) throws IOException {
        index = new RocksIndex(resources, directory, Runnable::run, new IndexBudget(512 << 20, () -> 16));
    }

    @AfterEach
    void closeIndex() {
        index.close();
        resources.close();
    }

    @Test
    void countsEachDocumentOfSmallIndexOnceForEachOfItsTables() {
        index.writeChanges(List.of(
                createChange("jobs", 1, "jobs", "a[1]", "a[2]", "~jobs|0[1]"),
                createChange("jobs", 2, "jobs", "a[1]"),
                createChange("archive", 1, "jobs", "a[1]"),
                new IndexChange(createKey("jobs", 3), IndexRecords.encodeRejection("too deep"))));

        assertThat(RowCountEstimator.estimateRowCounts(index, index::estimateRangeBytes, bucket -> true))
                .isEqualTo(Map.of(JOBS, 3L, new OutputTable("jobs", true), 1L, new OutputTable("~jobs|0", true), 1L));
    }

    @Test
    void estimatesLargeIndexWithSkewedKeysFromBoundedSample() {
        List<IndexChange> changes = new ArrayList<>();
        long key = 0;
        for (int number = 0; number < DOCUMENT_COUNT; number++) {
            // Dense runs of keys with gaps of every magnitude, and a table in only the last tenth of them.
            key += random.nextInt(20_000) == 0 ? 1L << random.nextInt(50) : 1;
            String table = number < DOCUMENT_COUNT / 10 * 9 ? "jobs" : "recent";
            changes.add(
                    createChange("jobs", key, table, "a[\"" + new UUID(random.nextLong(), random.nextLong()) + "\"]"));
            if (changes.size() == 10_000) {
                index.writeChanges(changes);
                changes.clear();
            }
        }
        index.flush();

        Map<OutputTable, Long> counts =
                RowCountEstimator.estimateRowCounts(this, index::estimateRangeBytes, bucket -> true);

        assertThat(counts.get(JOBS)).isCloseTo(DOCUMENT_COUNT / 10 * 9L, withinPercentage(10));
        assertThat(counts.get(new OutputTable("recent", false))).isCloseTo(DOCUMENT_COUNT / 10L, withinPercentage(20));
        assertThat(readEntryCount).isLessThan(500_000);
    }

    @Override
    public @Nullable Bytes readValue(Bytes key) {
        return index.readValue(key);
    }

    @Override
    public NavigableMap<Bytes, Bytes> readRange(Bytes start, Bytes end, int maxCount) {
        NavigableMap<Bytes, Bytes> entries = index.readRange(start, end, maxCount);
        readEntryCount += entries.size();
        return entries;
    }

    @Override
    public void visitRange(Bytes start, Bytes end, BiPredicate<Bytes, Bytes> visitor) {
        index.visitRange(start, end, (key, value) -> {
            readEntryCount++;
            return visitor.test(key, value);
        });
    }

    private IndexChange createChange(String collection, long key, String table, String... buckets) {
        Bytes rowKey = new RowKey(table, Long.toString(key), "").encode();
        return new IndexChange(
                createKey(collection, key),
                IndexRecords.encodeRows(Stream.of(buckets)
                        .map(bucket -> new Row(bucket, rowKey, Bytes.EMPTY, random.nextLong()))
                        .toList()));
    }

    private static Bytes createKey(String collection, long key) {
        return IndexKeys.encodeDocumentKey(collection, new DocumentKey(Bytes.wrap(Longs.toByteArray(key))));
    }
}
