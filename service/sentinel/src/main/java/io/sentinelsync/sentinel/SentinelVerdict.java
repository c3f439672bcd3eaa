package io.sentinelsync.sentinel;

/** What a sentinel event means to the stream that observed it. */
public sealed interface SentinelVerdict {
    /** The direct successor of the previous event, or a valid first event. */
    record Next(SentinelDocument document) implements SentinelVerdict {}

    /** Events were missed. The stream re-snapshots, and can use {@code document} as its first sentinel event. */
    record Gap(SentinelDocument document, String reason) implements SentinelVerdict {}

    /** The sentinel was repaired. The stream re-snapshots, and can use {@code document} as its first sentinel event. */
    record NewEpoch(SentinelDocument document, String reason) implements SentinelVerdict {}

    /**
     * The event must not be used. The stream calls {@link SentinelClient#reportDamage} and requests barriers until it
     * observes an epoch above {@code epoch}, and re-snapshots from there.
     *
     * @param epoch the damaged epoch, or 0 if unknown
     */
    record Damaged(long epoch, String reason) implements SentinelVerdict {}

    /**
     * The event is beyond the given epoch record. The stream classifies it again with a linearizable read of the record,
     * and if the verdict is the same, proceeds with {@code damage}.
     */
    record AheadOfMetadata(Damaged damage) implements SentinelVerdict {}
}
