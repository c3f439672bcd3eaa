package io.sentinelsync.storage.engine;

import io.sentinelsync.rocksdb.RocksCursor;

/**
 * A bucket as a compaction pass found it. The pass opened both of its cursors after
 * {@link BucketStore#getHeadWriteCount} had returned {@code headWriteCount}. Every write of a segment also writes the
 * bucket's head, so the scanned segments are current as long as the scanned head is.
 *
 * @param segmentCursor is shared by consecutive buckets, whose segments are mostly in the blocks that it already holds
 */
record ScannedBucket(BucketHead head, RocksCursor segmentCursor, long headWriteCount) {}
