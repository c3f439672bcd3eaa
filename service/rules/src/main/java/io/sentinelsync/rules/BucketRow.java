package io.sentinelsync.rules;

import io.sentinelsync.core.Bytes;

/** A row in a bucket. {@code data} is a flat JSON object in UTF-8; all buckets of one row share the instance. */
public record BucketRow(String bucket, String table, String id, Bytes data) {
    /** Starts the ID of a row whose {@code id} column is missing, NULL, empty or a blob. The document's key follows. */
    public static final String GENERATED_ID_PREFIX = "_id:";
}
