package io.sentinelsync.simulator.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Range;
import com.google.common.primitives.Longs;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.rocksdb.RocksBatch;
import io.sentinelsync.rocksdb.RocksCursor;
import io.sentinelsync.rocksdb.RocksFamily;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rocksdb.RocksStore;
import io.sentinelsync.simulator.CommitPage;
import io.sentinelsync.simulator.CommitRecord;
import io.sentinelsync.simulator.query.OverlayPage;
import io.sentinelsync.source.DocumentKey;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;

/** The layout of a voter's database, and reads of its committed content. Thread-safe. */
final class SourceStore implements AutoCloseable {
    /**
     * Collection ID and document key to the document, compacted by {@link PaddingCodec}, or to an empty value if a seeded
     * document was deleted.
     */
    static final RocksFamily DOCUMENTS = new RocksFamily("documents", 4096, SourceStore::tuneForPointReads);

    /** Last commit index to {@link EventBatch}. Blob files are never rewritten, and vanish once all is truncated. */
    static final RocksFamily EVENTS = new RocksFamily(
            "events", 4096, options -> options.setEnableBlobFiles(true).setMinBlobSize(1024));

    /** Last commit index to the {@link CommitRecord}s of one batch. */
    static final RocksFamily COMMITS = new RocksFamily("commits", 65536, options -> {});

    /** Counter name to value. */
    static final RocksFamily COUNTERS = new RocksFamily("counters");

    /** Covers every column family; stored with the {@link SourceState}. Version 1 has no compact values. */
    private static final int FORMAT_VERSION = 2;

    private static final byte[] STATE_KEY = "state".getBytes(UTF_8);
    static final int MAX_PAGE_BYTES = 4 << 20;

    private static final int MAX_QUEUED_BATCHES = 16;

    /** A document that is committed but not yet in the database; null if it was removed. */
    private record UnwrittenValue(
            RocksBatch batch, @Nullable Bytes document) {}

    private final RocksStore rocks;
    private final PaddingCodec paddingCodec;
    private final Map<Bytes, UnwrittenValue> unwrittenValues = new ConcurrentHashMap<>();
    private final ExecutorService writer =
            Executors.newSingleThreadExecutor(DaemonThreads.createFactory("simulator-writer"));
    private final Semaphore queueCapacity = new Semaphore(MAX_QUEUED_BATCHES);
    private volatile CompletableFuture<Void> lastWrite = CompletableFuture.allOf();
    private volatile boolean hasWrittenState;

    SourceStore(RocksResources resources, Path directory, PaddingCodec paddingCodec) {
        this.paddingCodec = paddingCodec;
        rocks = RocksStore.open(resources, directory, List.of(DOCUMENTS, EVENTS, COMMITS, COUNTERS));
    }

    static byte[] encodeDocumentKey(int collectionId, DocumentKey key) {
        return new BinaryWriter(Integer.BYTES + key.bytes().length())
                .writeInt(collectionId)
                .writeRaw(key.bytes())
                .toArray();
    }

    static DocumentKey decodeDocumentKey(Bytes storedKey) {
        return new DocumentKey(storedKey.slice(Integer.BYTES, storedKey.length() - Integer.BYTES));
    }

    /** The first transaction after opening must write the state, because it carries the format version of what follows. */
    boolean hasWrittenState() {
        return hasWrittenState;
    }

    void writeState(RocksBatch batch, SourceState state) {
        hasWrittenState = true;
        batch.put(
                RocksFamily.DEFAULT,
                STATE_KEY,
                new BinaryWriter()
                        .writeByte(FORMAT_VERSION)
                        .writeRaw(SourceState.CODEC.encode(state))
                        .toArray());
    }

    RocksBatch createBatch() {
        return rocks.createBatch();
    }

    /** Returns the database once it has every batch so far. */
    RocksStore getRocks() {
        lastWrite.join();
        return rocks;
    }

    /**
     * Writes and closes {@code batch} on another thread, atomically with {@code documents}, in which an empty value is a
     * removal. Reads include them at once. Only the thread that applies the log may call this.
     */
    void submitBatch(RocksBatch batch, Map<Bytes, Optional<Bytes>> documents) {
        if (lastWrite.isCompletedExceptionally()) {
            lastWrite.join();
        }
        queueCapacity.acquireUninterruptibly();
        documents.forEach(
                (key, document) -> unwrittenValues.put(key, new UnwrittenValue(batch, document.orElse(null))));
        lastWrite = lastWrite
                .thenRunAsync(() -> writeBatch(batch, documents), writer)
                .whenComplete((done, failure) -> {
                    batch.close();
                    queueCapacity.release();
                });
    }

    private void writeBatch(RocksBatch batch, Map<Bytes, Optional<Bytes>> documents) {
        documents.forEach((key, document) -> document.ifPresentOrElse(
                value -> batch.put(DOCUMENTS, key.toArray(), value.toArray()),
                () -> batch.delete(DOCUMENTS, key.toArray())));
        batch.commit();
        for (Bytes key : documents.keySet()) {
            unwrittenValues.computeIfPresent(
                    key, (unused, latest) -> latest.batch().equals(batch) ? null : latest);
        }
    }

