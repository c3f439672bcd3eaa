package io.sentinelsync.replicator.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.source.DocumentKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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
        index = new RocksIndex(resources, directory.resolve("stream"), Runnable::run, () -> 1 << 20);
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

        assertThat(overlay.isKnownUnmoved(KEY, NORTH)).isTrue();
        assertThat(overlay.isKnownUnmoved(KEY, SOUTH)).isFalse();
    }

    @Test
    void appliedLocationIsIgnoredWhileMoveIsUncommitted() {
        var overlay = new IndexOverlay(index);
        overlay.addChange(new IndexChange(KEY, SOUTH));
        assertThat(overlay.isKnownUnmoved(KEY, NORTH)).isFalse();

        index.writeChanges(overlay.finishEntry());
        overlay.releaseEntry();
        assertThat(overlay.isKnownUnmoved(KEY, NORTH)).isFalse();
        assertThat(overlay.isKnownUnmoved(KEY, SOUTH)).isTrue();
    }

    @Test
    void replacedDatabaseDiscardsCachedLocations() throws IOException {
        Path checkpoint = directory.resolve("checkpoint");
        index.createCheckpoint(checkpoint);
        index.writeChanges(List.of(new IndexChange(KEY, SOUTH)));

        index.replaceDatabase(checkpoint);

        assertThat(index.readValue(KEY)).isEqualTo(NORTH);
        assertThat(index.isKnownUnmoved(KEY, SOUTH)).isFalse();
    }

    private static Bytes createRecord(String bucket) {
        return IndexRecords.encodeRows(List.of(new Row(bucket, Bytes.fromUtf8("row"), Bytes.EMPTY, 1)));
    }
}
