package io.sentinelsync.control.migration;

import static io.sentinelsync.cluster.metadata.RuleSetRecord.ALL_USERS_PERMILLE;

import io.sentinelsync.control.migration.Migration.Deployment;
import io.sentinelsync.control.migration.RuleSetState.Candidate;

/**
 * Adapts the migration in progress to a deployment of a rule set that is held after a restore. That rule set serves nobody until
 * every user is routed to the deployed rules, so no pause, manual control, pace or rollback window from the backup may delay
 * them. The hold itself keeps the restored rules from being served meanwhile. No I/O.
 */
final class RestoredMigrations {
    private static final Migration.Pace IMMEDIATE_PACE = new Migration.Pace(0, 0);

    private RestoredMigrations() {}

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
