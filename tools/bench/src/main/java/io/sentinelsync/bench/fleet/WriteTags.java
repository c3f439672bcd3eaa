package io.sentinelsync.bench.fleet;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Creates the values that identify a batch of writes in the commit order. A tag holds the time of its creation and the
 * shard index, so it is unique across shards and across runs on one source. Thread-safe.
 */
public final class WriteTags {
    public static final String FIELD = "_write_tag";

    private static final int SHARD_BITS = 8;
    /** Above every base document's ID, and low enough that an ID fits in a document key. */
    private static final long FIRST_INSERTED_ID = 1L << 54;

    private final int shardIndex;
    private final AtomicLong lastMicros = new AtomicLong();

    public WriteTags(int shardIndex) {
        this.shardIndex = shardIndex;
    }

    public long createTag(long nowMicros) {
        return (lastMicros.updateAndGet(last -> Math.max(last + 1, nowMicros)) << SHARD_BITS) | shardIndex;
    }

    public long createDocumentId(long nowMicros) {
        return FIRST_INSERTED_ID + createTag(nowMicros) % FIRST_INSERTED_ID;
    }

    public static int getShardIndex(long writeTag) {
        return (int) (writeTag & ((1 << SHARD_BITS) - 1));
    }

    public static long getTimeMicros(long writeTag) {
        return writeTag >>> SHARD_BITS;
    }
}
