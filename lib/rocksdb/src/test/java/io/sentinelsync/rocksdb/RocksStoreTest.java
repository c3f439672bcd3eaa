package io.sentinelsync.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksStoreTest {
    private static final RocksFamily ROWS = new RocksFamily("rows");
    private static final byte[] KEY = {1};

    private final RocksResources resources = new RocksResources(16 << 20);

    @TempDir
    Path directory;

    @AfterEach
    void closeResources() {
        resources.close();
    }

    @Test
    void keepsExactlyTheFlushedBatchesAfterReopening() {
        try (RocksStore store = openStore()) {
            writeValue(store, new byte[] {1});
            store.flush();
            writeValue(store, new byte[] {2});
        }
        try (RocksStore store = openStore()) {
            assertThat(store.get(ROWS, KEY)).containsExactly(1);
            assertThat(store.getAll(RocksFamily.DEFAULT, List.of(KEY, new byte[] {9})))
                    .containsExactly(new byte[] {1}, null);
        }
    }

    @Test
    void flushesButPostponesCompactionsWithoutSpareSpace() {
        var value = new byte[100_000];
        try (RocksStore store = openStore()) {
            resources.limitCompactions(0);
            for (int seed = 0; seed < 5; seed++) {
                new Random(seed).nextBytes(value);
                writeValue(store, value);
                store.flush();
            }
            store.compactFamily(ROWS);
            assertThat(store.getDiskBytes(ROWS)).isGreaterThan(500_000);

            resources.limitCompactions(1L << 30);
            await().atMost(Duration.ofMinutes(1)).until(() -> {
                // RocksDB looks for a compaction after each flush.
                writeValue(store, value);
                store.flush();
                return store.getDiskBytes(ROWS) < 500_000;
            });
            assertThat(store.get(ROWS, KEY)).isEqualTo(value);
        }
    }

    @Test
    void viewAndCheckpointExcludeLaterWrites(@TempDir Path checkpointParent) {
        Path checkpoint = checkpointParent.resolve("checkpoint");
        try (RocksStore store = openStore()) {
            writeValue(store, new byte[] {1});
            store.createCheckpoint(checkpoint);
            try (RocksView view = store.openView()) {
                writeValue(store, new byte[] {2});
                try (RocksCursor cursor = view.openCursor(ROWS, KEY, new byte[] {2})) {
                    assertThat(cursor.getValue()).containsExactly(1);
                }
            }
        }
        try (RocksStore copy = RocksStore.open(resources, checkpoint, List.of(ROWS))) {
            assertThat(copy.get(ROWS, KEY)).containsExactly(1);
        }
    }

    @Test
    void reportsCorruptedBlockInsteadOfAbsentKey() throws IOException {
        byte[] value = new byte[4000];
        new Random(1).nextBytes(value);
        try (RocksStore store = openStore()) {
            writeValue(store, value);
            store.flush();
        }
        for (Path path : MoreFiles.listFiles(directory)) {
            if (path.toString().endsWith(".sst")) {
                byte[] content = Files.readAllBytes(path);
                content[100] ^= 1;
                Files.write(path, content);
            }
        }
        try (RocksStore store = openStore();
                RocksCursor cursor = store.openCursor(ROWS, KEY, null)) {
            assertFailure(() -> store.getAll(ROWS, List.of(KEY)), RocksError.DATABASE_CORRUPTED);
            assertFailure(cursor::isValid, RocksError.DATABASE_CORRUPTED);
            assertFailure(store::verifyChecksums, RocksError.DATABASE_CORRUPTED);
        }
    }

    @Test
    void refusesReadsAfterClose() {
        RocksStore store = openStore();
        store.close();
        assertFailure(() -> store.get(ROWS, KEY), RocksError.DATABASE_CLOSED);
    }

    private RocksStore openStore() {
        return RocksStore.open(resources, directory, List.of(ROWS));
    }

    private static void assertFailure(Runnable action, RocksError expectedCode) {
        assertThatThrownBy(action::run).matches(failure -> ServiceException.hasCode(failure, expectedCode));
    }

    private static void writeValue(RocksStore store, byte[] value) {
        try (RocksBatch batch = store.createBatch()) {
            batch.put(ROWS, KEY, value);
            batch.put(RocksFamily.DEFAULT, KEY, value);
            batch.commit();
        }
    }
}
