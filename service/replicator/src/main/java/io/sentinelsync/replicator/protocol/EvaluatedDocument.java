package io.sentinelsync.replicator.protocol;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.index.Row;
import io.sentinelsync.replicator.protocol.DocumentEvaluator.RowCompression;
import io.sentinelsync.rules.OutputTable;
import io.sentinelsync.stream.RowKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A version of a document, from an event or a scan, as rows.
 *
 * @param indexRecord null if the document is deleted or outside the rules
 * @param contentHash identifies the key and the content, whatever the rules select
 * @param isInsert whether the source reported that the key did not exist
 * @param hasInvalidUtf8 whether the rules have read invalid UTF-8 for {@code rows}
 * @param rejectionPartition for a rejected document, a partition of the stream shard that records the rejection
 * @param staging the layout of the rules if {@link RevisionLayout#sharesCollection} holds, and otherwise null
 */
public record EvaluatedDocument(
        String collection,
        Bytes indexKey,
        List<Row> rows,
        @Nullable Bytes indexRecord,
        long contentHash,
        boolean isInsert,
        boolean hasInvalidUtf8,
        int rejectionPartition,
        @Nullable RevisionLayout staging)
        implements StreamEvent {
    public EvaluatedDocument(
            String collection, Bytes indexKey, List<Row> rows, @Nullable Bytes indexRecord, long contentHash) {
        this(collection, indexKey, rows, indexRecord, contentHash, false, false, 0, null);
    }

    /**
     * Returns the part of a whole document that belongs to {@code shardId} (S1). Without such a part, the result equals a deletion,
     * as which a spool reports the same write. So a document that moves to another shard's bucket loses its rows here.
     */
    public EvaluatedDocument selectShard(ShardId shardId) {
        return selectShard(shardId, RowCompression.NONE);
    }

    EvaluatedDocument selectShard(ShardId shardId, RowCompression compression) {
        if (shardId.getCount() == 1
                || indexRecord == null
                || (rows.isEmpty() && shardId.ownsPartition(rejectionPartition))) {
            return this;
        }
        // The staged rules can accept a rejected document, and give it rows in any shard.
        List<Row> ownRows = rows.isEmpty() && staging != null
                ? List.of(IndexRecords.createDisputeRow(""))
                : selectRows(shardId, compression);
        boolean hasRows = !ownRows.isEmpty();
        return new EvaluatedDocument(
                collection,
                indexKey,
                ownRows,
                hasRows ? IndexRecords.encodeRows(ownRows) : null,
                hasRows ? contentHash : indexKey.computeHash(),
                isInsert,
                hasRows && hasInvalidUtf8,
                0,
                staging);
    }

    /** All buckets of one row share its key instance, so that the row is compressed and logged once. */
    @SuppressWarnings("ReferenceEquality")
    private List<Row> selectRows(ShardId shardId, RowCompression compression) {
        List<Row> ownRows = new ArrayList<>(1);
        Row previous = null;
        int[] uncountedMasks = computeUncountedMasks();
        for (int index = 0; index < rows.size(); index++) {
            Row row = rows.get(index);
            if (row.bucket().equals(IndexRecords.NO_BUCKET)) {
                ownRows.add(row);
            } else if (shardId.ownsBucket(row.bucket())) {
                Bytes data = previous != null && previous.rowKey() == row.rowKey()
                        ? previous.data()
                        : compression.compressRow(row.bucket(), RowKey.decodeTable(row.rowKey()), row.data());
                previous = new Row(row.bucket(), row.rowKey(), data, row.hash(), uncountedMasks[index]);
                ownRows.add(previous);
            }
        }
        return ownRows;
    }

    /**
     * The shard of a table's first row counts the document for that table. During staging, the rows that both versions have come
     * first, so that exactly one row counts it in each version.
     */
    private int[] computeUncountedMasks() {
        int[] masks = new int[rows.size()];
        if (rows.size() == 1) {
            return masks;
        }
        Set<OutputTable> countedTables = new HashSet<>();
        if (staging == null) {
            setMasks(masks, bucket -> true, countedTables);
        } else {
            setMasks(masks, bucket -> staging.servesBucket(bucket) && staging.stagesBucket(bucket), countedTables);
            setMasks(
                    masks,
                    bucket -> staging.servesBucket(bucket) && !staging.stagesBucket(bucket),
                    new HashSet<>(countedTables));
            setMasks(masks, bucket -> !staging.servesBucket(bucket) && staging.stagesBucket(bucket), countedTables);
        }
        return masks;
    }

    private void setMasks(int[] masks, Predicate<String> includesBucket, Set<OutputTable> countedTables) {
        for (int index = 0; index < masks.length; index++) {
            if (includesBucket.test(rows.get(index).bucket())) {
                masks[index] = addCountedTables(rows.get(index), countedTables);
            }
        }
    }

    /** Adds the tables of {@code row} to {@code countedTables}, and returns the mask of those that it already had. */
    private static int addCountedTables(Row row, Set<OutputTable> countedTables) {
        List<OutputTable> tables = Row.listCountedTables(row.bucket(), row.rowKey());
        int mask = 0;
        for (int index = 0; index < tables.size(); index++) {
            mask |= countedTables.add(tables.get(index)) ? 0 : 1 << index;
        }
        return mask;
    }

    /**
     * Hashes a rejected version like a deletion, which a cursor reports instead if its filter excludes the document. Release 0.5.0
     * rejects a version with invalid UTF-8, so that one has the same hash, and each release can resume from the other's position.
     */
    long computeCursorIndependentHash() {
        boolean isRejected = IndexRecords.isRejection(indexRecord)
                || (staging != null && rows.size() == 1 && IndexRecords.isDisputed(indexRecord));
        return hasInvalidUtf8 || isRejected ? indexKey.computeHash() : contentHash;
    }

    EvaluatedDocument asInsert() {
        return new EvaluatedDocument(
                collection,
                indexKey,
                rows,
                indexRecord,
                contentHash,
                true,
                hasInvalidUtf8,
                rejectionPartition,
                staging);
    }
}
