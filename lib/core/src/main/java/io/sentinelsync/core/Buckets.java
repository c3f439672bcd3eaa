package io.sentinelsync.core;

/** Functions of a bucket's name on which every node must agree. */
public final class Buckets {
    public static final int PARTITION_COUNT = 256;

    /** Starts the name of an internal bucket that holds the rows of a parameter lookup. Clients never receive one. */
    public static final String LOOKUP_PREFIX = "~";

    private Buckets() {}

    public static int getPartition(String bucket) {
        return Math.floorMod(Bytes.fromUtf8(bucket).computeHash(), PARTITION_COUNT);
    }

    /** Returns the index of the stream shard that holds the buckets and lookups of {@code partition} (S1). */
    public static int getShardIndex(int partition, int shardCount) {
        return partition % shardCount;
    }

    public static boolean isLookup(String bucket) {
        return bucket.startsWith(LOOKUP_PREFIX);
    }
}
