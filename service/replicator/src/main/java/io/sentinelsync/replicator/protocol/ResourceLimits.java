package io.sentinelsync.replicator.protocol;

/**
 * One stream's share of its node. Each stage admits one item whatever its size, so any positive limit allows
 * progress. The leader reserves an item that exceeds the limit from a budget of the whole node.
 *
 * @param appendBytes the size of uncommitted entries at which the stream stops fetching and merging
 * @param scanBytes the size of the rows that are being fetched or wait for their barrier. Digests take up to half as much again
 * @param touchedKeyBytes the heap that the keys of the changes during chunk reads may take, if {@code scanBytes} allows them less
 */
public record ResourceLimits(long appendBytes, long scanBytes, long touchedKeyBytes) {
    static final int MAX_ENTRY_BYTES = 2 << 20;

    public ResourceLimits(long appendBytes, long scanBytes) {
        this(appendBytes, scanBytes, Long.MAX_VALUE);
    }

    /** Returns the size at which pending data becomes an entry of its own. */
    long getEntryBytes() {
        return Math.min(MAX_ENTRY_BYTES, appendBytes / 2);
    }
}
