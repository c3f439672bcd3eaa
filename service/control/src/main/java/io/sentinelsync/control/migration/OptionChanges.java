package io.sentinelsync.control.migration;

import static com.google.common.base.Preconditions.checkArgument;

import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RuleSetOptions;
import io.sentinelsync.cluster.metadata.RulesHold;
import io.sentinelsync.rules.runtime.CompiledRules;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a deployment does to the {@link RuleSetOptions}. They apply at once, whatever becomes of the deployment's rules. */
final class OptionChanges {
    private OptionChanges() {}

    /** Returns the options after a deployment. Null keeps the current value. Throws if a node of the cluster would ignore them. */
    static RuleSetOptions selectOptions(MetadataView metadata, String ruleSet, @Nullable Boolean partialCheckpoints) {
        if (partialCheckpoints == null) {
            return RuleSetOptions.readFrom(metadata, ruleSet);
        }
        checkArgument(
                !partialCheckpoints || metadata.isEnabled(FeatureLevel.LEVEL_6),
                "partialCheckpoints needs feature level 6, but the cluster has level %s. Remedy: upgrade every node, and repeat the command once `status` shows that level.",
                metadata.getFeatureLevel());
        return new RuleSetOptions(partialCheckpoints);
    }

    /**
     * Returns the value that a deployment requests, or null to keep the current one. The first deployment after a restore does not keep
     * the backup's value, because a lost deployment can have turned partial checkpoints off.
     */
    static @Nullable Boolean selectRequestedValue(
            MetadataView metadata, String ruleSet, @Nullable Boolean partialCheckpoints) {
        boolean isFromBackup = RulesHold.findActive(metadata, ruleSet)
                .filter(hold -> hold.deployments().isEmpty())
                .isPresent();
        if (partialCheckpoints == null && isFromBackup) {
            return false;
        }
        return partialCheckpoints;
    }

    /** Returns a sentence, unless partial checkpoints are off both before and after the deployment. */
    static Optional<String> describeChange(RuleSetOptions before, RuleSetOptions after) {
        if (!after.partialCheckpoints()) {
            return Optional.of("Partial checkpoints are turned off.").filter(text -> before.partialCheckpoints());
        }
        return Optional.of(
                before.partialCheckpoints()
                        ? "Partial checkpoints stay on."
                        : "Partial checkpoints are turned on, so clients can show tables at different checkpoints.");
    }

    static Optional<String> findWarning(RuleSetOptions options, CompiledRules rules) {
        return !options.partialCheckpoints()
                ? Optional.empty()
                : rules.getPlan()
                        .streamOrderDependentSources()
                        .findFirst()
                        .map(sources ->
                                "The queries of %s (line %d) and %s (line %d) can give one row different versions. A client that gets them at different priorities gets no partial checkpoint between those. Remedy: select the same columns in both, with _id AS id after any *, or give one a table alias."
                                        .formatted(
                                                sources.get(0).ruleName(),
                                                sources.get(0).line(),
                                                sources.get(1).ruleName(),
                                                sources.get(1).line()));
    }
}
