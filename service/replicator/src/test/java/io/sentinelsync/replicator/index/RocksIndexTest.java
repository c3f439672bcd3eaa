package io.sentinelsync.replicator.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.source.DocumentKey;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.bson.BsonInt32;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RocksIndexTest {
    private static final Bytes KEY = IndexKeys.encodeDocumentKey("orders", DocumentKey.fromBsonValue(new BsonInt32(1)));
    private static final Bytes NORTH = createRecord("north");
    private static final Bytes SOUTH = createRecord("south");

    private final RocksResources resources = new RocksResources(16 << 20);

    @TempDir
    Path directory;

    private RocksIndex index;

    @BeforeEach
    void openIndex() throws IOException {
        index = new RocksIndex(
                resources, directory.resolve("stream"), Runnable::run, new IndexBudget(512 << 20, () -> 16));
        index.writeChanges(List.of(new IndexChange(KEY, NORTH)));
    }

    @AfterEach
    void closeIndex() {
        index.close();
        resources.close();
    }

    @Test
    void newLeaderKnowsLocationsThatItAppliedAsFollower() {
        var overlay = new IndexOverlay(index);

        assertThat(knowsLocation(overlay::isKnownUpdateInPlace, "north")).isTrue();
        assertThat(knowsLocation(overlay::isKnownUpdateInPlace, "south")).isFalse();
    }

    @Test
    void appliedLocationIsIgnoredWhileMoveIsUncommitted() {
        var overlay = new IndexOverlay(index);
        overlay.addChange(new IndexChange(KEY, SOUTH));
        assertThat(knowsLocation(overlay::isKnownUpdateInPlace, "north")).isFalse();

        index.writeChanges(overlay.finishEntry());
        overlay.releaseEntry();
        assertThat(knowsLocation(overlay::isKnownUpdateInPlace, "north")).isFalse();
        assertThat(knowsLocation(overlay::isKnownUpdateInPlace, "south")).isTrue();
    }

    @Test
    void replacedDatabaseDiscardsCachedLocations() throws IOException {
        Path checkpoint = directory.resolve("checkpoint");
        index.createCheckpoint(checkpoint);
        index.writeChanges(List.of(new IndexChange(KEY, SOUTH)));

        index.replaceDatabase(checkpoint);

        assertThat(index.readValue(KEY)).isEqualTo(NORTH);
        assertThat(knowsLocation(index::isKnownUpdateInPlace, "south")).isFalse();
    }

    @Test
    void verificationFindsDamagedBlockThatNoReadHasNeeded() throws IOException {
        damageMiddleBlock();
        assertThat(index.isCorrupted()).isFalse();

        assertThatThrownBy(index::verifyChecksums).matches(RocksIndex::isRepairable);

        assertThat(index.isCorrupted()).isTrue();
    }

    /** A compaction that meets the damaged block makes RocksDB refuse writes, as a flush on a full disk does. */
    @Test
    void refusesReadsAndFlushesInsteadOfThrowingOnceAWriteHasFailed() throws IOException {
        damageMiddleBlock();

        await().pollInterval(Duration.ofMillis(1)).atMost(Duration.ofMinutes(1)).until(() -> {
            writeRecords();
            return !index.flush();
        });
        writeRecords();

        assertThat(index.needsReopen()).isTrue();
        assertThat(index.flush()).isFalse();
        assertThat(knowsLocation(index::isKnownUpdateInPlace, "north")).isFalse();
        assertThatThrownBy(() -> index.readValue(KEY)).hasMessageContaining("waits to be reopened");
        assertThatThrownBy(() -> index.readRange(IndexKeys.REJECTIONS_START, IndexKeys.REJECTIONS_END, 1))
                .hasMessageContaining("waits to be reopened");
        assertThatThrownBy(index::verifyChecksums).hasMessageContaining("waits to be reopened");
    }

    private void damageMiddleBlock() throws IOException {
        writeRecords();
        assertThat(index.flush()).isTrue();
        try (DirectoryStream<Path> tables = Files.newDirectoryStream(directory.resolve("stream/index"), "*.sst")) {
            Path table = Iterables.getOnlyElement(tables);
            byte[] content = Files.readAllBytes(table);
            content[content.length / 2] ^= 1;
            Files.write(table, content, StandardOpenOption.WRITE);
        }
    }

    private void writeRecords() {
        index.writeChanges(IntStream.range(0, 5000)
                .mapToObj(id -> new IndexChange(
                        IndexKeys.encodeDocumentKey("orders", DocumentKey.fromBsonValue(new BsonInt32(id))), NORTH))
                .toList());
    }

    /** Tries many updates, because the cache cannot tell each one from an unchanged record. */
    private static boolean knowsLocation(BiPredicate<Bytes, Bytes> isKnownUpdateInPlace, String bucket) {
        return LongStream.range(1, 20)
                .anyMatch(rowHash -> isKnownUpdateInPlace.test(KEY, createRecord(bucket, rowHash)));
    }

    private static Bytes createRecord(String bucket) {
        return createRecord(bucket, 1);
    }

    private static Bytes createRecord(String bucket, long rowHash) {
        return IndexRecords.encodeRows(List.of(new Row(bucket, Bytes.fromUtf8("row"), Bytes.EMPTY, rowHash)));
    }
}
