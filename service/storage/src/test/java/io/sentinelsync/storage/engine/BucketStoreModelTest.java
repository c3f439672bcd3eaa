package io.sentinelsync.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rocksdb.RocksCursor;
import io.sentinelsync.rocksdb.RocksFamily;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rocksdb.RocksStore;
import io.sentinelsync.storage.BucketPage;
import io.sentinelsync.storage.BucketRange;
import io.sentinelsync.storage.BucketSummary;
import io.sentinelsync.storage.ModelClient;
import io.sentinelsync.storage.ModelStream;
import io.sentinelsync.storage.StorageError;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.Operation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random writes, compaction, crashes and copies on two replicas with independent horizons and floors, while clients
 * take each page from either replica and reconnect at any point.
 */
class BucketStoreModelTest {
    private static final EngineLimits LIMITS = new EngineLimits(6, 3, 8, 5, 100, 2000);
    private static final int BUCKET_COUNT = 5;
    private static final int STEP_COUNT = 2500;

    private final RocksResources resources = new RocksResources(32 << 20);
    private final List<Replica> replicas = new ArrayList<>();
    private final List<Long> checkpoints = new ArrayList<>(List.of(0L));
    private final Map<ModelClient, Long> clientCheckpoints = new LinkedHashMap<>();
    private final Set<Operation.Kind> receivedKinds = EnumSet.noneOf(Operation.Kind.class);
    private Random random;
    private ModelStream model;

    /** Every span that a replica may have swept. */
    private final Set<SnapshotSpan> spans = new HashSet<>();

    private boolean hasLongSnapshots;

