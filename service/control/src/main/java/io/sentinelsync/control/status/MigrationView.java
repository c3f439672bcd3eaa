package io.sentinelsync.control.status;

import static io.sentinelsync.control.migration.RuleSetMessages.formatPercent;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.RulesHistory;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.control.migration.Migration;
import io.sentinelsync.control.migration.RuleSetMessages;
import io.sentinelsync.control.migration.RuleSetState;
import io.sentinelsync.control.migration.RuleSetState.Candidate;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.stream.StreamState;
import org.jspecify.annotations.Nullable;

/**
 * The migration to a candidate stream or, on an active stream, a change in place, or a staged or held deployment.
 *
 * @param rollbackSeconds a lower bound on the rest of the rollback window; null unless the old version will be retired
 * @param description what the migration is doing or waiting for, as the command line and the dashboard show it
 * @param nextStep what follows by itself, and the operator's commands
 */
public record MigrationView(
        double targetPercent,
        boolean paused,
        boolean retiresUnused,
        long estimatedRemainingSeconds,
        @Nullable StreamId queuedStream,
        @Nullable Long rollbackSeconds,
        @Nullable String holdReason,
        String description,
        @Nullable String nextStep) {
    public MigrationView {
        // Release 0.1.0 sends no description.
        description = Strings.nullToEmpty(description);
    }

    /** Returns null if the active stream of {@code ruleSet} has nothing to show. */
    static @Nullable MigrationView fromActive(RuleSetState ruleSet, StreamStatus.@Nullable StagingProgress progress) {
        StreamRules latest = ruleSet.active().getLatestRules();
        RulesHistory.HeldRules heldRules = ruleSet.getHeldRules();
        String holdReason = heldRules == null ? ruleSet.getTokenPolicyHoldReason() : heldRules.reason();
        String description;
        if (holdReason != null && !ruleSet.isHeldByTokenPolicy()) {
            description = heldRules == null
                    ? "A change of audience or required claim is held"
                    : "Version %d is held until confirmed"
                            .formatted(ruleSet.active().version() + 1);
        } else if (latest.staging() != null) {
            description = describeStaging(latest, progress);
        } else if (ruleSet.isChangingInPlace() && ruleSet.candidate() == null) {
            description =
                    "Changing in place to version %d".formatted(ruleSet.active().version());
        } else {
            return null;
        }
        return new MigrationView(
                0, false, false, 0, null, null, holdReason, description, RuleSetMessages.describeNextStep(ruleSet));
    }

    private static String describeStaging(StreamRules rules, StreamStatus.@Nullable StagingProgress progress) {
        String subject = "Staging version %d: "
                .formatted(requireNonNull(rules.staging()).rules().version());
        if (progress == null || progress.revision() != rules.revision()) {
            return subject + "waiting for the scan to start";
        }
        if (progress.completedOpId() > 0) {
            return subject + "comparing the two versions before the switch";
        }
        return subject
                + "%.0f%% scanned (%d MB)".formatted(100 * progress.fraction(), progress.scannedBytes() / 1_000_000)
                + (progress.problem().isEmpty() ? "" : ". " + progress.problem());
    }

    static MigrationView fromCandidate(
            RuleSetState ruleSet, Candidate candidate, StreamState state, boolean isActiveWaitingForReload) {
        Migration migration = candidate.migration();
        long remainingSeconds = (long) Math.ceil(Math.abs(migration.targetPermille() - candidate.permille())
                * migration.pace().migrationSeconds()
                / RuleSetRecord.ALL_USERS_PERMILLE);
        return new MigrationView(
                migration.targetPermille() / 10.0,
                migration.paused(),
                migration.retiresUnused(),
                remainingSeconds,
                migration.queued() == null ? null : migration.queued().stream().id(),
                ruleSet.promotesCandidate() && !ruleSet.isSealing() ? candidate.getRollbackSeconds() : null,
                ruleSet.getHoldReason(),
                ruleSet.getHoldReason() == null
                        ? describeProgress(candidate, state, isActiveWaitingForReload, remainingSeconds)
                        : "Held until confirmed",
                RuleSetMessages.describeMigrationSteps(ruleSet, candidate));
    }

    private static String describeProgress(
            Candidate candidate, StreamState state, boolean isActiveWaitingForReload, long remainingSeconds) {
        Migration migration = candidate.migration();
        int distance = migration.targetPermille() - candidate.permille();
        String share = formatPercent(candidate.permille());
        String target = formatPercent(migration.targetPermille());
        if (migration.paused()) {
            return "Paused at %s of users, target %s".formatted(share, target);
        }
        if (distance > 0 && state != StreamState.STREAMING) {
            return "At %s of users; migrates to %s once the stream is streaming".formatted(share, target);
        }
        if (distance > 0 && isActiveWaitingForReload) {
            return """
            At %s of users; migrates to %s once the old stream's pause or wait for a reload has ended. \
            Remedy, if no load is running: end any stall or pause of that stream, and run `stream end-reload-wait` for it\
            """.formatted(share, target);
        }
        if (distance > 0 && candidate.highestPermille() == 0 && !migration.confirmed()) {
            return "Comparing the two versions before any user moves";
        }
        if (distance != 0) {
            return "%s from %s of users to %s, %d s left"
                    .formatted(distance > 0 ? "Migrating" : "Rolling back", share, target, remainingSeconds);
        }
        if (migration.retiresUnused()) {
            return candidate.permille() == 0
                    ? "Aborted; this version will be deleted"
                    : "All users have moved; the old version will be deleted";
        }
        return candidate.isRolledBack() ? "Rolled back" : "Waiting for the operator at %s of users".formatted(share);
    }
}
