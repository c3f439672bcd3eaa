package io.sentinelsync.storage.engine;

import static com.google.common.base.Preconditions.checkState;

import io.sentinelsync.core.Codec;
import io.sentinelsync.rocksdb.RocksBatch;
import io.sentinelsync.rocksdb.RocksCursor;
import io.sentinelsync.rocksdb.RocksFamily;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rocksdb.RocksStore;
import io.sentinelsync.rocksdb.RocksView;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.StreamHead;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Some partitions of one stream, at one log position. Thread-safe and blocking. After a crash it reopens at the
 * position of its last flush.
 */
public final class BucketStore implements AutoCloseable {
    private static final StateRecord<StreamHead> HEAD = new StateRecord<>("head", StreamHead.CODEC);
    private static final StateRecord<PartitionState> PARTITIONS =
            new StateRecord<>("partitions", new Codec<>(PartitionState::writeTo, PartitionState::readFrom));

    private final RocksStore database;
    private final EngineLimits limits;
    private final PackLog packLog;
    private final HeadWriteTracker headWrites;
    private final SupersededWindowCache supersededWindows = new SupersededWindowCache();

    /** Orders appends against rewrites of bucket heads. Fair, so that compaction cannot starve the feed. */
    private final ReentrantLock writeLock = new ReentrantLock(true);

    private final AtomicLong flushedIndex;
    private volatile boolean sharesRows;
    private volatile StreamHead head;
    private volatile PartitionState partitions;

    /** Opens or creates a store, and discards an import that a crash interrupted. */
    public static BucketStore open(RocksResources resources, Path directory, EngineLimits limits) {
        RocksStore database = RocksStore.open(resources, directory, Families.ALL);
        try {
            var store = new BucketStore(database, limits);
            store.abortImport(store.getPartitions().getImporting());
            return store;
        } catch (RuntimeException e) {
            database.close();
            throw e;
        }
    }

    private BucketStore(RocksStore database, EngineLimits limits) {
        this.database = database;
        this.limits = limits;
        packLog = new PackLog(database, limits);
        headWrites = new HeadWriteTracker(limits.tailEntryCount());
        head = HEAD.readValue(database).orElse(StreamHead.INITIAL);
        partitions = PARTITIONS.readValue(database).orElse(PartitionState.EMPTY);
        flushedIndex = new AtomicLong(head.position().index());
    }

    /** Returns the head of the last applied entry. */
    public StreamHead getHead() {
        return head;
    }

    public PartitionState getPartitions() {
        return partitions;
    }

    /** From now on stores a row once for all its buckets. Stores from feature level 1 have it once per bucket. */
    public void enableSharedRows() {
        sharesRows = true;
    }

    /** Applies the entry that follows {@link #getHead}, atomically with its position. */
    public void applyEntry(FeedEntry entry) {
        writeLocked(batch -> {
            checkEntryOrder(entry);
            if (partitions.isInFirstSnapshot() && head.checkpointId() > 0) {
                commitPartitions(batch, partitions.withSnapshotEnd(head.lastOpId()));
            }
            var writer = new EntryWriter(batch, partitions, limits, sharesRows);
            List<BucketKeys> bucketsToCheck = writer.writeOperations(entry.operations(), packLog, headWrites);
            HEAD.writeValue(batch, entry.head());
            batch.commit();
            head = entry.head();
            bucketsToCheck.forEach(keys -> sealLongTail(batch, keys));
        });
    }

    /** Opens a consistent view that includes the entry of any head that {@link #getHead} has returned. */
    public StoreView openView() {
        while (true) {
            PartitionState state = partitions;
            RocksView view = database.openView();
            if (state.getGeneration() == partitions.getGeneration()) {
                return new StoreView(view, state, limits, supersededWindows);
            }
            view.close();
        }
    }

    /** Makes an empty store hold {@code newPartitions} at the start of the log. */
    public void initializePartitions(BitSet newPartitions) {
        writeLocked(batch -> {
            checkState(
                    partitions.getSubscribed().isEmpty() && head.equals(StreamHead.INITIAL),
                    "The store is in use at head=%s",
                    head);
            commitPartitions(batch, partitions.withPartitions(newPartitions, new BitSet()));
        });
    }

    /** Deletes complete partitions. */
    public void dropPartitions(BitSet dropped) {
        writeLocked(batch -> deletePartitions(batch, dropped));
    }

