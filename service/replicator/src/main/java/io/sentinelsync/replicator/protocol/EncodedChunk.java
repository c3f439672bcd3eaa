package io.sentinelsync.replicator.protocol;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.index.Row;
import io.sentinelsync.replicator.log.ScanPlan;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.stream.RowKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The rows that one stream's rules yield for a chunk in one of its shards, in a few arrays, so that a worker that holds them costs the garbage
 * collector nothing. Documents are numbered in key order, and those without an index record are left out. Immutable.
 *
 * <p>For a document with large rows it keeps the source's document, which all shards and streams of a read share, and evaluates that
 * again when a leader fetches the rows. Each of them would otherwise hold a copy until its leader has memory for it.
 */
public final class EncodedChunk {
    /** The heap that a row or an index entry takes besides its content. */
    public static final int OBJECT_OVERHEAD_BYTES = 256;

    /** Rows in many buckets can be far larger than their documents, so a chunk ends early at this size. */
    private static final int MAX_ROW_BYTES = 32 << 20;

    /** The size of a document's rows from which the chunk keeps the document instead. */
    private static final int MIN_DEFERRED_BYTES = 1 << 20;

    /** The index record and the rows of one document. */
    record DecodedDocument(Bytes indexRecord, List<Row> rows) {}

    private final String collection;
    private final DocumentEvaluator evaluator;
    private final ShardId shardId;

    /** The documents that have no bytes in {@link #rows}, by their numbers. */
    private final Map<Integer, Chunk.ScannedDocument> deferredDocuments = new HashMap<>();

    private final Chunk source;
    private final Bytes entries;
    private final Bytes rows;
    private final int[] offsets;
    private final int scannedCount;
    private final long sourceBytes;
    private final long heapBytes;

    /** Evaluates {@code chunk} once, and returns the rows of each of {@code shardIds}. All results cover the same keys. */
    public static List<EncodedChunk> encodeShards(
            String collection, Chunk chunk, DocumentEvaluator evaluator, List<ShardId> shardIds) {
        List<EvaluatedDocument> evaluated = new ArrayList<>(chunk.documents().size());
        long heapBytes = 0;
        for (Chunk.ScannedDocument scanned : chunk.documents()) {
            if (heapBytes >= MAX_ROW_BYTES) {
                break;
            }
            EvaluatedDocument document = evaluator.evaluateDocument(collection, scanned.key(), scanned.document());
            evaluated.add(document);
            // Each shard with one of the document's buckets can get a copy.
            heapBytes += estimateHeapBytes(document.rows(), shardIds.size());
        }
        return shardIds.stream()
                .map(shardId -> new EncodedChunk(collection, chunk, evaluated, shardId, evaluator))
                .toList();
    }

    /** All buckets of one row share its data instance. */
    @SuppressWarnings("ReferenceEquality")
    private static long estimateHeapBytes(List<Row> documentRows, int shardCount) {
        long byteCount = 0;
        int copyCount = 0;
        Bytes previousData = null;
        for (Row row : documentRows) {
            copyCount = row.data() == previousData ? copyCount + 1 : 1;
            byteCount += OBJECT_OVERHEAD_BYTES
                    + row.bucket().length()
                    + (copyCount > shardCount
                            ? 0
                            : row.data().length() + row.rowKey().length());
            previousData = row.data();
        }
        return byteCount;
    }

    /** {@code evaluated} has the first documents of {@code chunk}. */
    private EncodedChunk(
            String collection,
            Chunk chunk,
            List<EvaluatedDocument> evaluated,
            ShardId shardId,
            DocumentEvaluator evaluator) {
        List<Chunk.ScannedDocument> documents = chunk.documents();
        var entryWriter = new BinaryWriter();
        var rowWriter = new BinaryWriter();
        int count = evaluated.size();
        int[] starts = new int[count + 1];
        int recordCount = 0;
        long bytes = 0;
        long overheadBytes = 0;
        for (int index = 0; index < count; index++) {
            bytes += documents.get(index).document().length();
            EvaluatedDocument document = evaluated.get(index).selectShard(shardId);
            Bytes record = document.indexRecord();
            if (record != null) {
                entryWriter.writeBytes(document.indexKey()).writeLong(record.computeHash());
                long documentBytes = estimateHeapBytes(document.rows(), 1)
                        - (long) OBJECT_OVERHEAD_BYTES * document.rows().size();
                if (documentBytes >= MIN_DEFERRED_BYTES) {
                    deferredDocuments.put(recordCount, documents.get(index));
                    overheadBytes += documentBytes;
                } else {
                    writeDocument(record, document.rows(), DocumentEvaluator.RowCompression.NONE, rowWriter);
                }
                starts[++recordCount] = rowWriter.size();
                overheadBytes += (long) OBJECT_OVERHEAD_BYTES
                        * Math.max(1, document.rows().size());
            }
        }
        KeyRange keys = count == documents.size()
                ? chunk.coveredRange()
                : new KeyRange(
                        chunk.coveredRange().start(), documents.get(count).key());
        // The copy of the sentinel keeps no reply of the source reachable.
        Bytes sentinel = chunk.sentinel();
        source = new Chunk(
                sentinel == null ? null : Bytes.wrap(sentinel.toArray()),
                List.of(),
                keys,
                null,
                chunk.collectionIdentity());
        this.collection = collection;
        this.evaluator = evaluator;
        this.shardId = shardId;
        entries = entryWriter.toBytes();
        rows = rowWriter.toBytes();
        offsets = starts;
        scannedCount = count;
        sourceBytes = bytes;
        heapBytes = rows.length() + overheadBytes;
    }

