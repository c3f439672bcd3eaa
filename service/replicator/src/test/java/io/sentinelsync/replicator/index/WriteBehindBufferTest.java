package io.sentinelsync.replicator.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rocksdb.RocksError;
import io.sentinelsync.source.DocumentKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WriteBehindBufferTest {
    private static final int BATCH_BYTES = 2000;

    private final Map<Bytes, Bytes> database = new ConcurrentHashMap<>();
    private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
    private WriteBehindBuffer buffer = new WriteBehindBuffer(() -> BATCH_BYTES, backgroundTasks::add, this::writeBatch);
    private boolean isDiskFull;

    @Test
    void readsReturnLastChangeWhileDatabaseHoldsWholeEntries() {
        var random = new Random(1);
        Map<Bytes, Bytes> expected = new HashMap<>();
        List<Map<Bytes, Bytes>> statesAfterEntries = new ArrayList<>(List.of(Map.of()));
        for (int entryIndex = 0; entryIndex < 1000; entryIndex++) {
            List<IndexChange> changes = random.ints(1 + random.nextInt(10), 0, 300)
                    .mapToObj(number -> new IndexChange(
                            createKey(number), random.nextInt(4) == 0 ? null : encodeNumber(random.nextInt())))
                    .toList();
            buffer.addChanges(changes);
            changes.forEach(change -> expected.compute(change.key(), (key, previous) -> change.value()));
            statesAfterEntries.add(Map.copyOf(expected));
            if (random.nextInt(20) == 0 && !backgroundTasks.isEmpty()) {
                backgroundTasks.remove().run();
            }

            random.ints(20L * random.nextInt(2), 0, 300)
                    .mapToObj(WriteBehindBufferTest::createKey)
                    .forEach(key -> assertThat(readValue(key)).isEqualTo(expected.get(key)));
            assertThat(statesAfterEntries.lastIndexOf(database)).isGreaterThan(Math.max(-1, entryIndex - 100));
        }
        buffer.drainChanges();
        assertThat(database).isEqualTo(expected);
    }

    @Test
    void readerNeverSeesOlderValueDuringBackgroundWrites() {
        buffer = new WriteBehindBuffer(() -> 100, ForkJoinPool.commonPool(), this::writeBatch);
        buffer.addChanges(List.of(new IndexChange(createKey(0), encodeNumber(0))));
        var writtenVersion = new AtomicInteger();
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            for (int version = 1; version <= 100_000; version++) {
                buffer.addChanges(List.of(new IndexChange(createKey(0), encodeNumber(version))));
                writtenVersion.set(version);
            }
        });
        do {
            Bytes minValue = encodeNumber(writtenVersion.get());
            assertThat(readValue(createKey(0))).isGreaterThanOrEqualTo(minValue);
        } while (!writer.isDone());
        writer.join();
    }

    @Test
    void keepsChangesOfFailedWriteAndReportsFailureOnceFull() {
        Bytes largeValue = Bytes.wrap(new byte[BATCH_BYTES]);
        isDiskFull = true;
        buffer.addChanges(List.of(new IndexChange(createKey(0), largeValue)));
        backgroundTasks.remove().run();
        buffer.addChanges(List.of(new IndexChange(createKey(1), largeValue)));
        buffer.addChanges(List.of(new IndexChange(createKey(2), largeValue)));

        assertThat(readValue(createKey(0))).isEqualTo(largeValue);
        assertThatThrownBy(() -> buffer.addChanges(List.of(new IndexChange(createKey(3), largeValue))))
                .matches(failure -> ServiceException.hasCode(failure, RocksError.DATABASE_DISK_FULL));
        isDiskFull = false;
        buffer.drainChanges();
        assertThat(database).containsOnlyKeys(createKey(0), createKey(1), createKey(2));
    }

    @Test
    void drainsOnlyForRangeThatCanContainBufferedKey() {
        buffer.addChanges(List.of(new IndexChange(createKey(1), encodeNumber(1))));

        buffer.drainRange(IndexKeys.REJECTIONS_START, IndexKeys.REJECTIONS_END);
        assertThat(database).isEmpty();
        buffer.drainRange(createKey(0), createKey(2));
        assertThat(database).containsOnlyKeys(createKey(1));
    }

    private @Nullable Bytes readValue(Bytes key) {
        IndexChange change = buffer.findChange(key);
        return change != null ? change.value() : database.get(key);
    }

    private void writeBatch(List<IndexChange> changes) {
        if (isDiskFull) {
            throw new ServiceException(RocksError.DATABASE_DISK_FULL, "The disk is full.");
        }
        assertThat(changes).isSortedAccordingTo(Comparator.comparing(IndexChange::key));
        for (IndexChange change : changes) {
            Bytes value = change.value();
            database.compute(
                    Bytes.wrap(change.key().toArray()),
                    (key, previous) -> value == null ? null : Bytes.wrap(value.toArray()));
        }
    }

    private static Bytes createKey(int number) {
        return IndexKeys.encodeDocumentKey("jobs", new DocumentKey(encodeNumber(number)));
    }

    private static Bytes encodeNumber(int number) {
        return Bytes.wrap(Ints.toByteArray(number));
    }
}
