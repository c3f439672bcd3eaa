package io.sentinelsync.replicator.protocol;

import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.sentinel.SentinelClassifier;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.sentinel.SentinelVerdict;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a stream may use a sentinel event, and whether the event shows that the sentinel is damaged. It keeps
 * reporting the damage until an event of a later epoch arrives.
 */
final class SentinelValidator {
    private final StreamEffects effects;
    private SentinelVerdict.@Nullable Damaged lastDamage;

    SentinelValidator(StreamEffects effects) {
        this.effects = effects;
    }

    /**
     * Returns null if {@code event} is a valid direct successor of {@code previous}.
     *
     * @param highestCounter the checkpoint counter of the stream's last accepted event
     * @param counterAtIssue for an own barrier, the highest checkpoint counter or lower bound that was known at its issue, else 0
     */
    @Nullable
    Reason findProblem(
            @Nullable SentinelId previous, StreamEvent.Sentinel event, long highestCounter, long counterAtIssue) {
        SentinelVerdict verdict = SentinelClassifier.classifyEvent(previous, event.content(), event.knownEpoch());
        if (verdict instanceof SentinelVerdict.Next next) {
            if (lastDamage != null && next.document().epoch() <= lastDamage.epoch()) {
                return reportDamage(lastDamage);
            }
            // A lower bound can be a fence that the writer has yet to pass, so a barrier below a fence proves no
            // restore.
            boolean isAboveFences =
                    next.document().getCheckpointCounter() >= event.knownEpoch().computeCounterAboveFences();
            long passedCounter = isAboveFences ? Math.max(highestCounter, counterAtIssue) : highestCounter;
            return SentinelClassifier.checkFirstBarrier(next.document(), passedCounter)
                    .map(this::reportDamage)
                    .orElse(null);
        }
        if (verdict instanceof SentinelVerdict.Gap gap) {
            return Reason.of(ReplicatorError.SENTINEL_GAP, gap.reason());
        }
        if (verdict instanceof SentinelVerdict.NewEpoch newEpoch) {
            return Reason.of(ReplicatorError.SENTINEL_EPOCH_CHANGED, newEpoch.reason());
        }
        return reportDamage(
                verdict instanceof SentinelVerdict.AheadOfMetadata ahead
                        ? ahead.damage()
                        : (SentinelVerdict.Damaged) verdict);
    }

    /** No later event of the damaged epoch is valid. */
    Reason reportDamage(SentinelVerdict.Damaged damage) {
        lastDamage = damage;
        effects.reportDamage(damage.epoch(), damage.reason());
        return Reason.of(ReplicatorError.SENTINEL_DAMAGED, damage.reason());
    }
}
