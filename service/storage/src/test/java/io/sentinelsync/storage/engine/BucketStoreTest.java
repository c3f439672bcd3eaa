package io.sentinelsync.storage.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rocksdb.RocksBatch;
import io.sentinelsync.rocksdb.RocksCursor;
import io.sentinelsync.rocksdb.RocksFamily;
import io.sentinelsync.rocksdb.RocksReader;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rocksdb.RocksStore;
import io.sentinelsync.storage.BucketPage;
import io.sentinelsync.storage.BucketRange;
import io.sentinelsync.storage.DownloadState;
import io.sentinelsync.storage.ModelClient;
import io.sentinelsync.storage.ModelStream;
import io.sentinelsync.storage.StorageError;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.Operation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class BucketStoreTest {
    private static final String BUCKET = "jobs[\"u1\"]";

    private final RocksResources resources = new RocksResources(64 << 20);
    private ModelStream model = new ModelStream(1);
    private CompactionBounds bounds = CompactionBounds.NONE;
    private BucketStore store;

    @TempDir
    Path directory;

    static BitSet getAllPartitions() {
        var partitions = new BitSet();
        partitions.set(0, Buckets.PARTITION_COUNT);
        return partitions;
    }

    static int countKeys(RocksStore database, RocksFamily family) {
        int count = 0;
        try (RocksCursor cursor = database.openCursor(family, new byte[1], null)) {
            for (; cursor.isValid(); cursor.next()) {
                count++;
            }
        }
        return count;
    }

    @BeforeEach
    void openStore() {
        store = BucketStore.open(resources, directory, EngineLimits.DEFAULT);
        store.initializePartitions(getAllPartitions());
    }

    @AfterEach
    void closeStore() {
        store.close();
        resources.close();
    }

    @Test
    void newClientDownloadsTwoRowsAfter100000UpdatesBesideAnUntouchedRow() {
        model.putRow(BUCKET, 0, 100);
        for (int entryCount = 0; entryCount < 1000; entryCount++) {
            IntStream.range(0, 100).forEach(update -> model.putRow(BUCKET, 1, 100));
            publishCheckpoint();
        }
        compactStore(model.getHead().checkpointId(), 0);

        assertThat(syncClient(new ModelClient(BUCKET)))
                .containsExactlyInAnyOrder(Operation.Kind.PUT, Operation.Kind.MOVE, Operation.Kind.PUT);
        store.flush();
        new PackCollector(store).collectGarbage();
        store.reclaimDiskSpace();
        assertThat(store.getDiskBytes() - store.getResumeDataBytes()).isLessThan(20_000);
        assertThat(store.getResumeDataBytes()).isLessThan(6 * 100_000);
    }

    @Test
    void readsSweptBucketOfOneRowWithoutCursor() {
        long checkpointId = publishRows(1);
        compactStore(checkpointId, 0);
        RocksStore database = store.getDatabase();
        assertThat(countKeys(database, Families.SEGMENTS)).isOne();
        List<String> calls = new ArrayList<>();
        RocksReader reader = Reflection.newProxy(RocksReader.class, (proxy, method, arguments) -> {
            calls.add(method.getName() + " " + ((RocksFamily) arguments[0]).name());
            return method.invoke(database, arguments);
        });

        try (var payloads = new PayloadReader(reader, store.getPartitions())) {
            var view = BucketView.open(reader, new BucketKeys(BUCKET), checkpointId);
            BucketPage page = new PageReader(view, EngineLimits.DEFAULT, bounds, new SupersededWindowCache())
                    .readPage(new BucketRange(BUCKET, 0), 1000, payloads);
            assertThat(page.operations()).extracting(Operation::kind).containsExactly(Operation.Kind.PUT);
        }

        assertThat(calls).containsExactly("get heads", "get segments", "get payloads");
    }

    @Test
    void storesRowOnceForAllItsBucketsAndKeepsItForTheLastOne() {
        store.enableSharedRows();
        model.putRow(BUCKET, 0, 10);
        publishCheckpoint();
        List<String> buckets = IntStream.range(0, 2000)
                .mapToObj(index -> "readers[%d]".formatted(index))
                .toList();
        for (int version = 0; version < 3; version++) {
            model.putSharedRow(buckets, 1, 50_000);
            publishCheckpoint();
        }
        store.flush();
        assertThat(store.getDiskBytes()).isLessThan(1_000_000);
        assertThat(syncClient(new ModelClient(buckets.get(1000)))).containsOnlyOnce(Operation.Kind.PUT);

        buckets.subList(0, 1999).forEach(bucket -> model.removeRow(bucket, 1));
        publishCheckpoint();
        compactStore(model.getHead().checkpointId(), 0);
        new PackCollector(store).collectGarbage();
        assertThat(countKeys(store.getDatabase(), Families.RELOCATED_PACKS)).isPositive();
        assertThat(syncClient(new ModelClient(buckets.get(1999)))).containsOnlyOnce(Operation.Kind.PUT);
    }

    @Test
    void newClientSkipsVersionsThatAreNotCompactedYet() {
        IntStream.range(0, 50).forEach(update -> model.putRow(BUCKET, update % 2, 10));
        model.removeRow(BUCKET, 0);
        publishCheckpoint();

        assertThat(syncClient(new ModelClient(BUCKET)))
                .containsExactly(Operation.Kind.MOVE, Operation.Kind.PUT, Operation.Kind.MOVE);
    }

    @Test
    void servesRowOfCheckpointThatAnUnpublishedOperationSupersedes() {
        model.putRow(BUCKET, 0, 10);
        model.putRow(BUCKET, 1, 10);
        long checkpointId = publishCheckpoint();
        model.removeRow(BUCKET, 0);
        IntStream.range(0, 5000).forEach(update -> model.putRow(BUCKET, 1, 10));
        store.applyEntry(model.commitEntry(false));
        compactStore(checkpointId, checkpointId);

        assertThat(syncClient(new ModelClient(BUCKET))).containsExactly(Operation.Kind.PUT, Operation.Kind.PUT);
    }

    @Test
    void clientAtResumeFloorGetsCompactedRemove() {
        ModelClient client = syncClientBeforeRemove();
        compactStore(model.getHead().checkpointId(), client.getRange().afterOpId());

        assertThat(syncClient(client)).containsExactly(Operation.Kind.REMOVE);
        assertThat(syncClient(new ModelClient(BUCKET)))
                .containsExactly(Operation.Kind.MOVE, Operation.Kind.PUT, Operation.Kind.MOVE);
    }

    @Test
    void clientBelowResumeFloorGetsClearAndWholeBucket() {
        ModelClient client = syncClientBeforeRemove();
        compactStore(model.getHead().checkpointId(), model.getHead().checkpointId());

        assertThat(countKeys(store.getDatabase(), Families.HISTORY)).isZero();
        assertThat(syncClient(client)).containsExactly(Operation.Kind.CLEAR, Operation.Kind.PUT, Operation.Kind.MOVE);
    }

    @Test
    void continuationBelowResumeFloorIsFlaggedAndKeepsProgress() {
        IntStream.range(0, 10_000).forEach(rowId -> model.putRow(BUCKET, rowId, 10));
        long checkpointId = publishCheckpoint();
        compactStore(checkpointId, 0);
        assertThat(DownloadState.decode(readPage(new BucketRange(BUCKET, 0), checkpointId)
                                .continuation())
                        .isBelowResumeFloor())
                .isFalse();
        compactStore(checkpointId, checkpointId);

        BucketPage first = readPage(new BucketRange(BUCKET, 0), checkpointId);

        assertThat(DownloadState.decode(first.continuation()).isBelowResumeFloor())
                .isTrue();
        assertThat(readPage(first.getNextRange(), checkpointId)
                        .operations()
                        .get(0)
                        .opId())
                .isGreaterThan(first.nextAfter());
    }

    @Test
    void continuationBelowResumeFloorGetsClearOnceALaterRemoveHasExpired() {
        IntStream.range(0, 10_000).forEach(rowId -> model.putRow(BUCKET, rowId, 10));
        long firstCheckpointId = publishCheckpoint();
        compactStore(firstCheckpointId, firstCheckpointId);
        var client = new ModelClient(BUCKET);
        client.applyPage(readPage(client.getRange(), firstCheckpointId), firstCheckpointId);
        model.removeRow(BUCKET, 0);
        long lastCheckpointId = publishCheckpoint();
        compactStore(lastCheckpointId, lastCheckpointId);

        assertThat(syncClient(client)).containsOnlyOnce(Operation.Kind.CLEAR);
    }

    /** With 2,049 rows, the first page ends at the last operation that the restore keeps. */
    @ParameterizedTest
    @ValueSource(ints = {2049, 3000})
    void continuationGetsClearAfterRestoreUndoesTheRemoveOfAnOmittedRow(int rowCount, @TempDir Path backupDirectory) {
        long backupCheckpointId = publishRows(rowCount);
        model.removeRow(BUCKET, 0);
        long lostCheckpointId = publishCheckpoint();
        compactStore(lostCheckpointId, backupCheckpointId);
        var client = new ModelClient(BUCKET);
        client.applyPage(readPage(client.getRange(), lostCheckpointId, 1 << 20), lostCheckpointId);

        restoreRows(rowCount, backupDirectory);

        assertThat(syncClient(client)).containsOnlyOnce(Operation.Kind.CLEAR);
    }

    @Test
    void continuationGetsClearAfterRestoreUndoesADownloadedRow(@TempDir Path backupDirectory) {
        publishRows(10);
        IntStream.range(10, 3000).forEach(rowId -> model.putRow(BUCKET, rowId, 10));
        long lostCheckpointId = publishCheckpoint();
        var client = new ModelClient(BUCKET);
        client.applyPage(readPage(client.getRange(), lostCheckpointId), lostCheckpointId);

        restoreRows(10, backupDirectory);
        publishRows(1);

        assertThat(syncClient(client)).containsOnlyOnce(Operation.Kind.CLEAR);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reconnectAboveResumeFloorGetsOmittedRowAfterRestore(boolean isSwept, @TempDir Path backupDirectory) {
        publishRows(5000);
        model.removeRow(BUCKET, 0);
        long lostCheckpointId = publishCheckpoint();
        compactStore(isSwept ? lostCheckpointId : 0, 0);
        var client = new ModelClient(BUCKET);
        // Only the first page omits a row.
        client.applyPage(readPage(client.getRange(), lostCheckpointId), lostCheckpointId);
        client.applyPage(readPage(client.getRange(), lostCheckpointId), lostCheckpointId);
        if (!DownloadState.decode(client.getRange().continuation()).needsResumeMarker()) {
            client.reconnect();
        }

        restoreRows(5000, backupDirectory);

        assertThat(syncClient(client)).containsOnlyOnce(Operation.Kind.CLEAR);
    }

    @Test
    void newClientSkipsVersionsThatALaterPageSupersedes() {
        compactStore(publishRows(3000), 0);
        model.removeRow(BUCKET, 0);
        model.putRow(BUCKET, 1, 10);
        compactStore(publishCheckpoint(), 0);

        assertThat(syncClient(new ModelClient(BUCKET)))
                .filteredOn(Operation.Kind.PUT::equals)
                .hasSize(2999);
    }

    @Test
    void sweepsBucketWhoseUnsweptEntriesExceedThePageLookahead() {
        int remainingRowCount = removeRowsBeyondLookahead();
        compactStore(model.getHead().checkpointId(), 0);

        assertThat(syncClient(new ModelClient(BUCKET)))
                .filteredOn(Operation.Kind.PUT::equals)
                .hasSize(remainingRowCount);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void sendsNoVersionThatIsSupersededBeyondThePageLookahead(long afterOpId) {
        removeRowsBeyondLookahead();
        long earlierCheckpointId = model.getHead().checkpointId();
        IntStream.range(500, 1200).forEach(rowId -> model.putRow(BUCKET, rowId, 10));
        long checkpointId = publishCheckpoint();
        model.putRow(BUCKET, 300, 10);
        long laterCheckpointId = publishCheckpoint();

        // The later downloads use the scans of the first one.
        for (long readOpId : List.of(checkpointId, earlierCheckpointId, laterCheckpointId)) {
            assertThat(readOperations(new BucketRange(BUCKET, afterOpId), readOpId))
                    .filteredOn(operation -> operation.kind() == Operation.Kind.PUT)
                    .containsExactlyInAnyOrderElementsOf(
                            model.computeRows(BUCKET, readOpId).values());
        }
    }

    @Test
    void sendsNoRecentSupersededVersionToClientThatReportsAnOldPosition() {
        model.putRow(BUCKET, 0, 10);
        model.putRow(BUCKET, 1, 10);
        model.putRow(BUCKET, 1, 10);
        model.removeRow(BUCKET, 0);

        assertThat(readOperations(new BucketRange(BUCKET, 1), publishCheckpoint()))
                .map(Operation::kind)
                .containsExactly(Operation.Kind.MOVE, Operation.Kind.PUT, Operation.Kind.REMOVE);
    }

    @Test
    @ExpectedToFail(
            value =
                    "A reported position is not authenticated; see journal/bugs/storage/bug-superseded-rows-reach-new-reader.md",
            withExceptions = AssertionError.class)
    void sendsNoRemovedRowIdToClientThatNeverHeldTheRow() {
        model.putRow(BUCKET, 0, 10);
        model.removeRow(BUCKET, 0);

        assertThat(readOperations(new BucketRange(BUCKET, 1), publishCheckpoint()))
                .noneMatch(operation -> operation.rowKey().length() > 0);
    }

    /** The removals exceed the page lookahead, and a client can report any position and any continuation. */
    @ParameterizedTest
    @ValueSource(longs = {-1, 0, 1, Long.MAX_VALUE})
    void sendsNoHistoryBelowResumeFloorBeforeTheSweep(long removesAfterOpId) {
        int remainingRowCount = removeRowsBeyondLookahead();
        long checkpointId = model.getHead().checkpointId();
        bounds = new CompactionBounds(bounds.horizonOpId(), checkpointId);
        BucketRange range = removesAfterOpId < 0
                ? new BucketRange(BUCKET, 1)
                : new BucketRange(BUCKET, 1, new DownloadState(1, 0, removesAfterOpId, false, 0, 0, false).encode());

        assertThat(readOperations(range, checkpointId))
                .filteredOn(operation -> operation.rowKey().length() > 0)
                .hasSize(remainingRowCount)
                .containsExactlyInAnyOrderElementsOf(
                        model.computeRows(BUCKET, checkpointId).values());
        assertThat(syncClient(new ModelClient(BUCKET))).doesNotContain(Operation.Kind.CLEAR, Operation.Kind.REMOVE);
    }

    /** A gateway sends a separate CLEAR, the marker and the page, so the client has that CLEAR alone or all three. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reconnectBetweenClearAndItsMarkerGetsOmittedRowAfterRestore(boolean hasPage, @TempDir Path backupDirectory) {
        long backupCheckpointId = publishRows(5000);
        var client = new ModelClient(BUCKET);
        client.applyPage(readPage(client.getRange(), backupCheckpointId, 1), backupCheckpointId);
        client.reconnect();
        model.removeRow(BUCKET, 0);
        long lostCheckpointId = publishCheckpoint();
        compactStore(lostCheckpointId, client.getRange().afterOpId() + 1);
        BucketPage page = readPage(client.getRange(), lostCheckpointId);
        assertThat(page.operations().get(0).kind()).isEqualTo(Operation.Kind.CLEAR);
        assertThat(DownloadState.decode(page.continuation()).needsResumeMarker())
                .isTrue();
        var clear = new Operation(BUCKET, 1, Operation.Kind.CLEAR, 0, Bytes.EMPTY, Bytes.EMPTY);
        client.applyPage(new BucketPage(BUCKET, List.of(clear), 1, Bytes.EMPTY, true), lostCheckpointId);
        if (hasPage) {
            client.applyPage(page, lostCheckpointId);
        }

        restoreRows(5000, backupDirectory);

        // It compares the client's rows and checksum with the restored ones.
        assertThat(syncClient(client)).filteredOn(Operation.Kind.CLEAR::equals).hasSize(hasPage ? 3 : 1);
    }

    /** Publishes more removals than a page searches, without a sweep, and returns the number of remaining rows. */
    private int removeRowsBeyondLookahead() {
        var limits = new EngineLimits(6, 3, 8, 1000, 100, 2000);
        store.close();
        store = BucketStore.open(resources, directory.resolve("small-pages"), limits);
        store.initializePartitions(getAllPartitions());
        int lookaheadCount = limits.getLookaheadEntryCount();
        int rowCount = 10 * lookaheadCount;
        compactStore(publishRows(rowCount), 0);
        IntStream.rangeClosed(0, lookaheadCount).forEach(rowId -> model.removeRow(BUCKET, rowId));
        publishCheckpoint();
        return rowCount - lookaheadCount - 1;
    }

    @Test
    void clientBelowResumeFloorKeepsUnchangedBucket() {
        ModelClient client = syncClientBeforeRemove();
        syncClient(client);
        long checkpointId = publishCheckpoint();
        compactStore(checkpointId, checkpointId);

        assertThat(syncClient(client)).isEmpty();
    }

    /** A stream shard publishes checkpoints of its own while another one scans. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletesVersionsBetweenCheckpointsDuringEachSnapshot(boolean isOtherShardScanning) {
        int rowCount = 100;
        long checkpointId = publishRows(rowCount);
        var compactor = new Compactor(store);
        var returningClient = new ModelClient(BUCKET);
        syncClient(returningClient);
        for (int snapshot = 0; snapshot < 2; snapshot++) {
            for (int version = 0; version < 50; version++) {
                IntStream.range(0, rowCount).forEach(rowId -> model.putRow(BUCKET, rowId, 10));
                model.removeRow(BUCKET, version);
                store.applyEntry(model.commitEntry(isOtherShardScanning));
                bounds = new CompactionBounds(
                        checkpointId,
                        0,
                        new SnapshotSpan(checkpointId, model.getHead().lastOpId()));
                compactor.compactBuckets(bounds, Integer.MAX_VALUE);
            }

            BucketHead head = BucketHead.readFrom(store.getDatabase(), new BucketKeys(BUCKET));
            assertThat(head.stored.count() + head.tail.size()).isLessThan(4L * rowCount);
            // The served checkpoint is complete, and no point within the span is.
            syncClient(new ModelClient(BUCKET));
            long dividingOpId = checkpointId + 1;
            assertThatThrownBy(() -> readPage(new ModelClient(BUCKET).getRange(), dividingOpId))
                    .matches(failure -> ServiceException.hasCode(failure, StorageError.READ_POINT_COMPACTED));
            checkpointId = publishCheckpoint();
            assertThat(syncClient(returningClient)).doesNotContain(Operation.Kind.CLEAR);
        }
    }

    /** On a lagging source, the checkpoint that ends a snapshot is far below the last operation. A small bucket is swept in one transaction. */
    @ParameterizedTest
    @ValueSource(ints = {100, 5000})
    void sweepsNothingThroughCheckpointWithinSweptSpan(int rowCount) {
        long previousId = publishRows(rowCount);
        long dividingId = 0;
        for (int version = 0; version < 4; version++) {
            dividingId = model.getHead().lastOpId();
            IntStream.range(0, rowCount).forEach(rowId -> model.putRow(BUCKET, rowId, 10));
            store.applyEntry(model.commitEntry(false));
        }
        var span = new SnapshotSpan(previousId, model.getHead().lastOpId());
        new Compactor(store).compactBuckets(new CompactionBounds(previousId, 0, span), Integer.MAX_VALUE);

        compactStore(dividingId, dividingId);

        assertThat(BucketHead.readFrom(store.getDatabase(), new BucketKeys(BUCKET)).compactedOpId)
                .isLessThanOrEqualTo(previousId);
        compactStore(publishCheckpoint(), 0);
        assertThat(syncClient(new ModelClient(BUCKET)))
                .filteredOn(Operation.Kind.PUT::equals)
                .hasSize(rowCount);
        assertThat(BucketHead.readFrom(store.getDatabase(), new BucketKeys(BUCKET)).sweptSpan)
                .isEqualTo(SnapshotSpan.NONE);
    }

    @Test
    void readsStoredHeadWithSweptSpan() {
        byte[] stored = HexFormat.of().parseHex("00090000000107000009043202140203090432");

        BucketHead head = BucketHead.decode(stored);

        assertThat(head.sweptSpan).isEqualTo(new SnapshotSpan(3, 9));
        assertThat(head.storedAfterSpanSweep).isEqualTo(new EntryTotals(4, 50));
        assertThat(head.encode()).isEqualTo(stored);
    }

    @Test
    void downloadThatCompactionOvertakesKeepsItsProgress() {
        IntStream.range(0, 10_000).forEach(rowId -> model.putRow(BUCKET, rowId, 10));
        long firstCheckpointId = publishCheckpoint();
        compactStore(firstCheckpointId, firstCheckpointId);
        var client = new ModelClient(BUCKET);
        client.applyPage(readPage(client.getRange(), firstCheckpointId), firstCheckpointId);
        IntStream.range(5000, 10_000).forEach(rowId -> model.putRow(BUCKET, rowId, 10));
        compactStore(publishCheckpoint(), firstCheckpointId);

        assertThatThrownBy(() -> readPage(client.getRange(), firstCheckpointId))
                .matches(failure -> ServiceException.hasCode(failure, StorageError.READ_POINT_COMPACTED));
        assertThat(syncClient(client))
                .doesNotContain(Operation.Kind.CLEAR)
                .filteredOn(Operation.Kind.PUT::equals)
                .hasSize(10_000);
    }

    @Test
    void compactionKeepsOperationsThatAreAppliedAfterItsScan() {
        // The end of the first snapshot changes the partitions' generation, which would cancel the transaction.
        publishCheckpoint();
        IntStream.range(0, 10).forEach(update -> model.putRow(BUCKET, 0, 10));
        bounds = new CompactionBounds(publishCheckpoint(), 0);
        var transactionCount = new AtomicInteger();

        new Compactor(store).compactBuckets(bounds, Integer.MAX_VALUE, () -> {
            model.putRow(BUCKET, transactionCount.incrementAndGet(), 10);
            publishCheckpoint();
            return false;
        });

        assertThat(BucketHead.readFrom(store.getDatabase(), new BucketKeys(BUCKET)).sweptOpId)
                .isPositive();
        assertThat(syncClient(new ModelClient(BUCKET)))
                .filteredOn(Operation.Kind.PUT::equals)
                .hasSize(1 + transactionCount.get());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void boundsTailAboveHorizon(boolean runsCompactionPasses) {
        model.putRow("other", 0, 10);
        long horizonOpId = publishCheckpoint();
        for (int entryCount = 0; entryCount < 100; entryCount++) {
            IntStream.range(0, 20).forEach(rowId -> model.putRow(BUCKET, rowId, 10));
            publishCheckpoint();
            if (runsCompactionPasses) {
                compactStore(horizonOpId, 0);
            }

            assertThat(BucketHead.readFrom(store.getDatabase(), new BucketKeys(BUCKET)).tail)
                    .hasSizeLessThan(EngineLimits.DEFAULT.tailEntryCount());
        }
    }

    @Test
    void refusesEntryThatWasAlreadyApplied() {
        model.putRow(BUCKET, 0, 10);
        FeedEntry entry = model.commitEntry(true);
        store.applyEntry(entry);

        assertThatThrownBy(() -> store.applyEntry(entry)).hasMessageContaining("is not above previousOpId");
        assertThat(syncClient(new ModelClient(BUCKET))).containsExactly(Operation.Kind.PUT);
    }

    @Test
    void discardsImportThatACrashInterrupted() {
        store.dropPartitions(getAllPartitions());
        store.beginImport(getAllPartitions(), model.commitEntry(true).head());
        model.putRow(BUCKET, 0, 10);
        publishCheckpoint();
        store.flush();
        store.close();
        store = BucketStore.open(resources, directory, EngineLimits.DEFAULT);

        assertThat(store.getPartitions().getSubscribed().cardinality()).isZero();
        assertThat(countKeys(store.getDatabase(), Families.HEADS)).isZero();
    }

    @Test
    void refusesUnknownFormatVersion() {
        try (RocksBatch batch = store.getDatabase().createBatch()) {
            batch.put(Families.STATE, "head".getBytes(UTF_8), new byte[] {99});
            batch.commit();
        }
        store.flush();
        store.close();

        assertThatThrownBy(() -> BucketStore.open(resources, directory, EngineLimits.DEFAULT))
                .hasMessageContaining("bucket storage has format version 99");
    }

    @Test
    @ExpectedToFail(
            value =
                    "The horizon stays at the served checkpoint, so versions that no checkpoint can show are kept until the re-snapshot ends.",
            withExceptions = AssertionError.class)
    void deletesVersionsThatAreReplacedDuringResnapshot() {
        int rowBytes = 50_000;
        long checkpointId = publishRows(1);
        for (int version = 0; version < 100; version++) {
            model.putRow(BUCKET, 0, rowBytes);
            store.applyEntry(model.commitEntry(false));
        }

        compactStore(checkpointId, 0);
        store.flush();
        new PackCollector(store).collectGarbage();
        store.reclaimDiskSpace();

        assertThat(store.getDiskBytes()).isLessThan(10L * rowBytes);
    }

    private ModelClient syncClientBeforeRemove() {
        model.putRow(BUCKET, 0, 10);
        model.putRow(BUCKET, 1, 10);
        publishCheckpoint();
        var client = new ModelClient(BUCKET);
        syncClient(client);
        model.removeRow(BUCKET, 0);
        publishCheckpoint();
        return client;
    }

    private long publishRows(int rowCount) {
        IntStream.range(0, rowCount).forEach(rowId -> model.putRow(BUCKET, rowId, 10));
        return publishCheckpoint();
    }

    /** Resets the store and the model to the test's first {@link #publishRows}, with a checkpoint above the lost IDs. */
    private void restoreRows(int rowCount, Path backupDirectory) {
        long lostCheckpointId = model.getHead().checkpointId();
        store.close();
        store = BucketStore.open(resources, backupDirectory, EngineLimits.DEFAULT);
        store.initializePartitions(getAllPartitions());
        model = new ModelStream(1);
        bounds = CompactionBounds.NONE;
        long checkpointId = publishRows(rowCount);
        while (checkpointId <= lostCheckpointId) {
            checkpointId = publishCheckpoint();
        }
    }

    private long publishCheckpoint() {
        store.applyEntry(model.commitEntry(true));
        return model.getHead().checkpointId();
    }

    private void compactStore(long horizonOpId, long floorOpId) {
        bounds = new CompactionBounds(horizonOpId, floorOpId);
        new Compactor(store).compactBuckets(bounds, Integer.MAX_VALUE);
    }

    private List<Operation.Kind> syncClient(ModelClient client) {
        long checkpointId = model.getHead().checkpointId();
        return client.syncToCheckpoint(model, checkpointId, range -> readPage(range, checkpointId)).stream()
                .map(Operation::kind)
                .toList();
    }

    private List<Operation> readOperations(BucketRange firstRange, long checkpointId) {
        BucketRange range = firstRange;
        List<Operation> operations = new ArrayList<>();
        for (boolean hasMore = true; hasMore; ) {
            BucketPage page = readPage(range, checkpointId);
            operations.addAll(page.operations());
            range = page.getNextRange();
            hasMore = page.hasMore();
        }
        return operations;
    }

    private BucketPage readPage(BucketRange range, long checkpointId) {
        return readPage(range, checkpointId, 64 << 10);
    }

    private BucketPage readPage(BucketRange range, long checkpointId, int maxBytes) {
        try (StoreView view = store.openView()) {
            return view.readPages(List.of(range), checkpointId, maxBytes, bounds)
                    .get(0)
                    .orElseThrow();
        }
    }
}