    /** Opens a view of up to {@code maxPartitionCount} of the {@code requested} partitions that are complete. */
    public PartitionExport openExport(BitSet requested, int maxPartitionCount) {
        writeLock.lock();
        try {
            var exported = new BitSet();
            requested.stream()
                    .filter(partitions::isComplete)
                    .limit(maxPartitionCount)
                    .forEach(exported::set);
            return new PartitionExport(database.openView(), partitions, head, exported, limits, sharesRows);
        } finally {
            writeLock.unlock();
        }
    }

    /**
     * Prepares a {@link PartitionImport} of a peer's export. From now on the feed must include {@code imported}, so that the duration of the
     * copy does not depend on log retention. An empty store adopts {@code exportHead}; any other must not be past it.
     */
    public void beginImport(BitSet imported, StreamHead exportHead) {
        writeLocked(batch -> {
            BitSet subscribed = partitions.getSubscribed();
            checkState(
                    !subscribed.intersects(imported),
                    "Cannot import partitions=%s beside partitions=%s",
                    imported,
                    subscribed);
            checkState(
                    head.position().index() <= exportHead.position().index(),
                    "head=%s is past exportHead=%s",
                    head,
                    exportHead);
            if (subscribed.isEmpty()) {
                HEAD.writeValue(batch, exportHead);
                head = exportHead;
            }
            BitSet importing = partitions.getImporting();
            importing.or(imported);
            commitPartitions(
                    batch,
                    partitions
                            .withPartitions(partitions.getComplete(), importing)
                            .withFeedStart(imported, exportHead.lastOpId()));
        });
    }

    /**
     * Appends to the imported buckets the operations that the feed has delivered since {@link #beginImport}. Requires every
     * chunk. The feed continues meanwhile, so a call before {@link #finishImport} shortens that method's pause.
     */
    public void applyStagedTails(BitSet imported) {
        for (int partition : imported.stream().toArray()) {
            var staged = new StagedTails(partition);
            while (!staged.isExhausted()) {
                writeLocked(batch -> {
                    List<BucketKeys> bucketsToCheck = staged.moveRecords(database, batch, headWrites);
                    batch.commit();
                    bucketsToCheck.forEach(keys -> sealLongTail(batch, keys));
                });
            }
        }
    }

    /** Makes {@code imported} complete. Requires every chunk, and the feed to have reached the export's head. */
    public void finishImport(BitSet imported) {
        writeLocked(batch -> {
            checkState(
                    imported.stream()
                            .allMatch(partition -> partitions.acceptsOperation(partition, head.lastOpId() + 1)),
                    "head=%s is below the head of the export",
                    head);
            applyStagedTails(imported);
            BitSet complete = partitions.getComplete();
            complete.or(imported);
            commitPartitions(
                    batch,
                    partitions.withPartitions(complete, PartitionSets.subtract(partitions.getImporting(), imported)));
        });
    }

    /** Deletes those of {@code imported} whose import has begun and is unfinished. */
    public void abortImport(BitSet imported) {
        writeLocked(batch -> {
            BitSet unfinished = partitions.getImporting();
            unfinished.and(imported);
            deletePartitions(batch, unfinished);
        });
    }

    public <T> Optional<T> readState(StateRecord<T> stateRecord) {
        return stateRecord.readValue(database);
    }

    public <T> void writeState(StateRecord<T> stateRecord, T value) {
        writeLocked(batch -> {
            stateRecord.writeValue(batch, value);
            batch.commit();
        });
    }

    /** Makes the applied entries durable, and returns a log index through which they are. */
    public long flush() {
        long index = head.position().index();
        database.flush();
        return flushedIndex.accumulateAndGet(index, Math::max);
    }

    /** Flushes, and hard-links a store that {@link #open} accepts into {@code targetDirectory}, which must not exist. */
    public void createCheckpoint(Path targetDirectory) {
        database.createCheckpoint(targetDirectory);
    }

    /** Returns a log index through which the applied entries are durable. */
    public long getFlushedIndex() {
        return flushedIndex.get();
    }

    /** Reads all files, and fails with DATABASE_CORRUPTED if one is damaged. */
    public void verifyChecksums() {
        database.verifyChecksums();
        for (RocksFamily family : Families.PACKS) {
            // A cursor verifies each blob that it passes. It is reopened regularly, so that the store can close.
            byte[] key = new byte[Long.BYTES];
            while (key != null) {
                try (RocksCursor cursor = database.openCursor(family, key, null)) {
                    for (int count = 0; count < limits.pageEntryCount() && cursor.isValid(); count++) {
                        cursor.next();
                    }
                    key = cursor.isValid() ? cursor.getKey() : null;
                }
            }
        }
    }

    /** Rewrites all files but the packs, which frees the space of dropped partitions. */
    public void reclaimDiskSpace() {
        Families.ALL.forEach(database::compactFamily);
    }

