package io.sentinelsync.bench.check;

import io.sentinelsync.bench.fleet.Documents;
import io.sentinelsync.bench.workload.Invariant;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/** Something that a tablet or a writer saw. Times are epoch microseconds. */
public sealed interface Observation {
    /** The source acknowledged the batch {@code writeTag}, which deleted the documents {@code deletedKeys}. */
    record BatchAcknowledged(long writeTag, int collection, LongList deletedKeys, long timeMicros)
            implements Observation {}

    /** An observation of one tablet. */
    sealed interface OfTablet extends Observation {
        int tablet();
    }

    /** The tablet starts with the state of {@code stream} at {@code commitIndex}, without downloading it. */
    record BaselineAdopted(int tablet, int stream, long checkpointId, long commitIndex) implements OfTablet {}

    /** The schedule brings the tablet online. */
    record SessionStarted(int tablet, long timeMicros, boolean hasQueuedWrites) implements OfTablet {}

    /** The tablet requests a sync stream, and has no other. */
    record StreamRequested(int tablet) implements OfTablet {}

    /** The schedule takes the tablet offline. */
    record SessionEnded(int tablet) implements OfTablet {}

    /** Why a checkpoint was requested, which decides the metric that its latency counts for. */
    enum RequestKind {
        EDIT,
        INTERRUPTED_EDIT,
        QUEUED_WRITES,
        DUPLICATE
    }

    /**
     * The tablet requests a checkpoint after the batches {@code writeTags} were acknowledged.
     *
     * @param collection of the first write, or -1
     * @param node the ID of the node to which the tablet is connected or connecting
     */
    record RequestIssued(
            int tablet,
            long requestId,
            RequestKind kind,
            LongList writeTags,
            int collection,
            String node,
            long timeMicros)
            implements OfTablet {}

    record RequestAnswered(int tablet, long requestId, long writeCheckpoint, long timeMicros) implements OfTablet {}

    /**
     * The PUTs and REMOVEs that one bucket received since the previous complete checkpoint.
     *
     * @param isReset whether the bucket is new on the tablet, or was cleared, before these operations
     * @param versions {@link Documents#ABSENT_VERSION} for a REMOVE
     */
    record BucketDelta(long ownerKey, boolean isReset, LongList documentKeys, IntList versions, IntList rowSizes) {}

    /** The tablet validated a checkpoint. {@code buckets} lists all its buckets, unchanged ones too. */
    record CheckpointCompleted(
            int tablet,
            int stream,
            long checkpointId,
            long writeCheckpoint,
            List<BucketDelta> buckets,
            long receivedBytes,
            long timeMicros)
            implements OfTablet {}

    /**
     * The tablet validated the buckets through some priority.
     *
     * @param ownerKeys of all buckets of the announced checkpoint
     * @param buckets the validated ones, whose operations the next whole checkpoint lists again
     */
    record PartialCheckpointCompleted(
            int tablet, int stream, long checkpointId, LongList ownerKeys, List<BucketDelta> buckets, long timeMicros)
            implements OfTablet {}

    /** The tablet was online with an unchanged slice for a whole interval. */
    record IdleInterval(int tablet, long startMicros, long endMicros, long transferredBytes) implements OfTablet {}

    /** A violation that needs no commit order, such as a wrong checksum. */
    record ViolationFound(int tablet, Invariant invariant, String message, long timeMicros) implements OfTablet {}
}
