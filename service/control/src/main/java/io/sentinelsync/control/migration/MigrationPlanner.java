package io.sentinelsync.control.migration;

import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.control.migration.Migration.Deployment;
import io.sentinelsync.control.migration.RuleSetState.Candidate;
import io.sentinelsync.core.StreamId;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Advances one rule set's migration: move users, seal the unused stream, drop it. Time only paces these steps, so a
 * new coordinator can start with a new planner. Not thread-safe.
 */
final class MigrationPlanner {
    /**
     * What the controller observed of a stream.
     *
     * @param isCurrent it publishes checkpoints with little lag
     * @param isBlocked it is stalled for a cause that the end of the migration can remove, such as a full disk
     * @param isWaitingForReload it keeps the rows of a dropped collection until that is no longer being loaded
     * @param isLost its log or one of its partitions has no copy left
     * @param finalCheckpointId once it can publish no more, a bound on its checkpoint IDs
     */
    record StreamHealth(
            boolean isCurrent,
            boolean isBlocked,
            boolean isWaitingForReload,
            boolean isLost,
            OptionalLong finalCheckpointId) {}

    /** Moves fast, because the clients of a lost stream receive nothing. */
    private static final Migration.Pace REBUILD_PACE = new Migration.Pace(5, 0);

    private static final int ROLLBACK_WINDOW_STEP_COUNT = 60;

    private final Supplier<StreamId> streamIds;
    private final Function<RuleSetState, Optional<List<String>>> holdCheck;
    private double permilleCredit;
    private double secondsAtTarget;
    private boolean passedCheck;
    private boolean passedCheckForMove;

    /** {@code holdCheck} returns the reasons to hold the migration, or nothing while they are unknown. */
    MigrationPlanner(Supplier<StreamId> streamIds, Function<RuleSetState, Optional<List<String>>> holdCheck) {
        this.holdCheck = holdCheck;
        this.streamIds = streamIds;
    }

    /** Returns the next state, given the {@code elapsedSeconds} since the previous call. */
    RuleSetState planStep(RuleSetState state, Function<StreamRecord, StreamHealth> health, double elapsedSeconds) {
        Candidate candidate = state.candidate();
        StreamHealth activeHealth = health.apply(state.active());
        if (candidate == null) {
            return activeHealth.isLost() ? rebuildActiveStream(state) : state;
        }
        Migration migration = candidate.migration();
        StreamHealth candidateHealth = health.apply(candidate.stream());
        if (state.isSealing()) {
            boolean promotes = state.active().sealRequested();
            OptionalLong finalId = (promotes ? activeHealth : candidateHealth).finalCheckpointId();
            if (finalId.isEmpty()) {
                return state;
            }
            if (!promotes && keepsUsers(candidate)) {
                return replaceCandidate(state, candidate, finalId.getAsLong());
            }
            return promotes
                    ? endMigration(state.withActive(candidate.stream()), migration, finalId.getAsLong())
                    : discardCandidate(state, candidate, finalId.getAsLong(), activeHealth.isLost());
        }
        if (candidateHealth.isLost() && keepsUsers(candidate)) {
            return state.withCandidate(candidate.withSealRequested());
        }
        boolean hasLoss = activeHealth.isLost() || candidateHealth.isLost();
        Migration required = hasLoss ? redirectAfterLoss(state, candidate, candidateHealth.isLost()) : migration;
        if (!required.equals(migration) || migration.paused()) {
            return state.withCandidate(candidate.withMigration(required));
        }
        int distance = migration.targetPermille() - candidate.permille();
        boolean movesForward = distance > 0 || migration.targetPermille() == RuleSetRecord.ALL_USERS_PERMILLE;
        if (migration.retiresUnused() && !movesForward && candidate.highestPermille() == 0) {
            return discardCandidate(state, candidate, 0, activeHealth.isLost());
        }
        if (candidate.highestPermille() == 0 && state.getHoldReason() != null) {
            return state;
        }
        if (distance > 0 && activeHealth.isWaitingForReload() && !activeHealth.isBlocked()) {
            // A candidate whose first snapshot followed the drop publishes the partly loaded collection.
            // A blocked stream may be unable to log the end of its wait until the migration has ended.
            return state;
        }
        // A manual migration is checked early, so that the status reports a fault, and again before its first move.
        boolean needsCheck = !passedCheck || (distance > 0 && !passedCheckForMove);
        if (candidate.highestPermille() == 0 && !migration.confirmed() && needsCheck) {
            if (!candidateHealth.isCurrent()) {
                return state;
            }
            Optional<List<String>> reasons = holdCheck.apply(state);
            if (reasons.isEmpty()) {
                return state;
            }
            if (!reasons.get().isEmpty()) {
                return state.withCandidate(candidate.withMigration(
                        migration.withHold(RuleSetMessages.formatHold(state.getName(), reasons.get()), false)));
            }
            if (activeHealth.isLost()
                    && !candidate.stream().rulesText().equals(state.active().rulesText())) {
                // The checks find no fault without the rows of the active stream, so they have not passed.
                return state.withCandidate(candidate.withMigration(
                        migration.withHold(RuleSetMessages.formatUncomparedHold(state, candidate), true)));
            }
            passedCheck = true;
            passedCheckForMove = distance > 0;
        }
        boolean isDestinationUsable =
                movesForward ? candidateHealth.isCurrent() : distance == 0 || activeHealth.isCurrent() || hasLoss;
        boolean endsStall = activeHealth.isBlocked() && candidateHealth.isBlocked() && isEndRequested(candidate);
        if (!isDestinationUsable && !endsStall) {
            return state;
        }
        if (distance != 0) {
            return elapsedSeconds == 0 ? state : state.withCandidate(moveUsers(candidate, distance, elapsedSeconds));
        }
        secondsAtTarget += elapsedSeconds;
        if (!migration.retiresUnused()) {
            return state;
        }
        double windowSeconds = migration.pace().retireAfterSeconds();
        if (movesForward && secondsAtTarget < windowSeconds) {
            return state.withCandidate(
                    candidate.withMigration(migration.withRollbackSeconds(computeRollbackSeconds(windowSeconds))));
        }
        return movesForward
                ? state.withActive(state.active().withSealRequested())
                : state.withCandidate(candidate.withSealRequested());
    }