    @Nullable
    SourceState readState() {
        byte[] value = rocks.get(RocksFamily.DEFAULT, STATE_KEY);
        if (value == null) {
            return null;
        }
        var reader = new BinaryReader(Bytes.wrap(value));
        reader.readVersion("simulator database", FORMAT_VERSION);
        return SourceState.CODEC.decoder().apply(reader);
    }

    Map<String, Long> readCounters() {
        Map<String, Long> counters = new HashMap<>();
        try (RocksCursor cursor = getRocks().openCursor(COUNTERS, new byte[0], null)) {
            for (; cursor.isValid(); cursor.next()) {
                counters.put(new String(cursor.getKey(), UTF_8), Longs.fromByteArray(cursor.getValue()));
            }
        }
        return counters;
    }

    @Nullable
    Bytes readValue(Bytes storedKey) {
        UnwrittenValue unwritten = unwrittenValues.get(storedKey);
        if (unwritten != null) {
            return unwritten.document() == null ? null : expandValue(unwritten.document());
        }
        byte[] value = rocks.get(DOCUMENTS, storedKey.toArray());
        return value == null ? null : expandValue(Bytes.wrap(value));
    }

    Bytes expandValue(Bytes stored) {
        return paddingCodec.expandValue(stored);
    }

    /** Reads a few MB of the stored documents in the sorted {@code ranges}. */
    OverlayPage readPage(int collectionId, List<Range<DocumentKey>> ranges) {
        List<OverlayPage.Entry> entries = new ArrayList<>();
        int byteCount = 0;
        for (Range<DocumentKey> range : ranges) {
            try (RocksCursor cursor = getRocks()
                    .openCursor(
                            DOCUMENTS,
                            encodeDocumentKey(collectionId, range.lowerEndpoint()),
                            encodeDocumentKey(collectionId, range.upperEndpoint()))) {
                for (; cursor.isValid(); cursor.next()) {
                    DocumentKey key = decodeDocumentKey(Bytes.wrap(cursor.getKey()));
                    if (byteCount >= MAX_PAGE_BYTES) {
                        return new OverlayPage(entries, key);
                    }
                    Bytes document = expandValue(Bytes.wrap(cursor.getValue()));
                    entries.add(new OverlayPage.Entry(key, document));
                    byteCount += key.bytes().length() + document.length();
                }
            }
        }
        return new OverlayPage(entries, ranges.get(ranges.size() - 1).upperEndpoint());
    }

    /** Reads a few MB of the retained batches that end after {@code afterIndex}. */
    List<EventBatch> readEvents(long afterIndex) {
        List<EventBatch> batches = new ArrayList<>();
        visitValues(EVENTS, afterIndex, value -> {
            EventBatch batch = EventBatch.readStored(new BinaryReader(value));
            batches.add(batch);
            return batch.expandedBytes();
        });
        return batches;
    }

    /** Returns the encoded {@link CommitPage} that starts with the batch of the commit after {@code afterIndex}. */
    Bytes readCommits(long afterIndex) {
        var records = new BinaryWriter();
        boolean isComplete = visitValues(COMMITS, afterIndex, value -> {
            records.writeRaw(value);
            return value.length();
        });
        return new BinaryWriter(records.size() + 2)
                .writeByte(CommitPage.FORMAT_VERSION)
                .writeBoolean(isComplete)
                .writeRaw(records.toBytes())
                .toBytes();
    }

    @Override
    public void close() {
        lastWrite.exceptionally(failure -> null).join();
        writer.shutdown();
        rocks.close();
    }

    /** Every write reads its document first; see journal/testing/simulator.md. */
    private static void tuneForPointReads(ColumnFamilyOptions options) {
        options.setCompressionType(CompressionType.NO_COMPRESSION);
        options.setMemtablePrefixBloomSizeRatio(0.01).setMemtableWholeKeyFiltering(true);
        // With documents in blob files, the indexes and filters are small enough to stay in memory.
        options.setTableFormatConfig(((BlockBasedTableConfig) options.tableFormatConfig())
                .setIndexType(IndexType.kBinarySearch)
                .setPartitionFilters(false)
                .setCacheIndexAndFilterBlocks(false));
        options.setEnableBlobFiles(true)
                .setMinBlobSize(512)
                .setEnableBlobGarbageCollection(true)
                .setBlobGarbageCollectionAgeCutoff(0.15);
    }

    /** Returns whether the visit reached the last value. {@code visitor} returns the size of each value. */
    private boolean visitValues(RocksFamily family, long afterIndex, ToIntFunction<Bytes> visitor) {
        try (RocksCursor cursor = getRocks().openCursor(family, Longs.toByteArray(afterIndex + 1), null)) {
            for (int byteCount = 0; byteCount < MAX_PAGE_BYTES && cursor.isValid(); cursor.next()) {
                byteCount += visitor.applyAsInt(Bytes.wrap(cursor.getValue()));
            }
            return !cursor.isValid();
        }
    }
}
