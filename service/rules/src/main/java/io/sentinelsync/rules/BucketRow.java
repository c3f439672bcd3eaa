package io.sentinelsync.rules;

import io.sentinelsync.core.Bytes;

/**
 * A row in a bucket. {@code data} is a flat JSON object in UTF-8; all buckets of one row share the instance.
 *
 * @param hasInvalidSource whether any query has read invalid UTF-8 in the row's document, which release 0.5.0 then rejects
 */
public record BucketRow(String bucket, String table, String id, Bytes data, boolean hasInvalidSource) {
    /** Starts the ID of a row whose {@code id} column is missing, NULL, empty or a blob. The document's key follows. */
    public static final String GENERATED_ID_PREFIX = "_id:";

    public BucketRow(String bucket, String table, String id, Bytes data) {
        this(bucket, table, id, data, false);
    }
}
