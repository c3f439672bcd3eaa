package io.sentinelsync.replicator.protocol;

/**
 * One stream's share of its node. Each stage admits one item whatever its size, so any positive limit allows
 * progress.
 *
 * @param appendBytes the size of uncommitted entries at which the stream stops fetching and merging
 * @param scanBytes the size of chunks that are being read or wait for their barrier; 0 while other streams scan
 * @param readCount the number of concurrent chunk reads
 * @param cacheBytes the size of the cache of row locations
 */
public record ResourceLimits(long appendBytes, long scanBytes, int readCount, long cacheBytes) {
    static final int MAX_ENTRY_BYTES = 2 << 20;
    private static final int MAX_CHUNK_BYTES = 4 << 20;

    /** Returns the size at which pending data becomes an entry of its own. */
    long getEntryBytes() {
        return Math.min(MAX_ENTRY_BYTES, appendBytes / 2);
    }

    long getChunkBytes() {
        return Math.min(MAX_CHUNK_BYTES, scanBytes / (2L * readCount));
    }
}
