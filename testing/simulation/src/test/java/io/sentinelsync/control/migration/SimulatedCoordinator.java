package io.sentinelsync.control.migration;

import io.sentinelsync.cluster.metadata.GenerationRecord;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RulesHold.DeployedRules;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Gives the simulation the package-private planner and transitions of one rule set. Each method is part of one metadata update. */
public final class SimulatedCoordinator {
    private final String ruleSet;
    private MigrationPlanner planner = createPlanner();

    public SimulatedCoordinator(String ruleSet) {
        this.ruleSet = ruleSet;
    }

    public void createRuleSet(MetadataView metadata, MetadataChanges changes, TokenPolicy policy, StreamRecord stream) {
        new RuleSetState(policy, stream, null, 0).writeTo(metadata, changes);
        GenerationRecord.markRulesChanged(metadata, changes);
    }

    /** Does nothing during another migration. */
    public void startMigration(
            MetadataView metadata,
            MetadataChanges changes,
            Supplier<StreamRecord> stream,
            boolean isManual,
            Migration.Pace pace) {
        RuleSetState.findIn(metadata, ruleSet)
                .filter(state -> state.candidate() == null)
                .ifPresent(state -> {
                    planner = createPlanner();
                    StreamRecord candidate = stream.get();
                    state.startMigration(new Migration.Deployment(candidate, isManual, pace))
                            .writeTo(metadata, changes, new DeployedRules(candidate.rulesText(), state.tokenPolicy()));
                });
    }

    public void applyCommand(MetadataView metadata, MetadataChanges changes, MigrationCommand command) {
        updateState(metadata, changes, state -> command.applyTo(state, List.of()));
    }

    /** See {@link MigrationPlanner.StreamHealth} for {@code isCurrent} and {@code finalCheckpointId}. */
    public void advanceMigration(
            MetadataView metadata,
            MetadataChanges changes,
            Predicate<StreamRecord> isCurrent,
            Function<StreamRecord, OptionalLong> finalCheckpointId,
            double elapsedSeconds) {
        updateState(
                metadata,
                changes,
                state -> planner.planStep(
                        state,
                        stream -> new MigrationPlanner.StreamHealth(
                                isCurrent.test(stream), false, false, false, finalCheckpointId.apply(stream)),
                        elapsedSeconds));
    }

    private void updateState(MetadataView metadata, MetadataChanges changes, UnaryOperator<RuleSetState> transition) {
        RuleSetState.findIn(metadata, ruleSet)
                .ifPresent(state -> transition.apply(state).writeStep(metadata, changes));
    }

    private static MigrationPlanner createPlanner() {
        return new MigrationPlanner(
                () -> {
                    throw new IllegalStateException("Only the loss of a log or partition causes a rebuild.");
                },
                state -> Optional.of(List.of()));
    }
}
