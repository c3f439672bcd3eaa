package io.sentinelsync.sentinel.protocol;

import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.source.SentinelStore;
import java.util.List;

/**
 * Decides the next step of installing an epoch, both on a new source and after damage. Any number of nodes can repair
 * at once, and each can pause between any two steps.
 */
public final class RepairPlanner {
    /** Higher values are damage, not the work of another cluster, and continuing from them could overflow. */
    private static final long MAX_ADOPTED_VALUE = CheckpointIds.MAX_COUNTER / 2;

    /** One step. After it, the caller reads both inputs again unless the epoch is installed. */
    public sealed interface Step {}

    /** The epoch is installed. */
    public record Done() implements Step {}

    /** Store {@code next} in metadata if the record still equals {@code expected}. */
    public record UpdateEpoch(SentinelEpoch expected, SentinelEpoch next) implements Step {}

    /**
     * Call {@link SentinelStore#replaceSentinel} with the observed document; if that succeeds, apply
     * {@link SentinelEpoch#markInstalled}.
     */
    public record WriteSentinel(SentinelDocument document) implements Step {}

    private RepairPlanner() {}

    /**
     * Returns the next step.
     *
     * @param latest a linearizable read of the record, started after {@code observed} was read, so it includes every
     *     epoch of this cluster that {@code observed} can have
     */
    public static Step planStep(ParsedSentinel observed, SentinelEpoch latest, long nonce) {
        if (latest.installed()) {
            return new Done();
        }
        long usedEpoch = adoptValue(observed.epoch());
        long usedCounter =
                observed instanceof SentinelDocument document ? adoptValue(document.getCheckpointCounter()) : 0;
        if (observed instanceof SentinelDocument document
                && document.offset() > 0
                && usedCounter >= latest.firstCounter()) {
            // The metadata has lost a fence that the writer had passed. The margin covers bumps that are still
            // arriving.
            return new UpdateEpoch(
                    latest, latest.createSuccessor(usedEpoch, usedCounter + SentinelEpoch.MIN_RESERVED_COUNTERS));
        }
        if (usedEpoch < latest.epoch()) {
            // The write requires the observed, earlier epoch, so however late it arrives it overwrites no later one.
            return new WriteSentinel(
                    new SentinelDocument(latest.epoch(), latest.firstCounter(), nonce, List.of(), List.of()));
        }
        if (latest.epoch() != 0 && usedEpoch == latest.epoch() && usedCounter == latest.firstCounter()) {
            return new UpdateEpoch(latest, latest.markInstalled(usedEpoch));
        }
        // The sentinel can be from an earlier cluster, whose checkpoints clients still hold (I7).
        return new UpdateEpoch(latest, latest.createSuccessor(usedEpoch, usedCounter));
    }

    /** Returns an epoch or counter found in the source if a new epoch can start above it, otherwise 0. */
    public static long adoptValue(long value) {
        return value <= MAX_ADOPTED_VALUE ? value : 0;
    }
}