    /** Rounds down to a sixtieth of the window, so that a window of any length costs few metadata updates. */
    private long computeRollbackSeconds(double windowSeconds) {
        long stepSeconds = Math.max(1, (long) windowSeconds / ROLLBACK_WINDOW_STEP_COUNT);
        return (long) (windowSeconds - secondsAtTarget) / stepSeconds * stepSeconds;
    }

    /** Returns whether the operator has aborted the migration, or finished it after its candidate has served users. */
    private static boolean isEndRequested(Candidate candidate) {
        Migration migration = candidate.migration();
        return migration.discardsCandidate()
                || (migration.retiresUnused()
                        && migration.pace().retireAfterSeconds() == 0
                        && candidate.highestPermille() > 0);
    }

    private static boolean keepsUsers(Candidate candidate) {
        return candidate.permille() > 0 && candidate.migration().targetPermille() > 0;
    }

    /** Routes the users of a lost, sealed {@code candidate} to a rebuild of its rules, because the active rules can grant more. */
    private RuleSetState replaceCandidate(RuleSetState state, Candidate candidate, long finalCheckpointId) {
        // A queued deployment already has the next version number.
        int version = candidate.stream().version() + (candidate.migration().queued() == null ? 1 : 0);
        return new RuleSetState(
                state.tokenPolicy(),
                state.active(),
                candidate.withStream(copyRules(candidate.stream(), version)),
                Math.max(state.checkpointLowerBound(), finalCheckpointId),
                state.policyChange());
    }

