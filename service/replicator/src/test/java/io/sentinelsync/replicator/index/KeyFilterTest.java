package io.sentinelsync.replicator.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.MemoryBudget;
import io.sentinelsync.rocksdb.RocksBatch;
import io.sentinelsync.rocksdb.RocksFamily;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rocksdb.RocksStore;
import io.sentinelsync.source.DocumentKey;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyFilterTest {
    private final RocksResources resources = new RocksResources(64 << 20);
    private final WriteBehindBuffer buffer = new WriteBehindBuffer(() -> 10_000, Runnable::run, this::writeBatch);
    private RocksStore store;
    private KeyFilter filter;

    @BeforeEach
    void openStore(@TempDir Path directory) {
        store = RocksStore.open(resources, directory, List.of());
        filter = new KeyFilter(store, RocksFamily.DEFAULT, buffer, Runnable::run, createBudget(1 << 20));
    }

    @AfterEach
    void closeStore() {
        store.close();
        resources.close();
    }

    @Test
    void rejectsMostAbsentKeysOnceMissesHaveCausedScan() {
        writeKeys(0, 120_000);
        assertThat(countAcceptedKeys(-1000, 0)).isEqualTo(1000);

        recordMisses(2);
        writeKeys(120_000, 130_000);

        assertThat(countAcceptedKeys(0, 130_000)).isEqualTo(130_000);
        assertThat(countAcceptedKeys(-1000, 0)).isLessThan(30);
    }

    @Test
    void acceptsKeysThatAreStillBufferedWhenScanBegins() {
        writeKeys(0, 10);

        recordMisses(1);

        assertThat(countAcceptedKeys(0, 10)).isEqualTo(10);
        assertThat(countAcceptedKeys(-1000, 0)).isLessThan(30);
    }

    @Test
    void buildsFilterFromAppliedChangesWithoutAnyRead() {
        writeKeys(0, 20_000);
        List<IndexChange> changes = createKeys(0, 1000)
                .map(key -> new IndexChange(key, Bytes.EMPTY))
                .toList();

        filter.anticipateMisses(changes, 7);
        assertThat(countAcceptedKeys(-1000, 0)).isEqualTo(1000);
        filter.anticipateMisses(changes, 7);

        assertThat(countAcceptedKeys(0, 20_000)).isEqualTo(20_000);
        assertThat(countAcceptedKeys(-1000, 0)).isLessThan(30);
    }

    @Test
    void replacesSaturatedFilter() {
        recordMisses(1);
        writeKeys(0, 400_000);
        assertThat(countAcceptedKeys(-1000, 0)).isGreaterThan(300);

        recordMisses(6);

        assertThat(countAcceptedKeys(-1000, 0)).isLessThan(30);
    }

    @Test
    void acceptsKeysThatAreWrittenDuringScan() {
        writeKeys(-30_000, 0);
        int keyCount = 0;
        for (int round = 0; round < 5; round++) {
            CompletableFuture<Void> scans = CompletableFuture.runAsync(() -> recordMisses(2));
            for (; !scans.isDone(); keyCount++) {
                writeKeys(keyCount, keyCount + 1);
            }
            scans.join();

            assertThat(countAcceptedKeys(0, keyCount)).isEqualTo(keyCount);
        }
    }

    @Test
    void largeCollectionWithoutMissesTakesNoMemoryFromAnother() {
        filter = new KeyFilter(store, RocksFamily.DEFAULT, buffer, Runnable::run, createBudget(130_000));
        writeKeys(IntStream.range(0, 400_000).mapToObj(number -> createKey("cold", number)));
        writeKeys(0, 20_000);
        store.flush();

        recordMisses(1);

        assertThat(countAcceptedKeys(-1000, 0)).isLessThan(30);
        assertThat(filter.mightContain(createKey("cold", 1))).isTrue();
    }

    /** Each filter takes all that one index may have. */
    @Test
    void buildsNoFilterBeyondBudgetOfNodeUntilAnotherIndexCloses() {
        IndexBudget budget = createBudget(125_000);
        List<KeyFilter> filters = Stream.generate(
                        () -> new KeyFilter(store, RocksFamily.DEFAULT, buffer, Runnable::run, budget))
                .limit(20)
                .toList();
        for (KeyFilter next : filters) {
            filter = next;
            recordMisses(1);
        }
        assertThat(filters)
                .filteredOn(built -> !built.mightContain(createKey("hot", 1)))
                .hasSize(MemoryBudget.KEY_FILTER_COUNT);

        filters.get(0).close();
        recordMisses(1);

        assertThat(filter.mightContain(createKey("hot", 1))).isFalse();
    }

    /** An index has 1% of the heap, of which its write-behind buffer takes a quarter. */
    private static IndexBudget createBudget(long filterBytes) {
        return new IndexBudget(filterBytes * 400 / 3, () -> 1);
    }

    private void recordMisses(int checkCount) {
        IntStream.range(0, checkCount * KeyFilter.MISSES_PER_CHECK)
                .forEach(unused -> filter.recordMiss(createKey("hot", -1)));
    }

    private long countAcceptedKeys(int start, int end) {
        return createKeys(start, end).filter(filter::mightContain).count();
    }

    private void writeKeys(int start, int end) {
        writeKeys(createKeys(start, end));
    }

    private void writeKeys(Stream<Bytes> keys) {
        filter.addChanges(keys.map(key -> new IndexChange(key, Bytes.EMPTY)).toList());
    }

    private void writeBatch(List<IndexChange> changes) {
        try (RocksBatch batch = store.createBatch()) {
            changes.forEach(
                    change -> batch.put(RocksFamily.DEFAULT, change.key().toArray(), new byte[0]));
            batch.commit();
        }
    }

    private static Stream<Bytes> createKeys(int start, int end) {
        return IntStream.range(start, end).mapToObj(number -> createKey("hot", number));
    }

    private static Bytes createKey(String collection, int number) {
        return IndexKeys.encodeDocumentKey(
                collection, new DocumentKey(Bytes.wrap(Longs.toByteArray(Integer.toUnsignedLong(number)))));
    }
}
