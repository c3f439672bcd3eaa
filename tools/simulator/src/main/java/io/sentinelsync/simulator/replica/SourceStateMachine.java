package io.sentinelsync.simulator.replica;

import static java.util.Objects.requireNonNullElse;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.DurableFiles;
import io.sentinelsync.raft.LogStateMachine;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rocksdb.RocksStore;
import io.sentinelsync.simulator.SimulatorConfig;
import io.sentinelsync.simulator.query.SeededDocuments;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Applies batches of mutations to a voter's database and publishes the result to readers on other threads. */
final class SourceStateMachine implements LogStateMachine, AutoCloseable {
    private static final int ENTRY_FORMAT_VERSION = 1;
    private static final long ROCKS_MEMORY_BYTES = 1L << 30;
    private static final long RECENT_BATCH_BYTES = 16 << 20;
    private static final long FLUSH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(15);

    private final SimulatorConfig config;
    private final Map<String, SeededDocuments> seededByName;
    private final PaddingCodec paddingCodec;
    private final ChangeEncoder encoder;
    private final Path directory;
    private final HeadWaiters waiters;
    private final RocksResources resources = new RocksResources(ROCKS_MEMORY_BYTES);
    private final RecentBatches<EventBatch> recentBatches = RecentBatches.createCompact(RECENT_BATCH_BYTES);
    private final Executor flushExecutor;
    private volatile SourceStore store;
    private volatile StatementPreparer preparer;
    private volatile boolean isPrimary;
    private volatile LogHead head;
    private Map<String, Long> counters;
    private ChangeLogWriter changeLog;
    private CompletableFuture<Long> runningFlush;
    private long flushedIndex;
    private long flushStartNanos = System.nanoTime();

    SourceStateMachine(
            SimulatorConfig config,
            Map<String, SeededDocuments> seededByName,
            Path directory,
            HeadWaiters waiters,
            Executor flushExecutor) {
        this.config = config;
        this.seededByName = seededByName;
        paddingCodec = new PaddingCodec(config.baseData());
        encoder = new ChangeEncoder(config, seededByName, paddingCodec);
        this.directory = directory;
        this.waiters = waiters;
        this.flushExecutor = flushExecutor;
        openStore();
    }

    static Bytes encodeEntry(List<Mutation> mutations, Instant time) {
        int estimatedBytes =
                mutations.stream().mapToInt(Mutation::estimateBytes).sum();
        return new BinaryWriter(estimatedBytes + 16)
                .writeByte(ENTRY_FORMAT_VERSION)
                .writeLong(ChronoUnit.MICROS.between(Instant.EPOCH, time))
                .writeList(mutations, Mutation::writeTo)
                .toBytes();
    }

    LogHead getHead() {
        return head;
    }

    SourceStore getStore() {
        return store;
    }

    /** Returns a few MB of the batches after {@code afterIndex}, or none if the first is not in memory. */
    List<EventBatch> findRecentBatches(long afterIndex) {
        List<EventBatch> batches = new ArrayList<>();
        EventBatch batch = recentBatches.findBatch(afterIndex + 1);
        for (int byteCount = 0;
                batch != null && byteCount < SourceStore.MAX_PAGE_BYTES;
                batch = recentBatches.findBatch(batch.lastIndex() + 1)) {
            batches.add(batch);
            byteCount += batch.expandedBytes();
        }
        return batches;
    }

    /** Blocks. The primary calls it before it appends an entry, and a follower when it applies one. */
    void prepareStatements(List<Mutation> mutations) {
        preparer.prepareStatements(head.state(), mutations);
    }

    @Override
    public void onLeaderReady() {
        isPrimary = true;
    }

    @Override
    public void onLeadershipLost() {
        isPrimary = false;
    }

    @Override
    public long getDurableIndex() {
        return head.entryIndex();
    }

    /** Returns the list of the mutations' replies. */
    @Override
    public Bytes apply(long index, Bytes entry) {
        var reader = new BinaryReader(entry).checkVersion("simulator log entry", ENTRY_FORMAT_VERSION);
        var replies = new BinaryWriter();
        try (var transaction = new Transaction(store, preparer, head.state(), counters, reader.readLong())) {
            changeLog.applyRetention(transaction, head.state().resolveBehavior(config));
            var database = new Database(transaction, changeLog, seededByName, encoder, preparer);
            var executor = new MutationExecutor(transaction, database, config.database());
            List<Mutation> mutations = reader.readList(Mutation::readFrom);
            if (!isPrimary) {
                prepareStatements(mutations);
            }
            replies.writeList(mutations, (mutation, writer) -> writer.writeBytes(executor.executeMutation(mutation)));
            List<EventBatch> batches = changeLog.finishTransaction(transaction);
            transaction.setCounter(Counters.ENTRY_INDEX, index);
            transaction.commit();
            batches.forEach(recentBatches::addBatch);
            head = createHead(counters, transaction.getState());
        }
        waiters.publishHead(head);
        return replies.toBytes();
    }

    @Override
    public long flush() {
        if (runningFlush.isDone()) {
            flushedIndex = runningFlush.join();
            long appliedIndex = head.entryIndex();
            if (appliedIndex > flushedIndex && System.nanoTime() - flushStartNanos > FLUSH_INTERVAL_NANOS) {
                flushStartNanos = System.nanoTime();
                runningFlush = CompletableFuture.supplyAsync(store::getRocks, flushExecutor)
                        .thenAcceptAsync(RocksStore::flush, flushExecutor)
                        .thenApply(done -> appliedIndex);
            }
        }
        return flushedIndex;
    }

    @Override
    public long writeRaftSnapshot(Path snapshotDirectory) {
        store.getRocks().createCheckpoint(snapshotDirectory);
        return head.entryIndex();
    }

    @Override
    public void installRaftSnapshot(Path snapshotDirectory) throws IOException {
        deleteStore();
        DurableFiles.movePath(snapshotDirectory, directory);
        openStore();
    }

    @Override
    public void reset() throws IOException {
        deleteStore();
        openStore();
    }

    @Override
    public void close() {
        store.close();
        resources.close();
    }

    private void openStore() {
        store = new SourceStore(resources, directory, paddingCodec);
        preparer = new StatementPreparer(store, seededByName, encoder);
        counters = store.readCounters();
        head = createHead(counters, requireNonNullElse(store.readState(), SourceState.createInitial(config)));
        changeLog = new ChangeLogWriter(config, store);
        flushedIndex = head.entryIndex();
        runningFlush = CompletableFuture.completedFuture(flushedIndex);
    }

    private void deleteStore() throws IOException {
        store.close();
        DurableFiles.deleteDirectory(directory, directory.resolveSibling("obsolete"));
    }

    private static LogHead createHead(Map<String, Long> counters, SourceState state) {
        return new LogHead(
                counters.getOrDefault(Counters.ENTRY_INDEX, 0L),
                counters.getOrDefault(Counters.COMMIT_INDEX, 0L),
                counters.getOrDefault(Counters.TRUNCATED_INDEX, 0L),
                state);
    }
}
