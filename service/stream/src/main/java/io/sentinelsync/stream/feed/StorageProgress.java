package io.sentinelsync.stream.feed;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One storage node's progress in one stream's log.
 *
 * @param flushedIndex the index through which the node needs no entry; Long.MAX_VALUE if it has no partitions
 * @param appliedIndex the index through which it answers reads
 * @param completePartitions the partitions for which it answers; must not be modified. Null if the node runs a release
 *     that reports only {@code flushedIndex}
 */
public record StorageProgress(
        long flushedIndex, long appliedIndex, @Nullable BitSet completePartitions) {
    /** The progress of a node that has not reported. */
    public static final StorageProgress NONE = new StorageProgress(0, 0, new BitSet());
}
