package io.sentinelsync.control.migration;

import static com.google.common.base.Preconditions.checkArgument;
import static io.sentinelsync.control.migration.RuleSetMessages.formatCommand;
import static io.sentinelsync.control.migration.RuleSetMessages.formatDeployCommand;
import static java.util.Objects.requireNonNullElse;

import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.RulesHistory;
import io.sentinelsync.cluster.metadata.RulesHold.DeployedRules;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.control.migration.RuleSetState.Candidate;
import io.sentinelsync.rules.RequestContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An operator's change to a migration or to a {@link TokenPolicyChange}. {@code percent} belongs to the action {@code set}. */
public record MigrationCommand(
        @Nullable String action,
        @Nullable Double percent,
        @Nullable Double migrationSeconds) {
    /** Returns whether this command withdraws the requested deployment. */
    boolean isUndo() {
        return "abort".equals(action) || "rollback".equals(action);
    }

    /** Returns whether this command restores an earlier token policy, for which it needs a sample of users. */
    boolean restoresTokenPolicy(RuleSetState state) {
        return "abort".equals(action)
                && state.policyChange() != null
                && state.getHeldPolicyChange() == null
                && !state.active().sealRequested();
    }

    /** Returns what this command deploys: held rules that it confirms, or those before a change in place. */
    @Nullable
    RequestedDeployment findRulesToDeploy(RuleSetState state) {
        RulesHistory history = state.active().getHistoryOrInitial();
        RequestedDeployment requested = RequestedDeployment.fromState(state);
        if (history.held() != null) {
            return "confirm".equals(action) ? requested : null;
        }
        String rollbackText = history.rollbackText();
        return "rollback".equals(action)
                        && rollbackText != null
                        && state.getHeldPolicyChange() == null
                        && history.getStaging() == null
                ? new RequestedDeployment(
                        requested.version() + 1,
                        new DeployedRules(rollbackText, requested.rules().tokenPolicy()),
                        true)
                : null;
    }

    /** Returns the rules whose token policy {@link #applyTo} may change, with that policy. */
    @Nullable
    DeployedRules findIdentifiedRules(RuleSetState state) {
        TokenPolicyChange change = state.policyChange();
        if (change != null && restoresTokenPolicy(state)) {
            return new DeployedRules(state.active().rulesText(), getActivePolicy(state, change));
        }
        return "confirm".equals(action) ? RequestedDeployment.fromState(state).rules() : null;
    }

    /** Returns the next state, or throws MIGRATION_CONFLICT. {@code users} is for {@link #restoresTokenPolicy}. */
    RuleSetState applyTo(RuleSetState state, List<RequestContext> users) {
        if ("rollback".equals(action) && RequestedDeployment.fromState(state).isRollback()) {
            throw state.createConflict(
                    "is being rolled back already, and a rollback cannot be rolled back. Remedy: wait, or cancel it with %s."
                            .formatted(formatCommand("abort", state.getName())));
        }
        TokenPolicyChange change = state.policyChange();
        if (change != null && restoresTokenPolicy(state)) {
            TokenPolicy activePolicy = getActivePolicy(state, change);
            // Users can have obtained tokens that only the new policy accepts, so the reverse change is checked too.
            // It cannot protect them if their version is being discarded, because the active one refuses them anyway.
            List<RequestContext> protectedUsers =
                    state.active().findLatestTokenPolicy().isPresent() ? List.of() : users;
            TokenPolicyChange reverse = TokenPolicyChange.checkChange(
                    state.getName(), state.tokenPolicy(), activePolicy, null, protectedUsers);
            RuleSetState restored = reverse.holdReason() == null
                    ? state.withTokenPolicy(activePolicy, state.active().id())
                    : state.withPolicyChange(reverse);
            Candidate candidate = state.candidate();
            // A sealed candidate that keeps its users is lost and will be rebuilt, so only its policy would be undone.
            boolean isEnding = candidate == null
                    || (state.isSealing() && candidate.migration().targetPermille() == 0);
            return isEnding ? restored : applyToMigration(restored);
        }
        TokenPolicyChange held = state.getHeldPolicyChange();
        if (held != null && "confirm".equals(action)) {
            // The operator has seen only the reason of this hold, so the rules are still checked.
            return state.withoutHeldPolicyChange().withPolicyChange(held.withConfirmation());
        }
        return held != null && "abort".equals(action) ? discardHeldChange(state, held) : applyToMigration(state);
    }

    private static TokenPolicy getActivePolicy(RuleSetState state, TokenPolicyChange change) {
        return state.active().findLatestTokenPolicy().orElse(change.previous());
    }

    /** Discards the rules that were deployed with {@code held} too, but lets an earlier migration continue. */
    private RuleSetState discardHeldChange(RuleSetState state, TokenPolicyChange held) {
        RuleSetState discarded = state.withoutHeldPolicyChange();
        Candidate candidate = state.candidate();
        if (candidate == null || !state.getLatestVersion().id().equals(held.streamId())) {
            return discarded;
        }
        return candidate.migration().queued() == null
                ? applyTo(discarded, List.of())
                : discarded.withCandidate(
                        candidate.withMigration(candidate.migration().withQueued(null)));
    }

    private RuleSetState applyToMigration(RuleSetState state) {
        Candidate candidate = state.candidate();
        RulesHistory history = state.active().getHistoryOrInitial();
        if ((history.held() != null || history.getStaging() != null) && isUndo()) {
            return state.updateHistory(RulesHistory::withoutPendingDeployment);
        }
        if (history.held() != null) {
            throw state.createConflict("is held. " + history.held().reason());
        }
        if (history.getStaging() != null) {
            if (!"confirm".equals(action)) {
                throw state.createConflict("has no migration, because its deployment is staged. "
                        + RuleSetMessages.describeNextStep(state));
            }
            return state.updateHistory(RulesHistory::withStagingConfirmed);
        }
        if (history.rollbackText() != null) {
            if (!"finish".equals(action)) {
                throw state.createConflict("has no migration, because it was changed in place. Remedy: "
                        + RuleSetMessages.describeNextStep(state));
            }
            return state.updateHistory(RulesHistory::withoutRollback);
        }
        if (candidate == null || state.isSealing()) {
            throw state.createConflict(
                    "has no migration that can still change. Remedy: deploy the rules to serve with %s."
                            .formatted(formatDeployCommand(state.getName())));
        }
        Candidate next = candidate.withMigration(computeMigration(candidate.migration()));
        if (candidate.isDiscardedUnused() && next.migration().targetPermille() == 0 && !next.isDiscardedUnused()) {
            // A token policy that was held with that version is gone, so the version would keep the previous one.
            throw state.createConflict(
                    "is deleting version=%d, which action=%s would keep. Remedy: wait until `status` no longer lists that version."
                            .formatted(candidate.stream().version(), action));
        }
        if (next.migration().targetPermille() > 0 && ("set".equals(action) || "finish".equals(action))) {
            checkMayMoveUsers(state, candidate);
        }
        // A queued deployment waits for the end of the migration, which never comes while a rolled-back version is
        // kept.
        boolean cancelsQueued = next.isRolledBack() && !next.migration().retiresUnused();
        return state.withCandidate(
                cancelsQueued ? next.withMigration(next.migration().withQueued(null)) : next);
    }

    private void checkMayMoveUsers(RuleSetState state, Candidate candidate) {
        int version = candidate.stream().version();
        if (candidate.migration().discardsCandidate()) {
            throw state.createConflict(
                    "is deleting version=%d, to which action=%s would move users. Remedy: wait until `status` no longer lists that version."
                            .formatted(version, action));
        }
        if (candidate.isRolledBack() && "finish".equals(action)) {
            throw state.createConflict(
                    "was rolled back from version=%d, and action=finish would move every user to it and delete version=%d. Remedy: deploy corrected rules with %s, or delete version %d with %s."
                            .formatted(
                                    version,
                                    state.active().version(),
                                    formatDeployCommand(state.getName()),
                                    version,
                                    formatCommand("abort", state.getName())));
        }
        if (state.getHoldReason() != null) {
            throw state.createConflict("is held. " + state.getHoldReason());
        }
    }

    private Migration computeMigration(Migration current) {
        Migration migration = current.withPace(current.pace().withOverrides(migrationSeconds, null));
        return switch (String.valueOf(action)) {
            case "set" -> migration.withTarget(computePermille(), false);
            case "confirm" -> migration.withConfirmation();
            case "pause" -> migration.withPaused(true);
            case "resume" -> migration.withPaused(false);
            case "rollback" -> migration.withRollback();
            case "abort" -> migration.withTarget(0, true).withQueued(null);
            case "finish" ->
                migration
                        .withTarget(RuleSetRecord.ALL_USERS_PERMILLE, true)
                        .withPace(migration.pace().withOverrides(null, 0.0));
            default ->
                throw new IllegalArgumentException(
                        "action=%s must be confirm, set, pause, resume, rollback, abort or finish.".formatted(action));
        };
    }

    private int computePermille() {
        double value = requireNonNullElse(percent, Double.NaN);
        checkArgument(value >= 0 && value <= 100, "percent=%s must be from 0 to 100.", percent);
        return (int) Math.round(value * 10);
    }
}
