package io.sentinelsync.storage.engine;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A position in the rows of a partition, which are ordered by bucket and operation ID. */
public record RowCursor(int partition, @Nullable String bucket, long afterOpId) {
    /** Returns whether the operation {@code opId} of {@code otherBucket} is at or before this position. */
    public boolean hasPassed(String otherBucket, long opId) {
        int order = bucket == null
                ? 1
                : Arrays.compareUnsigned(new BucketKeys(otherBucket).getHeadKey(), new BucketKeys(bucket).getHeadKey());
        return order < 0 || (order == 0 && opId <= afterOpId);
    }

    public static RowCursor atStart(int partition) {
        return new RowCursor(partition, null, 0);
    }
}
