package io.sentinelsync.sentinel;

import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataView;

/**
 * The metadata record that a repair has found a sentinel which the metadata had not issued. That proves that the disks were
 * old, so the streams' logs may lack checkpoints too.
 *
 * @param maxCounter a bound on the checkpoint counters of the lost history
 */
public record LostCounters(long maxCounter) {
    public static final MetadataKey<LostCounters> KEY = new MetadataKey<>("lost-counters", LostCounters.class);

    /** Returns whether clients may hold a checkpoint of the lost history above {@code checkpointId}. */
    public static boolean mayExceed(MetadataView metadata, long checkpointId) {
        return metadata.get(KEY)
                .filter(lost -> CheckpointIds.toCounter(checkpointId) < lost.maxCounter())
                .isPresent();
    }
}
