package io.sentinelsync.control.migration;

import static io.sentinelsync.cluster.metadata.RuleSetRecord.ALL_USERS_PERMILLE;

import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RulesHistory;
import io.sentinelsync.cluster.metadata.RulesHold;
import io.sentinelsync.cluster.metadata.RulesHold.DeployedRules;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.control.migration.Migration.Deployment;
import io.sentinelsync.control.migration.RuleSetState.Candidate;
import java.util.Optional;

/**
 * Adapts the migration in progress to a deployment or confirmation of a rule set that is held after a restore. That rule set serves nobody until
 * every user is routed to the deployed rules, so no pause, manual control, pace or rollback window from the backup may delay
 * them. The hold itself keeps the restored rules from being served meanwhile. No I/O.
 */
final class RestoredMigrations {
    private static final Migration.Pace IMMEDIATE_PACE = new Migration.Pace(0, 0);

    private RestoredMigrations() {}

    /** A rollback to the restored rules would make the hold refuse all clients again. */
    static Deployment removeRollbackWindow(Deployment deployment) {
        return new Deployment(
                deployment.stream(),
                deployment.manual(),
                deployment.pace().withOverrides(null, 0.0),
                deployment.confirmed(),
                deployment.isRollback());
    }

    static RuleSetState redirectMigration(RuleSetState state, Deployment deployment) {
        Candidate candidate = state.candidate();
        if (candidate == null) {
            return state;
        }
        Migration migration = candidate.stream().id().equals(deployment.stream().id())
                ? completeMigration(candidate, deployment)
                : endPrecedingMigration(candidate.migration(), deployment);
        return state.withCandidate(candidate.withMigration(migration));
    }

    /**
     * Confirms {@code hold} for {@code state}, which {@code metadata} must have. Returns nothing if no hold remains, because all
     * users have their {@link #findFinalRules} or stay divided.
     */
    static Optional<RulesHold> confirmHold(MetadataView metadata, RuleSetState state, RulesHold hold) {
        return findFinalRules(state)
                .map(rules -> hold.withConfirmation(metadata, rules))
                .filter(pending -> pending.refusesClients(metadata, state.getName()));
    }

    /**
     * Returns what all users get once the deployment in progress has passed its checks, or nothing if they stay divided. One that
     * the coordinator has held counts, because it can have passed those checks before the restore.
     */
    private static Optional<DeployedRules> findFinalRules(RuleSetState state) {
        Candidate candidate = state.candidate();
        if (candidate == null) {
            RulesHistory.HeldRules held = state.getHeldRules();
            boolean hasFailedStaging = held != null && held.unchecked();
            return Optional.of(
                    state.active().getLatestRules().staging() != null || hasFailedStaging
                            ? RequestedDeployment.fromState(state).rules()
                            : getRules(state, state.active()));
        }
        Deployment queued = candidate.migration().queued();
        if (queued != null
                && !queued.manual()
                && candidate.migration().retiresUnused()
                && !candidate.migration().paused()
                && state.getHeldPolicyChange() == null) {
            return Optional.of(getRules(state, queued.stream()));
        }
        RuleSetState accepted = state.withCandidate(
                candidate.withMigration(candidate.migration().withConfirmation()));
        return switch (accepted.computeFinalPermille()) {
            case 0 -> Optional.of(getRules(state, state.active()));
            case ALL_USERS_PERMILLE -> Optional.of(getRules(state, candidate.stream()));
            default -> Optional.empty();
        };
    }

    /** Removes the delays before {@link #findFinalRules} serve. The last migration keeps its rollback window. */
    static RuleSetState accelerateMigration(RuleSetState state) {
        Candidate candidate = state.candidate();
        if (candidate == null) {
            return state;
        }
        Migration migration = candidate.migration();
        Deployment queued = migration.queued();
        return state.withCandidate(candidate.withMigration(
                queued == null
                        ? migration.withPace(migration.pace().withOverrides(0.0, null))
                        : migration
                                .withPace(IMMEDIATE_PACE)
                                .withQueued(new Deployment(
                                        queued.stream(),
                                        queued.manual(),
                                        queued.pace().withOverrides(0.0, null),
                                        queued.confirmed(),
                                        queued.isRollback()))));
    }

    /** Returns whether a restore forbids the switch to the staged rules, because the operator has not confirmed them since. */
    static boolean isStagingHeld(MetadataView metadata, RuleSetState state) {
        return RulesHold.findActive(metadata, state.getName())
                .filter(hold -> !hold.deployments()
                        .contains(RequestedDeployment.fromState(state).rules()))
                .isPresent();
    }

    private static DeployedRules getRules(RuleSetState state, StreamRecord stream) {
        return new DeployedRules(stream.rulesText(), state.getDeployedPolicy(stream));
    }

    /** Moves all users to {@code candidate}, which has the rules of {@code deployment}. */
    private static Migration completeMigration(Candidate candidate, Deployment deployment) {
        Migration migration = candidate.migration();
        boolean hasAllUsers =
                candidate.permille() == ALL_USERS_PERMILLE && migration.targetPermille() == ALL_USERS_PERMILLE;
        return hasAllUsers || deployment.manual()
                ? migration
                : migration.withTarget(ALL_USERS_PERMILLE, true).withPace(deployment.pace());
    }

    /** Keeps the direction of {@code migration}, because the version that its users are leaving can be stalled or sealed. */
    private static Migration endPrecedingMigration(Migration migration, Deployment deployment) {
        Migration ending = migration
                .withTarget(migration.targetPermille() == ALL_USERS_PERMILLE ? ALL_USERS_PERMILLE : 0, true)
                .withPace(IMMEDIATE_PACE);
        Deployment queued = migration.queued();
        return queued == null
                        || !queued.stream().id().equals(deployment.stream().id())
                ? ending
                : ending.withQueued(new Deployment(
                        queued.stream(),
                        deployment.manual(),
                        deployment.pace(),
                        queued.confirmed() || deployment.confirmed(),
                        false));
    }
}
