package io.sentinelsync.sentinel;

import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.ProgressGeneration;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.RulesHold;
import io.sentinelsync.core.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Detects old disks by the sentinel's {@link ProgressGeneration} (I7). After a power loss, a stream that cannot publish serves its last
 * checkpoint. After a restore from backup it must not, because clients can hold later ones. Only the source tells the two apart: a generation
 * reaches the sentinel after the metadata has committed it, so intact metadata is never behind.
 */
public final class LostProgress {
    private LostProgress() {}

    /** Returns whether {@code sentinel} has a generation that {@code metadata} lacks. A stale copy of intact metadata lacks it too. */
    public static boolean isSentinelAhead(MetadataView metadata, @Nullable Bytes sentinel) {
        return SentinelGenerations.readProgress(sentinel) > ProgressGeneration.readFrom(metadata);
    }

    /**
     * If {@code sentinel} is ahead, makes connecting clients wait for a later checkpoint, holds the rule sets that were changing, adopts its generation and returns true.
     * The update that supplies {@code latest} must have started after {@code sentinel} was read.
     */
    public static boolean recordIfLost(MetadataView latest, MetadataChanges changes, @Nullable Bytes sentinel) {
        if (!isSentinelAhead(latest, sentinel)
                || !(SentinelDocument.parse(sentinel) instanceof SentinelDocument document)) {
            return false;
        }
        changes.put(ProgressGeneration.KEY, new ProgressGeneration(SentinelGenerations.readProgress(sentinel)));
        raiseLowerBounds(latest, changes, document.getCheckpointId());
        RulesHold.holdIncompleteChanges(latest, changes);
        return true;
    }

    /** Makes the connecting clients of every rule set wait for a checkpoint that is not below {@code checkpointId}. */
    public static void raiseLowerBounds(MetadataView latest, MetadataChanges changes, long checkpointId) {
        for (RuleSetRecord ruleSet : latest.list(RuleSetRecord.TABLE)) {
            changes.put(RuleSetRecord.TABLE.getKey(ruleSet.name()), ruleSet.withLowerBoundAtLeast(checkpointId));
        }
    }
}
