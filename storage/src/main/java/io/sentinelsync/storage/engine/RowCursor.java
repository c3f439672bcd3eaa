package io.sentinelsync.storage.engine;

import org.jspecify.annotations.Nullable;

/** A position in the rows of a partition, which are ordered by bucket and operation ID. */
public record RowCursor(int partition, @Nullable String bucket, long afterOpId) {
    public static RowCursor atStart(int partition) {
        return new RowCursor(partition, null, 0);
    }
}
