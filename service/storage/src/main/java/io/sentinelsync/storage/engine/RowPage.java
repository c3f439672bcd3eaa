package io.sentinelsync.storage.engine;

import io.sentinelsync.stream.RowKey;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Digests of consecutive rows of a partition, for verification.
 *
 * @param bucketChecksums the checksum of each bucket that the page touches, also of those without rows
 * @param next null at the end of the partition
 */
public record RowPage(
        List<Row> rows,
        Map<String, Integer> bucketChecksums,
        @Nullable RowCursor next) {
    /** A live row; {@code dataHash} is computed from the stored payload. */
    public record Row(String bucket, long opId, RowKey key, long dataHash) {}
}