    /** {@code requested} is the range from whose start the chunk was read. */
    public ChunkDigest createDigest(NodeId worker, long readId, ScanPlan.PendingRange requested) {
        return new ChunkDigest(
                worker,
                readId,
                Objects.requireNonNullElse(source.sentinel(), Bytes.EMPTY),
                requested.withKeys(source.coveredRange(), requested.estimatedDocumentCount()),
                scannedCount,
                sourceBytes,
                heapBytes,
                entries,
                source.collectionIdentity(),
                List.of());
    }

    /**
     * Returns the documents whose numbers are in {@code selection}, for {@link #readDocument}. Their rows are compressed only
     * now, because a re-snapshot selects few of them.
     */
    public Bytes selectDocuments(BitSet selection) {
        var writer = new BinaryWriter(selection.stream()
                .map(number -> offsets[number + 1] - offsets[number])
                .sum());
        DocumentEvaluator.RowCompression compression = evaluator.getCompression();
        selection.stream().forEach(number -> {
            Chunk.ScannedDocument deferred = deferredDocuments.get(number);
            if (deferred != null) {
                EvaluatedDocument document =
                        evaluator.evaluateDocument(collection, deferred.key(), deferred.document());
                writeDocument(Bytes.EMPTY, document.selectShard(shardId).rows(), compression, writer);
                return;
            }
            var reader = new BinaryReader(rows.slice(offsets[number], offsets[number + 1] - offsets[number]));
            List<Row> documentRows = readRows(reader);
            writeDocument(documentRows.isEmpty() ? reader.readBytes() : Bytes.EMPTY, documentRows, compression, writer);
        });
        return writer.toBytes();
    }

    public long getHeldBytes() {
        long byteCount = 0;
        for (Chunk.ScannedDocument deferred : deferredDocuments.values()) {
            byteCount += deferred.document().array().length;
        }
        return byteCount + rows.array().length + entries.array().length + (long) Integer.BYTES * offsets.length;
    }

    /** Returns rows whose keys and data are views of the reader's input. */
    static DecodedDocument readDocument(BinaryReader reader) {
        List<Row> documentRows = readRows(reader);
        return new DecodedDocument(
                documentRows.isEmpty() ? reader.readBytes() : IndexRecords.encodeRows(documentRows), documentRows);
    }

    private static List<Row> readRows(BinaryReader reader) {
        int rowCount = reader.readVarInt();
        List<Row> documentRows = new ArrayList<>(rowCount);
        for (int index = 0; index < rowCount; index++) {
            String bucket = reader.readString();
            int flags = reader.readByte();
            Row previous = (flags & 1) != 0 ? documentRows.get(index - 1) : null;
            documentRows.add(
                    previous == null
                            ? new Row(bucket, reader.readBytes(), reader.readBytes(), reader.readLong(), flags >> 1)
                            : new Row(bucket, previous.rowKey(), previous.data(), previous.hash(), flags >> 1));
        }
        return documentRows;
    }

    /** All buckets of one row share its key instance, and the row is written once for them. */
    @SuppressWarnings("ReferenceEquality")
    private static void writeDocument(
            Bytes record, List<Row> documentRows, DocumentEvaluator.RowCompression compression, BinaryWriter writer) {
        writer.writeVarLong(documentRows.size());
        if (documentRows.isEmpty()) {
            writer.writeBytes(record);
        }
        Bytes previousKey = null;
        for (Row row : documentRows) {
            boolean isRepeated = row.rowKey() == previousKey;
            writer.writeString(row.bucket()).writeByte(row.uncountedMask() << 1 | (isRepeated ? 1 : 0));
            if (!isRepeated) {
                Bytes data = compression.compressRow(row.bucket(), RowKey.decodeTable(row.rowKey()), row.data());
                writer.writeBytes(row.rowKey()).writeBytes(data).writeLong(row.hash());
            }
            previousKey = row.rowKey();
        }
    }
}
