package io.sentinelsync.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.sentinelsync.core.StreamId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The metadata record that a rule set may have lost deployments, because the sentinel had a higher rules generation. The rule
 * set serves nobody while it routes any user to rules that the operator has not deployed since.
 *
 * @param restoredGeneration the generation that the restored metadata or export had
 * @param sentinelGeneration the sentinel's generation, or {@code restoredGeneration} if the backup is from the middle of a deployment
 * @param deployments what the operator has deployed or confirmed since the hold began
 * @param confirmed whether the operator has confirmed that no command followed the backup. Releases before 0.7.0 omit it
 */
public record RulesHold(
        long restoredGeneration,
        long sentinelGeneration,
        List<DeployedRules> deployments,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean confirmed) {
    public static final MetadataTable<RulesHold> TABLE = new MetadataTable<>("rules-holds", RulesHold.class);

    /** Identifies rules by their text, because a stream that is rebuilt after a loss has the same rules under a new ID. */
    public record DeployedRules(String text, TokenPolicy tokenPolicy) {}

    /** Creates a hold that is not confirmed. */
    public RulesHold(long restoredGeneration, long sentinelGeneration, List<DeployedRules> deployments) {
        this(restoredGeneration, sentinelGeneration, deployments, false);
    }

    /** Returns the hold of {@code ruleSet} if it refuses clients now. */
    public static Optional<RulesHold> findActive(MetadataView metadata, String ruleSet) {
        return metadata.get(TABLE.getKey(ruleSet)).filter(hold -> hold.refusesClients(metadata, ruleSet));
    }

    /** Returns whether {@code ruleSet} routes a user to rules that are not among {@link #deployments}. */
    public boolean refusesClients(MetadataView metadata, String ruleSet) {
        return metadata.get(RuleSetRecord.TABLE.getKey(ruleSet))
                .filter(routing -> !allowsStreams(metadata, routing, routing.listServingStreams()))
                .isPresent();
    }

    /** Holds every rule set if {@code sentinelGeneration} exceeds the metadata's, and returns whether it does. */
    public static boolean holdIfOutdated(MetadataView metadata, MetadataChanges changes, long sentinelGeneration) {
        long restoredGeneration = Generations.readFrom(metadata).rules();
        if (sentinelGeneration <= restoredGeneration) {
            return false;
        }
        var hold = new RulesHold(restoredGeneration, sentinelGeneration, List.of());
        metadata.list(RuleSetRecord.TABLE).forEach(routing -> changes.put(TABLE.getKey(routing.name()), hold));
        return true;
    }

    /**
     * Holds the rule sets that were serving two versions of their rules when the restored {@code metadata} was saved. Users have
     * left the earlier version since, which no rules generation counts until the last of them has.
     */
    public static void holdIncompleteChanges(MetadataView metadata, MetadataChanges changes) {
        long generation = Generations.readFrom(metadata).rules();
        for (RuleSetRecord routing : metadata.list(RuleSetRecord.TABLE)) {
            long textCount = listRules(metadata, routing, routing.listServingStreams())
                    .map(DeployedRules::text)
                    .distinct()
                    .count();
            if (textCount > 1 && findActive(metadata, routing.name()).isEmpty()) {
                changes.put(TABLE.getKey(routing.name()), new RulesHold(generation, generation, List.of()));
            }
        }
    }

    /** Returns whether not even a rollback can route a user of {@code ruleSet} to the restored rules, so that this record can be removed. */
    public boolean isObsolete(MetadataView metadata, String ruleSet) {
        return metadata.get(RuleSetRecord.TABLE.getKey(ruleSet))
                .map(routing -> allowsStreams(metadata, routing, routing.listStreams()))
                .orElse(true);
    }

    /** Adds {@code deployment}, and drops the earlier ones whose text is not among {@code existingTexts}. */
    public RulesHold withDeployment(DeployedRules deployment, Set<String> existingTexts) {
        Stream<DeployedRules> kept = deployments.stream().filter(earlier -> existingTexts.contains(earlier.text()));
        return new RulesHold(
                restoredGeneration,
                sentinelGeneration,
                Stream.concat(kept, Stream.of(deployment)).distinct().toList(),
                confirmed);
    }

    /**
     * Returns a hold that lasts until every user has {@code finalRules}. It is {@link #confirmed} only from feature level 7 on, because
     * an earlier release would keep that field when it replaces the hold after a further restore.
     */
    public RulesHold withConfirmation(MetadataView metadata, DeployedRules finalRules) {
        return new RulesHold(
                restoredGeneration, sentinelGeneration, List.of(finalRules), metadata.isEnabled(FeatureLevel.LEVEL_7));
    }

    /** Returns the cause, the effect and the remedy, for an operator. */
    public String formatMessage(String ruleSet) {
        return "Rule set %s serves nobody, because its rules may be outdated: %s. %s"
                .formatted(
                        ruleSet,
                        describeCause(),
                        deployments.isEmpty()
                                ? "Remedy: deploy the current rules with their --audience and --required-claim. If the restored ones are current, run `sentinel-sync rules confirm-restore --rule-set %s`."
                                        .formatted(ruleSet)
                                : "It serves again once every user is routed to rules that were deployed or confirmed since, and those have a checkpoint. If those were discarded, deploy the current rules.");
    }

    /** A stream's record lists an earlier revision until a checkpoint has a later one, so that publication is awaited too. */
    private boolean allowsStreams(MetadataView metadata, RuleSetRecord routing, List<StreamId> streamIds) {
        return listRules(metadata, routing, streamIds).allMatch(deployments::contains);
    }

    private String describeCause() {
        if (sentinelGeneration > restoredGeneration) {
            return "the metadata was restored with rulesGeneration=%d, but the source has recorded rulesGeneration=%d"
                    .formatted(restoredGeneration, sentinelGeneration);
        }
        return "the metadata was restored from the middle of a deployment";
    }

    private static Stream<DeployedRules> listRules(
            MetadataView metadata, RuleSetRecord routing, List<StreamId> streamIds) {
        return streamIds.stream()
                .map(streamId ->
                        metadata.get(StreamRecord.TABLE.getKey(streamId)).orElseThrow())
                .flatMap(stream -> stream.listRules().stream()
                        .map(rules -> new DeployedRules(
                                rules.text(),
                                stream.findTokenPolicy(rules.revision()).orElse(routing.tokenPolicy()))));
    }
}
