package io.sentinelsync.replicator.index;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.rules.OutputTable;
import io.sentinelsync.stream.RowKey;
import java.util.List;

/**
 * A document's row in one bucket. {@code hash} covers {@code rowKey} and the plain form of {@code data}, which can be compressed.
 *
 * @param uncountedMask has bit i set if an earlier row, perhaps in another stream shard, counts the document for the i-th of the row's {@link #listCountedTables}
 */
public record Row(String bucket, Bytes rowKey, Bytes data, long hash, int uncountedMask) {
    public Row(String bucket, Bytes rowKey, Bytes data, long hash) {
        this(bucket, rowKey, data, hash, 0);
    }

    /** Returns the one or two counts of {@link RowCountEstimator} to which a row at this location adds. */
    public static List<OutputTable> listCountedTables(String bucket, Bytes rowKey) {
        return OutputTable.streamCounted(bucket, RowKey.decodeTable(rowKey)).toList();
    }
}