    public long getDiskBytes() {
        return database.getDiskBytes();
    }

    /** Returns the part of {@link #getDiskBytes} that history chunks take. */
    public long getResumeDataBytes() {
        return database.getDiskBytes(Families.HISTORY);
    }

    /** Does not flush. Waits for open views and exports. */
    @Override
    public void close() {
        database.close();
    }

    RocksStore getDatabase() {
        return database;
    }

    boolean sharesRows() {
        return sharesRows;
    }

    EngineLimits getLimits() {
        return limits;
    }

    long getHeadWriteCount() {
        // The lock waits for a write that is counted and not committed yet.
        writeLock.lock();
        try {
            return headWrites.getWriteCount();
        } finally {
            writeLock.unlock();
        }
    }

    /** Reports that a compaction pass has sealed every long tail. */
    void recordCompactionPass() {
        writeLocked(batch -> headWrites.resetAppendCounts());
    }

    /**
     * Runs and commits {@code body}, and returns its result. Returns false without running it if the bucket's partition
     * is not complete or the partitions have changed since {@code generation}. The transaction uses and modifies the
     * head of {@code scanned} if that is still current.
     */
    boolean updateBucket(BucketKeys keys, long generation, ScannedBucket scanned, Predicate<BucketTransaction> body) {
        writeLock.lock();
        try (RocksBatch batch = database.createBatch()) {
            if (partitions.getGeneration() != generation || !partitions.isComplete(keys.getPartition())) {
                return false;
            }
            // Imports write heads without tracking them, but they end with a new generation.
            boolean isScanCurrent = headWrites.isUnchangedSince(keys, scanned.headWriteCount());
            headWrites.recordWrite(keys);
            var transaction =
                    new BucketTransaction(database, batch, keys, isScanCurrent ? scanned : null, partitions, limits);
            boolean result = body.test(transaction);
            transaction.commit(packLog);
            return result;
        } finally {
            writeLock.unlock();
        }
    }

    /** Runs {@code body} under the write lock, commits its writes and returns its result. */
    <T> T updatePackLog(BiFunction<PackLog, RocksBatch, T> body) {
        writeLock.lock();
        try (RocksBatch batch = database.createBatch()) {
            T result = body.apply(packLog, batch);
            batch.commit();
            return result;
        } finally {
            writeLock.unlock();
        }
    }

    private void checkEntryOrder(FeedEntry entry) {
        checkState(
                entry.head().position().index() >= head.position().index(),
                "entry head=%s precedes head=%s",
                entry.head(),
                head);
        long previousOpId = head.lastOpId();
        for (Operation operation : entry.operations()) {
            checkState(
                    operation.opId() > previousOpId,
                    "opId=%s is not above previousOpId=%s",
                    operation.opId(),
                    previousOpId);
            previousOpId = operation.opId();
        }
        checkState(
                previousOpId <= entry.head().lastOpId(),
                "opId=%s exceeds the entry's lastOpId=%s",
                previousOpId,
                entry.head().lastOpId());
    }

    private void sealLongTail(RocksBatch batch, BucketKeys keys) {
        var transaction = new BucketTransaction(database, batch, keys, null, partitions, limits);
        if (transaction.sealLongTail()) {
            transaction.commit(packLog);
        }
    }

    private void deletePartitions(RocksBatch batch, BitSet deleted) {
        if (deleted.isEmpty()) {
            return;
        }
        deleted.stream().forEach(partition -> {
            for (RocksFamily family : Families.PARTITIONED) {
                batch.deleteRange(
                        family, BucketKeys.getPartitionKey(partition), BucketKeys.getPartitionKey(partition + 1));
            }
        });
        BitSet complete = PartitionSets.subtract(partitions.getComplete(), deleted);
        packLog.estimateDroppedPartitions(
                batch,
                1
                        - complete.cardinality()
                                / Math.max(1.0, partitions.getComplete().cardinality()));
        commitPartitions(
                batch,
                partitions
                        .withPartitions(complete, PartitionSets.subtract(partitions.getImporting(), deleted))
                        .withFeedStart(deleted, head.lastOpId()));
    }

    /** Publishes {@code state} before the commit, so that no view lists a partition whose keys are deleted. */
    private void commitPartitions(RocksBatch batch, PartitionState state) {
        partitions = state;
        PARTITIONS.writeValue(batch, state);
        batch.commit();
    }

    void writeLocked(Consumer<RocksBatch> body) {
        writeLock.lock();
        try (RocksBatch batch = database.createBatch()) {
            body.accept(batch);
        } finally {
            writeLock.unlock();
        }
    }
}
