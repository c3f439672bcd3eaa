package io.sentinelsync.cluster.metadata;

import io.sentinelsync.core.NodeId;
import java.util.List;

/**
 * The metadata record of the cluster's {@link Generations}. It needs feature level 6.
 *
 * <p>A change only marks its counter as pending. A node increments the counter later, once the metadata has been compared with
 * the sentinel. Otherwise changes on restored nodes that cannot reach the source could overtake the sentinel and hide the restore.
 *
 * @param rulesDigest the {@link RulesDigest} of the last generation that this metadata has counted itself
 * @param voters the metadata's voters as its leader last reported them, in ascending order; empty before the first report
 */
public record GenerationRecord(
        Generations generations,
        boolean rulesPending,
        boolean membershipPending,
        long rulesDigest,
        List<NodeId> voters) {
    public static final MetadataKey<GenerationRecord> KEY = new MetadataKey<>("generations", GenerationRecord.class);

    private static final GenerationRecord NONE = new GenerationRecord(Generations.NONE, false, false, 0, List.of());

    public static GenerationRecord readFrom(MetadataView metadata) {
        return metadata.get(KEY).orElse(NONE);
    }

    /** Adds to {@code changes} that they alter which rules or tokens a rule set serves. */
    public static void markRulesChanged(MetadataView metadata, MetadataChanges changes) {
        if (metadata.isEnabled(FeatureLevel.LEVEL_6)) {
            GenerationRecord record = readFrom(metadata);
            changes.put(
                    KEY,
                    new GenerationRecord(
                            record.generations, true, record.membershipPending, record.rulesDigest, record.voters));
        }
    }

    /** Returns whether {@link #incrementPending} would change the record of {@code metadata}. */
    public static boolean hasPendingChange(MetadataView metadata) {
        return !computeNextGenerations(metadata).equals(Generations.readFrom(metadata));
    }

    /** Returns the record of {@code metadata} after the increment of each pending counter. */
    public static GenerationRecord incrementPending(MetadataView metadata) {
        GenerationRecord record = readFrom(metadata);
        Generations next = computeNextGenerations(metadata);
        long digest = next.rules() > record.generations.rules()
                ? RulesDigest.computeDigest(metadata, next.rules())
                : record.rulesDigest;
        return new GenerationRecord(next, false, false, digest, record.voters);
    }

    /** Returns the generations that {@code metadata} has once its pending changes are counted. */
    public static Generations computeNextGenerations(MetadataView metadata) {
        GenerationRecord record = readFrom(metadata);
        Generations current = record.generations;
        if (!metadata.isEnabled(FeatureLevel.LEVEL_6)) {
            return current;
        }
        // Below feature level 6, no deployment marks the counter.
        boolean hasUncountedRules =
                current.rules() == 0 && !metadata.list(RuleSetRecord.TABLE).isEmpty();
        return new Generations(
                current.rules() + (record.rulesPending || hasUncountedRules ? 1 : 0),
                current.membership() + (record.membershipPending ? 1 : 0));
    }

    /** The first report is no change, so that a backup of an earlier feature level can be restored without a takeover. */
    public GenerationRecord withVoters(List<NodeId> currentVoters) {
        List<NodeId> sorted = currentVoters.stream().sorted().toList();
        boolean isChanged = !voters.isEmpty() && !voters.equals(sorted);
        return new GenerationRecord(generations, rulesPending, membershipPending || isChanged, rulesDigest, sorted);
    }

    /** Returns the record with counters no lower than {@code recorded}, which come from a history that this metadata lacks. */
    public GenerationRecord adoptGenerations(Generations recorded) {
        return new GenerationRecord(
                generations.computeMaximum(recorded), rulesPending, membershipPending, rulesDigest, voters);
    }
}