    @TempDir
    Path directory;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("storage.seedCount", 5));
    }

    @AfterEach
    void closeStores() {
        replicas.forEach(replica -> replica.store.close());
        resources.close();
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void clientsMatchTheModelAtEveryCheckpoint(long seed) {
        runRandomSteps(seed);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void clientsMatchTheModelWhileSnapshotSpansAreSwept(long seed) {
        hasLongSnapshots = true;

        runRandomSteps(seed);

        assertThat(spans).anyMatch(span -> !span.isEmpty());
    }

    private void runRandomSteps(long seed) {
        random = new Random(seed);
        model = new ModelStream(seed);
        replicas.add(new Replica(directory.resolve("first")));
        replicas.add(new Replica(directory.resolve("second")));
        IntStream.range(0, 3 * BUCKET_COUNT)
                .forEach(index -> clientCheckpoints.put(new ModelClient("b" + index % BUCKET_COUNT), 0L));
        for (int step = 0; step < STEP_COUNT; step++) {
            Collections.shuffle(replicas, random);
            Replica replica = replicas.get(0);
            int choice = random.nextInt(1000);
            if (choice < 150) {
                writeEntry();
            } else if (choice < 280) {
                replica.compactSomeBuckets();
            } else if (choice < 282) {
                replica.store.flush();
            } else if (choice < 284) {
                replica.restart();
            } else if (choice < 292) {
                copyPartition(replicas.get(1), replica);
            } else if (choice < 305) {
                compareRowListings();
            } else if (choice < 310) {
                replica.collectPacks();
            } else if (choice < 400) {
                checkSummary(replica);
            } else {
                advanceClient(replica);
            }
        }
        assertThat(receivedKinds).containsExactly(Operation.Kind.values());
        replicas.forEach(this::checkNothingLeaks);
    }

    private void writeEntry() {
        model.writeRandomRows(random.nextInt(12), BUCKET_COUNT, 50);
        if (random.nextInt(8) == 0) {
            model.putSharedRow(
                    IntStream.range(0, BUCKET_COUNT)
                            .mapToObj(index -> "b" + index)
                            .toList(),
                    0,
                    20);
        }
        FeedEntry entry = model.commitEntry(hasLongSnapshots ? random.nextInt(20) == 0 : random.nextInt(3) > 0);
        checkpoints.add(entry.head().checkpointId());
        replicas.forEach(Replica::catchUp);
    }

    private void advanceClient(Replica replica) {
        List<ModelClient> clients = List.copyOf(clientCheckpoints.keySet());
        ModelClient client = clients.get(random.nextInt(1 + random.nextInt(clients.size())));
        if (random.nextInt(10) == 0) {
            client.reconnect();
            clientCheckpoints.put(client, model.getHead().checkpointId());
        }
        long checkpointId = clientCheckpoints.get(client);
        try (StoreView view = replica.store.openView()) {
            BucketRange range = client.getRange();
            BucketPage page = view.readPages(List.of(range), checkpointId, 1 + random.nextInt(1200), replica.bounds)
                    .get(0)
                    .orElseThrow();
            assertThat(page.hasMore() && page.operations().isEmpty())
                    .as("a page without progress")
                    .isFalse();
            if (page.operations().stream().anyMatch(operation -> operation.kind() == Operation.Kind.CLEAR)) {
                assertThat(range.afterOpId())
                        .as("position that got CLEAR")
                        .isLessThan(getHighestBounds().floorOpId());
            }
            checkFloorHidesHistory(page, Math.min(checkpointId, replica.bounds.floorOpId()));
            client.applyPage(page, checkpointId);
            if (page.hasMore()) {
                return;
            }
            client.completeCheckpoint(model, checkpointId).forEach(operation -> receivedKinds.add(operation.kind()));
        } catch (ServiceException e) {
            checkRefusal(e, checkpointId);
        }
        clientCheckpoints.put(client, model.getHead().checkpointId());
        if (random.nextInt(30) == 0) {
            clientCheckpoints.put(new ModelClient(client.getRange().bucket()), clientCheckpoints.remove(client));
        }
    }

    private void checkFloorHidesHistory(BucketPage page, long floorOpId) {
        Map<Bytes, Operation> rowsAtFloor = model.computeRows(page.bucket(), floorOpId);
        assertThat(page.operations())
                .filteredOn(operation ->
                        operation.opId() <= floorOpId && operation.rowKey().length() > 0)
                .as("operations with a row through floorOpId=%d", floorOpId)
                .allMatch(rowsAtFloor::containsValue);
    }

    private void checkSummary(Replica replica) {
        String bucket = "b" + random.nextInt(BUCKET_COUNT);
        long throughOpId = chooseRecentCheckpoint(10) + random.nextInt(6);
        try (StoreView view = replica.store.openView()) {
            BucketSummary summary =
                    view.readSummaries(List.of(bucket), throughOpId).get(0).orElseThrow();
            assertThat(summary.checksum()).isEqualTo(model.computeChecksum(bucket, throughOpId));
            assertThat(summary.lastOpId())
                    .isEqualTo(model.listOperations(bucket, throughOpId).stream()
                            .mapToLong(Operation::opId)
                            .max()
                            .orElse(0));
        } catch (ServiceException e) {
            checkRefusal(e, throughOpId);
        }
    }

    private void checkRefusal(ServiceException failure, long throughOpId) {
        assertThat(failure.getCode()).as(failure.getMessage()).isEqualTo(StorageError.READ_POINT_COMPACTED.name());
        if (spans.stream().noneMatch(span -> span.isDividedBy(throughOpId))) {
            assertThat(throughOpId).isLessThan(getHighestBounds().horizonOpId());
        }
    }

    private void copyPartition(Replica source, Replica target) {
        var partitions = new BitSet();
        partitions.set(Buckets.getPartition("b" + random.nextInt(BUCKET_COUNT)));
        target.store.dropPartitions(partitions);
        model.writeRandomRows(random.nextInt(20), BUCKET_COUNT, 50);
        source.store.applyEntry(model.commitEntry(false));
        try (PartitionExport export = source.store.openExport(partitions, 1);
                var partitionImport = new PartitionImport(target.store)) {
            target.store.beginImport(partitions, export.getHead());
            for (Bytes chunk = export.readChunk(400); chunk.length() > 0; chunk = export.readChunk(400)) {
                writeEntry();
                replicas.forEach(Replica::compactSomeBuckets);
                partitionImport.importChunk(chunk);
            }
            partitionImport.importChunk(Bytes.EMPTY);
        }
        target.store.finishImport(partitions);
        // As in PartitionCopier. An import can flush, after which a crash would discard the partition.
        target.store.flush();
    }

    private void compareRowListings() {
        String bucket = "b" + random.nextInt(BUCKET_COUNT);
        long checkpointId = model.getHead().checkpointId();
        List<Long> opIds = new ArrayList<>();
        try (StoreView first = replicas.get(0).store.openView();
                StoreView second = replicas.get(1).store.openView()) {
            RowCursor cursor = RowCursor.atStart(Buckets.getPartition(bucket));
            while (cursor != null) {
                RowPage page =
                        first.listRows(cursor, checkpointId, Operation::data).orElseThrow();
                assertThat(second.listRows(cursor, checkpointId, Operation::data))
                        .contains(page);
                page.rows().stream().filter(row -> row.bucket().equals(bucket)).forEach(row -> opIds.add(row.opId()));
                cursor = page.next();
            }
        }
        assertThat(opIds)
                .isEqualTo(model.computeRows(bucket, checkpointId).values().stream()
                        .map(Operation::opId)
                        .sorted()
                        .toList());
    }

    private void checkNothingLeaks(Replica replica) {
        long checkpointId = model.commitEntry(true).head().checkpointId();
        replica.catchUp();
        new Compactor(replica.store)
                .compactBuckets(new CompactionBounds(checkpointId, checkpointId), Integer.MAX_VALUE);
        RocksStore database = replica.store.getDatabase();
        int totalRowCount = 0;
        for (String bucket : model.listBuckets()) {
            int rowCount = model.computeRows(bucket, checkpointId).size();
            BucketHead head = BucketView.open(database, new BucketKeys(bucket), checkpointId)
                    .head();
            assertThat(head.stored.count()).isEqualTo(rowCount);
            assertThat(head.unswept).isEqualTo(EntryTotals.ZERO);
            assertThat(head.sweptSpan).isEqualTo(SnapshotSpan.NONE);
            totalRowCount += rowCount;
        }
        var collector = new PackCollector(replica.store);
        collector.regroupJournal();
        if (!collector.listExtents().isEmpty()) {
            collector.collectExtents(collector.listExtents(), () -> {});
        }
        var sharedRowCollector = new SharedRowCollector(replica.store);
        boolean hasMoreRows = true;
        while (hasMoreRows) {
            hasMoreRows = sharedRowCollector.collectRows();
        }
        assertThat(countUnpackedPayloads(database) + countPackedPayloads(database))
                .isEqualTo(totalRowCount);
        assertThat(BucketStoreTest.countKeys(database, Families.HISTORY)).isZero();
    }

    /** Also checks that the shared rows are exactly those that a payload refers to. */
    private static int countUnpackedPayloads(RocksStore database) {
        int count = 0;
        Set<Bytes> referencedKeys = new HashSet<>();
        Set<Bytes> sharedRowKeys = new HashSet<>();
        try (RocksCursor cursor = database.openCursor(Families.PAYLOADS, new byte[1], SharedRows.BACKLINKS_START)) {
            for (; cursor.isValid(); cursor.next()) {
                if (BucketKeys.readPartition(cursor.getKey()) >= Buckets.PARTITION_COUNT) {
                    sharedRowKeys.add(Bytes.wrap(cursor.getKey()));
                    continue;
                }
                count++;
                Bytes id = SharedRows.findReferencedId(cursor.getValue());
                if (id != null) {
                    referencedKeys.add(Bytes.wrap(SharedRows.getRowKey(id)));
                }
            }
        }
        assertThat(sharedRowKeys).isEqualTo(referencedKeys);
        return count;
    }

    private static int countPackedPayloads(RocksStore database) {
        int count = 0;
        for (RocksFamily family : Families.PACKS) {
            try (RocksCursor cursor = database.openCursor(family, new byte[1], null)) {
                for (; cursor.isValid(); cursor.next()) {
                    for (var pack = new PackReader(cursor.getValue()); pack.hasRemaining(); count++) {
                        pack.readPayload();
                    }
                }
            }
        }
        return count;
    }

    private long chooseRecentCheckpoint(int maxAge) {
        return checkpoints.get(Math.max(0, checkpoints.size() - 1 - random.nextInt(maxAge)));
    }

    /** A copy carries the compaction progress of its source. */
    private CompactionBounds getHighestBounds() {
        CompactionBounds first = replicas.get(0).bounds;
        CompactionBounds second = replicas.get(1).bounds;
        return new CompactionBounds(
                Math.max(first.horizonOpId(), second.horizonOpId()), Math.max(first.floorOpId(), second.floorOpId()));
    }

    private final class Replica {
        private final Path path;
        private BucketStore store;
        private Compactor compactor;
        private CompactionBounds bounds = CompactionBounds.NONE;

        Replica(Path path) {
            this.path = path;
            store = BucketStore.open(resources, path, LIMITS);
            compactor = new Compactor(store);
            store.enableSharedRows();
            store.initializePartitions(BucketStoreTest.getAllPartitions());
            store.flush();
        }

        void catchUp() {
            while (!store.getHead().equals(model.getHead())) {
                store.applyEntry(
                        model.findEntryAfter(store.getHead().position().index()).orElseThrow());
            }
        }

        void restart() {
            store.close();
            store = BucketStore.open(resources, path, LIMITS);
            compactor = new Compactor(store);
            catchUp();
        }

        /** Reads and writes between the transactions of a collection, and sometimes abandons it there. */
        void collectPacks() {
            var collector = new PackCollector(store);
            collector.regroupJournal();
            List<Extent> extents = collector.listExtents();
            if (extents.isEmpty() || random.nextBoolean()) {
                collector.collectGarbage();
                return;
            }
            try {
                collector.collectExtents(extents.subList(0, 1 + random.nextInt(extents.size())), () -> {
                    writeEntry();
                    compactSomeBuckets();
                    compareRowListings();
                    if (random.nextInt(4) == 0) {
                        throw new CancellationException();
                    }
                });
            } catch (CancellationException e) {
                store.flush();
                restart();
            }
        }

        void compactSomeBuckets() {
            long floorOpId = random.nextInt(20) == 0 ? chooseRecentCheckpoint(30) : 0;
            bounds = new CompactionBounds(
                    Math.max(bounds.horizonOpId(), chooseRecentCheckpoint(25)),
                    Math.max(bounds.floorOpId(), floorOpId),
                    hasLongSnapshots
                            ? new SnapshotSpan(
                                    store.getHead().checkpointId(),
                                    store.getHead().lastOpId() - random.nextInt(20))
                            : SnapshotSpan.NONE);
            spans.add(bounds.snapshotSpan());
            compactor.compactBuckets(bounds, 1 + random.nextInt(BUCKET_COUNT), () -> random.nextInt(15) == 0);
            new SharedRowCollector(store).collectRows();
        }
    }
}