    /**
     * A loss gives no user other rules than the operator has chosen for that user. If the operator has divided the users
     * between both versions, those of a lost active stream therefore wait for the action {@code finish} or {@code abort}.
     */
    private Migration redirectAfterLoss(RuleSetState state, Candidate candidate, boolean isCandidateLost) {
        Migration migration = candidate.migration();
        boolean promotes = state.promotesCandidate();
        // No check has found a fault, and the rules can revoke access, so the operator decides.
        boolean awaitsOperator = migration.uncompared() && migration.targetPermille() > 0;
        if (!isCandidateLost) {
            if (awaitsOperator) {
                return migration;
            }
            if (promotes) {
                return migration.withPace(REBUILD_PACE);
            }
            int finalPermille = state.computeFinalPermille();
            if (finalPermille == RuleSetRecord.ALL_USERS_PERMILLE) {
                return migration.withTarget(finalPermille, true).withPace(REBUILD_PACE);
            }
            if (finalPermille > 0) {
                return migration;
            }
        }
        Migration aborted = migration.withTarget(0, true).withPace(REBUILD_PACE);
        return (promotes || (awaitsOperator && migration.retiresUnused())) && migration.queued() == null
                ? aborted.withQueued(createRebuild(candidate.stream(), migration))
                : aborted;
    }

    private Candidate moveUsers(Candidate candidate, int distance, double elapsedSeconds) {
        secondsAtTarget = 0;
        permilleCredit += RuleSetRecord.ALL_USERS_PERMILLE
                * elapsedSeconds
                / Math.max(elapsedSeconds, candidate.migration().pace().migrationSeconds());
        int step = Math.min(Math.abs(distance), (int) permilleCredit);
        permilleCredit %= 1;
        return candidate.withPermille(candidate.permille() + Integer.signum(distance) * step);
    }

    /** A staged deployment continues as a migration, because its rules can revoke access. A held one is discarded. */
    private RuleSetState rebuildActiveStream(RuleSetState state) {
        StreamRecord lost = state.active();
        StreamRules.Staging staging = lost.getLatestRules().staging();
        boolean isHeld = state.getHeldRules() != null;
        if (staging == null || isHeld) {
            // Held rules have the next version number.
            return startRebuild(state, lost.version() + (isHeld ? 2 : 1));
        }
        StreamRecord stream =
                createStream(lost, staging.rules().version(), staging.rules().text());
        return state.startMigration(
                new Deployment(stream, false, REBUILD_PACE, staging.acceptsRowLoss(), staging.isRollback()));
    }

    /** The rebuild of a lost active stream skips the version of {@code candidate}, which would suggest that its rules are served. */
    private RuleSetState discardCandidate(
            RuleSetState state, Candidate candidate, long finalCheckpointId, boolean isActiveLost) {
        RuleSetState ended = endMigration(state, candidate.migration(), finalCheckpointId);
        return isActiveLost && ended.candidate() == null
                ? startRebuild(ended, candidate.stream().version() + 1)
                : ended;
    }

    private RuleSetState startRebuild(RuleSetState state, int version) {
        return state.startMigration(new Deployment(copyRules(state.active(), version), false, REBUILD_PACE));
    }

    private static RuleSetState endMigration(RuleSetState state, Migration migration, long finalCheckpointId) {
        // Once no deployment is left to abort, or the active rules have it, an applied change of the token policy is
        // final.
        Deployment queued = migration.queued();
        TokenPolicyChange change = state.policyChange();
        boolean isChangePending = queued != null
                && (state.active().findLatestTokenPolicy().isPresent()
                        || (change != null && queued.stream().id().equals(change.streamId())));
        var ended = new RuleSetState(
                state.tokenPolicy(),
                state.active(),
                null,
                Math.max(state.checkpointLowerBound(), finalCheckpointId),
                isChangePending ? change : state.getHeldPolicyChange());
        return queued == null ? ended : ended.startMigration(queued);
    }

    private Deployment createRebuild(StreamRecord lost, Migration migration) {
        return new Deployment(
                copyRules(lost, lost.version() + 1),
                false,
                migration.pace(),
                migration.confirmed(),
                migration.isRollback());
    }

    /** Returns a new stream with the latest rules of {@code lost} and their token policy. */
    private StreamRecord copyRules(StreamRecord lost, int version) {
        return createStream(lost, version, lost.rulesText());
    }

    private StreamRecord createStream(StreamRecord lost, int version, String rulesText) {
        return new StreamRecord(streamIds.get(), lost.ruleSet(), version, rulesText, false)
                .withShardCount(lost.shardCount())
                .withTokenPolicies(revision -> lost.findLatestTokenPolicy());
    }
}
