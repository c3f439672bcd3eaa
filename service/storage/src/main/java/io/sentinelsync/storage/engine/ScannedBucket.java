package io.sentinelsync.storage.engine;

import io.sentinelsync.rocksdb.RocksCursor;

/**
 * A bucket as a compaction pass found it. Both of the pass's cursors were opened after {@link BucketStore#getHeadWriteCount}
 * had returned {@code headWriteCount}. Every write of a segment also writes the head, so they are current together.
 *
 * @param segmentCursor is shared by consecutive buckets, whose segments are mostly in the blocks that it already holds
 */
record ScannedBucket(BucketHead head, RocksCursor segmentCursor, long headWriteCount) {}
